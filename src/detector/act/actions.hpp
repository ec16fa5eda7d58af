// Acts on alerts, once for the whole cluster, on a thread of its own.
#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "detector/act/config.hpp"
#include "detector/act/policy.hpp"
#include "detector/detect/alert.hpp"
#include "detector/ingest/prefix_table.hpp"
#include "tallycast/node.hpp"
#include "tallycast/replica.hpp"

namespace tallycast::act {

struct ActionSettings {
  ActionConfig config;
  Policy policy;
  std::shared_ptr<const ingest::PrefixTable> table;
};

/// Make one on every replica that detects. It has nothing to do on one that is not an actor.
class Actions {
 public:
  /// `replica` has the given id, and must outlive this. Throws Error for bad settings, or if they call for actions and
  /// the cluster lacks claims_variable(). Does not call into the replica's lock, so it may run inside `exclusively`.
  Actions(const Cluster& cluster, const Replica& replica, std::uint16_t id, ActionSettings settings);
  Actions(const Actions&) = delete;
  Actions& operator=(const Actions&) = delete;
  Actions(Actions&&) = delete;
  Actions& operator=(Actions&&) = delete;
  /// Withdraws nothing: bans pass to this replica's next life or to another actor. Not inside `exclusively`.
  ~Actions();

  /// For DetectorOptions::on_alert. Only queues the alert.
  void on_alert(const detect::Alert& alert);
  /// For new rules, prefixes or outputs. Throws as the constructor does, and then changes nothing.
  void reconfigure(ActionSettings settings);

  /// Names start with "action".
  [[nodiscard]] std::vector<Metric> metrics() const;
  /// What has failed or been refused in the last five minutes, and what to do about it.
  [[nodiscard]] std::vector<std::string> problems() const;

 private:
  class Worker;
  std::unique_ptr<Worker> worker_;
};

}  // namespace tallycast::act
