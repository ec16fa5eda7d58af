// What a signal holds, and how a relay copies it.
#include "protocol/fast/signaller.hpp"

#include <gtest/gtest.h>

#include <cmath>
#include <map>

#include "protocol/fast/relay.hpp"
#include "unit/state/rig.hpp"

namespace tallycast {
namespace {

using namespace std::chrono_literals;

constexpr std::uint32_t kKeys = 1'000'000;
constexpr std::uint16_t kReplicas = 200;
/// An even share of this limit is 10,000 bytes in a tick.
constexpr Rate kLimit{.bits_per_s = 8 * 10'000 * 100.0 * kReplicas};

class Signals : public testing::Test {
 protected:
  struct Heard {
    std::vector<Signal> frames;
    /// Of this tick, from all its blocks.
    std::map<Key, Counts> entries;
  };

  Signals() { signaller.set_limits(0, KeyLimits({kLimit}, kKeys)); }

  Heard tick(std::span<const Entry> entries = {}) {
    signaller.begin_tick(now += 10ms);
    signaller.add(0, entries);
    signaller.end_tick(now, now);
    Heard heard;
    for (const rig::Datagram& datagram : sent = peer.take()) {
      EXPECT_LE(datagram.bytes.size(), kMaxDatagram);
      const Signal& signal = heard.frames.emplace_back(parse<Signal>(Frame(datagram.bytes).body()).value());
      const bool has_head = !signal.heads.empty() && signal.heads.back().tick.number == signal.tick.number;
      for (const Bytes block : {signal.block, has_head ? signal.heads.back().block : Bytes{}}) {
        const std::vector<Entry> decoded = rig::decode(block, {0, 2 * kKeys}, Instructions::kPlain).value();
        for (const Entry& entry : decoded) {
          EXPECT_TRUE(heard.entries.emplace(entry.key, entry.counts).second);
        }
      }
    }
    return heard;
  }

  Cluster cluster = rig::small_cluster(kKeys, 1, kReplicas);
  rig::Peer peer{cluster, rig::replica(0)};
  Time now = rig::kStart;
  Signaller signaller{peer.context, {[] { return Ways{.count = 1}; }}, now};
  std::vector<rig::Datagram> sent;
};

TEST_F(Signals, HoldEveryHeavyEntryWholeAndStateTheLargestThatIsLeftOut) {
  for (std::uint64_t seed = 0; seed < 60; ++seed) {
    rig::Random random(seed);
    std::vector<Entry> adds(random.wide(12));
    std::map<Key, Counts> added;
    for (Entry& entry : adds) {
      entry = {static_cast<Key>(random.below(4000) * 250), {1 + random.wide(seed % 2 == 0 ? 14 : 40), random.wide(8)}};
      added[entry.key] += entry.counts;
    }
    const Heard heard = tick(adds);
    std::uint64_t left_out = 0;
    for (const auto& [key, counts] : added) {
      const auto found = heard.entries.find(key);
      ASSERT_TRUE(found == heard.entries.end() || found->second == counts);
      left_out = std::max(left_out, found == heard.entries.end() ? counts.bytes : 0);
    }
    ASSERT_LE(left_out, 5000U) << seed;
    if (!adds.empty()) {
      ASSERT_NEAR(heard.frames.back().cut_share.value() * kReplicas * 10'000, static_cast<double>(left_out), 1) << seed;
    }
  }
}

TEST_F(Signals, ASprayTakesASecondFrameOnlyAboveAnEighthOfAShareAndAFloodInItStillGoes) {
  for (const std::uint64_t bytes : {1200U, 1500U}) {
    std::vector<Entry> spray;
    spray.reserve(44'001);
    for (std::uint32_t key = 0; key < 44'000; ++key) {
      spray.push_back({Key{key * 20}, {bytes, 1}});
    }
    spray.push_back({Key{7}, {11'500, 10}});
    const Heard heard = tick(spray);
    ASSERT_EQ(heard.frames.size(), bytes > 1250 ? 2U : 1U);
    EXPECT_TRUE(heard.entries.contains(Key{7}));
    EXPECT_EQ(heard.frames[0].totals, (Counts{(44'000 * bytes) + 11'500, 44'010}));
  }
}

TEST_F(Signals, NoKeyOfASprayLacksMoreThanTheCutAndNoneIsOverstated) {
  for (const std::uint64_t size : {64U, 1500U}) {
    rig::Random random(size);
    std::vector<Entry> adds(300'000);
    std::map<Key, Counts> added;
    for (std::size_t index = 0; index < adds.size(); ++index) {
      adds[index] = {static_cast<Key>(index % 1000 == 999 ? 7 : random.below(kKeys)), {size, 1}};
      added[adds[index].key] += adds[index].counts;
    }
    Heard heard = tick(adds);
    const double cut = heard.frames.back().cut_share.value() * kReplicas * 10'000;
    EXPECT_EQ(heard.entries.at(Key{7}), added.at(Key{7}));
    for (const auto& [key, counts] : added) {
      ASSERT_LE(heard.entries[key].bytes, counts.bytes);
      ASSERT_LE(static_cast<double>(counts.bytes - heard.entries[key].bytes), cut + 1);
    }
  }
}

TEST_F(Signals, AreBoundedWhenEveryEntryIsHeavyAndTheLargestGoFirst) {
  std::vector<Entry> entries;
  entries.reserve(50'000);
  for (std::uint32_t key = 0; key < 50'000; ++key) {
    entries.push_back({Key{key}, {100'000 + key, 100}});
  }
  const Heard heard = tick(entries);
  EXPECT_LE(heard.frames.size() * kReplicas, 6000U);
  EXPECT_EQ(raw(heard.entries.begin()->first) + heard.entries.size(), 50'000U);
  EXPECT_GT(heard.frames.back().cut_share.value() * kReplicas, 10);
}

TEST_F(Signals, ASumIsOneMoreEntryHoweverLightItsMembersAre) {
  Limits limits{.general = kLimit, .sums = {{kLimit}}};
  std::vector<Entry> entries;
  for (std::uint32_t key = 0; key < 5000; ++key) {
    limits.sums[0].keys.push_back(Key{key});
    entries.push_back({Key{2 * key}, {64, 1}});
  }
  signaller.set_limits(0, KeyLimits(limits, kKeys));
  const Heard heard = tick(entries);
  EXPECT_EQ(heard.frames.size(), 1U);
  EXPECT_EQ(heard.entries.at(Key{kKeys}), (Counts{std::uint64_t{2500} * 64, 2500}));
  EXPECT_EQ(heard.frames[0].totals.packets, 5000U);
}

TEST_F(Signals, RepeatTheLargestEntriesThreeTimesAndThenOnlyBeat) {
  tick(std::array{Entry{Key{1}, {1'000'000, 1000}}});
  for (std::size_t repeat = 0; repeat < kTicksRepeated; ++repeat) {
    EXPECT_EQ(tick().frames.at(0).heads.size(), 1U);
  }
  std::size_t beats = 0;
  for (int idle = 0; idle < 100; ++idle) {
    beats += tick().frames.size();
  }
  EXPECT_EQ(beats, 10U);
}

TEST(KeyLimits, RefuseBadFiguresAndKeys) {
  for (const Limits& limits : {Limits{.general = {-1}}, Limits{.general = {0, NAN}}, Limits{.groups = {{{INFINITY}}}},
                               Limits{.groups = {{{1}, {Key{10}}}}}, Limits{.sums = {{{1}, {Key{10}}}}}}) {
    EXPECT_THROW(KeyLimits(limits, 10), Error);
  }
}

TEST_F(Signals, ARelayCopiesThemOnlyFromTheirMakerAndToWhoeverAskedLately) {
  rig::Peer own(cluster, rig::kSwitch);
  FastRelay relay(own.context, now);
  for (const auto& [index, feeds] : {std::pair(1, kSignalFeed), {2, kRateFeed}}) {
    rig::Peer node(cluster, rig::replica(index));
    relay.receive(rig::replica(index), node.context.send(rig::kSwitch, FastHello{.feeds = feeds}).bytes(), now);
  }
  ASSERT_EQ(own.take().size(), 2U);
  tick();
  const auto copies = [&](NodeId from) {
    relay.receive(from, sent.at(0).bytes, now);
    relay.poll(now);
    std::vector<NodeId> ports;
    std::ranges::transform(own.take(), std::back_inserter(ports), &rig::Datagram::to);
    return ports;
  };
  EXPECT_EQ(copies(rig::replica(0)), std::vector{rig::replica(1)});
  EXPECT_TRUE(copies(rig::replica(3)).empty());
  now += timers::kFastLapse;
  EXPECT_TRUE(copies(rig::replica(0)).empty());
}

}  // namespace
}  // namespace tallycast
