#include "protocol/replica/pace.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

#include "protocol/state/timers.hpp"

namespace tallycast {
namespace {

using Seconds = std::chrono::duration<double>;

/// For each 10 ms. It is an ordinary tick of a busy ingress, so all may wake up together.
constexpr double kIdleFrames = 4;
/// A pace that is not used up stays this far above its use. The margin absorbs a short queue without holding anything
/// back, and bounds what the first tick of a spray can do.
constexpr double kHeadroom = 1.5;
constexpr double kPeakKept = 0.99;
/// A late tick has more traffic, and so more room, up to this many times.
constexpr double kMostStretch = 3;
/// In each tick. The slowest growth overshoots by less than a queue of 5 ms holds before the news is back.
constexpr double kLeastGrowth = 0.01;
constexpr double kMostGrowth = 0.25;
/// This step is the same for all, which evens out their shares.
constexpr double kStepFrames = 0.005;
constexpr double kGentlestShrink = 0.85;
constexpr double kSharpestShrink = 0.5;
constexpr int kTicksAveraged = 8;

}  // namespace

Pace::Pace(Context& context)
    : context_(&context),
      frames_(kIdleFrames * std::max(Seconds(context.cluster.tuning.tick) / Tuning{}.tick, 1.0)),
      least_(std::min(Seconds(context.cluster.tuning.tick) / timers::kHeartbeat, 1.0)),
      idle_(frames_) {}

void Pace::begin_tick(Duration span) {
  stretch_ = std::clamp(Seconds(span) / context_->cluster.tuning.tick, 1.0, kMostStretch);
  credit_ = std::clamp(credit_, -std::max(frames_, 1.0) * kMostStretch, 0.0) + (frames_ * stretch_);
}

std::size_t Pace::room() const { return static_cast<std::size_t>(std::ceil(std::max(credit_, 0.0))); }

bool Pace::may_resend() const { return credit_ > -std::max(frames_, 1.0); }

bool Pace::is_overdrawn(Time now) const { return credit_ <= -1 && now - queued_at_ < timers::kReceiptsOverdue; }

void Pace::end_tick(bool wanted_more, bool is_prompt, Time now) {
  // Calls may exceed the pace while nothing queues, and their resends must not then wait for it.
  if (spent_ > (frames_ * stretch_) + 1 && now - queued_at_ >= timers::kReceiptsOverdue) {
    frames_ = std::max(frames_, idle_);
    credit_ = std::max(credit_, 0.0);
  }
  peak_ = std::max(std::exchange(spent_, 0) / stretch_, peak_ * kPeakKept);
  peak_ = wanted_more ? std::max(peak_, frames_ / kHeadroom) : peak_;
  const double calm = Seconds(now - queued_at_) / timers::kCalm;
  const double growth = (frames_ * std::min(kLeastGrowth * (1 + (calm * calm)), kMostGrowth)) + kStepFrames;
  // Below a frame a tick, there cannot be a receipt for each.
  const bool is_answered = (std::exchange(grown_for_, saved_at_) != saved_at_ && is_prompt) || frames_ < 1;
  const double grown = frames_ + (is_answered ? growth : 0);
  frames_ = wanted_more ? grown : std::min(grown, std::max((kHeadroom * peak_) + 1, idle_));
  context_->metrics.window_frames = static_cast<std::uint64_t>(std::ceil(frames_));
}

void Pace::on_lag(std::size_t witness, Duration lag, Time now) {
  lags_.at(witness) = {now >= settled_at_ ? lag : Duration{}, now};
  // Saving needs two witnesses, so one that is behind holds nobody up unless another is missing.
  std::array<Duration, kWitnesses> lags{};
  std::ranges::transform(lags_, lags.begin(), [now](const Report& report) {
    return now - report.at < timers::kUnanswered ? report.lag : Duration::max();
  });
  std::ranges::sort(lags);
  on_queue(lags[1] == Duration::max() ? lags[0] : lags[1], now);
}

void Pace::on_stamped(Duration late, Duration on_the_way, Time now) {
  // Holding back saves its own host little, so a wait for a core counts only once whole ticks are being missed. One
  // long pause says nothing about the load, so it counts no more than a short one.
  const Duration delay = std::clamp(late - context_->cluster.tuning.tick, Duration{}, 4 * timers::kHarmlessQueue) +
                         std::clamp(on_the_way, Duration{}, timers::kReceiptsOverdue);
  std::ranges::rotate(delays_, delays_.end() - 1);
  delays_.front() = delay;
  stamping_ += (delay - stamping_) / kTicksAveraged;
  usual_stamping_.observe(stamping_, now);
  // A path with much jitter has a high mean at the best of times, and its means scatter as widely.
  on_queue(std::min(stamping_, std::ranges::min(delays_)) - (2 * usual_stamping_.least()), now);
}

void Pace::on_queue(Duration queue, Time now) {
  queued_at_ = queue > timers::kHarmlessQueue ? now : queued_at_;
  if (queue <= timers::kHarmlessQueue || now < settled_at_) {
    return;
  }
  // A longer route looks like a queue for some seconds. Only one that overflows is reason to leave ticks out.
  const bool overflows = now - lost_at_ < timers::kReceiptsOverdue || context_->backlogged;
  // Room that a light publisher does not use would all go to resends, and multiply its load on the queue.
  frames_ = overflows ? std::min(frames_, std::max(kHeadroom * peak_, 1.0)) : frames_;
  const double factor = std::clamp(1 - (Seconds(queue) / timers::kFeedback), kSharpestShrink, kGentlestShrink);
  shrink(factor, overflows || frames_ < 1 ? least_ : 1,
         now + timers::kFeedback + std::min(queue, timers::kReceiptsOverdue));
}

void Pace::on_overdue(Time now) {
  if (now >= settled_at_ && now - saved_at_ > timers::kReceiptsOverdue && frames_ > idle_) {
    shrink(kSharpestShrink, idle_, now + timers::kReceiptsOverdue);
  }
}

/// A policed link drops a burst and shows no queue. What the stall holds back would leave as the next such burst.
void Pace::on_stalled_by_loss() { frames_ = std::min(frames_, 1.0); }

/// From a tenth of a frame, growth alone would take half of the second that recovery has.
void Pace::on_lacking_stamps(Time now) { frames_ = frames_ < 1 && now - queued_at_ >= timers::kCalm ? idle_ : frames_; }

void Pace::shrink(double factor, double least, Time until) {
  frames_ = std::max(frames_ * factor, least);
  settled_at_ = until;
  for (Report& report : lags_) {
    report.lag = {};
  }
  ++context_->metrics.window_shrinks;
}

}  // namespace tallycast
