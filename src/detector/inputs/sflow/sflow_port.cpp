#include "detector/inputs/sflow/sflow_port.hpp"

#include <algorithm>
#include <chrono>
#include <cmath>
#include <utility>

namespace tallycast::detector {
namespace {

constexpr std::uint32_t kLargestPortGap = 1U << 20U;
constexpr Duration kShortestRound = std::chrono::milliseconds(500);
/// The first round leaves time for a sparser sampler to show itself.
constexpr Duration kFirstRound = std::chrono::milliseconds(1500);
constexpr Duration kRateLasts = std::chrono::minutes(10);
constexpr double kLeastExpected = 100;

bool is_below(std::uint32_t one, std::uint32_t other) { return static_cast<std::int32_t>(one - other) < 0; }

}  // namespace

SflowPort::News SflowPort::add(const FlowSample& sample, bool is_overtaken, Time now) {
  const std::optional<std::uint32_t> previous = std::exchange(sequence_, sample.sequence);
  News news{.is_numbered = previous ? *previous != sample.sequence : sample.sequence > 1};
  const bool follows = sample.pool == 0 || sample.sequence - previous.value_or(0) - 1 < kLargestPortGap;
  if (sample.drops > drops_ && follows) {
    news.drops = sample.drops - drops_;
  }
  // A lower count is out of order, or the other sampler's, unless it lasts.
  if (sample.drops >= drops_ || !drops_stated_.at(now)) {
    drops_ = sample.drops;
    drops_stated_.note(now);
  }
  if (!is_overtaken) {
    const std::uint32_t skipped =
        sample.sequence - std::exchange(in_order_, sample.sequence).value_or(sample.sequence) - 1;
    news.skipped = skipped < kLargestPortGap ? skipped : 0;
    follow_pool(sample, now);
  } else if (round_) {
    round_->packets += sample.rate;
  }
  return news;
}

// The pool counts the packets that the port could have sampled. Any of them may have passed the sparsest sampler, so
// that one's rate says how far chance can go. Some exporters update the pool only now and then, so a round ends at a
// change.
void SflowPort::follow_pool(const FlowSample& sample, Time now) {
  const std::uint32_t previous = std::exchange(pool_, sample.pool);
  const bool steps_back = round_ && is_below(sample.pool, previous);
  if (sample.rate > sparsest_ || (steps_back && !higher_pool_)) {
    capped_ = {};  // That verdict knew of only one sampler.
  }
  if (sample.rate >= sparsest_ || now - sparsest_seen_ > kRateLasts) {
    sparsest_ = sample.rate;
    sparsest_seen_ = now;
  }
  higher_pool_ = steps_back ? previous : higher_pool_;
  if (!round_ || steps_back ||
      (higher_pool_ && is_below(previous, *higher_pool_) && !is_below(sample.pool, *higher_pool_))) {
    round_ = Round{sample.pool, now + (round_ ? kShortestRound : kFirstRound)};
    return;
  }
  round_->packets += sample.rate;
  const double expected = static_cast<double>(sample.pool - round_->first_pool) / sparsest_;
  if (sample.pool != previous && expected >= kLeastExpected && now >= round_->may_end) {
    if (static_cast<double>(round_->packets) / sparsest_ < 0.9 * expected - 5 * std::sqrt(expected)) {
      capped_.note(now);
    } else if (static_cast<double>(round_->packets) / sparsest_ > (1.5 * expected) + (5 * std::sqrt(expected))) {
      exceeds_.note(now);
    }
    round_ = Round{sample.pool, now + kShortestRound};
  }
}

}  // namespace tallycast::detector
