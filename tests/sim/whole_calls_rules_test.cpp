// A call that takes several updates is in a node's totals whole or not at all. mutants/calls.cmake breaks each rule.
#include "sim/sums_script.hpp"
#include "tallycast/replica.hpp"
#include "unit/state/rig.hpp"

namespace tallycast::sim {
namespace {

constexpr std::uint32_t kKeys = 30'000;
/// The first variable has a limit, and this one takes counts of any size.
constexpr std::uint32_t kWide = 1;

/// The parameter is the seed.
class WholeCallRules : public testing::TestWithParam<std::uint64_t> {};

INSTANTIATE_TEST_SUITE_P(, WholeCallRules, testing::Values(1, 2));

Plan plan_for(std::size_t replicas, std::uint32_t topics = 1) {
  Plan plan = small_plan(replicas);
  plan.seed = WholeCallRules::GetParam();
  plan.cluster.variables.push_back({.name = "wide", .keys = kKeys, .topics = topics});
  return plan;
}

/// Its keys are spread over the variable, and about 80 fill an update.
std::vector<Entry> call_of(std::size_t entries) {
  Dice dice(entries);
  std::vector<Entry> call(entries);
  for (std::size_t nth = 0; nth < entries; ++nth) {
    call[nth] = {static_cast<Key>(nth * kKeys / entries), {dice.bits() >> 1U, dice.bits() >> 1U}};
  }
  return call;
}

/// How many of the call's entries are in the node's totals, which the audit has compared with its updates.
std::size_t entries_at(Script& sim, NodeId node, std::span<const Entry> call) {
  Audit& audit = *sim.hosts.process(node).audit(0);
  audit.check_all();
  return std::ranges::count_if(call, [&](const Entry& one) { return audit.expected(kWide, one.key) == one.counts; });
}

/// The last update of a call of several, wherever it travels.
Match last_part() {
  return [last = std::make_shared<UpdateId>()](const Packet& packet) {
    const std::optional<Update> update = Update::open(packet.frame());
    if (update && update->header.rest() > 0) {
      *last = update->header.id;
      last->number += update->header.rest();
    }
    return update && update->header.id == *last;
  };
}

void require_saved(Script& sim, NodeId replica, Duration limit) {
  if (!sim.run_until([&] { return sim.saved(replica); }, limit)) {
    throw Violation("liveness", "the call of {} is never saved", name_of(replica));
  }
}

TEST_P(WholeCallRules, ACallWhosePublisherDiesBeforeItsEndIsInNoTotal) {
  for (const Plan& plan : {plan_for(2), with_sums(plan_for(2), 1)}) {
    Script sim(plan);
    const std::vector<Entry> call = call_of(2000);
    sim.fabric.drop(from({kR0}) & last_part());
    ASSERT_TRUE(sim.hosts.replica(kR0).publish(kWide, call));
    sim.run_for(50ms);
    sim.hosts.kill(kR0);
    // It holds up no answer for long, though its publisher stays away.
    sim.run_for(700ms);
    EXPECT_TRUE(sim.fresh(kR1));
    sim.finish();
    EXPECT_EQ(entries_at(sim, kW0, call), 0U);
    sim.publish(kR0);
    EXPECT_TRUE(sim.saved(kR0));
  }
}

TEST_P(WholeCallRules, ACallThatOneWitnessHasWholeEndsUpWholeEverywhere) {
  Script sim(plan_for(2));
  const std::vector<Entry> call = call_of(2000);
  sim.fabric.drop(last_part() & to({kW1, kW2, kR1}));
  sim.fabric.drop(of_kind({Kind::kSnapshotPage}));
  ASSERT_TRUE(sim.hosts.replica(kR0).publish(kWide, call));
  sim.run_for(50ms);
  EXPECT_FALSE(sim.saved(kR0));
  for (const NodeId node : {kR0, kW0, kW1, kW2}) {
    sim.hosts.kill(node);
  }
  sim.finish();
  EXPECT_EQ(entries_at(sim, kR1, call), call.size());
}

TEST_P(WholeCallRules, APartialSubscriberWaitsForItsPartsBeyondAnothersTopic) {
  Plan plan = plan_for(3, 3);
  plan.cluster.replicas[1].serves_peers = false;
  const Topic first = plan.cluster.topic_of("wide", Key{0});
  const Topic last = plan.cluster.topic_of("wide", Key{kKeys - 1});
  plan.topics[1] = {first, last};
  Script sim(std::move(plan));
  const std::vector<Entry> call = call_of(3);
  sim.fabric.drop(to({kR1}) & (of_kind({Kind::kSnapshotPage}) | (updates_of(kR0) & [last](const Packet& packet) {
                                 return packet.frame().topic() == last;
                               })));
  ASSERT_TRUE(sim.hosts.replica(kR0).publish(kWide, call));
  sim.run_for(100ms);
  EXPECT_TRUE(sim.saved(kR0));
  EXPECT_EQ(entries_at(sim, kR1, call), 0U);
  sim.finish();
  EXPECT_EQ(entries_at(sim, kR1, call), 2U);
}

TEST_P(WholeCallRules, TheLargestCallsAreSavedThoughNoneFitsTheRoomForEarlyUpdates) {
  Script sim(forgetful(plan_for(3)));
  sim.fabric.weather = {.loss = 0.05};
  for (const NodeId replica : {kR0, kR1, kR2}) {
    ASSERT_TRUE(sim.hosts.replica(replica).publish(kWide, call_of(kMaxPublishEntries)));
  }
  sim.run_for(20ms);
  for (const NodeId replica : {kR0, kR1, kR2}) {
    require_saved(sim, replica, 3s);
  }
  sim.finish();
}

TEST_P(WholeCallRules, ACallThatTakesSecondsToCrossIsNotGivenUp) {
  Script sim(plan_for(2));
  // Each witness gets one more of its 50 updates in every 100 ms.
  std::map<NodeId, Time> due;
  sim.fabric.drop(to({kW0, kW1, kW2}) & updates_of(kR0) & [&](const Packet& packet) {
    const UpdateId id = Update::open(packet.frame()).value().header.id;
    const Stream* const stream = sim.hosts.witness(packet.to).ledger().streams.find(id);
    if (sim.world.now() < due[packet.to] || stream->early.contains(id.number)) {
      return true;
    }
    due[packet.to] = sim.world.now() + 100ms;
    return false;
  });
  ASSERT_TRUE(sim.hosts.replica(kR0).publish(kWide, call_of(4000)));
  sim.run_for(3s);
  ASSERT_FALSE(sim.saved(kR0));
  require_saved(sim, kR0, 15s);
  sim.finish();
}

TEST_P(WholeCallRules, AWitnessThatAddsUpABacklogPausesOnlyBetweenCalls) {
  SumsScript sim(with_sums(plan_for(5), 1));
  // It then learns in one turn that megabytes are saved.
  sim.fabric.drop(to({kW0}) & ~of_kind({Kind::kUpdate, Kind::kWelcome}));
  for (std::size_t replica = 0; replica < 5; ++replica) {
    ASSERT_TRUE(sim.hosts.replica(replica_id(replica)).publish(kWide, call_of(kMaxPublishEntries)));
  }
  sim.run_for(40ms);
  sim.finish();
  EXPECT_EQ(sim.hosts.witness(kW0).ledger().streams.lives_of(0).size(), 1U);
}

/// One ledger, and a call of three updates.
struct OneCall {
  [[nodiscard]] Buffer part(std::uint64_t number, Kind kind = Kind::kUpdate) {
    const auto rest = static_cast<std::uint16_t>(3 - number);
    Buffer body = serialize(UpdateHeader{.id = {{1, Life{1}, number}},
                                         .unsaved = static_cast<std::uint32_t>(number),
                                         .following = rest,
                                         .flags = rest > 0 ? UpdateHeader::kGoesOn : std::uint8_t{0}});
    Writer(body).append(rig::block_of(std::array{Entry{static_cast<Key>(number), kCounts}}));
    return publisher.sign(kind, body);
  }
  static Stream& stream_at(rig::Holder& node) { return node.ledger.streams.open({1, Life{1}, 0}); }
  static void require_whole(const rig::Holder& node) {
    if (node.sums().size() != 3) {
      throw Violation("P1", "the totals have {} of the call's 3 keys", node.sums().size());
    }
  }

