#include "protocol/state/lag.hpp"

#include <algorithm>
#include <vector>

namespace tallycast {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPeriod = 15ms;
/// A subscriber that is busier counts as behind. By the time that the faster half lag, the others are far behind.
constexpr double kMostBusy = 0.72;
constexpr Duration kGapPerSubscriber = 250us;
constexpr Duration kCalmGap = 500ms;
/// A subscriber that has stopped must not go on counting as behind.
constexpr Duration kReportLapses = 1200ms;

}  // namespace

LagMeter::LagMeter(Context& context)
    : context_(&context),
      least_gap_(std::max(
          kPeriod, kGapPerSubscriber * std::ranges::count_if(context.cluster.replicas, [](const NodeSpec& replica) {
                     return replica.serves_peers && replica.takes == Takes::kUpdates;
                   }))) {}

void LagMeter::end_period(Time now) {
  const Duration mean = sum_ / frames_;
  usual_.observe(mean, now);
  // A path with much jitter has a high mean at the best of times, and its means scatter as widely.
  lag_ = std::max(mean - (2 * std::min(usual_.least(), kPeriod)), Duration{});
  sum_ = {};
  frames_ = 0;
  period_end_ = now + kPeriod;
}

void LagMeter::report(bool clogged, Time now) {
  const Duration lag = std::max(lag_, clogged || context_->busy > kMostBusy ? 2 * kMostLag : Duration{});
  const bool behind = lag > kMostLag;
  if (now - reported_at_ >= (behind || reported_behind_ ? least_gap_ : kCalmGap) && now < period_end_ + kPeriod) {
    for (std::size_t witness = 0; witness < kWitnesses; ++witness) {
      context_->send(node_id(Role::kWitness, witness), Lag{lag_in_us(lag)});
    }
    reported_at_ = now;
    reported_behind_ = behind;
  }
}

Duration SubscriberLags::median(Time now) {
  if (now - computed_at_ >= kPeriod / 3) {
    computed_at_ = now;
    std::erase_if(reports_, [now](const auto& report) { return now - report.second.at > kReportLapses; });
    std::vector<Duration> lags;
    lags.reserve(reports_.size());
    for (const auto& [node, report] : reports_) {
      lags.push_back(report.lag);
    }
    const auto middle = lags.begin() + ((std::max<std::ptrdiff_t>(std::ssize(lags), 1) - 1) / 2);
    std::ranges::nth_element(lags, middle);
    median_ = lags.empty() ? Duration{} : *middle;
  }
  return median_;
}

}  // namespace tallycast
