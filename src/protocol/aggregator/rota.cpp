#include "protocol/aggregator/rota.hpp"

#include <algorithm>

#include "protocol/sums/fragments.hpp"
#include "protocol/sums/timing.hpp"

namespace tallycast {

Rota::Rota(Context& context, std::uint64_t run, Time now)
    : context_(&context),
      run_(run),
      others_(context.cluster.aggregators.size()),
      earliest_(now + (2 * sums::kKeenPoll) + (index_of(context.self) * sums::kRollupSending)) {}

void Rota::on_reply(std::size_t aggregator, const Reply& reply, bool on_schedule, Time now) {
  const ClockReading clock = ClockReading::of(reply);
  if (aggregator >= others_.size() || reply.ticket.run != run_ || clock.sent <= others_[aggregator].asked) {
    return;
  }
  Other& other = others_[aggregator];
  other.asked = clock.sent;
  if (reply.on_schedule) {
    other_on_schedule_ = now;
    leading_ = leading_ && on_schedule && index_of(context_->self) < aggregator;
  }
  if (std::exchange(other.rollup, reply.rollup.id) == reply.rollup.id || !reply.rollup.multicast) {
    return;
  }
  other.proven = clock.earliest(reply.rollup.proven_ns);
  other.heard = now;
}

void Rota::step_back(Time now) {
  leading_ = false;
  earliest_ = std::max(earliest_, now + (2 * sums::kKeenPoll));
}

Time Rota::poll(Time now) {
  if (now >= poll_due_) {
    for (std::size_t index = 0; index < others_.size(); ++index) {
      if (index != index_of(context_->self)) {
        send_in_fragments(*context_, node_id(Role::kAggregator, index), Query{.ticket = {run_, to_ns(now)}});
      }
    }
    poll_due_ = now + sums::kKeenPoll;
  }
  return poll_due_;
}

/// Not by silence, so that a sender that lags is replaced too.
Time Rota::due(Time next_in_turn) const {
  if (leading_) {
    return next_in_turn;
  }
  const Time newest = std::ranges::max(others_, {}, &Other::proven).proven;
  const Time overdue = std::max(newest + sums::kRollupOverdue, other_on_schedule_ + sums::kStalled);
  return std::max({earliest_, next_in_turn, overdue + (index_of(context_->self) * sums::kTakeoverStep)});
}

bool Rota::is_covered(Time cut, bool was_sent, Time now) const {
  const auto covers = [cut](const Other& other) { return other.proven >= cut; };
  // After a fork, some replicas are on the other sender's branch. A rollup from before both serves them all.
  const auto may_lead_elsewhere = [&](const Other& other) {
    return !covers(other) && now - other.heard < sums::kRollupOverdue;
  };
  return (was_sent || std::ranges::any_of(others_, covers)) && std::ranges::none_of(others_, may_lead_elsewhere);
}

}  // namespace tallycast
