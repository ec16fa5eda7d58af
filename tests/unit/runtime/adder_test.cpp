// An adder's marks, and what becomes of them when its queue is full.
#include "tallycast/adder.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <thread>

namespace tallycast {
namespace {

using namespace std::chrono_literals;

TEST(Adder, HandsOverEachCountWithItsMark) {
  Adder adder(10, 16);
  EXPECT_TRUE(adder.add(Key{0}, {1, 1}));
  adder.mark(Time(5s));
  adder.mark(Time(1s), Time(2s));
  EXPECT_TRUE(adder.add(std::array{Entry{Key{1}, {1, 1}}, Entry{Key{2}, {1, 1}}}));
  adder.mark(Time(3s));
  EXPECT_TRUE(adder.add(Key{3}, {1, 1}));
  std::vector<std::optional<Period>> dates;
  const auto note = [&](std::span<const Entry> entries, std::optional<Period> passed) {
    dates.insert(dates.end(), entries.size(), passed);
  };
  adder.collect(note);
  EXPECT_TRUE(adder.add(Key{4}, {1, 1}));
  adder.collect(note);
  const Period span{Time(1s), Time(2s)};
  const Period moment{Time(3s), Time(3s)};
  EXPECT_EQ(dates, (std::vector<std::optional<Period>>{std::nullopt, span, span, moment, moment}));
}

TEST(Adder, QueuesCountsExactlyOnBothSidesOfEveryWidth) {
  Adder adder(UINT16_MAX, 1024);
  for (unsigned bytes_bits = 0; bytes_bits < 64; ++bytes_bits) {
    std::vector<Entry> added;
    for (std::uint32_t nth = 0; nth < 5 * 64; ++nth) {
      const Counts counts{(std::uint64_t{1} << bytes_bits) - (nth % 2),
                          (std::uint64_t{1} << (nth / 5)) - (nth / 2 % 2)};
      if (counts.negative()) {
        ASSERT_FALSE(adder.add(Key{}, counts));
      } else {
        added.push_back({Key{nth * bytes_bits}, counts});
      }
    }
    EXPECT_TRUE(adder.add(added.front().key, added.front().counts));
    EXPECT_TRUE(adder.add(std::span(added).subspan(1)));
    std::vector<Entry> taken;
    adder.collect([&](std::span<const Entry> entries, std::optional<Period>) {
      taken.insert(taken.end(), entries.begin(), entries.end());
    });
    ASSERT_EQ(taken, added);
  }
}

TEST(Adder, KeepsBytesAndPacketsTogetherWhateverTheirSizeWhileItOverflows) {
  constexpr std::uint64_t kAdds = 200'000;
  const auto packets_of = [](std::uint64_t nth) { return nth % 7 == 0 ? nth << 20U : nth % 300; };
  Adder adder(3, 2);
  std::jthread adding([&] {
    for (std::uint64_t nth = 0; nth < kAdds; ++nth) {
      EXPECT_TRUE(adder.add(static_cast<Key>(nth % 3), {1000 * packets_of(nth), packets_of(nth)}));
    }
  });
  std::uint64_t left = 0;
  for (std::uint64_t nth = 0; nth < kAdds; ++nth) {
    left += packets_of(nth);
  }
  const auto take = [&](std::span<const Entry> entries, std::optional<Period>) {
    for (const Entry& entry : entries) {
      EXPECT_EQ(entry.counts.bytes, 1000 * entry.counts.packets);
      left -= entry.counts.packets;
    }
  };
  for (int collection = 0; collection < 100'000; ++collection) {
    adder.collect(take);
  }
  adding.join();
  adder.collect(take);
  EXPECT_EQ(left, 0U);
}

TEST(Adder, WhatIsQueuedDuringACollectionIsNotOvertakenByWhatOverflows) {
  Adder adder(1, 2);
  EXPECT_TRUE(adder.add(Key{0}, {1, 1}));
  Counts taken;
  adder.collect([&](std::span<const Entry> entries, std::optional<Period>) {
    if (taken == Counts{}) {
      EXPECT_TRUE(adder.add(Key{0}, {2, 1}));
      EXPECT_TRUE(adder.add(Key{0}, {4, 1}));
    }
    std::ranges::for_each(entries, [&](const Entry& entry) { taken += entry.counts; });
  });
  EXPECT_EQ(taken, (Counts{7, 3}));
}

TEST(Adder, EachCollectionEndsWithAKeysFirstAddsWhateverTheirSize) {
  constexpr std::uint64_t kAdds = 200'000;
  std::vector<std::uint64_t> sums{0};
  for (std::uint64_t nth = 1; nth <= kAdds; ++nth) {
    sums.push_back(sums.back() + (nth % 3 == 0 ? nth << 20U : nth % 1000));
  }
  Adder adder(1, 2);
  const std::jthread adding([&] {
    for (std::uint64_t nth = 1; nth <= kAdds; ++nth) {
      EXPECT_TRUE(adder.add(Key{0}, {sums[nth] - sums[nth - 1], 1}));
    }
  });
  for (Counts taken; taken.packets < kAdds;) {
    adder.collect([&](std::span<const Entry> entries, std::optional<Period>) {
      std::ranges::for_each(entries, [&](const Entry& entry) { taken += entry.counts; });
    });
    ASSERT_EQ(taken.bytes, sums.at(taken.packets)) << taken.packets;
  }
}

// The key is the time, so each count shows whether its period has it.
TEST(Adder, LosesNothingAndDatesNothingOutsideItsTimeWhileItOverflows) {
  constexpr std::uint32_t kAdds = 100'000;
  Adder adder(kAdds, 16);
  std::jthread adding([&] {
    for (std::uint32_t nth = 0; nth < kAdds; ++nth) {
      // Marks need not rise.
      const std::uint32_t key = nth % 97 == 0 ? nth * 7919 % kAdds : nth;
      adder.mark(Time(key * 1ms));
      EXPECT_TRUE(adder.add(Key{key}, {1, 1}));
    }
  });
  for (std::uint64_t taken = 0; taken < kAdds && !HasFailure();) {
    adder.collect([&](std::span<const Entry> entries, std::optional<Period> passed) {
      for (const Entry& entry : entries) {
        taken += entry.counts.packets;
        const Time at(raw(entry.key) * 1ms);
        EXPECT_TRUE(entry.counts.packets == 0 || (passed && passed->from <= at && at <= passed->to)) << raw(entry.key);
      }
    });
  }
}

}  // namespace
}  // namespace tallycast
