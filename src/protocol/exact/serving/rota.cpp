#include "protocol/exact/serving/rota.hpp"

#include <algorithm>
#include <array>

#include "protocol/exact/sums/fragments.hpp"
#include "protocol/exact/sums/timing.hpp"

namespace tallycast {
namespace {

/// As declared, from a witness to the others, nearest first.
std::array<Duration, 2> trips_to_others(const Places& places, std::size_t witness) {
  const auto to = [&](std::size_t step) {
    return places.round_trip(node_id(Role::kWitness, witness), node_id(Role::kWitness, (witness + step) % kWitnesses));
  };
  return {std::min(to(1), to(2)), std::max(to(1), to(2))};
}

std::vector<std::int64_t> ranks_of_witnesses(const Places& places) {
  std::vector<std::pair<Duration, std::size_t>> ages;
  for (std::size_t witness = 0; witness < kWitnesses; ++witness) {
    const RegionId region = places.region_of(node_id(Role::kWitness, witness));
    const Duration farthest = places.round_trip(region, places.regions_from(region, Role::kSwitch).back());
    ages.emplace_back(farthest + trips_to_others(places, witness).front(), witness);
  }
  std::vector<std::int64_t> ranks;
  ranks.reserve(ages.size());
  for (const auto& age : ages) {
    ranks.push_back(std::ranges::count_if(ages, [&age](const auto& other) { return other < age; }));
  }
  return ranks;
}

}  // namespace

Rota::Rota(Context& context, std::uint64_t run, Time now)
    : context_(&context),
      run_(run),
      others_(kWitnesses),
      ranks_(ranks_of_witnesses(context.places)),
      listening_((2 * sums::kKeenPoll) + trips_to_others(context.places, index_of(context.self)).back()),
      earliest_(now + listening_ + (rank() * sums::kRollupSending)) {}

Duration Rota::slack(Time now) const {
  std::optional<Duration> nearest;
  bool is_apart = true;
  for (std::size_t index = 0; index < others_.size(); ++index) {
    if (const Other& other = others_[index]; now - other.replied < sums::kIdlePoll) {
      nearest = std::min(other.round_trip.least(), nearest.value_or(Duration::max()));
      is_apart = is_apart && !context_->places.same_region(context_->self, node_id(Role::kWitness, index));
    }
  }
  return nearest && (is_apart || *nearest > context_->cluster.tuning.freshness_bound)
             ? sums::kRoundTripsOfSlack * *nearest
             : Duration{};
}

void Rota::on_reply(std::size_t witness, const Reply& reply, bool on_schedule, Time now) {
  const ClockReading clock = ClockReading::of(reply);
  if (witness >= others_.size() || witness == index_of(context_->self) || reply.ticket.run != run_ ||
      clock.sent <= others_[witness].asked) {
    return;
  }
  Other& other = others_[witness];
  other.asked = clock.sent;
  other.replied = now;
  other.round_trip.observe(now - clock.sent, now);
  other.on_schedule = reply.on_schedule;
  const std::uint64_t carried = reply.rollup.multicast ? reply.rollup.id : other.rollup;
  note(witness, {carried, reply.rollup.proven_ns, reply.on_schedule}, clock, on_schedule, now);
  if (const std::size_t third = third_beside(witness);
      !reply.third.empty() && now - others_[third].replied > 2 * sums::kKeenPoll) {
    note(third, reply.third.front(), clock, on_schedule, now);
  }
}

void Rota::note(std::size_t witness, const Hearsay& word, const ClockReading& clock, bool on_schedule, Time now) {
  if (word.on_schedule) {
    other_on_schedule_ = now;
    leading_ = leading_ && on_schedule && rank() < ranks_[witness];
  }
  if (Other& other = others_[witness]; word.rollup != 0 && std::exchange(other.rollup, word.rollup) != word.rollup) {
    other.proven = clock.earliest(word.proven_ns);
    other.heard = now;
  }
}

std::size_t Rota::third_beside(std::size_t witness) const { return kWitnesses - witness - index_of(context_->self); }

Hearsay Rota::tell_of_third(std::size_t witness, Time now) const {
  const std::size_t third = third_beside(witness);
  if (third >= others_.size() || now - others_[third].replied > 2 * sums::kKeenPoll) {
    return {};
  }
  return {others_[third].rollup, to_ns(others_[third].proven), others_[third].on_schedule};
}

void Rota::step_back(Time now) {
  leading_ = false;
  earliest_ = std::max(earliest_, now + listening_);
}

Time Rota::poll(Time now) {
  if (now >= poll_due_) {
    for (std::size_t index = 0; index < others_.size(); ++index) {
      if (index != index_of(context_->self)) {
        send_in_fragments(*context_, node_id(Role::kWitness, index), Query{.ticket = {run_, to_ns(now)}});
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
  const Duration step = std::max(sums::kTakeoverStep, sums::kKeenPoll + (listening_ / 2));
  return std::max({earliest_, next_in_turn, overdue + (rank() * step)});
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
