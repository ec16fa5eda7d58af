// The checks that hold only while enough of the cluster is sound: freshness, acknowledgments and flags on time.
#pragma once

#include "sim/world/hosts.hpp"

namespace tallycast::sim {

/// The longest that a sound replica may go without a fresh answer, or wait for an acknowledgment.
inline constexpr Duration kPatience = 100ms;

/// Whoever injects the faults says which nodes are sound. The system has no say.
class Service {
 public:
  struct Figures {
    std::uint64_t reads = 0;
    std::uint64_t fresh_reads = 0;
    /// One for each flood and each replica that had to flag it.
    std::uint64_t flags = 0;
    /// From the end of an overload until the cluster was back to normal.
    std::uint64_t draining_ms = 0;
  };

  Service(World& world, Hosts& hosts);

  void trust(NodeId node, Time from) { sound_from_[raw(node)] = from; }
  void doubt(NodeId node) { trust(node, kNever); }
  void trust_all(Time from);

  /// Adds a flood, and checks P8 for it when its time is up.
  void attack(const bench::Attack& attack);
  /// Call every few milliseconds. Throws Violation.
  void inspect();

  Figures figures;
  /// Meanwhile the cluster owes flags on time, but neither fresh answers nor prompt acknowledgments.
  bool overloaded = false;

 private:
  [[nodiscard]] bool sound(NodeId node, Time since) const { return sound_from_[raw(node)] <= since; }
  [[nodiscard]] std::size_t count_sound(Role role, Time since) const;
  /// A switch, a leaf and an aggregator if there are any, and two witnesses.
  [[nodiscard]] bool core_sound(Time since) const;
  void inspect_replica(ReplicaProcess& replica, Time since, bool owes_freshness);
  void inspect_silence(NodeId reader, const Freshness& freshness) const;
  void inspect_witness(const Process& witness) const;
  void check_flags(const bench::Attack& attack);

  World* world_;
  Hosts* hosts_;
  /// Both by node id.
  std::vector<Time> sound_from_;
  std::vector<Time> last_fresh_;
  std::vector<NodeId> replicas_;
};

}  // namespace tallycast::sim
