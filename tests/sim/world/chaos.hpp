// Faults drawn at random.
#pragma once

#include <vector>

#include "sim/world/simulation.hpp"

namespace tallycast::sim {

/// Whatever a node receives, sends, or both.
Match traffic_of(NodeId node, bool received, bool sent);

/// Keeps two or three witnesses of one shard from saving: they are killed or paused, or their disks stall or fill.
std::vector<NodeId> stop_witnesses(Simulation& simulation);

class Chaos {
 public:
  explicit Chaos(Simulation& simulation);

  /// Injects faults for this long, and leaves in place those that have not ended. Each run favours a few kinds, since
  /// a deep bug needs the same kind several times.
  void run(Duration length);
  /// Draws loss, bursts, duplicates, reordering and delay.
  void change_weather();

 private:
  [[nodiscard]] bool has_sums() const { return !world_->plan.cluster.aggregators.empty(); }
  void later(Duration wait, std::function<void()> action);
  Duration draw_length();
  NodeId draw_node();
  NodeId draw_witness();
  Fate draw_fate();
  Kind draw_kind();
  void hinder(std::string_view what, Match match);

  void crash();
  void pause();
  void zombie();
  void cut_node();
  void cut_link();
  void cut_kind();
  /// Lets only some witnesses have updates, and keeps changing which. Their rules matter when they differ.
  void ration();
  void partition();
  void shared_burst();
  void switch_outage();
  void power_loss();
  void hinder_disk();
  void stall_second_thread();
  /// The node's other threads run on.
  void stall_thread();
  void back_up();
  /// Nobody owes a flag for it, and nobody may raise one late.
  void flood(std::uint32_t nth);

  Simulation* simulation_;
  World* world_;
  Hosts* hosts_;
  Dice* dice_;
  /// Faults strike a role in proportion to its places here.
  std::vector<Role> roles_{Role::kSwitch, Role::kLeaf, Role::kWitness, Role::kWitness, Role::kReplica, Role::kReplica};
  Time end_;
  Duration longest_{};
};

}  // namespace tallycast::sim
