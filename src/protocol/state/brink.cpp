#include "protocol/state/brink.hpp"

#include "protocol/state/timers.hpp"

namespace tallycast {
namespace {

constexpr int kFramesAveraged = 8;
/// A loss with no such queue undoes this many. A brink that is well known outlasts one.
constexpr int kRefuted = 4;
/// The rest of the queue takes what comes before the senders have slowed down.
constexpr double kNear = 0.55;
/// After this long with no loss the path may have grown wider, and a wait on it may be one for a core.
constexpr Duration kRemembered = std::chrono::seconds(1);

}  // namespace

void Brink::on_passed(Duration delay, Time now) {
  delays_ = {delay, delays_[0], delays_[1]};
  mean_ += (delay - mean_) / kFramesAveraged;
  usual_.observe(mean_, now);
  // A path with much jitter has a high mean at the best of times, and its delays scatter as widely.
  queue_ = std::ranges::min(delays_) - (2 * usual_.least());
  if (evidence_ >= needed_ && now - lost_at_ < kRemembered && queue_ > brink_ * kNear) {
    neared_at_ = now;
  }
}

void Brink::on_loss(Time now) {
  if (queue_ <= std::max(timers::kHarmlessQueue, evidence_ > 0 ? brink_ / 2 : Duration{})) {
    evidence_ = std::max(evidence_ - kRefuted, 0);
  } else if (now - lost_at_ >= timers::kQueuePeriod) {
    // Any that are closer together fall in one wait.
    lost_at_ = now;
    evidence_ = std::min(evidence_ + 1, needed_ + kRefuted);
    brink_ += (queue_ - brink_) / evidence_;
  }
}

}  // namespace tallycast
