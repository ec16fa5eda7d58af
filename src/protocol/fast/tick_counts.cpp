#include "protocol/fast/tick_counts.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <utility>

namespace tallycast {
namespace {

constexpr std::size_t kGatheredAtOnce = 4096;
constexpr std::size_t kMostQueued = std::size_t{1} << 17U;
constexpr std::size_t kMostBuckets = std::size_t{1} << 15U;
/// A bucket is light if it has less than the first part of a share. If that would keep more than one bucket in
/// sixteen, the level rises, up to the second part.
constexpr float kLeastLevel = static_cast<float>(kMostShortfall) / 2;
constexpr float kMostLevel = 0.25F;
constexpr std::size_t kBucketsSampled = 256;

}  // namespace

void TickCounts::set_limits(KeyLimits limits) {
  if (limits.sums().digest() != limits_.sums().digest()) {
    sums_.assign(limits.sums().size(), {});
  }
  limits_ = std::move(limits);
}

void TickCounts::add(std::span<const Entry> entries, float share) {
  for (const Entry& entry : entries) {
    totals_ += entry.counts;
  }
  for (const Entry& entry : sums_.empty() ? std::span<const Entry>{} : entries) {
    for (const std::uint32_t sum : limits_.sums().of(entry.key)) {
      sums_[sum] += entry.counts;
    }
  }
  for (; !entries.empty() && gathered_.entries().size() < kGatheredAtOnce; entries = entries.subspan(1)) {
    gathered_.add(entries.front());
  }
  while (!entries.empty()) {
    const std::span<const Entry> part = entries.first(std::min(entries.size(), kMostQueued - queued_.size()));
    queued_.insert(queued_.end(), part.begin(), part.end());
    entries = entries.subspan(part.size());
    if (queued_.size() == kMostQueued) {
      sift(share);
    }
  }
}

void TickCounts::sift(float share) {
  buckets_.assign(std::clamp(std::bit_ceil(queued_.size()), kBucketsSampled, kMostBuckets), 0);
  const auto bucket_of = [buckets = std::span(buckets_)](const Entry& entry) -> float& {
    return buckets[(std::uint32_t{raw(entry.key) * kGolden} * buckets.size()) >> 32U];
  };
  for (const Entry& entry : queued_) {
    bucket_of(entry) += limits_.weight(entry);
  }
  std::array<float, kBucketsSampled> sample{};
  for (std::size_t index = 0; index < sample.size(); ++index) {
    sample.at(index) = buckets_[index * (buckets_.size() / sample.size())];
  }
  std::ranges::nth_element(sample, sample.begin() + (kBucketsSampled / 16), std::greater<>());
  const float level = std::clamp(sample[kBucketsSampled / 16], kLeastLevel * share, kMostLevel * share);
  float most_left_out = 0;
  for (const Entry& entry : queued_) {
    if (const float weight = bucket_of(entry); weight > level) {
      gathered_.add(entry);
    } else {
      most_left_out = std::max(most_left_out, weight);
    }
  }
  lacking_ += most_left_out;
  queued_.clear();
}

std::span<const Entry> TickCounts::finish(float share) {
  if (!queued_.empty()) {
    sift(share);
  }
  for (std::uint32_t sum = 0; sum < sums_.size(); ++sum) {
    if (sums_[sum] != Counts{}) {
      gathered_.add({Key{keys_ + sum}, sums_[sum]});
    }
  }
  return gathered_.entries();
}

void TickCounts::clear() {
  gathered_.clear();
  queued_.clear();
  std::ranges::fill(sums_, Counts{});
  totals_ = {};
  lacking_ = 0;
}

}  // namespace tallycast