  Cluster cluster = rig::small_cluster();
  rig::Peer publisher{cluster, rig::replica(1)};
  rig::Holder holder{cluster};
};

TEST_P(WholeCallRules, WordThatAPartIsSavedHoldsForTheWholeCall) {
  OneCall call;
  for (const std::uint64_t number : {3, 1, 2}) {
    call.holder.accept(call.part(number));
  }
  EXPECT_TRUE(call.holder.sums().empty());
  rig::Holder from_snapshot(call.cluster);
  ASSERT_TRUE(from_snapshot.install(call.holder.image()));
  for (rig::Holder* const node : {&call.holder, &from_snapshot}) {
    node->ledger.save(OneCall::stream_at(*node), GetParam(), rig::kStart);
    OneCall::require_whole(*node);
    rig::Holder next(call.cluster);
    ASSERT_TRUE(next.install(node->image()));
    OneCall::require_whole(next);
  }
}

TEST_P(WholeCallRules, WhoeverNeedsAPartAsksForTheRest) {
  OneCall repaired;
  repaired.holder.accept(repaired.part(1, Kind::kRepair));
  OneCall told;
  told.holder.accept(told.part(1));
  EXPECT_EQ(OneCall::stream_at(told.holder).wanted, 1U);
  told.holder.ledger.save(OneCall::stream_at(told.holder), 1, rig::kStart);
  if (OneCall::stream_at(repaired.holder).wanted != 3 || OneCall::stream_at(told.holder).wanted != 3) {
    throw Violation("liveness", "a node waits for the rest of a call, and does not ask for it");
  }
}

}  // namespace
}  // namespace tallycast::sim
