// Publishers that send more than the links below the switch can carry, and faults that must not be taken for that.
#include <cmath>

#include "sim/script.hpp"

namespace tallycast::sim {
namespace {

constexpr std::size_t kReplicas = 16;
constexpr std::uint32_t kKeys = 200'000;
constexpr std::size_t kHosts = 3 + kWitnesses;
constexpr NodeId kL1 = node_id(Role::kLeaf, 1);

/// Host 0 has the switches and the witnesses' leaf. Hosts 1 and 2 have a leaf and half of the replicas each, and every
/// witness has a host of its own.
std::size_t host_of(NodeId node) {
  switch (role_of(node)) {
    case Role::kSwitch:
      return 0;
    case Role::kLeaf:
      return index_of(node);
    case Role::kWitness:
      return 3 + index_of(node);
    default:
      return 1 + (index_of(node) % 2);
  }
}

void place(std::vector<NodeSpec>& nodes, Role role) {
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    const NodeId node = node_id(role, index);
    nodes[index].address = fmt::format("192.0.2.{}:{}", 1 + host_of(node), 7000 + raw(node));
    if (role != Role::kLeaf) {
      nodes[index].leaf = role == Role::kWitness ? 0 : host_of(node);
    }
  }
}

/// Keys are as skewed as in the scenario files, so a longer tick has fewer entries than the ticks that it replaces.
Plan skewed_plan() {
  Plan plan = small_plan(kReplicas);
  Cluster& cluster = plan.cluster;
  cluster.variables[0].keys = kKeys;
  cluster.leaves.resize(3);
  cluster.tuning.replica_retain_bytes = std::size_t{8} << 20U;
  cluster.tuning.witness_retain_bytes = cluster.tuning.witness_log_bytes = std::size_t{32} << 20U;
  place(cluster.leaves, Role::kLeaf);
  place(cluster.witnesses, Role::kWitness);
  place(cluster.replicas, Role::kReplica);
  plan.inspections_per_read = 1000;
  plan.background = [dice = Dice(1)](std::uint16_t, Time, const auto& add) mutable {
    constexpr double kPower = 1 - 1.1;
    const double last = std::pow(kKeys - kFloodKeys, kPower);
    for (int left = 1000; left > 0; --left) {
      const double share = static_cast<double>(dice.below(1'000'000)) / 1e6;
      const auto rank = static_cast<std::uint32_t>(std::pow(1 + (share * (last - 1)), 1 / kPower));
      add(0, Entry{Key{kFloodKeys + rank - 1}, {1 + dice.below(4), 1}});
    }
  };
  return plan;
}

/// A cluster in which all that enters a host passes one queue with tail drop, apart from the fast lane, which has a
/// class above it.
class Backlog : public Script {
 public:
  static constexpr double kAmple = 20;

  explicit Backlog(Duration queue = 20ms) : Script(skewed_plan()), queue_(queue) {
    capacity.fill(kAmple);
    fabric.queueing = [this](const Packet& packet) { return enter(packet); };
    run_for(200ms);
    usual_bytes_per_s_ = 5 * offered_;
  }

  /// At the replicas that are not on `but_host`.
  std::uint64_t ticks_held_in(Duration length, std::size_t but_host = 0) {
    const auto sum = [&] {
      std::uint64_t ticks = 0;
      for (const NodeId node : hosts.nodes(Role::kReplica)) {
        ticks += host_of(node) == but_host ? 0 : metrics(node).ticks_held;
      }
      return ticks;
    };
    const std::uint64_t before = sum();
    run_for(length);
    return sum() - before;
  }

  /// Of each host's link, as a multiple of the stream. Host 0 has no limit.
  std::array<double, kHosts> capacity{};

 private:
  std::optional<Duration> enter(const Packet& packet) {
    const std::size_t host = host_of(packet.to);
    if (host == 0 || host == host_of(packet.from) || is_fast(packet.frame().kind())) {
      return Duration{};
    }
    const auto bytes = static_cast<double>(packet.bytes.size() + kNetworkOverhead);
    if (usual_bytes_per_s_ == 0) {
      offered_ += host == 1 ? bytes : 0;
      return Duration{};
    }
    Time& free_at = free_at_.at(host);
    if (free_at - world.now() > queue_) {
      return std::nullopt;
    }
    free_at = std::max(free_at, world.now()) + bench::from_seconds(bytes / (capacity.at(host) * usual_bytes_per_s_));
    return free_at - world.now();
  }

  Duration queue_;
  double offered_ = 0;
  double usual_bytes_per_s_ = 0;
  std::array<Time, kHosts> free_at_;
};

TEST(Backlogs, CrossANetworkThatIsTooNarrowWithinASecond) {
  Backlog sim;
  sim.capacity.fill(0.5);
  sim.run_for(5s);
  const Time began = sim.world.now();
  sim.await_convergence(true);
  fmt::print("converged after {} ms\n", (sim.world.now() - began) / 1ms);
}

TEST(Backlogs, TicksAreWholeAgainSoonAfterTheOverload) {
  Backlog sim;
  sim.capacity.fill(0.5);
  EXPECT_GT(sim.ticks_held_in(900ms), 0);
  sim.capacity.fill(Backlog::kAmple);
  sim.run_for(1800ms);
  EXPECT_EQ(sim.ticks_held_in(500ms), 0);
}

TEST(Backlogs, OneNarrowLinkSlowsNoOtherHost) {
  for (const auto& [host, queue, capacity] :
       {std::tuple(1, 5ms, 0.2), {1, 50ms, 0.2}, {1, 200ms, 0.5}, {3, 50ms, 0.2}}) {
    Backlog sim(queue);
    sim.capacity.at(host) = capacity;
    EXPECT_EQ(sim.ticks_held_in(900ms, host), 0) << "host " << host << ", queue " << queue / 1ms;
  }
}

TEST(Backlogs, NothingIsHeldBackForANodeThatDiesOrStalls) {
  for (const NodeId node : {kS0, kL0, kL1, kW0}) {
    Backlog sim;
    sim.hosts.process(node).pause(true);
    EXPECT_EQ(sim.ticks_held_in(300ms), 0) << name_of(node);
    sim.hosts.process(node).pause(false);
    EXPECT_EQ(sim.ticks_held_in(500ms), 0) << name_of(node);
    sim.hosts.kill(node);
    EXPECT_EQ(sim.ticks_held_in(700ms), 0) << name_of(node);
  }
}

}  // namespace
}  // namespace tallycast::sim
