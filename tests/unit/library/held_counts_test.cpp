// A replica whose application has yet to learn what its keys mean, or to add its counts.
#include "unit/library/fixture.hpp"

namespace tallycast {
namespace {

using HeldKeys = Library;

TEST_F(HeldKeys, TheirCountsAreNamedAsHeldAndAreSavedUnderTheKeysThatTheyMoveTo) {
  const auto reader = join(1);
  const auto holder = join(0, {.holds_counts = true});
  const Variable traffic = holder->variable("traffic");
  Adder& adder = traffic.make_adder();
  EXPECT_TRUE(adder.add(Key{1}, {100, 1}));
  EXPECT_TRUE(adder.add(Key{2}, {200, 2}));
  ASSERT_TRUE(eventually([&] { return reader->freshness().holding_publishers == std::vector<std::uint16_t>{0}; }));
  EXPECT_EQ(total(*reader, 1), Counts{});

  // These may still be in the adder.
  EXPECT_TRUE(adder.add(Key{1}, {10, 1}));
  EXPECT_TRUE(adder.add(Key{3}, {300, 3}));
  traffic.move_held([](Key key) { return key == Key{3} ? std::nullopt : std::optional(Key{3 - raw(key)}); });
  holder->release(0);
  EXPECT_TRUE(holder->stop(std::chrono::seconds(30)));
  EXPECT_TRUE(eventually([&] { return total(*reader, 1) == Counts{200, 2} && total(*reader, 2) == Counts{110, 2}; }));
  EXPECT_EQ(total(*reader, 3), Counts{});
}

TEST_F(HeldKeys, APartOfTheirCountsCanBeWithdrawn) {
  const auto reader = join(1);
  const auto holder = join(0, {.holds_counts = true});
  const Variable traffic = holder->variable("traffic");
  Adder& adder = traffic.make_adder();
  EXPECT_TRUE(adder.add(Key{1}, {500, 5}));
  EXPECT_TRUE(adder.add(Key{2}, {200, 2}));
  traffic.withdraw_held(std::vector<Entry>{{Key{1}, {100, 1}}, {Key{2}, {900, 9}}, {Key{1}, {100, 1}}});
  holder->release(0);
  EXPECT_TRUE(holder->stop(std::chrono::seconds(30)));
  EXPECT_TRUE(eventually([&] { return total(*reader, 1) == Counts{300, 3}; }));
  EXPECT_EQ(total(*reader, 2), Counts{});
}

TEST_F(HeldKeys, SumsOfAnySizeInOneTickLoseNoKeysCounts) {
  constexpr std::uint64_t kQuarter = std::uint64_t{1} << 62U;
  const auto reader = join(1);
  // Before the start, all adds fall into one tick.
  Replica writer(cluster, 0);
  Adder& adder = writer.variable("traffic").make_adder();
  EXPECT_TRUE(adder.add(Key{1}, {100, 1}));
  for (const std::uint32_t key : {2, 2, 3, 3, 3, 3, 3}) {
    EXPECT_TRUE(adder.add(Key{key}, {kQuarter, 1}));
  }
  writer.start();
  EXPECT_TRUE(writer.stop(std::chrono::seconds(30)));
  ASSERT_TRUE(eventually([&] { return total(*reader, 1) == Counts{100, 1}; }));
  EXPECT_TRUE(eventually([&] { return total(*reader, 2) == Counts{2 * kQuarter, 2}; }));
  EXPECT_TRUE(eventually([&] { return total(*reader, 3) == Counts{kQuarter, 5}; }));
}

TEST_F(HeldKeys, AStopDoesNotCallThemSaved) {
  const auto holder = join(0, {.holds_counts = true});
  EXPECT_TRUE(holder->variable("traffic").make_adder().add(Key{1}, {100, 1}));
  EXPECT_THROW(holder->release(1), Error);
  EXPECT_FALSE(holder->stop(std::chrono::milliseconds(100)));
}

TEST_F(HeldKeys, AnApplicationThatStandsStillIsNamedUntilItSaysThatAllIsAdded) {
  const auto reader = join(2);
  // One that takes no updates publishes from its fast thread, and the other from its first.
  const std::array holders{join(0), join(1, {.topics = std::vector<Topic>()})};
  for (const auto& holder : holders) {
    holder->note_added_until(Clock::now());
  }
  EXPECT_TRUE(eventually([&] { return reader->freshness().holding_publishers == std::vector<std::uint16_t>{0, 1}; }));
  EXPECT_TRUE(eventually([&] {
    return std::ranges::any_of(reader->status().problems,
                               [](const std::string& text) { return text.starts_with("Every answer is stale"); });
  }));
  holders[0]->note_added_until(Time::max());
  EXPECT_TRUE(eventually([&] { return reader->freshness().holding_publishers == std::vector<std::uint16_t>{1}; }));
}

}  // namespace
}  // namespace tallycast
