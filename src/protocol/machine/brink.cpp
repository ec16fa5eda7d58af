#include "protocol/machine/brink.hpp"

#include <utility>

namespace tallycast {
namespace {

/// Two clocks may run apart by one part in this many.
constexpr int kDriftDivisor = 1000;
constexpr int kFramesAveraged = 8;
/// Jitter alone seldom delays three frames in a row by this many times its least mean step.
constexpr int kStepsOfJitter = 5;
/// A loss with no such queue undoes this many. A brink that is well known outlasts one.
constexpr int kRefuted = 4;
/// The rest of the queue takes what comes before the senders have slowed down.
constexpr double kNear = 0.5;
/// They go on slowing down until this is left. A queue that never emptied would in time pass for the path's length.
constexpr double kEmptied = 0.25;
/// The path may have grown wider, and a wait on it may be one for a core. So with no loss, an ever longer queue is
/// allowed, and any after this long.
constexpr std::chrono::duration<double> kRemembered = std::chrono::seconds(5);

}  // namespace

void Brink::on_passed(Duration delay, Time now) {
  quickest_.raise(passed_at_ == kLongAgo ? Duration{} : (now - passed_at_) / kDriftDivisor);
  quickest_.observe(delay, now);
  waits_ = {delay - quickest_.least(), waits_[0], waits_[1]};
  step_ += (std::chrono::abs(waits_[0] - waits_[1]) - step_) / kFramesAveraged;
  least_step_.observe(step_, now);
  const bool was_near = std::exchange(passed_at_, now) == neared_at_;
  const double age = (now - lost_at_) / kRemembered;
  if (age >= 1) {
    forget();
  }
  if (is_known_ && std::ranges::min(waits_) * (1 - (age * age)) > brink_ * (was_near ? kEmptied : kNear)) {
    neared_at_ = now;
  }
}

void Brink::forget() {
  evidence_ = 0;
  is_known_ = false;
}

void Brink::on_loss(Time now) {
  const Duration queue = std::ranges::min(waits_);
  if (queue <= timers::kHarmlessQueue || queue / kStepsOfJitter <= least_step_.least() ||
      (evidence_ > 0 && queue <= brink_ / 2)) {
    evidence_ = std::max(evidence_ - kRefuted, 0);
  } else if (now - lost_at_ >= timers::kQueuePeriod) {
    // Any that are closer together fall in one wait.
    lost_at_ = now;
    evidence_ = std::min(evidence_ + 1, needed_ + kRefuted);
    brink_ += (queue - brink_) / evidence_;
  }
  is_known_ = evidence_ >= (is_known_ ? 1 : needed_);
}

}  // namespace tallycast
