#include "protocol/exact/replica/credit.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

namespace tallycast {
namespace {

using Seconds = std::chrono::duration<double>;

/// The floors of all publishers together. It is half of what a node asks for as its socket's buffer.
constexpr double kAllFloorsBytes = 8 << 20U;
/// The floor is this many frames more than an idle tick. More would only lengthen the queue of a small cluster.
constexpr double kSpareFrames = 28;
/// A saved update counts for this long, beyond twice the time that saving takes. It is the longest queue that overload
/// builds at the witnesses, and about twice the pause of a disk that holds nothing back.
constexpr Duration kRemembered = std::chrono::milliseconds(60);
/// For each 10 ms. It is an ordinary tick of a busy ingress, so all may wake up together.
constexpr double kIdleFrames = 4;
/// A tick's frames stay this far above the rate of saving. That bounds what a spray can do to a link.
constexpr double kHeadroom = 1.5;
/// A late tick has more traffic, and so more room, up to this many times.
constexpr double kMostStretch = 3;
/// A sample spans several ticks, so that neither a failover nor one pause of a host fills it with losses.
constexpr Duration kSampleTime = std::chrono::milliseconds(80);
constexpr unsigned kSampleFrames = 8;
/// A link that is merely lossy seldom loses more than this share of a sample.
constexpr double kMostLost = 0.25;
/// A link with a long queue drops nothing until signals have long been late. A frame is late if it takes this much
/// longer to be stamped than twice the quickest. Such a queue delays nearly all, while a wait for a core delays some.
constexpr Duration kTooLate = std::chrono::milliseconds(5);
constexpr double kMostLate = 0.8;
/// In the time of a sample, the limit grows by this share, and by this many frames.
constexpr double kGrowth = 0.2;
constexpr double kStepFrames = 0.1;
/// Near a brink, or while frames are late, it grows at this part of that rate, or it would overrun a queue of 5 ms
/// before the news was back. The whole rate returns within this time.
constexpr double kCautious = 0.15;
constexpr Duration kCalm = std::chrono::milliseconds(800);
/// What is left of a tick's frames after each word of a queue near its brink.
constexpr double kEased = 0.88;
constexpr int kTicksAveraged = 8;
/// With less, a sample would take too long to show that the trouble is over.
constexpr double kLeastFrames = 0.25;
/// More than any tick sends.
constexpr double kNoLimit = 1e4;

/// A tick takes a frame for each of its topics.
double further_topics(const Layout& layout) { return static_cast<double>(layout.topics() - layout.variables().size()); }

double in_ticks(Duration span, const Context& context) { return Seconds(span) / context.cluster.tuning.tick; }

double idle_frames(const Context& context) {
  return (kIdleFrames / std::min(in_ticks(Tuning{}.tick, context), 1.0)) + further_topics(context.layout);
}

double most_floor(const Cluster& cluster) {
  return std::max(kAllFloorsBytes / static_cast<double>(cluster.replicas.size() * cluster.tuning.datagram_bytes), 1.0);
}

}  // namespace

Credit::Credit(Context& context)
    : context_(&context),
      floor_(std::min(idle_frames(context) + kSpareFrames, most_floor(context.cluster))),
      idle_(std::min(idle_frames(context), floor_)),
      frames_(idle_),
      limit_(kNoLimit),
      calm_(kCalm) {}

std::size_t Credit::begin_tick(Duration span, std::size_t unsaved, Duration usual_saving, Duration journey) {
  const double ticks = in_ticks(span, *context_);
  const double memory = 1 + in_ticks(kRemembered + (2 * usual_saving), *context_);
  const double stretch = std::clamp(ticks, 1.0, kMostStretch);
  used_ += ((std::exchange(spent_, 0) / stretch) - used_) / kTicksAveraged;
  if (!sample_.is_bad()) {
    calm_ = std::min(calm_ + span, kCalm);
    const double calm = was_late_ && limit_ > 1 ? 0 : Seconds(calm_) / kCalm;
    const double growth = ((kGrowth * limit_) + kStepFrames) * std::max(calm * calm, kCautious);
    limit_ = std::min(limit_ + (growth * stretch / std::max(in_ticks(kSampleTime, *context_), 1.0)), kNoLimit);
  }
  // A long mean alone would take seconds to follow a rise, and a short one would fall with each wait for a repair.
  const double short_memory = memory - in_ticks(2 * journey, *context_);
  saved_in_tick_ = std::max(earned_ / memory, lately_ / short_memory);
  frames_ = std::min(idle_ + (kHeadroom * saved_in_tick_), limit_);
  left_ = std::clamp(left_, -std::max(frames_, 1.0) * kMostStretch, 0.0) + (frames_ * stretch);
  // What is on its way between regions fills no socket.
  const double free =
      floor_ + (idle_ * in_ticks(journey, *context_)) + (saved_in_tick_ * memory) - static_cast<double>(unsaved);
  // A region that is cut off would take many round trips to earn its pace again.
  const bool is_cut_off = journey > Duration{} && unsaved > 0 && unrewarded_ > 2 * timers::kHeartbeat;
  unrewarded_ += span;
  earned_ *= is_cut_off ? 1 : std::max(1 - (ticks / memory), 0.0);
  lately_ *= std::max(1 - (ticks / short_memory), 0.0);
  context_->metrics.window_frames = static_cast<std::uint64_t>(std::ceil(frames_));
  return static_cast<std::size_t>(std::ceil(std::max(std::min(left_, free), 0.0)));
}

double Credit::saved_in(Duration span) const { return saved_in_tick_ * in_ticks(span, *context_); }

/// Calls may exceed the tick's frames, and their resends must not then wait for it.
void Credit::spend() {
  ++spent_;
  if (left_ > 0) {
    --left_;
  } else {
    limit_ = std::max(limit_, idle_);
  }
}

void Credit::spend_again() {
  ++spent_;
  --left_;
}

void Credit::shrink(double limit) {
  limit_ = limit;
  ++context_->metrics.window_shrinks;
}

void Credit::on_crowded(Time now) {
  // Until then, the queue may still be that of the limit before.
  if (now - crowded_at_ >= timers::kFeedback + timers::kQueuePeriod) {
    shrink(std::max(kEased * std::min(limit_, std::max(used_, 1.0)), kLeastFrames));
    calm_ = {};
    crowded_at_ = now;
  }
}

void Credit::on_needless(unsigned resends) {
  sample_.lost -= std::min(sample_.lost, resends);
  brink_.forget();
}

void Credit::begin_sample(Time now) {
  sampled_from_ = now;
  sample_ = {};
}

void Credit::on_stamped(Time sent, Time stamped, Time now) {
  const Duration took = std::max(stamped - sent, Duration{});
  quickest_stamp_.observe(took, now);
  // Frames that left together count once.
  if (sent > measured_from_) {
    measured_from_ = sent;
    brink_.on_passed(took, now);
  }
  if (brink_.neared_at() == now && sent > crowded_at_) {
    on_crowded(now);
  }
  was_late_ = took > (2 * quickest_stamp_.least()) + kTooLate;
  // Or the frames from before a queue began would hide it for a whole sample more.
  if (was_late_ && sample_.prompt == sample_.frames()) {
    sample_ = {};
  }
  count(sent, was_late_ ? Sample{.late = 1} : Sample{.prompt = 1}, now);
}

bool Credit::Sample::is_bad() const { return lost > kMostLost * frames() || late > kMostLate * (prompt + late); }

void Credit::count(Time sent, Sample outcome, Time now) {
  if (sent <= sampled_from_) {
    return;
  }
  sample_began_ = sample_.frames() == 0 ? now : sample_began_;
  sample_ = {sample_.prompt + outcome.prompt, sample_.late + outcome.late, sample_.lost + outcome.lost};
  // With no queue on the uplink, the next stamp may yet show that the latest resends were needless.
  const bool is_unsure = outcome.lost > 0 && !was_late_;
  if (is_unsure || sample_.frames() < kSampleFrames || now - sample_began_ < kSampleTime) {
    return;
  }
  if (sample_.is_bad()) {
    // Room that a light publisher does not use would all go to resends. A sample that spans a pause shows no use.
    const double used = sample_.frames() / in_ticks(now - sample_began_, *context_);
    // A longer route looks like a queue for some seconds, so only losses leave ticks out.
    const double least = sample_.lost > kMostLost * sample_.frames() ? kLeastFrames : 1;
    shrink(std::max(std::clamp(used, frames_ / 4, frames_) / 2, least));
    begin_sample(now);
  }
  sample_ = {};
}

}  // namespace tallycast
