#include "protocol/fast/meter/doubts.hpp"

#include <algorithm>
#include <chrono>

#include "protocol/base/fast_timers.hpp"

namespace tallycast::rates {

void Doubts::note(const SignalHealth& health) {
  for (const std::uint16_t ingress : health.doubted.named) {
    doubted_to_.resize(std::max<std::size_t>(doubted_to_.size(), ingress + 1), kLongAgo);
    Time& doubted_to = doubted_to_[ingress];
    if (health.doubted_to - doubted_to > timers::kFastSilence) {
      latest_onset_ = std::max(latest_onset_, health.doubted_to);
    }
    doubted_to = std::max(doubted_to, health.doubted_to);
  }
}

float Doubts::note_shortfall(float shortfall, Time now) {
  const auto seconds = [](Duration span) { return std::chrono::duration<double>(span).count(); };
  const Total last = totals_.empty() ? Total{now} : totals_.back();
  totals_.push_back({now, last.lacked + (shortfall * seconds(now - last.at))});
  while (totals_.front().at < now - std::ranges::max(windows_)) {
    totals_.pop_front();
  }
  double most = shortfall;
  for (const Duration window : windows_) {
    const Total& first = *std::ranges::lower_bound(totals_, now - window, {}, &Total::at);
    most = std::max(most, (totals_.back().lacked - first.lacked) / seconds(window));
  }
  return static_cast<float>(most);
}

void Doubts::add_to(RateCoverage& coverage) const {
  SignalHealth& health = coverage.health;
  health.doubted = {};
  health.doubted_to = {};
  health.doubted_from = latest_onset_;
  const Duration longest = std::ranges::max(windows_);
  for (std::uint16_t ingress = 0; const Time doubted_to : doubted_to_) {
    if (doubted_to >= coverage.since) {
      health.doubted.add(ingress);
      health.doubted_to = std::max(health.doubted_to, doubted_to);
    }
    // A doubt that goes on is reported by its cause, and one from a meter's first moments by the meter's age.
    const Duration age = coverage.made - doubted_to;
    if (age > timers::kRound && age < longest && doubted_to > coverage.running_since + timers::kFastSilence) {
      health.silent.add(ingress);
    }
    ++ingress;
  }
}

}  // namespace tallycast::rates
