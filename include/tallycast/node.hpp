// A running node of any role.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "tallycast/cluster.hpp"
#include "tallycast/process_bound.hpp"
#include "tallycast/types.hpp"

namespace tallycast {

/// One count or level. docs/internals/metrics.md lists them.
struct Metric {
  std::string_view name;
  std::string_view help;
  bool is_counter = true;
  std::uint64_t value = 0;
};

/// A reason why floods may be flagged late, or not at all.
struct Weakness {
  /// A constant word, such as "no_switch".
  std::string_view cause;
  /// The most that a key's rate can lack because of it, a second. Empty if there is no bound.
  std::optional<Counts> unseen;
};

/// How the present line of saved totals began.
struct HistoryStatus {
  /// Higher for each later history of the cluster.
  std::uint64_t generation = 0;
  /// "founded", "restored" or "loss_accepted". It is "unknown" for a history from before release 0.7.0.
  std::string_view origin;
  /// Unix time, or zero if it is not known.
  std::uint64_t began_s = 0;
  /// After a restore: which backup it was.
  std::string backup;
};

/// A region's switches and meters, as one node's fast lane finds them.
struct RegionStatus {
  std::string name;
  /// The quickest to one of its switches of late. Empty until one has answered.
  std::optional<Duration> round_trip;
  bool heard = false;
  /// Why it is not heard: "no_switch" answers, those that do have "no_meter", or its meters' sums are missing,
  /// "no_sums".
  std::string_view cause;
};

struct NodeStatus {
  Role role{};
  std::uint16_t id = 0;
  /// A replica has caught up and registered, a witness has recovered, a switch or leaf is running.
  bool ready = false;
  /// The node has stopped for good, because a later life took over or its disk failed. `problems` says which.
  bool failed = false;
  /// A witness waits because of what is in the witnesses' folders. `problems` says what to do.
  bool needs_operator = false;
  /// The node's life, or a switch's epoch.
  std::uint64_t run = 0;
  /// What is wrong and what to do about it, a sentence or two each.
  std::vector<std::string> problems;
  std::vector<Metric> metrics;
  std::vector<Weakness> weaknesses;
  /// The multiple of its limit from which a flood is sure to be flagged, before the weaknesses are allowed for.
  double sure_multiple = 1.15;
  /// At a witness that is ready: the replicas that it has heard from lately.
  std::vector<std::uint16_t> heard_replicas;
  /// At a witness, and for shard 0 at a replica, once the node knows it.
  std::optional<HistoryStatus> history;
  /// In a cluster with regions, nearest first: at an aggregator all that have meters, and at a replica those in use.
  std::vector<RegionStatus> regions;

  /// Adds a problem that is also a weakness.
  void weaken(std::string_view cause, std::string_view problem, std::optional<Counts> unseen = {}) {
    problems.emplace_back(problem);
    weaknesses.push_back({cause, unseen});
  }
  /// Throws Error for an unknown name.
  [[nodiscard]] std::uint64_t metric(std::string_view name) const;
};

class Driver;

/// Owns a node's socket, folder and threads. Every method may be called from any thread.
/// Its threads take no signals. In the child of a fork(), every method throws Error, and the destructor does nothing.
class Node {
 public:
  /// Starts a switch, leaf or witness. For a replica, see Replica.
  Node(const Cluster& cluster, Role role, std::uint16_t id);
  Node(const Node&) = delete;
  Node& operator=(const Node&) = delete;
  Node(Node&&) = delete;
  Node& operator=(Node&&) = delete;
  virtual ~Node();

  [[nodiscard]] NodeStatus status() const;

  /// Witnesses wait when two of their folders are empty, damaged or old, since saved updates may be gone. This lets
  /// them go on with what they can still fetch. Replicas and aggregators that were running must then be restarted.
  /// Witnesses that wait only to hear more replicas go on without them, and give nothing up.
  /// Returns false, and does nothing, at a node that is not waiting, or while a running node holds totals that the
  /// witnesses cannot fetch.
  bool accept_loss();

  /// Tells the running node of replicas that were added or retired. Throws Error, and changes nothing, unless the list
  /// extends() the one that it has.
  void set_replicas(const std::vector<NodeSpec>& replicas);
  /// Tells it where the nodes that it knows are now. Stop a node before you move it. Throws Error, and changes nothing,
  /// if the cluster has other shards, or moves this node.
  void set_addresses(const Cluster& cluster);

  /// Makes sure that the cluster has this variable, with at least so many keys, and then does as refresh_variables().
  /// A new one has one topic. Returns false if two witnesses did not answer within `limit`, and is safe to repeat.
  /// Throws Error, and changes nothing, if the variable has another schema or the cluster would pass a limit.
  [[nodiscard]] bool declare(const VariableSpec& variable, Duration limit);
  /// Learns from the witnesses what others have declared. Until then, this node's callers cannot use the new variables
  /// and keys, though it keeps their totals. Returns false as declare() does. Call neither before a replica has
  /// started, nor from its observers and hooks.
  [[nodiscard]] bool refresh_variables(Duration limit);
  /// As far as this node has learned of them, in the order of Variable::index().
  [[nodiscard]] std::vector<VariableSpec> variables() const;

 protected:
  explicit Node(std::unique_ptr<Driver> driver);
  [[nodiscard]] Driver& driver() const { return *driver_; }

 private:
  friend struct TestHooks;
  friend Driver& driver_of(const Node& node) { return node.driver(); }

  ProcessBound<std::unique_ptr<Driver>> driver_;
};

}  // namespace tallycast
