#include "protocol/exact/serving/uplink.hpp"

#include <algorithm>

#include "protocol/exact/sums/timing.hpp"

namespace tallycast {
namespace {

/// A network that loses 15% each way loses far fewer echoes, and there the replicas need all that they ask for.
constexpr double kOverflowLoss = 0.5;
/// The sender's own resends make up for this much.
constexpr double kHarmlessLoss = 0.125;
/// Losses come in runs, so fewer pages show no share.
constexpr double kLeastSample = 128;
/// It always serves this many pages a second, or each page once more, which the replicas then give each other.
constexpr double kLeastRate = 500;
constexpr double kGrowth = 1.25;
constexpr double kBurstSeconds = 0.02;
constexpr Duration kRemembered = std::chrono::seconds(30);

}  // namespace

void Uplink::review(std::size_t pages, Time now) {
  pages_ += static_cast<double>(pages);
  if (now - began_ < (sent_ < kLeastSample ? 4 * sums::kRollupInterval : sums::kRollupSending)) {
    return;
  }
  const double seconds = std::chrono::duration<double>(now - began_).count();
  const double least = std::max(kLeastRate, pages_ / seconds);
  const double loss = loss_ = std::max(0.0, sent_ - echoed_) / std::max(sent_, kLeastSample);
  const bool is_asked = wants_more_ || served_ / seconds > least;
  least_loss_ = limit_ ? std::min(least_loss_, loss) : kOverflowLoss;
  if (is_asked && loss > std::min(kOverflowLoss, least_loss_ + kHarmlessLoss)) {
    pages_per_s_ = (limit_ ? pages_per_s_ : served_ / seconds) * (1 - loss) / 2;
    overflowed_at_ = loss > kOverflowLoss ? now : overflowed_at_;
  } else if (wants_more_) {
    pages_per_s_ *= kGrowth;
  }
  pages_per_s_ = std::max(pages_per_s_, least);
  if (now - overflowed_at_ < kRemembered) {
    limit_.emplace(pages_per_s_, pages_per_s_ * kBurstSeconds);
  } else {
    limit_.reset();
  }
  began_ = now;
  pages_ = sent_ = echoed_ = served_ = 0;
  wants_more_ = false;
}

bool Uplink::is_resting(Time now) const { return now - lost_at_ > sums::kRollupInterval; }

Duration Uplink::span_of_whole(std::size_t pages, Time now) {
  // Replicas fetch what they lose of it with the other half.
  const std::chrono::duration<double> span(limit_ ? 2 * static_cast<double>(pages) / pages_per_s_ : 0);
  wants_more_ = wants_more_ || span > sums::kRollupSending;
  return std::max(is_resting(now) ? Duration{} : std::chrono::duration_cast<Duration>(span), sums::kRollupSending);
}

bool Uplink::may_serve(Time now) {
  const bool fits = !limit_ || limit_->spend(1, now);
  const bool may = fits || is_resting(now);
  served_ += may ? 1 : 0;
  wants_more_ = wants_more_ || !fits;
  return may;
}

}  // namespace tallycast
