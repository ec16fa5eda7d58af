// The cluster's processes, and all that can be done to them.
#pragma once

#include <map>
#include <string>

#include "sim/world/aggregator_process.hpp"
#include "sim/world/replica_process.hpp"
#include "sim/world/witness_process.hpp"

namespace tallycast::sim {

constexpr NodeId switch_id(std::size_t index) { return node_id(Role::kSwitch, index); }
constexpr NodeId witness_id(std::size_t index) { return node_id(Role::kWitness, index); }
constexpr NodeId aggregator_id(std::size_t index) { return node_id(Role::kAggregator, index); }
constexpr NodeId replica_id(std::size_t index) { return node_id(Role::kReplica, index); }

/// What a node's next process finds in its folder.
enum class Fate : std::uint8_t { kKept, kOld, kEmpty, kCorrupt };

class Hosts {
 public:
  /// Starts nothing.
  explicit Hosts(World& world);

  /// Does nothing to a node that is already in that state.
  void start(NodeId node);
  void kill(NodeId node);
  /// Harms the folder of a node that is down. The promises assume that only one witness's in a shard is harmed at a
  /// time, so this does nothing to a second until the first has recovered.
  void harm_disk(NodeId node, Fate fate);
  /// The folder of a node that is down, for harm beyond what harm_disk() allows.
  Medium& folder(NodeId node) { return hosts_[raw(node)].medium; }
  /// Keeps a copy of the folder for Fate::kOld.
  void back_up(NodeId node);

  /// Pauses the node's process and starts a successor, on a copy of the folder, that takes over its address. When the
  /// old process is woken, `share` of the datagrams reach it instead. Returns null if that cannot be done now.
  Process* make_zombie(NodeId node, Fate fate, double share);
  void kill_zombie(NodeId node);

  void deliver(const Packet& packet);

  /// Switches, leaves, witnesses, aggregators, then replicas.
  [[nodiscard]] const std::vector<NodeId>& nodes() const { return nodes_; }
  [[nodiscard]] std::vector<NodeId> nodes(Role role) const;
  /// The node's latest process, running or not. Only after its first start.
  [[nodiscard]] Process& process(NodeId node) const { return *hosts_[raw(node)].process; }
  [[nodiscard]] ReplicaProcess& replica(NodeId node) const { return dynamic_cast<ReplicaProcess&>(process(node)); }
  [[nodiscard]] WitnessProcess& witness(NodeId node) const { return dynamic_cast<WitnessProcess&>(process(node)); }
  [[nodiscard]] bool had_zombie(NodeId node) const { return hosts_[raw(node)].had_zombie; }
  /// Every process that there has been.
  [[nodiscard]] const std::vector<std::unique_ptr<Process>>& all() const { return all_; }
  /// Over every process that there has been.
  [[nodiscard]] std::uint64_t sum(std::uint64_t Metrics::* metric) const;

 private:
  struct Host {
    Process* process = nullptr;
    Process* zombie = nullptr;
    double zombie_share = 0;
    bool had_zombie = false;
    Medium medium;
    Medium backup;
  };

  void launch(NodeId node);
  bool may_harm_disk(NodeId node);

  World* world_;
  std::vector<NodeId> nodes_;
  std::vector<Host> hosts_;
  std::vector<std::unique_ptr<Process>> all_;
  /// By shard.
  std::map<std::uint8_t, std::optional<NodeId>> harmed_witnesses_;
};

}  // namespace tallycast::sim
