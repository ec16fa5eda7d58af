#include "protocol/fast/lane/node_time.hpp"

#include <algorithm>
#include <array>

#include "protocol/fast/signal/signal.hpp"

namespace tallycast {
namespace {

constexpr Duration kHarmlessStep = std::chrono::microseconds(400);
/// A node with no keeper strays by about one part in this many.
constexpr int kCoastingDivisor = 20'000;
/// Two queues that are shorter than this cannot hide enough of a flood's age to make its flag a second late.
constexpr Duration kHidingQueue = std::chrono::milliseconds(100);
/// The promises assume that a queue empties within this time. So a path that has stayed as long is no queue.
constexpr Duration kQueueLasts = std::chrono::seconds(20);

/// A switch that takes over calls exact whatever it was told. So while the time has no keeper, a node tells it only
/// over a hop that errs by less than the nodes may have drifted apart anyway.
bool may_tell(const Reckoning& time, const ClockLine& hop) {
  return time.term == 0 || time.unkept_for() < timers::kLeastKeeperLapse ||
         hop.error <= kHarmlessStep + (time.unkept_for() / kCoastingDivisor);
}

/// The node has stepped to a time that is sure. Its other switches may still be handing out the wrong one.
bool puts_right(const ClockLine& held, const ClockLine& taken) {
  return is_sure(taken) && std::chrono::abs(taken.offset - held.offset) > kHarmlessStep;
}

}  // namespace

Time NodeTime::on_welcome(FastSource& source, const FastWelcome& welcome, bool was_known, Time now) {
  note_keeper(source, welcome, now);
  const Reckoning held = clock_.reckoning(now);
  const CommonTime before = common(now);
  const bool was_withheld = !may_tell(held, source.clock.line(now));
  // A queue that stands on the way to the other switches must not pass for the distance to a new one.
  for (const FastSource& other : switches_) {
    if (const Duration queue = other.clock.queue(); source.clock.epoch() == Epoch{} && queue > kHidingQueue &&
                                                    now - welcome.asked > queue / 2 &&
                                                    context_->places.same_region(source.node, other.node)) {
      source.clock = other.clock;
    }
  }
  source.clock.sample(welcome, context_->host_clock(), now);
  read_host(now);
  clock_.hear(raw(welcome.epoch), welcome.time.seen_through(source.clock.line(now)), now);
  const Reckoning taken = clock_.reckoning(now);
  note_step(before, held.line.span + taken.line.span, now);
  const bool has_news = !was_known || (was_withheld && may_tell(taken, source.clock.line(now)));
  if (has_news || taken.rank() != held.rank() || has_stepped_ || puts_right(held.line, taken.line)) {
    return now + timers::kNewsBeat;
  }
  // On a path with jitter, more round trips find a quick one before the error begins to cost flags.
  const bool is_near_limit = taken.line.error > kMostClockError / 2 && taken.line.error <= kMostClockError;
  return is_near_limit && !clock_.follows_host() ? now + timers::kDoubtfulBeat : kNever;
}

void NodeTime::before_greeting(Time now) {
  const CommonTime before = common(now);
  read_host(now);
  if (clock_.follows_host()) {
    note_step(before, {}, now);
  }
}

void NodeTime::tell(FastHello& hello, const FastSource& source, Time now) const {
  hello.stepped = has_stepped_;
  const Reckoning time = clock_.reckoning(now);
  const ClockLine hop = source.clock.line(now);
  if (source.answers(now) && source.clock.epoch() != Epoch{} && may_tell(time, hop)) {
    hello.epoch = source.clock.epoch();
    hello.time = time.seen_through(hop.reversed());
    hello.feeds |= is_stranded(time) && hop.error <= kHarmlessStep ? kNewKeeper : kNoFeed;
  }
}

Time NodeTime::after_greeting(bool hears_a_switch, Time now) {
  has_stepped_ = false;
  context_->metrics.clock_error_us = static_cast<std::uint64_t>(common(now).error / std::chrono::microseconds(1));
  context_->metrics.clock_by_hosts = common(now).basis == ClockBasis::kHosts ? 1 : 0;
  const Reckoning time = clock_.reckoning(now);
  const bool is_doubtful = hears_a_switch && (may_be_queue(time.line.span, now) || is_stranded(time));
  return is_doubtful ? now + timers::kDoubtfulBeat : kNever;
}

CommonTime NodeTime::for_signals(Time now) const {
  CommonTime time = common(now);
  time.error += now < step_shared_at_ ? step_ : Duration{};
  return time;
}

void NodeTime::note_keeper(FastSource& source, const FastWelcome& welcome, Time now) {
  if (welcome.epoch != source.clock.epoch() && source.keeper == clock_.reckoning(now).keeper) {
    ended_keeper_ = source.keeper;
  }
  const Reckoning& time = welcome.time;
  source.keeper = time.term > 0 && time.unkept_for() == Duration{} && !time.is_kept_by_hosts() ? time.keeper : 0;
}

void NodeTime::read_host(Time now) {
  if (context_->places.regions() == 1) {
    return;
  }
  HostClock host = context_->host_clock();
  Duration error = host.error;
  std::array<std::size_t, 2> verdicts{};
  for (const FastSource& source : switches_) {
    if (const std::optional<bool> verdict = source.answers(now) ? source.clock.bears_out(host, now) : std::nullopt) {
      ++verdicts.at(*verdict ? 1 : 0);
      if (context_->places.same_region(source.node, context_->self)) {
        error = std::min(error, source.clock.error_of(host, now));
      }
    }
  }
  host.error = error;
  // One switch against one host proves nothing, and the silence of the switches does not put a clock right.
  is_host_wrong_ = verdicts[1] == 0 && (is_host_wrong_ || verdicts[0] >= 2);
  is_host_wrong_ ? clock_.disown_host() : clock_.read_host(host, now);
}

bool NodeTime::is_stranded(const Reckoning& time) const {
  return time.term > 0 && time.keeper == ended_keeper_ && !is_sure(time.line);
}

void NodeTime::note_step(const CommonTime& held, Duration span, Time now) {
  // A node that has given up its host's clock has no time for a moment, which must not hide the step.
  const CommonTime before = held.basis != ClockBasis::kNone ? held : last_held_;
  const CommonTime after = common(now);
  if (after.basis == ClockBasis::kNone) {
    return;
  }
  last_held_ = after;
  const Duration step = std::chrono::abs(after.offset - before.offset);
  const Duration foretold = before.error + after.error + kMostClockError;
  if (before.basis == ClockBasis::kNone || before.era != after.era) {
    settled_at_ = now + kSettling;
  } else if (now >= settled_at_ && step > foretold) {
    has_stepped_ = true;
    step_ = step + (now < step_shared_at_ ? step_ : Duration{});
    // The lines before and after may each be off by their span. Whoever has misjudged a path greets often.
    // Meters see who still follows an old keeper, and so need only hear of a step to a new one.
    const Duration stated_for = step <= foretold + span ? 3 * timers::kDoubtfulBeat : timers::kFastSilence;
    // After a step back, what the others dated before they followed lies that far ahead.
    const Duration relived = std::clamp(before.offset - after.offset, Duration{}, timers::kTooOld);
    step_shared_at_ =
        std::max(step_shared_at_, now + (before.keeper != after.keeper ? timers::kFastBeat : stated_for + relived));
  }
}

bool NodeTime::may_be_queue(Duration span, Time now) {
  if (span > 2 * shortest_span_) {
    span_grew_at_ = now;
    shortest_span_ = span;
  }
  shortest_span_ = std::min(shortest_span_, span);
  return span > kMostClockError && now - span_grew_at_ < kQueueLasts;
}

}  // namespace tallycast
