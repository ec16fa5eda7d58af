#include "protocol/fast/ingress/lent_keys.hpp"

#include "protocol/base/fast_timers.hpp"

namespace tallycast {
namespace {

/// Longer than the gaps in a flood's signals, so that its bucket takes nothing more from it.
constexpr Duration kPasses = timers::kFastSilence;
/// Traffic may be dated this much before its signal comes, and less than this after.
constexpr Duration kMisplaced = 2 * timers::kTooOld;
/// Scarcity doubles this often between half of the keys and all.
constexpr std::size_t kDoublings = 24;

}  // namespace

LentKeys::LentKeys(std::uint32_t keys) : loans_(keys, Touch::kInBulk) { free_.reserve(keys); }

std::uint32_t LentKeys::scarcity() const {
  const std::size_t half = loans_.size() / 2;
  return size() <= half ? 1 : 1U << ((size() - half) * kDoublings / half);
}

Key LentKeys::admit(const RateTarget& target, std::size_t bucket, const TargetTable::Row& row, rates::Amount amount,
                    Time now) {
  Bucket& own = buckets_[bucket];
  Loan* loan = nullptr;
  for (std::uint32_t place = own.first; place != 0 && loan == nullptr; place = loans_[place].next) {
    loan = loans_[place].target == target && block_of(loans_[place].key) == row.block ? &loans_[place] : nullptr;
  }
  // A full bucket takes one window to empty.
  const std::chrono::duration<double> level =
      std::max(own.empty_at - now, Duration{}) + (row.window * (row.scale.share(amount) * (2 / kHidden) / scarcity()));
  if (level <= row.window) {
    own.empty_at = now + std::chrono::ceil<Duration>(level);
    return loan != nullptr && now < loan->passes_until ? loan->key : kNone;
  }
  loan = loan != nullptr ? loan : lend(target, row.block, own);
  if (loan == nullptr) {
    has_refused_ = true;
    return kNone;
  }
  loan->passes_until = now + kPasses;
  // The windows of one cell span less than three.
  loan->free_from = loan->passes_until + kMisplaced + (3 * row.window);
  return loan->key;
}

LentKeys::Loan* LentKeys::lend(const RateTarget& target, std::uint32_t block, Bucket& bucket) {
  if (free_.empty() && touched_ < loans_.size()) {
    free_.push_back(touched_++);
  }
  if (free_.empty()) {
    return nullptr;
  }
  const std::uint32_t place = free_.back();
  free_.pop_back();
  return &(loans_[place] = {target, lent_key(block, place), std::exchange(bucket.first, place)});
}

void LentKeys::reclaim(std::size_t count, Time now, const std::function<bool(Key)>& is_remembered) {
  for (count = std::min<std::size_t>(count, touched_); count > 0; --count) {
    const std::uint32_t place = next_looked_at_ = (next_looked_at_ + 1) % touched_;
    Loan& loan = loans_[place];
    if (!loan.target || now < loan.free_from || is_remembered(loan.key)) {
      continue;
    }
    std::uint32_t* link = &buckets_[bucket_of(loan.target)].first;
    while (*link != place) {
      link = &loans_[*link].next;
    }
    *link = std::exchange(loan, {}).next;
    free_.push_back(place);
  }
}

}  // namespace tallycast
