// Many replicas behind one leaf, and the one link into their host.
#pragma once

#include "sim/script.hpp"

namespace tallycast::sim {

inline constexpr std::size_t kOnHost = 12;
inline constexpr std::size_t kSubscribers = kOnHost + 4;
inline constexpr NodeId kLeaf = node_id(Role::kLeaf, 1);
inline constexpr NodeId kSecondLeaf = node_id(Role::kLeaf, 2);
inline constexpr NodeId kThirdLeaf = node_id(Role::kLeaf, 3);

/// The first replicas share a host with leaf 1. The rest, most of which only publish, are behind leaf 0.
inline Plan crowded_plan() {
  Plan plan = small_plan(kOnHost + 36);
  plan.cluster.variables[0].keys = 20'000;
  plan.cluster.leaves.resize(2);
  plan.cluster.tuning.replica_retain_bytes = std::size_t{2} << 20U;
  plan.cluster.tuning.witness_retain_bytes = plan.cluster.tuning.witness_log_bytes = std::size_t{8} << 20U;
  for (std::size_t replica = 0; replica < plan.topics.size(); ++replica) {
    plan.cluster.replicas[replica].leaf = replica < kOnHost ? 1 : 0;
    plan.cluster.replicas[replica].address = fmt::format("192.0.2.{}:{}", replica < kOnHost ? 1 : 2, 7401 + replica);
    if (replica >= kSubscribers) {
      plan.cluster.replicas[replica].serves_peers = false;
      plan.topics[replica].emplace();
    }
  }
  plan.cluster.leaves[0].address = "192.0.2.2:7400";
  plan.cluster.leaves[1].address = "192.0.2.1:7400";
  plan.inspections_per_read = 100;
  return busy(std::move(plan), 800);
}

/// Gives the host a leaf that is nobody's home.
inline Plan with_second_leaf(Plan plan) {
  plan.cluster.leaves.push_back({.address = fmt::format("192.0.2.1:{}", 7300 + plan.cluster.leaves.size())});
  return plan;
}

inline bool on_host(NodeId node) {
  return (role_of(node) == Role::kLeaf && node != kL0) || (role_of(node) == Role::kReplica && index_of(node) < kOnHost);
}

/// A cluster in which all that enters the host passes one queue with tail drop. The link usually has room for half as
/// much again as the cluster sends it when nothing is wrong. The fast lane has a class above that and is left out, if
/// the link has classes.
class Storm : public Script {
 public:
  static constexpr double kUsualCapacity = 1.5;

  explicit Storm(Duration queue, Plan plan = crowded_plan(), bool has_classes = true)
      : Script(std::move(plan)), queue_(queue), has_classes_(has_classes) {
    run_for(400ms);
    fabric.queueing = [this](const Packet& packet) { return enter(packet); };
    run_for(200ms);
    usual_bytes_per_s_ = 5 * offered_;
    extra = 0;
  }

  [[nodiscard]] double usual_bytes(Duration length) const { return usual_bytes_per_s_ * bench::to_seconds(length); }
  [[nodiscard]] bool all_fresh() const {
    return std::ranges::all_of(hosts.nodes(Role::kReplica),
                               [this](NodeId replica) { return !on_host(replica) || fresh(replica); });
  }

  /// With the traffic still running, all must be fresh within a second, and the link must then carry nothing extra.
  void expect_calm() {
    const Time began = world.now();
    EXPECT_TRUE(run_until([this] { return all_fresh(); }, kRecoveryBound));
    const Duration took = world.now() - began;
    run_for(200ms);
    const double before = extra;
    run_for(200ms);
    EXPECT_EQ(extra, before);
    EXPECT_TRUE(all_fresh());
    report("fresh", took);
  }

  void report(std::string_view state, Duration after) const {
    fmt::print("{} after {} ms. In ms of the stream, {:.0f} lost and {:.0f} extra.\n", state, after / 1ms,
               lost / usual_bytes(1ms), extra / usual_bytes(1ms));
  }

  /// As a multiple of the usual load.
  double capacity = kUsualCapacity;
  /// Bytes that the link has dropped.
  double lost = 0;
  /// Bytes sent to the host beyond the stream to its first leaf: repairs, vectors, snapshots and further copies.
  double extra = 0;

 private:
  std::optional<Duration> enter(const Packet& packet) {
    if (on_host(packet.from) || !on_host(packet.to) || (has_classes_ && is_fast(packet.kind()))) {
      return Duration{};
    }
    const auto bytes = static_cast<double>(packet.bytes.size() + kNetworkOverhead);
    offered_ += bytes;
    const bool is_second_copy =
        role_of(packet.to) == Role::kLeaf && packet.to != kLeaf && packet.kind() != Kind::kProgress;
    const bool is_keeping_in_touch = packet.kind() == Kind::kHello || packet.kind() == Kind::kWelcome;
    extra += (role_of(packet.from) == Role::kSwitch && !is_second_copy) || is_keeping_in_touch ? 0 : bytes;
    if (usual_bytes_per_s_ == 0) {
      return Duration{};
    }
    if (free_at_ - world.now() > queue_) {
      lost += bytes;
      return std::nullopt;
    }
    free_at_ = std::max(free_at_, world.now()) + bench::from_seconds(bytes / (capacity * usual_bytes_per_s_));
    return free_at_ - world.now();
  }

  Duration queue_;
  bool has_classes_;
  double offered_ = 0;
  double usual_bytes_per_s_ = 0;
  Time free_at_;
};

}  // namespace tallycast::sim
