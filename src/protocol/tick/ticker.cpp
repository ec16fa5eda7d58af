#include "protocol/tick/ticker.hpp"

#include <algorithm>
#include <utility>

#include "protocol/wire/subscription.hpp"

namespace tallycast {

namespace {

constexpr int kLeastPartOfTick = 10;

}  // namespace

Ticker::Ticker(Context& context, Host& host, Time now)
    : host_(&host),
      lane_(context, now),
      signaller_(context, now),
      length_(context.cluster.tuning.tick),
      phase_(length_ * (context.cluster.tuning.aligned_ticks ? 0 : tick_phase(index_of(context.self))) / 65'536),
      due_(due_after(now)) {}

Time Ticker::due_after(Time now) const {
  const Duration common = now.time_since_epoch() + lane_.ways(now).common.offset;
  return now + length_ - ((common + length_ - phase_) % length_);
}

Time Ticker::end_of_bin(Time within, Time now) const {
  return within + kBin - ((within.time_since_epoch() + lane_.ways(now).common.offset) % kBin);
}

void Ticker::end_tick(Time now) {
  Ways ways = lane_.ways(now);
  ways.count = is_silent_ ? 0 : ways.count;
  signaller_.end_tick(ways, now);
  // A small step of the common time must not end the same tick again.
  due_ = due_after(now + (length_ / kLeastPartOfTick));
}

Time Ticker::poll(Time now) {
  // Hellos leave just before a tick, so that they cost no wake-up, and no queue behind the tick skews their round trip.
  if (now >= due_ && lane_.greet_early(now)) {
    return now;
  }
  if (now >= due_) {
    host_->anticipate();
    signaller_.anticipate();
    host_->on_due(std::exchange(due_, kNever), now);
  } else if (now >= bin_ends_) {
    host_->collect_undated(now);
  }
  bin_ends_ = host_->has_undated() ? end_of_bin(now, now) : kNever;
  return std::min({lane_.poll(now), due_, bin_ends_});
}

NodeStatus Ticker::status(Time now) const {
  NodeStatus status = lane_.status(now);
  signaller_.add_status(status, now);
  return status;
}

}  // namespace tallycast
