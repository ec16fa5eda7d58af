// Which targets a meter follows, and under which keys.
#pragma once

#include <functional>
#include <vector>

#include "protocol/base/pages.hpp"
#include "protocol/fast/rates/target_table.hpp"

namespace tallycast {

/// There are far more targets than keys, and nearly all are light. So each fills a leaky bucket first, and gets a key
/// only while that overflows. Targets that share a bucket only get one sooner. A scan thus costs one cache miss a
/// record.
class LentKeys {
 public:
  /// The most that a bucket hides of any window, as a share of the limit: half by its depth, and half by its leak.
  static constexpr double kHidden = 1.0 / 64;

  /// No target gets this key.
  static constexpr Key kNone{};

  struct alignas(64) Loan {
    RateTarget target;
    Key key{};
    /// The place of the next in its bucket, or zero.
    std::uint32_t next = 0;
    /// Until then its traffic counts whatever its bucket holds.
    Time passes_until;
    /// From then on, no window can hold both its traffic and that of a later borrower.
    Time free_from;
    /// Zero until it has been reported.
    Subject subject{};
  };

  /// At most kMostLentKeys.
  explicit LentKeys(std::uint32_t keys);
  void set_seed(std::uint64_t seed) { seed_ = seed; }

  /// These two ask for the memory that admit() will need.
  [[nodiscard]] std::size_t bucket_of(const RateTarget& target) const {
    const std::size_t bucket = hash_of(target, seed_) % kBuckets;
    __builtin_prefetch(&buckets_[bucket], 1);
    return bucket;
  }
  void anticipate(std::size_t bucket) const { __builtin_prefetch(&loans_[buckets_[bucket].first], 1); }
  /// The key under which this traffic counts, or kNone.
  Key admit(const RateTarget& target, std::size_t bucket, const TargetTable::Row& row, rates::Amount amount, Time now);
  /// Null if the key is nobody's.
  [[nodiscard]] Loan* find(Key key) const {
    return loans_[place_of(key)].target && loans_[place_of(key)].key == key ? &loans_[place_of(key)] : nullptr;
  }
  /// Looks at the next `count` loans, and takes back the idle keys that the meter has forgotten.
  void reclaim(std::size_t count, Time now, const std::function<bool(Key)>& is_remembered);

  [[nodiscard]] std::size_t size() const { return touched_ - 1 - free_.size(); }
  /// As keys run short, buckets hide this many times kHidden, so that the larger floods still get one.
  [[nodiscard]] std::uint32_t scarcity() const;
  /// Whether a target has gone without a key since the last call.
  bool take_refusal() { return std::exchange(has_refused_, false); }

 private:
  static constexpr std::size_t kBuckets = std::size_t{1} << 19U;

  struct Bucket {
    Time empty_at;
    std::uint32_t first = 0;
  };

  /// Null if there is no key left.
  Loan* lend(const RateTarget& target, std::uint32_t block, Bucket& bucket);

  std::uint64_t seed_ = 0;
  Pages<Bucket> buckets_{kBuckets, Touch::kNow};
  /// By place. The first is not used, nor yet are those from `touched_` on.
  Pages<Loan> loans_;
  std::uint32_t touched_ = 1;
  std::vector<std::uint32_t> free_;
  std::uint32_t next_looked_at_ = 0;
  bool has_refused_ = false;
};

}  // namespace tallycast
