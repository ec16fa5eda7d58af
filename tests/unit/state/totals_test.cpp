// Totals against a plain map.
#include "protocol/exact/ledger/totals.hpp"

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
    const std::span<const Entry> passed = totals.passed();
    Counts sum;
    std::size_t found = 0;
    for (const Entry& entry : entries) {
      sum += entry.counts;
      const bool passes = std::ranges::find(passed, entry) != passed.end();
      found += passes ? 1 : 0;
      if (const double chance = chance_of(entry); chance == 0 || chance >= 1) {
        ASSERT_EQ(passes, chance > 0) << raw(entry.key);
      } else {
        sampled += passes ? 1 : 0;
        chances += chance;
      }
    }
    ASSERT_EQ(found, passed.size());
    ASSERT_EQ(totals.sum(), sum);
  }
  void set_step() {
    const Counts asked{random.wide(40), random.wide(30)};
    totals.set_step(asked);
    step_ = {std::max<std::uint64_t>(asked.bytes, 1), std::max<std::uint64_t>(asked.packets, 1)};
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
    for (const Entry& entry : entries) {
      totals.restore(entry.key, entry.counts);
    }
    sums.clear();
    rig::add_to(sums, entries);
  }

  rig::Random random;
  Totals totals{kKeys.end};
  rig::Sums sums;
  /// Of the entries that were left to chance: how many passed, and how many should have.
  double sampled = 0;
  double chances = 0;

 private:
  [[nodiscard]] double chance_of(const Entry& entry) const {
    if (!step_ || marked_.contains(entry.key)) {
      return 1;
    }
    return std::max(static_cast<double>(entry.counts.bytes) / static_cast<double>(step_->bytes),
                    static_cast<double>(entry.counts.packets) / static_cast<double>(step_->packets));
  }

  std::optional<Counts> step_;
  std::set<Key> marked_;
};

TEST(Totals, MatchAMapAndPassWhatTheWatchPromises) {
  double sampled = 0;
  double chances = 0;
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
    sampled += model.sampled;
    chances += model.chances;
  }
  EXPECT_GT(chances, 5000);
  EXPECT_NEAR(sampled, chances, 0.03 * chances);
}

TEST(Totals, PassOnlyMarkedAndLargeEntriesWhenThousandsAreMarked) {
  constexpr KeyRange kMany{0, 30'000};
  Totals totals(kMany.end);
  totals.set_step({1U << 20U, 1U << 10U});
  for (std::uint32_t key = 0; key < kMany.end; ++key) {
    totals.mark(Key{key});
    if (key % 3 != 0) {
      totals.unmark(Key{key});
    }
  }
  rig::Random random(1);
  for (int turn = 0; turn < 100; ++turn) {
    std::vector<Entry> entries = random.entries(100, kMany);
    for (Entry& entry : entries) {
      entry.counts = random.below(4) == 0 ? Counts{1U << 21U, 1} : Counts{};
    }
    totals.merge(rig::block_of(entries), kMany);
    std::erase_if(entries, [](const Entry& entry) { return raw(entry.key) % 3 != 0 && entry.counts == Counts{}; });
    ASSERT_TRUE(std::ranges::is_permutation(totals.passed(), entries)) << turn;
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
