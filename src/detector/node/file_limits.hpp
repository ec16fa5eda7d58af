// Keeps a node of a library's cluster on the [[limit]] sections of its file.
#pragma once

#include <functional>
#include <mutex>

#include "detector/alerts/file_rules.hpp"
#include "detector/config/settings.hpp"
#include "tallycast/node.hpp"

namespace tallycast::service {

/// Any thread may call its methods.
class FileLimits {
 public:
  /// The settings and the node must outlive it. `use` gets the rules, one call at a time.
  FileLimits(const Settings& settings, Node& node, std::function<void(const detect::KnownRules&)> use)
      : settings_(&settings), node_(&node), use_(std::move(use)) {
    reload();
  }

  /// Throws Error for a bad file.
  void reload();
  /// Takes the variables that the node has followed, if a limit waits for one or may be on the wrong one.
  void poll();
  [[nodiscard]] NodeStatus status() const;

 private:
  /// Under the lock.
  void apply();

  const Settings* settings_;
  Node* node_;
  std::function<void(const detect::KnownRules&)> use_;
  mutable std::mutex mutex_;
  detect::NamedRules limits_;
  std::vector<VariableSpec> known_;
  std::vector<std::string> problems_;
};

}  // namespace tallycast::service
