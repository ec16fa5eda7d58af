#include <gtest/gtest.h>

#include "protocol/fast/ingress/lent_keys.hpp"
#include "protocol/fast/ingress/target_adder.hpp"

namespace tallycast {
namespace {

using namespace std::chrono_literals;

constexpr Time kNow{100s};
constexpr TargetLimit kLimit{7, {{.packets_per_s = 100'000}}};

RateTarget host(std::uint64_t number) { return {number << 32U, 0, kLimit.id, 32}; }

class Lending : public testing::Test {
 protected:
  std::optional<Key> admit(std::uint64_t number, float packets, Time now = kNow) {
    const Key key = keys.admit(host(number), keys.bucket_of(host(number)), *table.find(kLimit.id), {0, packets}, now);
    return key == LentKeys::kNone ? std::nullopt : std::optional(key);
  }

  TargetTable table{std::array{kLimit}};
  LentKeys keys{64};
};

TEST_F(Lending, ABucketHidesNoMoreOfAWindowThanItStates) {
  for (const float packets : {1.0F, 2.0F, 7.0F, 15.0F}) {
    float hidden = 0;
    for (Time now = kNow; now < kNow + 20ms; now += 100us) {
      hidden += admit(static_cast<std::uint64_t>(packets), packets, now) ? 0 : packets;
    }
    EXPECT_GT(hidden, 0);
    EXPECT_LE(hidden, 2000 * LentKeys::kHidden);
  }
}

TEST_F(Lending, AKeyPassesToAnotherOnlyOnceNothingIsKeptOfTheFirst) {
  const Key first = admit(1, 100).value();
  keys.reclaim(64, kNow + 1s, [](Key) { return false; });
  keys.reclaim(64, kNow + 9s, [](Key) { return true; });
  EXPECT_NE(admit(2, 100, kNow + 9s), first);
  keys.reclaim(64, kNow + 9s, [](Key) { return false; });
  EXPECT_EQ(keys.find(first), nullptr);
  EXPECT_EQ(admit(3, 100, kNow + 9s), first);
  EXPECT_NE(admit(1, 100, kNow + 9s), first);
}

TEST_F(Lending, AsKeysRunShortAFloodStillGetsOne) {
  for (std::uint64_t number = 1; number < 1000; ++number) {
    admit(number, 20);
  }
  EXPECT_GT(keys.scarcity(), 1);
  EXPECT_TRUE(admit(1000, 100));
  EXPECT_FALSE(keys.take_refusal());
  for (std::uint64_t number = 1; number < 100; ++number) {
    admit(number, 1e9);
  }
  EXPECT_TRUE(keys.take_refusal());
}

TEST(TargetTables, ALimitKeepsItsBlockWhenOthersComeAndGo) {
  const TargetLimit other{8, {{.packets_per_s = 5}}};
  const TargetTable before(std::array{other, kLimit});
  const TargetTable after(std::array{kLimit, TargetLimit{9, {{.packets_per_s = 6}}}}, &before);
  EXPECT_EQ(after.find(kLimit.id)->block, before.find(kLimit.id)->block);
  EXPECT_EQ(after.blocks().size(), 2);
  EXPECT_NE(after.digest(), before.digest());
  EXPECT_EQ(TargetTable(std::array{kLimit, other}).digest(), before.digest());
}

TEST(TargetLabels, ComeBackWholeOrNotAtAll) {
  for (const RateTarget& target :
       {host(0xC000'0207), RateTarget{0, 0, 1, 0, true}, RateTarget{~0ULL, ~0ULL << 28U, 2, 100, true}}) {
    Buffer label;
    Writer write(label);
    write_label(write, target);
    ASSERT_EQ(label.size(), label_bytes(target));
    for (std::size_t size = 0; size <= label.size(); ++size) {
      Reader read(Bytes(label).first(size));
      EXPECT_EQ(read_label(read), size == label.size() ? target : RateTarget{});
    }
  }
  const Buffer too_long(64, 0xFF);
  Reader read(too_long);
  EXPECT_FALSE(read_label(read));
}

TEST(TargetAdders, AScanThatFillsTheQueueLeavesRoomForAFlood) {
  TargetAdder adder;
  for (std::uint32_t nth = 0; nth < 2 * TargetAdder::kQueue; ++nth) {
    adder.add(host(2 + nth), {60, 1});
  }
  for (std::uint32_t nth = 0; nth < 1000; ++nth, adder.flush()) {
    adder.add(host(1), {60, 1});
    adder.add(host(2 + nth), {60, 1});
  }
  std::uint64_t packets = 0;
  adder.look(adder.waiting(),
             [&](const RateTarget& target, Counts counts) { packets += target == host(1) ? counts.packets : 0; });
  EXPECT_GT(packets, 980U);
  EXPECT_TRUE(adder.take_overflow());
}

TEST(TargetAdders, CountsFromAfterATicksEndWaitForTheNext) {
  TargetAdder adder;
  for (const Time time : {kNow - 1ms, kNow + 8ms, kNow + 1h}) {
    adder.mark({{time, time}});
    adder.add(host(1), {60, 1});
    adder.add(host(1), {60, 1});
  }
  adder.flush();
  const auto collect = [&](Time now) {
    std::vector<Time> times;
    Time marked;
    adder.collect(
        adder.waiting(), now, [&](const TargetAdder::Mark& mark) { marked = mark.passed.to; },
        [&](const RateTarget&, Counts counts) {
          EXPECT_EQ(counts.packets, 2);
          times.push_back(marked);
        });
    return times;
  };
  EXPECT_EQ(collect(kNow), std::vector{kNow - 1ms});
  EXPECT_EQ(collect(kNow + 10ms), std::vector({kNow + 8ms, kNow + 10ms}));
}

}  // namespace
}  // namespace tallycast
