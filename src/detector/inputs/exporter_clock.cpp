#include "detector/inputs/exporter_clock.hpp"

#include <algorithm>
#include <numeric>
#include <utility>

#include "detector/inputs/sflow.hpp"
#include "protocol/base/invariant.hpp"

namespace tallycast::detector {
namespace {

using std::chrono::milliseconds;

constexpr Duration kFinestStep = milliseconds(1);
constexpr Duration kLate = milliseconds(250);
/// A delay that lasts this long is the path's new length, or if it has grown meanwhile, a clock that is slow.
constexpr Duration kLongSpell = std::chrono::seconds(5);
/// The two clocks may differ in pace by one part in this many.
constexpr int kDrift = 128;
/// Jitter may shorten a span by one part in this many, or by the finest step.
constexpr int kLeeway = 32;

}  // namespace

ExporterClock::Timing ExporterClock::date(std::uint32_t uptime_ms, std::optional<std::uint32_t> previous_ms,
                                          Time arrival) {
  if (!highest_ms_) {
    highest_ms_ = uptime_ms;
    highest_ = milliseconds(uptime_ms);
    advanced_ = arrived_ = spell_began_ = arrival;
    boot_ = sure_boot_ = arrival - highest_;
    uptime_ = uptime_ms == 0 ? Uptime::kUnusable : Uptime::kUntried;
  }
  arrival = std::max(arrival, arrived_);
  const Time previous_arrival = std::exchange(arrived_, arrival);
  dated_boot_ -= (arrival - previous_arrival) / kDrift;

  const Duration step = uptime_between(*highest_ms_, uptime_ms);
  const Duration uptime = highest_ + step;
  if (step > Duration::zero()) {
    highest_ms_ = uptime_ms;
    advance(step, arrival);
  }
  longest_stand_ = std::max(longest_stand_, arrival - advanced_);
  const Time apparent_boot = arrival - uptime;
  // An agent that queues its samples, as pmacct does, may read its clock only once for each batch. But an uptime
  // that came late is no less late when it comes again.
  const Duration staleness = step == Duration::zero() && !is_late_ ? std::min(hold(), rounding()) : Duration{};
  const bool is_late = follow_delay(apparent_boot, arrival, staleness);

  sure_boot_ += delay_ <= least_step_ ? (arrival - previous_arrival) / kDrift : Duration{};
  sure_boot_ = std::clamp(sure_boot_, boot_ - (kLongSpell / kDrift), boot_);

  const bool is_usable = uptime_ == Uptime::kUsable;
  Timing timing{.sent = is_usable ? boot_ + uptime : arrival, .is_late = is_late && is_usable};
  if (previous_ms && uptime_ != Uptime::kUntried && !dates_nothing()) {
    const Duration gap = std::max(uptime_between(*previous_ms, uptime_ms), Duration::zero());
    const Time earliest = is_usable ? sure_boot_ + uptime : arrival;
    const Time previous = std::min(earliest - gap - blur(), previous_arrival);
    const Dating dating = Dating::between(previous - hold(), arrival);
    if (admit(dating, earliest - uptime - rounding(), apparent_boot)) {
      timing.dating = dating;
      timing.earliest = earliest - rounding();
    }
  }
  return timing;
}

void ExporterClock::advance(Duration step, Time arrival) {
  uptime_ = common_step_ == Duration::zero() ? Uptime::kUsable : uptime_;
  highest_ += step;
  least_step_ = std::min(least_step_, step);
  common_step_ = Duration(std::gcd(common_step_.count(), step.count()));
  boot_ += (arrival - std::exchange(advanced_, arrival)) / kDrift;
}

bool ExporterClock::follow_delay(Time apparent_boot, Time arrival, Duration staleness) {
  boot_ = std::min(boot_, apparent_boot);
  delay_ = apparent_boot - boot_;
  const bool is_late = delay_ > least_step_ + staleness + kLate;
  if (std::exchange(is_late_, is_late) != is_late) {
    spell_began_ = arrival;
    spell_delay_ = delay_;
  }
  if (is_late && uptime_ == Uptime::kUntried) {
    uptime_ = Uptime::kUnusable;
  } else if (arrival - spell_began_ >= kLongSpell) {
    uptime_ = delay_ - spell_delay_ > least_step_ + staleness + kLate ? Uptime::kUnusable : Uptime::kUsable;
    if (is_late) {
      boot_ = apparent_boot;
      spell_began_ = arrival;
      spell_delay_ = {};
    }
  }
  return is_late;
}

bool ExporterClock::admit(const Dating& dating, Time boot, Time apparent_boot) {
  TALLYCAST_ASSERT(dating.from <= dating.to);
  const Duration leeway = std::max(kFinestStep, (dating.to - dating.from) / kLeeway);
  overlaps_ = overlaps_ || dated_boot_ - apparent_boot > leeway;
  if (!overlaps_) {
    dated_boot_ = std::max(dated_boot_, boot);
  } else if (dating.from >= dated_until_ + leeway) {
    dated_boot_ = boot;
    overlaps_ = false;
  } else {
    return false;
  }
  dated_until_ = dating.to;
  return true;
}

Duration ExporterClock::rounding() const {
  return common_step_ == Duration::zero() ? Duration{} : least_step_ - kFinestStep;
}

// A quiet exporter's steps are all long, however fine its uptime is, so the least of them would overstate this.
Duration ExporterClock::shortest_interval() const {
  const Duration shown = std::min(rounding(), std::max({common_step_, longest_stand_, kFinestStep}) - kFinestStep);
  return hold() + (3 * shown);
}

}  // namespace tallycast::detector
