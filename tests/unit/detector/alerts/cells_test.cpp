// The meter's sums, against a reference that keeps every bin.
#include "protocol/fast/meter/cells.hpp"

#include <gtest/gtest.h>

#include <cmath>
#include <map>
#include <random>
#include <set>

namespace tallycast::rates {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kFirstBin = 1'000'000;
constexpr Scale kScale{.per_byte = 1e-4F, .per_packet = 1e-2F};

Time time_of(std::uint64_t bin) { return Time(kBin * static_cast<std::int64_t>(bin)); }

std::span<const Cells::Alarm> add(Cells& cells, std::uint64_t bin, const std::vector<DatedCounts>& records) {
  Buffer bytes;
  for (const DatedCounts record : records) {
    Writer{bytes}(record.word());
  }
  return cells.add({bin, bytes}, {&kScale, 1}, false);
}

std::vector<DatedCounts> one_each(std::uint32_t first_key, std::uint32_t count) {
  std::vector<DatedCounts> records;
  records.reserve(count);
  for (std::uint32_t key = first_key; key < first_key + count; ++key) {
    records.emplace_back(Key{key}, 64, 1, DatedCounts::kParts, DatedCounts::kParts);
  }
  return records;
}

class EachProcessor : public testing::TestWithParam<Instructions> {
 protected:
  void SetUp() override {
    if (GetParam() > best_instructions()) {
      GTEST_SKIP() << "this processor lacks those instructions";
    }
  }
};

INSTANTIATE_TEST_SUITE_P(, EachProcessor,
                         testing::Values(Instructions::kPlain, Instructions::kAvx2, Instructions::kAvx512));

/// By key and window.
using Sums = std::map<std::pair<Key, std::int64_t>, Amount>;

/// Returns the highest share of the limit in a window that the record reaches.
float add_to_reference(Sums& sums, const Cells& cells, std::uint64_t bin, DatedCounts record) {
  float highest = 0;
  for (std::int64_t number = cells.first_window(bin); number <= cells.last_window(bin + 2); ++number) {
    Amount& sum = sums[{record.key(), number}];
    for (std::uint64_t nth = 0; nth < kBinsInSlice; ++nth) {
      const bool holds = number >= cells.first_window(bin + nth) && number <= cells.last_window(bin + nth);
      sum.add(Amount::of(record), holds ? record.shares().at(nth) : 0);
    }
    highest = std::max(highest, kScale.share(sum));
  }
  return highest;
}

bool agrees(const Sums& sums, const Cells& cells, std::uint64_t bin, Key key) {
  for (std::int64_t number = cells.first_window(bin); number <= cells.last_window(bin + 2); ++number) {
    const Amount sum = cells.find(key, number / Cell::kWindows)->sums.at(number % Cell::kWindows);
    const Amount expected = sums.at({key, number});
    if (std::abs(sum.bytes - expected.bytes) > 0.1 || std::abs(sum.packets - expected.packets) > 0.01) {
      return false;
    }
  }
  return true;
}

std::vector<DatedCounts> any_records(std::mt19937& random, std::int64_t bins) {
  std::vector<DatedCounts> records;
  for (std::size_t left = random() % (Cells::kBatch + 1); left > 0; --left) {
    const auto first = static_cast<std::uint32_t>(random() % 64);
    records.emplace_back(Key(random() % 100 * 1'000'003), random() % 40'000 / bins, random() % 400 / bins, first,
                         first + (random() % (64 - first)));
  }
  return records;
}

// The index is tiny, so that most keys share a chain, and the slices come in any order within 650 ms.
TEST_P(EachProcessor, EverySumAndAlarmAgreesWithTheReference) {
  for (const Duration window : std::initializer_list<Duration>{1ms, 10ms, 20ms, 30ms, 35ms, 55ms, 1s, 60s}) {
    std::mt19937 random(window / 1ms);
    Cells cells(window, {.keys = 16}, GetParam());
    cells.set_bars(1, 1);
    Sums sums;
    for (std::uint64_t now = kFirstBin; now < kFirstBin + 600; ++now) {
      const std::uint64_t bin = now - (random() % 4 == 0 ? random() % 130 : 0);
      cells.forget_before(time_of(now) - 700ms, time_of(now));
      const std::vector<DatedCounts> records = any_records(random, in_whole_bins(window) / kBin);
      std::set<std::size_t> alarmed;
      std::ranges::for_each(add(cells, bin, records), [&](const Cells::Alarm& one) { alarmed.insert(one.record); });
      for (std::size_t index = 0; index < records.size(); ++index) {
        const float share = add_to_reference(sums, cells, bin, records[index]);
        ASSERT_TRUE(alarmed.contains(index) ? share > 0.999 : share < 1.001) << window / 1ms;
      }
      ASSERT_TRUE(std::ranges::all_of(records, [&](DatedCounts one) { return agrees(sums, cells, bin, one.key()); }));
    }
  }
}

TEST(Cells, MemoryFollowsUseAndIsUsedAgain) {
  Cells cells(20ms, {.keys = 1000});
  for (std::uint64_t bin = kFirstBin; bin < kFirstBin + 10'000; bin += 2) {
    cells.forget_before(time_of(bin) - 700ms, time_of(bin));
    add(cells, bin, one_each(static_cast<std::uint32_t>(bin * 100) % (1U << 26U), 100));
    ASSERT_LT(cells.size(), 20'000U);
  }
  EXPECT_FALSE(cells.take_overflow());
}

TEST(Cells, PastTheCheapMemoryOnlyPagesThatAreNeededAreKeptAndALossIsTold) {
  for (const Duration needed : {60ms, 650ms}) {
    Cells cells(20ms, {.keys = 1000, .cheap = 8192});
    for (std::uint64_t bin = kFirstBin; bin < kFirstBin + 200; ++bin) {
      cells.forget_before(time_of(bin) - 700ms, time_of(bin) - needed);
      add(cells, bin, one_each(static_cast<std::uint32_t>(bin * 256) % (1U << 26U), 256));
    }
    EXPECT_EQ(cells.size() < 20'000, needed == 60ms);
    EXPECT_FALSE(cells.take_overflow());
    add(cells, kFirstBin + 100, one_each(0, 1));
    EXPECT_EQ(cells.take_overflow(), needed == 60ms);
  }
}

TEST(Cells, MemoryIsBoundedWhenOnePageHasMoreKeysThanFit) {
  Cells cells(60s, {.keys = 1000, .most = 4096});
  for (std::uint32_t batch = 0; batch < 100; ++batch) {
    add(cells, kFirstBin, one_each(batch * 256, 256));
    ASSERT_LE(cells.size(), 4096U);
  }
  EXPECT_TRUE(cells.take_overflow());
}

}  // namespace
}  // namespace tallycast::rates
