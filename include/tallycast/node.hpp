// A running node of any role.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "tallycast/cluster.hpp"
#include "tallycast/types.hpp"

namespace tallycast {

/// Damage done on purpose to what a node receives, for each sender independently. For tests and demonstrations.
struct Impairment {
  double loss = 0;
  /// The mean length of a run of lost datagrams.
  double loss_burst = 1;
  double duplicate = 0;
  /// The share held back by up to 2 ms more.
  double reorder = 0;
  Duration delay{};
  Duration jitter{};
  std::uint64_t seed = 0;
  /// Senders of these roles stand beside the node: their datagrams have no delay or jitter.
  std::vector<Role> beside;
};

/// One count or level. docs/metrics.md lists them.
struct Metric {
  std::string_view name;
  std::string_view help;
  bool is_counter = true;
  std::uint64_t value = 0;
};

struct NodeStatus {
  Role role{};
  std::uint16_t id = 0;
  /// A replica has caught up and registered, a witness has recovered, a switch or leaf is running.
  bool ready = false;
  /// The node has stopped for good, because a later life took over or its disk failed. `problems` says which.
  bool failed = false;
  /// The node's life, or a switch's epoch.
  std::uint64_t run = 0;
  /// What is wrong and what to do about it, a sentence or two each.
  std::vector<std::string> problems;
  std::vector<Metric> metrics;

  /// Throws Error for an unknown name.
  [[nodiscard]] std::uint64_t metric(std::string_view name) const;
};

class Driver;

/// Owns a node's socket, folder and threads. Every method may be called from any thread.
/// A node must not be used in the child of a fork(): both copies would sign with the same nonces.
class Node {
 public:
  /// Starts a switch, leaf or witness. For a replica, see Replica.
  Node(const Cluster& cluster, Role role, std::uint16_t id, const Impairment& impairment = {});
  Node(const Node&) = delete;
  Node& operator=(const Node&) = delete;
  Node(Node&&) = delete;
  Node& operator=(Node&&) = delete;
  virtual ~Node();

  [[nodiscard]] NodeStatus status() const;

  /// For tests: a deaf node receives nothing, and a mute one sends nothing.
  void cut(bool deaf, bool mute);

 protected:
  explicit Node(std::unique_ptr<Driver> driver);
  [[nodiscard]] Driver& driver() const { return *driver_; }

 private:
  std::unique_ptr<Driver> driver_;
};

}  // namespace tallycast
