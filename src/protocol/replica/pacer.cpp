#include "protocol/replica/pacer.hpp"

#include <algorithm>
#include <utility>

#include "protocol/state/lag.hpp"

namespace tallycast {
namespace {

using namespace std::chrono_literals;

// Numbers of entries, and steps of growth, are for a tick of this length.
constexpr Duration kUsualTick = 10ms;
/// So that the drain never stops. A frame of fewer would cost its readers nearly as much.
constexpr double kLeast = 64;
constexpr double kMost = 32'768;
/// All publishers share these, so that their number does not change what they do together: the allowance for the first
/// entries, the least that an unused one shrinks to, and its growth in a tick.
constexpr double kFirstOfAll = 400'000;
constexpr double kIdleOfAll = 2000;
constexpr double kStepOfAll = 200;

constexpr double kDecrease = 0.7;
/// About the time that it takes to hear what the last decrease did.
constexpr Duration kDecreaseGap = 40ms;
/// As in CUBIC, growth is quick up to this part of the allowance that was too much, slow from there, and at its full
/// pace again once that is long past.
constexpr double kSafePart = 0.65;
constexpr Duration kRamp = 4s;
constexpr double kLeastPace = 0.1;
constexpr double kGrowth = 0.015;
/// Signs of congestion that are this close together have one cause.
constexpr Duration kEpisode = 200ms;
constexpr double kHurriedGrowth = 0.25;
/// An allowance that is not used shrinks to this multiple of what is, or the first tick of a spray could spend it.
constexpr double kHeadroom = 1.2;
constexpr double kPeakKept = 0.99;
/// A spray takes processor time by itself, and may be starting at every ingress. So one that breaks into steady traffic
/// lowers the allowance before any node has fallen behind, and keeps it low while what is held back grows.
constexpr unsigned kSteadyTicks = 20;
constexpr double kAtSpray = 0.3;
/// A late tick has more traffic, and so a larger allowance, up to this many times.
constexpr double kMostStretch = 3;

/// Ticks that are this much later than usual show that the host is short of processor time.
constexpr Duration kLate = 1500us;
/// Coarse timers, or a batch that always comes just before the tick, are no reason to hold counts back for good.
constexpr Duration kMostUsualLateness = 5ms;
constexpr int kTicksAveraged = 8;
/// One long pause says nothing about the load, so it counts no more than a short one.
constexpr Duration kMostLateness = 8ms;
constexpr Duration kReportStands = 100ms;

}  // namespace

Pacer::Pacer(const Cluster& cluster)
    : cluster_(&cluster),
      ticks_(std::chrono::duration<double>(cluster.tuning.tick) / kUsualTick),
      least_(kLeast * std::max(ticks_, 1.0)),
      most_(std::max(kMost * ticks_, least_)),
      allowance_(std::clamp(part_of(kFirstOfAll), least_, most_)) {}

std::size_t Pacer::begin_tick(Duration span, Duration late, bool overdue, Time now) {
  stretch_ = std::clamp(std::chrono::duration<double>(span) / cluster_->tuning.tick, 1.0, kMostStretch);
  lateness_ += (std::min(late, kMostLateness) - lateness_) / kTicksAveraged;
  usual_lateness_.observe(lateness_, now);
  const auto behind = std::ranges::count_if(
      lags_, [now](const Report& report) { return report.lag > kMostLag && now - report.at < kReportStands; });
  if (overdue || behind >= 2 || lateness_ > kLate + std::min(usual_lateness_.least(), kMostUsualLateness)) {
    ceiling_ = now - congested_at_ > kEpisode ? allowance_ : ceiling_;
    congested_at_ = now;
    if (now - lowered_at_ >= kDecreaseGap && peak_ > 0) {
      lowered_at_ = now;
      allowance_ = std::max(allowance_ * kDecrease, least_);
    }
  }
  return static_cast<std::size_t>(allowance_ * stretch_);
}

void Pacer::end_tick(std::size_t used, std::size_t held, Time now) {
  const bool wants_more = held > 0;
  if (whole_ticks_ >= kSteadyTicks && static_cast<double>(held) > 2 * allowance_ * stretch_) {
    allowance_ *= kAtSpray;
    sprayed_ = true;
  }
  if (std::exchange(held_, held) >= held && std::exchange(sprayed_, false)) {
    allowance_ /= kAtSpray;
  }
  whole_ticks_ = wants_more || used == 0 ? 0 : std::min(whole_ticks_ + 1, kSteadyTicks);
  peak_ = std::max({static_cast<double>(used) / stretch_, peak_ * kPeakKept, peak_ > 0 || wants_more ? 1.0 : 0.0});
  const double calm = std::chrono::duration<double>(now - congested_at_) / kRamp;
  const double usual_pace = allowance_ < kSafePart * ceiling_ ? 1 : std::clamp(calm * calm, kLeastPace, 1.0);
  const double pace = sprayed_ ? kLeastPace : usual_pace;
  const double growth = std::min(ticks_, 10.0) * pace * ((allowance_ * kGrowth) + part_of(kStepOfAll));
  const double highest =
      congested_at_ == now ? allowance_ : allowance_ + growth + (hurried_ ? allowance_ * kHurriedGrowth : 0);
  const double needed = wants_more ? most_ : std::max(peak_ * kHeadroom, part_of(kIdleOfAll));
  if (peak_ > 0) {
    allowance_ = std::clamp(std::min(needed, highest), least_, most_);
  }
}

}  // namespace tallycast
