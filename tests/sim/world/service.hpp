// The checks that hold only while enough of the cluster is sound: freshness, acknowledgments and flags on time.
#pragma once

#include "sim/world/hosts.hpp"

namespace tallycast::sim {

/// The longest that a sound replica may go without a fresh answer, or wait for an acknowledgment.
inline constexpr Duration kPatience = 100ms;
/// P8 allows its 50 ms to replicas that are this far from a switch, each way.
inline constexpr Duration kPromisedDistance = 10ms;

/// Whoever injects the faults says which nodes are sound. The system has no say.
class Service {
 public:
  struct Figures {
    std::uint64_t reads = 0;
    std::uint64_t fresh_reads = 0;
    /// One for each flood and each replica that had to flag it.
    std::uint64_t flags = 0;
    /// The same for those that it was allowed to miss, and did.
    std::uint64_t misses = 0;
    /// From the end of an overload until the cluster was back to normal.
    std::uint64_t draining_ms = 0;
  };

  Service(World& world, Hosts& hosts);

  void trust(NodeId node, Time from) { heard_from_[raw(node)] = sound_from_[raw(node)] = from; }
  void doubt(NodeId node) { trust(node, kNever); }
  /// The replica hears nothing, and so owes nothing. Floods that enter by it must still be flagged by the others.
  void doubt_hearing(NodeId replica) { sound_from_[raw(replica)] = kNever; }
  void trust_all(Time from);

  /// Adds a flood, and checks P8 for it when its time is up.
  void attack(const bench::Attack& attack);
  /// P9: a replica that has been blind since then must say so, once that is 2 s ago.
  void require_weakened(NodeId replica, Time blind_since) const;
  /// Names a sound replica that has an alert, if there is one.
  [[nodiscard]] std::string alerting() const;
  /// Names a replica that says that its detection is weakened, or has yet to, if there is one.
  [[nodiscard]] std::string weakened() const;
  /// Call every few milliseconds. Throws Violation.
  void inspect();

  Figures figures;
  /// Meanwhile the cluster owes flags on time, but neither fresh answers nor prompt acknowledgments.
  bool overloaded = false;
  /// Even signals are lost or late. A replica may miss a flood meanwhile, if within 2 s its status shows that it might.
  bool swamped = false;
  /// Loss is all that swamps it. Twice the limit through many ingresses may then be flagged late, but not missed.
  bool merely_lossy = false;
  /// What P8 adds to its 50 ms for paths that are longer than it provides for.
  Duration extra_delay{};

 private:
  /// A flood that a replica did not flag in time, and has not yet owned up to.
  struct Miss {
    const ReplicaProcess* replica = nullptr;
    Key key{};
    Time begin;
    /// The ingresses by which it entered and that could be heard, and what each carried as a multiple of the limit.
    std::vector<std::uint16_t> ingresses;
    double share = 0;
    bool may_never_come = true;

    [[nodiscard]] double strength() const { return share * static_cast<double>(ingresses.size()); }
  };

  [[nodiscard]] bool sound(NodeId node, Time since) const { return sound_from_[raw(node)] <= since; }
  /// Witnesses are counted in the shard that has the fewest.
  [[nodiscard]] std::size_t count_sound(Role role, Time since) const;
  /// The sound replicas, but for those that may still be holding counts back after a fault.
  [[nodiscard]] std::size_t count_complete() const;
  /// A switch, and a leaf and an aggregator if there are any.
  [[nodiscard]] bool can_detect(Time since) const;
  /// Those, with two witnesses in every shard.
  [[nodiscard]] bool core_sound(Time since) const;
  void inspect_replica(ReplicaProcess& replica, Time since, bool owes_freshness);
  void inspect_silence(NodeId reader, const Freshness& freshness) const;
  void inspect_holding(ReplicaProcess& reader) const;
  void inspect_witness(const Process& witness) const;
  /// Whether the replica's status accounts for the miss.
  [[nodiscard]] bool admits(const Miss& miss) const;
  void inspect_misses();
  void check_flags(const bench::Attack& attack, bool may_miss, bool by_loss_alone);

  World* world_;
  Hosts* hosts_;
  /// All by node id.
  std::vector<Time> sound_from_;
  std::vector<Time> heard_from_;
  std::vector<Time> last_fresh_;
  std::vector<NodeId> replicas_;
  /// Oldest first.
  std::vector<Miss> misses_;
  Time next_look_;
  std::size_t next_reader_ = 0;
};

}  // namespace tallycast::sim
