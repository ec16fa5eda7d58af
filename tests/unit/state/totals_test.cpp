// Totals against a plain map.
#include "state/totals.hpp"

#include <gtest/gtest.h>

#include <set>

#include "unit/state/rig.hpp"

namespace tallycast {
namespace {

constexpr KeyRange kKeys{0, 200};

/// Totals, and what the contract of Watch says that they must do.
class Model {
 public:
  explicit Model(std::uint64_t seed) : random(seed) {}

  void merge(bool small) {
    const std::vector<Entry> entries = random.entries(random.below(40), kKeys, small ? 18 : 64, small ? 8 : 64);
    ASSERT_EQ(totals.merge(rig::block_of(entries), kKeys), entries.size());
    rig::add_to(sums, entries);
    std::vector<Entry> expected;
    Counts sum;
    for (const Entry& entry : entries) {
      sum += entry.counts;
      if (must_pass(entry)) {
        expected.push_back(entry);
      }
    }
    std::vector<Entry> passed(totals.passed().begin(), totals.passed().end());
    std::ranges::sort(passed, {}, &Entry::key);
    ASSERT_TRUE(std::ranges::includes(passed, expected, {}, &Entry::key, &Entry::key));
    ASSERT_TRUE(
        std::ranges::all_of(passed, [&](const Entry& entry) { return std::ranges::count(entries, entry) == 1; }));
    ASSERT_EQ(totals.sum(), sum);
  }
  void set_step() {
    const Counts asked{random.wide(24), random.wide(12)};
    totals.set_step(asked);
    step_ = {std::bit_floor(std::clamp<std::uint64_t>(asked.bytes, 1, 1U << 20U)),
             std::bit_floor(std::clamp<std::uint64_t>(asked.packets, 1, 1U << 10U))};
  }
  void toggle_mark() {
    const auto key = static_cast<Key>(random.below(kKeys.end));
    if (marked_.erase(key) > 0) {
      totals.unmark(key);
    } else {
      totals.mark(key);
      marked_.insert(key);
    }
  }
  void install_snapshot() {
    const std::vector<Entry> entries = random.entries(100, kKeys);
    totals.clear();
    Columns columns;
    ASSERT_TRUE(decode_block(rig::block_of(entries), kKeys, columns));
    totals.restore(columns);
    sums.clear();
    rig::add_to(sums, entries);
  }

  rig::Random random;
  Totals totals{kKeys.end};
  rig::Sums sums;

 private:
  [[nodiscard]] bool must_pass(const Entry& entry) const {
    return !step_ || marked_.contains(entry.key) || entry.counts.bytes >= step_->bytes ||
           entry.counts.packets >= step_->packets;
  }

  std::optional<Counts> step_;
  std::set<Key> marked_;
};

TEST(Totals, MatchAMapAndPassWhatTheWatchPromises) {
  for (std::uint64_t seed = 0; seed < 100 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Model model(seed);
    for (int turn = 0; turn < 400 && !HasFailure(); ++turn) {
      const std::uint64_t choice = model.random.below(100);
      if (choice < 2) {
        model.set_step();
      } else if (choice < 3) {
        model.install_snapshot();
      } else if (choice < 20) {
        model.toggle_mark();
      } else {
        model.merge(choice < 95);
      }
    }
    EXPECT_EQ(rig::sums_of(model.totals), model.sums);
  }
}

TEST(Totals, AFrozenCopyIgnoresWhatIsMergedWhileItIsRead) {
  for (std::uint64_t seed = 0; seed < 100; ++seed) {
    Model model(seed);
    model.set_step();
    for (int copy = 0; copy < 5; ++copy) {
      const rig::Sums at_freeze = model.sums;
      model.totals.freeze();
      std::vector<Entry> read;
      do {
        model.merge(model.random.below(2) == 0);
        model.toggle_mark();
      } while (model.totals.read_frozen(1 + static_cast<std::uint32_t>(model.random.below(30)), read));
      rig::Sums frozen;
      rig::add_to(frozen, read);
      ASSERT_EQ(frozen, at_freeze) << seed;
      ASSERT_EQ(read.size(), frozen.size());
      ASSERT_EQ(rig::sums_of(model.totals), model.sums) << seed;
    }
  }
}

TEST(Totals, ABlockWithOneKeyOutOfRangeChangesNothing) {
  Totals totals(kKeys.end);
  const std::array entries{Entry{Key{1}, {5, 1}}, Entry{Key{150}, {UINT64_MAX, 1}}};
  EXPECT_FALSE(totals.merge(rig::block_of(entries), {0, 150}));
  totals.mark(Key{kKeys.end});
  totals.unmark(Key{UINT32_MAX});
  EXPECT_TRUE(totals.passed().empty() && rig::sums_of(totals).empty());
}

}  // namespace
}  // namespace tallycast
