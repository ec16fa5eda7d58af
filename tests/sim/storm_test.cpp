// Many replicas behind one leaf, and the one link into their host late or too narrow.
#include "sim/script.hpp"

namespace tallycast::sim {
namespace {

constexpr std::size_t kNeighbours = 12;
constexpr std::size_t kSubscribers = kNeighbours + 4;
constexpr NodeId kLeaf = node_id(Role::kLeaf, 1);

/// The first replicas share a host with leaf 1. The rest, most of which only publish, are behind leaf 0 with the
/// witnesses.
Plan crowded_plan() {
  Plan plan = small_plan(kNeighbours + 36);
  plan.cluster.variables[0].keys = 20'000;
  plan.cluster.leaves.resize(2);
  plan.cluster.tuning.replica_retain_bytes = std::size_t{2} << 20U;
  plan.cluster.tuning.witness_retain_bytes = plan.cluster.tuning.witness_log_bytes = std::size_t{8} << 20U;
  for (NodeSpec& witness : plan.cluster.witnesses) {
    witness.leaf = 0;
  }
  for (std::size_t replica = 0; replica < plan.topics.size(); ++replica) {
    plan.cluster.replicas[replica].leaf = replica < kNeighbours ? 1 : 0;
    plan.cluster.replicas[replica].address =
        fmt::format("192.0.2.{}:{}", replica < kNeighbours ? 1 : 2, 7401 + replica);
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

bool on_host(NodeId node) { return node == kLeaf || (role_of(node) == Role::kReplica && index_of(node) < kNeighbours); }

/// A cluster in which all that enters the host passes one queue with tail drop. The link usually has room for half as
/// much again as the cluster sends it when nothing is wrong.
class Storm : public Script {
 public:
  static constexpr double kUsualCapacity = 1.5;

  explicit Storm(Duration queue) : Script(crowded_plan()), queue_(queue) {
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
  /// Bytes sent to the host beyond one copy of the stream: repairs, vectors, snapshots and other leaves' frames.
  double extra = 0;

 private:
  std::optional<Duration> enter(const Packet& packet) {
    if (on_host(packet.from) || !on_host(packet.to)) {
      return Duration{};
    }
    const auto bytes = static_cast<double>(packet.bytes.size() + kNetworkOverhead);
    offered_ += bytes;
    extra += role_of(packet.from) == Role::kSwitch ? 0 : bytes;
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
  double offered_ = 0;
  double usual_bytes_per_s_ = 0;
  Time free_at_;
};

/// The parameter is the length of the link's queue, in milliseconds.
class NarrowLink : public testing::TestWithParam<int> {
 protected:
  Storm sim_{GetParam() * 1ms};
};

TEST_P(NarrowLink, RecoversFromAnOverloadWhileTheTrafficGoesOn) {
  sim_.capacity = 0.6;
  sim_.run_for(300ms);
  sim_.capacity = Storm::kUsualCapacity;
  sim_.expect_calm();
  EXPECT_LE(sim_.extra, (3 * sim_.lost) + sim_.usual_bytes(20ms));
  sim_.await_convergence(true);
}

TEST_P(NarrowLink, ConvergesAfterAnOverloadThatOutlastsTheRings) {
  sim_.capacity = 0.3;
  sim_.run_for(2500ms);
  sim_.capacity = Storm::kUsualCapacity;
  const Time began = sim_.world.now();
  sim_.await_convergence(true);
  sim_.report("converged", sim_.world.now() - began);
  EXPECT_LE(sim_.extra, 3 * sim_.lost);
  // A storm loses about as much as it sends, and so would meet that bound.
  EXPECT_LE(sim_.extra, 1.5 * sim_.usual_bytes(2500ms));
}

TEST_P(NarrowLink, CarriesWhatAllNeighboursLostAboutOnce) {
  const Fabric::RuleId burst = sim_.fabric.drop(to({kLeaf}) & from({kS0, kS1}) & counts());
  sim_.run_for(50ms);
  EXPECT_EQ(sim_.metrics(kR0).sequence_gaps, 0) << "only repairs have come, and those prove no gap";
  sim_.fabric.lift(burst);
  sim_.expect_calm();
  EXPECT_LE(sim_.extra, 2 * (sim_.usual_bytes(50ms) + sim_.lost));
}

INSTANTIATE_TEST_SUITE_P(Storms, NarrowLink, testing::Values(5, 50, 200), testing::PrintToStringParamName());

TEST(Storms, FramesThatAreOnlyLateAreNotFetched) {
  Storm sim(500ms);
  for (const Duration length : {15ms, 30ms, 80ms}) {
    const Fabric::RuleId late = sim.fabric.hold(to({kLeaf}) & from({kS0, kS1}));
    sim.run_for(length);
    sim.fabric.lift(late);
    sim.expect_calm();
  }
  EXPECT_EQ(sim.lost, 0);
  EXPECT_LE(sim.extra, sim.usual_bytes(5ms));
}

TEST(Storms, ALeafThatStallsStartsNone) {
  Storm sim(50ms);
  for (const Duration length : {30ms, 30ms, 60ms, 15ms, 30ms}) {
    sim.hosts.process(kLeaf).pause(true);
    sim.run_for(length);
    sim.hosts.process(kLeaf).pause(false);
    sim.expect_calm();
  }
  EXPECT_LE(sim.hosts.sum(&Metrics::leaf_moves), kNeighbours) << "only the first stall may be taken for death";
  sim.await_convergence(true);
}

void expect_flags_despite_a_dead_leaf(Script& sim) {
  sim.service.trust_all(sim.world.now());
  sim.flood(Key{0}, 1.15, 30ms, 20);
  sim.run_for(10ms);
  sim.service.doubt(kLeaf);
  sim.hosts.kill(kLeaf);
  sim.run_for(60ms);
  EXPECT_EQ(sim.service.figures.flags, kSubscribers);
}

TEST(Storms, ACrowdStillLeavesADeadLeafInTimeForAFlood) {
  Script sim(crowded_plan());
  expect_flags_despite_a_dead_leaf(sim);
}

TEST(Storms, ACrowdDoesNotTakeAnotherNodesPauseForAStallOfItsLeaf) {
  for (const std::vector<NodeId>& nodes : {std::vector{kS0, kS1}, std::vector{kR1}}) {
    Script sim(crowded_plan());
    for (const bool paused : {true, false}) {
      for (const NodeId node : nodes) {
        sim.hosts.process(node).pause(paused);
      }
      sim.run_for(paused ? 150ms : 1s);
    }
    expect_flags_despite_a_dead_leaf(sim);
  }
}

TEST(Storms, ACrowdDoesNotBlameItsLeafForAnAnswerThatLayUnread) {
  Script sim(crowded_plan());
  const Fabric::RuleId asleep =
      sim.fabric.drop(from({kLeaf}) & to({kR1}) & of_kind({Kind::kWelcome}) & [&sim](const Packet& /*packet*/) {
        sim.hosts.process(kR1).pause(true);
        return false;
      });
  sim.run_for(250ms);
  sim.fabric.lift(asleep);
  sim.hosts.process(kR1).pause(false);
  sim.run_for(1s);
  expect_flags_despite_a_dead_leaf(sim);
}

TEST(Storms, ACrowdDoesNotTakeAnEarlierDeathOfItsLeafForAStall) {
  Script sim(crowded_plan());
  for (int death = 0; death < 2; ++death) {
    sim.hosts.kill(kLeaf);
    sim.run_for(200ms);
    sim.restart(kLeaf, Fate::kEmpty);
    sim.run_for(500ms);
  }
  expect_flags_despite_a_dead_leaf(sim);
}

TEST(Storms, ANeighbourThatIsDeadOrCutOffHoldsNobodyUp) {
  Storm sim(50ms);
  sim.hosts.kill(kR1);
  sim.fabric.drop(to({kR2}) & [](const Packet& packet) { return !on_host(packet.from); });
  const Fabric::RuleId burst = sim.fabric.drop(to({kLeaf}) & counts());
  sim.run_for(20ms);
  sim.fabric.lift(burst);
  sim.run_for(200ms);
  for (std::size_t replica = 3; replica < kNeighbours; ++replica) {
    EXPECT_TRUE(sim.fresh(replica_id(replica))) << replica;
  }
}

TEST(Storms, AWitnessThatIsBehindOnEverythingIsNotToldSoInFull) {
  Script sim(crowded_plan());
  sim.fabric.drop(to({kW0}) & counts());
  sim.run_for(50ms);
  sim.world.publishing = false;
  std::size_t most_marks = 0;
  sim.fabric.drop(from({kR0}) & of_kind({Kind::kOffer}) & [&most_marks](const Packet& packet) {
    most_marks = std::max(most_marks, parse<Offer>(packet.frame().body()).value().marks.size());
    return false;
  });
  sim.run_for(200ms);
  EXPECT_EQ(most_marks, 16);
  sim.finish();
}

TEST(Storms, WitnessesTooFarBehindForRepairStillFetchWhatOnlyPublishersHave) {
  constexpr std::size_t kUpdatesEach = 12'000;
  Plan plan = small_plan(3);
  plan.cluster.variables[0].keys = plan.cluster.variables[0].topics = kUpdatesEach;
  plan.cluster.tuning.registers = kMaxRegisters;
  plan.cluster.tuning.witness_retain_bytes = plan.cluster.tuning.witness_log_bytes = std::size_t{16} << 20U;
  plan.inspections_per_read = 1000;
  Script sim(std::move(plan));
  const Fabric::RuleId lost = sim.fabric.drop(to({kW0, kW1, kW2}) & of_kind({Kind::kUpdate, Kind::kOffer}));
  for (const NodeId replica : {kR0, kR1, kR2}) {
    for (std::uint32_t key = 0; key < kUpdatesEach; ++key) {
      sim.hosts.replica(replica).add(0, {Key{key}, {1, 1}});
    }
  }
  sim.run_for(900ms);
  sim.fabric.lift(lost);
  sim.await_convergence(true);
}

/// The parameter is the sender on the link that slows to a fifth of its load: into the first tier, or out of it.
class CrawlingLink : public testing::TestWithParam<Role> {};

TEST_P(CrawlingLink, IsBypassedInTimeForAFlood) {
  constexpr NodeId kAbove = node_id(Role::kLeaf, 2);
  Plan plan = crowded_plan();
  plan.cluster.leaves.resize(3);
  plan.cluster.leaves[1].leaf = 2;
  Script sim(std::move(plan));
  sim.run_for(400ms);
  sim.service.trust_all(sim.world.now());
  sim.flood(Key{0}, 1.15, 30ms, 20);
  sim.run_for(10ms);
  sim.fabric.queueing = [&sim, began = sim.world.now()](const Packet& packet) {
    const bool crawls = GetParam() == Role::kSwitch ? packet.from == kS0 && packet.to == kAbove
                                                    : packet.from == kAbove && packet.to == kLeaf;
    return std::optional(crawls ? std::min<Duration>(4 * (sim.world.now() - began), 160ms) : Duration{});
  };
  sim.run_for(700ms);
  EXPECT_EQ(sim.service.figures.flags, kSubscribers);
  EXPECT_EQ(sim.metrics(kLeaf).leaf_moves, 1);
  sim.fabric.queueing = nullptr;
  sim.run_for(500ms);
  EXPECT_EQ(sim.metrics(kAbove).subscribers, 1);
}

INSTANTIATE_TEST_SUITE_P(Storms, CrawlingLink, testing::Values(Role::kSwitch, Role::kLeaf),
                         [](const auto& from) { return std::string(name_of(from.param)); });

}  // namespace
}  // namespace tallycast::sim
