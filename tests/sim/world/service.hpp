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
  /// P9: a replica that has been blind since then must say so, once that is 2 s ago.
  void require_weakened(NodeId replica, Time blind_since) const;
  /// Names a sound replica that has an alert, if there is one.
  [[nodiscard]] std::string alerting() const;
  /// Call every few milliseconds. Throws Violation.
  void inspect();

  Figures figures;
  /// Meanwhile the cluster owes flags on time, but neither fresh answers nor prompt acknowledgments.
  bool overloaded = false;
  /// Even the heavy entries do not fit. Floods that begin meanwhile may be missed, but not in silence.
  bool swamped = false;

 private:
  [[nodiscard]] bool sound(NodeId node, Time since) const { return sound_from_[raw(node)] <= since; }
  /// Witnesses and aggregators are counted in the shard that has the fewest.
  [[nodiscard]] std::size_t count_sound(Role role, Time since) const;
  /// A switch, a leaf and an aggregator if there are any, and two witnesses.
  [[nodiscard]] bool core_sound(Time since) const;
  void inspect_replica(ReplicaProcess& replica, Time since, bool owes_freshness);
  void inspect_silence(NodeId reader, const Freshness& freshness) const;
  void inspect_holding(ReplicaProcess& reader) const;
  void inspect_witness(const Process& witness) const;
  void check_flags(const bench::Attack& attack, bool may_miss);

  World* world_;
  Hosts* hosts_;
  /// All by node id.
  std::vector<Time> sound_from_;
  std::vector<Time> last_fresh_;
  /// The start of the first of the floods that it has missed in a row.
  std::vector<Time> blind_since_;
  std::vector<NodeId> replicas_;
};

}  // namespace tallycast::sim
