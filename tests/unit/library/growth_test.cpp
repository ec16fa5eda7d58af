// Variables that are added and grown in a running cluster.
#include <atomic>
#include <thread>

#include "runtime/api/catalog.hpp"
#include "runtime/api/control_register.hpp"
#include "runtime/api/holding.hpp"
#include "runtime/threads/driver.hpp"
#include "tallycast/aggregator.hpp"
#include "unit/library/fixture.hpp"

namespace tallycast {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPatience = 60s;
constexpr std::uint32_t kGrown = 100'000;
constexpr Counts kOne{100, 1};

struct Shape {
  Takes takes = Takes::kUpdates;
  std::uint8_t shards = 1;
};

class Growth : public Unstarted, public testing::WithParamInterface<Shape> {
 protected:
  void SetUp() override {
    cluster.shards = GetParam().shards;
    cluster.witnesses.resize(kWitnesses * cluster.shards);
    cluster.aggregators.resize(GetParam().takes == Takes::kSums ? 1 : 0);
    cluster = rig::on_loopback(cluster, ports, scratch.path);
    std::ranges::for_each(cluster.replicas, [](NodeSpec& replica) { replica.takes = GetParam().takes; });
    cluster.tuning.max_silent_share = 1;

    start_nodes();
  }

  static void put(const Replica& replica, std::string_view name, std::uint32_t key) {
    const std::array entries{Entry{Key{key}, kOne}};
    ASSERT_TRUE(eventually([&] { return replica.variable(name).publish(entries).get().outcome == Outcome::kSaved; }));
  }
  /// In an answer, and in its own memory.
  static bool comes_to(const Replica& replica, std::string_view name, std::uint32_t key, Counts total) {
    return std::ranges::all_of(std::array{&Variable::read, &Variable::read_local}, [&](auto read) {
      return eventually([&] {
        const std::optional<Reading> reading = (replica.variable(name).*read)(std::array{Key{key}}, std::nullopt);
        return reading && reading->even_if_stale()[0] == total;
      });
    });
  }
};

TEST_P(Growth, KeepsEveryTotalAtNodesThatWereAway) {
  auto writer = join(0);
  put(*writer, "traffic", kKeys - 1);
  witness(0).reset();
  ASSERT_TRUE(writer->declare({"traffic", kGrown}, kPatience));
  ASSERT_TRUE(writer->declare({"errors", 8}, kPatience));
  EXPECT_TRUE(comes_to(*writer, "errors", 7, {}));
  put(*writer, "traffic", kGrown - 1);
  put(*writer, "errors", 7);
  writer.reset();
  nodes.clear();

  start_nodes();
  const auto reader = join(1);
  EXPECT_THROW(std::ignore = reader->variable("errors"), Error);
  ASSERT_TRUE(reader->refresh_variables(kPatience));
  EXPECT_EQ(reader->variable("traffic").keys(), kGrown);
  EXPECT_TRUE(comes_to(*reader, "traffic", kKeys - 1, kOne));
  EXPECT_TRUE(comes_to(*reader, "traffic", kGrown - 1, kOne));
  EXPECT_TRUE(comes_to(*reader, "errors", 7, kOne));
  ASSERT_TRUE(eventually([&] { return holding_of(*witness(0), 0).has_value(); }));
  EXPECT_EQ(cut_of(*witness(0), 0).totals, cut_of(*reader, 0).totals);
}

TEST_P(Growth, ABusyAdderTakesTheNewKeys) {
  const auto replica = join(0);
  // With so short a queue, most adds go to its table.
  Adder& adder = replica->variable("traffic").make_adder(2);
  std::atomic<std::uint64_t> added = 0;
  {
    const std::jthread packets([&](const std::stop_token& stop) {
      while (!stop.stop_requested()) {
        EXPECT_TRUE(adder.add(Key{0}, kOne));
        added += adder.add(Key{kGrown - 1}, kOne) ? 1 : 0;
      }
    });
    ASSERT_TRUE(replica->declare({"traffic", kGrown / 2}, kPatience));
    EXPECT_EQ(added, 0U);
    ASSERT_TRUE(replica->declare({"traffic", kGrown}, kPatience));
    ASSERT_TRUE(eventually([&] { return added > 1000; }));
  }
  EXPECT_TRUE(comes_to(*replica, "traffic", kGrown - 1, {kOne.bytes * added, added}));
}

TEST_P(Growth, RivalsGetPlacesOfTheirOwn) {
  const std::array replicas{join(0), join(1)};
  auto rival = std::async([&] { return replicas[1]->declare({"second", 1}, kPatience); });
  ASSERT_TRUE(replicas[0]->declare({"first", 1}, kPatience) && rival.get());
  put(*replicas[0], "first", 0);
  ASSERT_TRUE(replicas[1]->refresh_variables(kPatience));
  EXPECT_TRUE(comes_to(*replicas[1], "first", 0, kOne));
  EXPECT_TRUE(comes_to(*replicas[1], "second", 0, {}));
}

TEST_P(Growth, AReplicaCanListTheTopicOfAnAddedVariable) {
  const auto writer = join(0);
  ASSERT_TRUE(writer->declare({"unwanted", 8}, kPatience) && writer->declare({"errors", kGrown}, kPatience));
  put(*writer, "errors", kGrown - 1);
  const Topic added = writer->variable("errors").topic_of(Key{0});
  Counts total = kOne;
  for (const std::vector<Topic>& topics : {std::vector{Topic{0}, added}, std::vector{added}}) {
    const auto reader = join(1, {.topics = topics});
    ASSERT_TRUE(reader->refresh_variables(kPatience));
    EXPECT_FALSE(reader->variable("unwanted").subscribed(Key{0}));
    EXPECT_TRUE(comes_to(*reader, "errors", kGrown - 1, total));
    put(*writer, "unwanted", 0);
    put(*writer, "errors", kGrown - 1);
    EXPECT_TRUE(comes_to(*reader, "errors", kGrown - 1, total += kOne));
  }
}

TEST_P(Growth, WhatCannotBeDoneIsRefusedWhenItIsAskedFor) {
  const auto replica = join(0, {.topics = {{Topic{3}}}});
  for (const VariableSpec& bad : {VariableSpec{"", 1},
                                  {"none", 0},
                                  {"huge", kMaxKeys},
                                  {"split", 8, 2},
                                  {"traffic", kGrown, 1, "other"},
                                  {std::string(300, 'x'), 1}}) {
    EXPECT_THROW(std::ignore = replica->declare(bad, kPatience), Error) << bad.name;
  }
  ASSERT_TRUE(replica->declare({"traffic", 1}, kPatience));
  EXPECT_EQ(replica->variables(), cluster.variables);

  ASSERT_TRUE(replica->declare({"traffic", kGrown}, kPatience) && replica->declare({"errors", 8}, kPatience));
  put(*replica, "errors", 0);
  put(*replica, "traffic", kGrown - 1);
  EXPECT_FALSE(replica->variable("errors").subscribed(Key{0}));
  EXPECT_TRUE(comes_to(*replica, "traffic", kGrown - 1, kOne));
  EXPECT_THROW(std::ignore = publish(*replica, kGrown, kOne), Error);
  witness(0).reset();
  witness(1).reset();
  EXPECT_FALSE(replica->declare({"late", 1}, 50ms));
}

TEST_P(Growth, ANewVariableInheritsNoTotalsThatHaveLostTheirName) {
  auto replica = join(0);
  ASSERT_TRUE(replica->declare({"errors", 8}, kPatience));
  put(*replica, "errors", 7);
  ASSERT_TRUE(comes_to(*replica, "errors", 7, kOne));
  const History restored{.id = ClusterId{1000}, .generation = UINT32_MAX, .origin = History::Origin::kRestored};
  const Buffer checkpoint = checkpoint_of(cut_of(*replica, 0), restored, cluster.tuning);
  replica.reset();
  nodes.clear();
  for (const NodeSpec& spec : std::span(cluster.witnesses).first(kWitnesses)) {
    stage_checkpoint(spec.data_dir, checkpoint);
    install_checkpoint(Folder(spec.data_dir));
  }

  start_nodes();
  replica = join(0);
  ASSERT_TRUE(replica->declare({"other", 8}, kPatience));
  EXPECT_TRUE(comes_to(*replica, "unnamed-1", 7, kOne));
  EXPECT_TRUE(comes_to(*replica, "other", 7, {}));
}

TEST_P(Growth, AReplicaThatNeverUsedAVariableGivesItBackAfterTwoLostDisks) {
  const std::array replicas{join(0), join(1), join(2)};
  const auto& bystander = replicas[1];
  ASSERT_TRUE(eventually(
      [&] { return witness(0)->status().ready && witness(1)->status().ready && witness(2)->status().ready; }));
  witness(2).reset();
  ASSERT_TRUE(witness(0)->declare({"errors", 8}, kPatience));
  ASSERT_TRUE(eventually([&] { return followed_variables(*bystander).back().name == "errors"; }));
  EXPECT_EQ(bystander->variables(), cluster.variables) << "its callers have not asked";
  std::ranges::for_each(replicas, [](const auto& one) { put(*one, "traffic", 0); });

  for (const std::size_t id : {0, 1}) {
    witness(id).reset();
    remove_all(cluster.witnesses[id].data_dir);
  }
  for (std::uint16_t id = 0; id < kWitnesses; ++id) {
    witness(id) = std::make_unique<Node>(cluster, Role::kWitness, id);
  }
  ASSERT_TRUE(witness(2)->refresh_variables(kPatience));
  EXPECT_EQ(witness(2)->variables().back().name, "errors");
}

TEST_P(Growth, NodesThatStartWithoutTheFirstShardGoByTheirStoredLists) {
  ASSERT_TRUE(join(0)->declare({"errors", 8}, kPatience));
  ASSERT_TRUE(join(0)->declare({"traffic", kGrown}, kPatience));
  const auto has_stored = [](const Node& node) {
    return eventually(
        [&] { return followed_variables(node).size() == 2 && driver_of(node).catalog()->file().await(); });
  };
  ASSERT_TRUE(has_stored(*join(1)));
  if (!cluster.aggregators.empty()) {
    cluster.aggregators[0].data_dir = scratch.path / "aggregator";
    Aggregator aggregator(cluster, 0);
    aggregator.start();
    ASSERT_TRUE(has_stored(aggregator));
  }
  witness(0).reset();
  witness(1).reset();

  Replica replica(cluster, 1);
  replica.start();
  EXPECT_FALSE(replica.refresh_variables(10ms));
  EXPECT_EQ(replica.variable("traffic").keys(), kGrown);
  EXPECT_EQ(replica.variables().size(), 1U) << "a restore may have given the place of `errors` to another";
  if (cluster.shards > 1) {
    put(replica, "traffic", kGrown - 1);
    EXPECT_TRUE(comes_to(replica, "traffic", kGrown - 1, kOne));
  }
  if (!cluster.aggregators.empty()) {
    Aggregator aggregator(cluster, 0);
    aggregator.start();
    EXPECT_FALSE(aggregator.refresh_variables(10ms));
    EXPECT_EQ(aggregator.index_of("errors"), 1U);
  }
}

TEST_P(Growth, StoredKeysThatAReplicaHasUsedSinceARestoreReachTheOthers) {
  auto replica = join(0);
  const History restored{.id = ClusterId{1000}, .generation = UINT32_MAX, .origin = History::Origin::kRestored};
  ASSERT_TRUE(eventually([&] { return holding_of(*replica, 0).has_value(); }));
  const Buffer checkpoint = checkpoint_of(cut_of(*replica, 0), restored, cluster.tuning);
  ASSERT_TRUE(replica->declare({"traffic", kGrown}, kPatience));
  ASSERT_TRUE(eventually([&] { return driver_of(*replica).catalog()->file().await(); }));
  replica.reset();
  nodes.clear();
  for (const NodeSpec& spec : std::span(cluster.witnesses).first(kWitnesses)) {
    stage_checkpoint(spec.data_dir, checkpoint);
    install_checkpoint(Folder(spec.data_dir));
  }

  Replica early(cluster, 0);
  early.start();
  ASSERT_FALSE(early.refresh_variables(1ms));
  start_nodes();
  put(early, "traffic", kGrown - 1);
  const auto other = join(1);
  ASSERT_TRUE(
      eventually([&] { return other->refresh_variables(kPatience) && other->variable("traffic").keys() == kGrown; }));
  EXPECT_TRUE(comes_to(*other, "traffic", kGrown - 1, kOne));
}

TEST_P(Growth, KeysForWhichTheWitnessesLackTheMemoryAreRefused) {
  for (std::size_t id = 0; id < cluster.witnesses.size(); ++id) {
    const auto held = driver_of(*witness(id)).lock();
    driver_of(*witness(id)).exact_lane().contexts().front().key_room = kGrown / 2;
  }
  const auto replica = join(0);
  for (const char* name : {"traffic", "errors"}) {
    const auto grow = [&] { std::ignore = replica->declare({name, kGrown}, kPatience); };
    EXPECT_THAT(grow, testing::ThrowsMessage<Error>(testing::HasSubstr("lacks the memory")));
  }
  ASSERT_TRUE(replica->refresh_variables(kPatience));
  EXPECT_EQ(replica->variables(), cluster.variables);
  EXPECT_TRUE(replica->declare({"traffic", kGrown / 2}, kPatience));
}

TEST_P(Growth, SoAreThoseForWhichAReplicaOfAnotherProgramDoes) {
  auto small = join(1);
  {
    const auto held = driver_of(*small).lock();
    driver_of(*small).exact_lane().contexts().front().key_room = kGrown - 1;
  }
  ASSERT_TRUE(small->refresh_variables(kPatience));
  small.reset();
  const auto replica = join(0);
  for (const char* name : {"traffic", "errors"}) {
    const auto grow = [&] { std::ignore = replica->declare({name, kGrown}, kPatience); };
    EXPECT_THAT(grow, testing::ThrowsMessage<Error>(testing::HasSubstr("lacks the memory")));
  }
  EXPECT_TRUE(replica->declare({"errors", 8}, kPatience));
}

TEST_P(Growth, NewKeysAndVariablesAreMeteredBesideSums) {
  const std::array replicas{join(0), join(1)};
  ASSERT_TRUE(replicas[0]->declare({"errors", 8}, kPatience) && replicas[1]->refresh_variables(kPatience));
  const RateLimit limit{.rate = {.packets_per_s = 1000}};
  const RateQuery query{.limit = limit, .sums = {{.name = "both", .limit = limit, .keys = {Key{1}, Key{2}}}}};
  std::mutex mutex;
  std::set<Subject> flagged;
  const auto note = [&](const RateReport& report, Time) {
    const std::scoped_lock lock(mutex);
    std::ranges::for_each(report.peaks, [&](const RatePeak& peak) { flagged.insert(peak.subject); });
  };
  RateMeter meter(RatePlan(query), {.variable = replicas[1]->variable("errors").index(), .on_report = note});
  const auto metering = cluster.aggregators.empty() ? nullptr : std::make_unique<Aggregator>(cluster, 0);
  if (metering) {
    metering->start();
    ASSERT_TRUE(metering->refresh_variables(kPatience));
    metering->observe(meter);
  } else {
    replicas[1]->observe(meter);
  }
  std::ranges::for_each(replicas, [&](const auto& one) { one->variable("errors").set_limits(query.limits()); });
  // Only the first learns of this, so key 8 is where the second keeps the sum.
  ASSERT_TRUE(replicas[0]->declare({"errors", 100}, kPatience));
  const auto floods = [&](const Replica& replica, Key key, const std::set<Subject>& expected) {
    return eventually([&] {
      std::ignore = replica.variable("errors").publish(std::array{Entry{key, {1, 10'000}}}, Clock::now(), Clock::now());
      const std::scoped_lock lock(mutex);
      return flagged == expected;
    });
  };
  EXPECT_TRUE(floods(*replicas[0], Key{8}, {subject_of(Key{8})}));
  EXPECT_TRUE(floods(*replicas[1], Key{1}, {subject_of(Key{8}), subject_of(Key{1}), subject_of_sum("both")}));
}

INSTANTIATE_TEST_SUITE_P(Shapes, Growth, testing::Values(Shape{Takes::kUpdates, 2}, Shape{Takes::kSums, 1}));

TEST_F(Library, AnObserverHearsOfNewVariablesOnTheReplicasThreadAndByTheirNames) {
  struct Looker : Observer {
    void on_snapshot(Time /*now*/) override {
      EXPECT_NE(std::this_thread::get_id(), caller);
      const std::vector<VariableSpec> variables = replica->variables();
      EXPECT_EQ(std::ranges::count(variables, "", &VariableSpec::name), 0);
      seen = variables.size();
    }
    const Replica* replica = nullptr;
    std::thread::id caller = std::this_thread::get_id();
    std::atomic<std::size_t> seen = 0;
  } looker;
  Replica reader(cluster, 1);
  looker.replica = &reader;
  reader.observe(looker);
  reader.start();
  const auto writer = join(0);
  ASSERT_TRUE(eventually([&] { return reader.caught_up(); }));
  ASSERT_TRUE(writer->declare({"first", 1}, kPatience) && writer->declare({"second", 1}, kPatience));
  ASSERT_TRUE(reader.refresh_variables(kPatience));
  EXPECT_EQ(looker.seen, 3U);
}

TEST_F(Library, AnObserverSeesOnlyTheKeysThatItsReplicaHasLearnedOf) {
  struct Counter : Observer {
    void on_applied(const AppliedUpdate& update, Time /*now*/) override {
      entries += update.entries.size() + update.variable;
    }
    void on_snapshot(Time /*now*/) override { ++jumps; }
    std::atomic<std::size_t> entries = 0;
    std::atomic<std::size_t> jumps = 0;
  } counter;
  Replica reader(cluster, 1);
  reader.observe(counter);
  reader.start();
  const auto writer = join(0);
  ASSERT_TRUE(eventually([&] { return reader.caught_up(); }));
  ASSERT_TRUE(writer->declare({"traffic", kGrown}, kPatience) && writer->declare({"errors", 1}, kPatience));
  EXPECT_TRUE(writer->variable("errors").make_adder().add(Key{0}, kOne));
  // A publish does not wait for the tick that takes the add.
  ASSERT_TRUE(eventually(
      [&] { return writer->variable("errors").read(std::array{Key{0}}).value().even_if_stale()[0] == kOne; }));
  save(*writer, kKeys, kOne);
  save(*writer, 0, kOne);
  ASSERT_TRUE(eventually([&] { return total(reader, 0) == kOne; }));
  EXPECT_EQ(counter.entries, 1U);

  const std::size_t jumps = counter.jumps;
  ASSERT_TRUE(reader.refresh_variables(kPatience));
  EXPECT_GT(counter.jumps, jumps);
  save(*writer, kKeys, kOne);
  EXPECT_TRUE(eventually([&] { return counter.entries == 2; }));
}

}  // namespace
}  // namespace tallycast
