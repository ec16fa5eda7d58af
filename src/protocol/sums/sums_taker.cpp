#include "protocol/sums/sums_taker.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "protocol/sums/timing.hpp"

namespace tallycast {
namespace {

using Topics = std::optional<std::vector<Topic>>;

/// They span far longer than a rollup takes to come.
constexpr std::size_t kMostMilestones = 256;
/// Fetching so many saved updates is quicker than waiting for the rollup that has them.
constexpr std::uint64_t kFewUpdates = 256;

Buffer united(Buffer bits, const Buffer& other) {
  bits.resize(std::max(bits.size(), other.size()));
  std::ranges::transform(other, bits, bits.begin(), std::bit_or<>());
  return bits;
}

std::vector<bool> segments_of(const Topics& topics, const Layout& layout, const Segments& segments) {
  std::vector<bool> taken(segments.all().size(), !topics);
  for (const Topic topic : topics.value_or(std::vector<Topic>{})) {
    const std::uint32_t variable = layout.variable_of(topic);
    const KeyRange keys = layout.keys_of(topic);
    for (std::size_t segment = segments.index_of(variable, Key{keys.begin});
         segment <= segments.index_of(variable, Key{keys.end - 1}); ++segment) {
      taken[segment] = true;
    }
  }
  return taken;
}

OwnTopicSet rollup_topics(const Segments& segments, const RolledTotals& totals, bool needs_whole) {
  OwnTopicSet topics;
  for (std::size_t index = 0; index < segments.all().size(); ++index) {
    for (const bool for_catching_up : {false, needs_whole}) {
      topics.set(own_index(rollup_topic(for_catching_up, kRollupLanes)));
      if (totals.takes(index)) {
        topics.set(own_index(rollup_topic(for_catching_up, segments.all()[index].lane)));
      }
    }
  }
  return topics;
}

}  // namespace

SumsTaker::SumsTaker(Context& context, SwitchLink& link, Observer& observer, const Topics& topics,
                     std::vector<bool> flags)
    : context_(&context),
      link_(&link),
      observer_(&observer),
      run_(context.random()),
      topics_(std::move(flags)),
      segments_(context.layout),
      talk_(context),
      reads_(context, talk_, run_,
             [this](std::uint32_t variable, std::span<const Key> keys) { return read_own(variable, keys); }),
      aggregators_(context.cluster.aggregators.size()) {
  if (!topics || !topics->empty()) {
    totals_.emplace(segments_, segments_of(topics, context.layout, segments_));
    intake_.emplace(context, segments_, *totals_, std::bind_front(&SumsTaker::on_adopted, this));
    tail_.emplace(context, segments_, totals_->vector());
    tail_intake_.emplace(context, *tail_, [this](std::size_t index, std::uint64_t height) {
      on_level(index, aggregators_[index].clock.run, height);
    });
  }
}

void SumsTaker::receive(NodeId from, const Frame& frame, Time now) {
  const auto is_aggregator = [this](NodeId node) {
    return role_of(node) == Role::kAggregator && index_of(node) < aggregators_.size();
  };
  if (frame.kind() == Kind::kRollup && intake_ && is_aggregator(frame.sender())) {
    if (role_of(from) == Role::kReplica || role_of(from) == Role::kAggregator) {
      context_->metrics.repair_bytes_received += frame.bytes().size() + kNetworkOverhead;
    }
    intake_->on_page(from, frame, now);
  } else if (frame.kind() == Kind::kPageRequest && intake_) {
    context_->metrics.repair_bytes_received += frame.bytes().size() + kNetworkOverhead;
    context_->with<PageRequest>(frame, [&](const PageRequest& request) { intake_->serve(from, request, now); });
  } else if (frame.kind() == Kind::kReply && is_aggregator(from)) {
    if (const std::optional<Reply> reply = talk_.receive(from, frame); reply && reply->ticket.run == run_) {
      on_reply(from, *reply, now);
    }
  } else if (tail_intake_ &&
             (is_aggregator(from) || role_of(from) == Role::kWitness || role_of(from) == Role::kReplica)) {
    tail_intake_->receive(from, frame, now);
  }
}

void SumsTaker::on_reply(NodeId from, const Reply& reply, Time now) {
  Aggregator& aggregator = aggregators_[index_of(from)];
  if (const ClockReading clock = ClockReading::of(reply); clock.sent > aggregator.clock.sent) {
    aggregator.clock = clock;
    aggregator.replied = now;
    aggregator.round_trip.sample(clock.sent, now);
    aggregator.lag = Duration(reply.standing.at_ns - reply.standing.proven_ns);
    aggregator.on_schedule = reply.on_schedule;
    if (std::exchange(aggregator.version, reply.version) != reply.version) {
      aggregator.version_since = now;
    }
    // The reply to a read serves as that to a poll, but only a poll can ask for a whole rollup.
    if (!stuck_since_) {
      aggregator.poll_due = std::max(aggregator.poll_due, now + sums::kKeenPoll);
    }
    take_lists(aggregator, reply.standing, now);
    if (intake_) {
      intake_->set_timeout(from, aggregator.round_trip.timeout());
      intake_->on_announced(from, reply.rollup, false, now);
      // One that was cut before this replica began to wait may not lead to the rollups that it has.
      if (clock.earliest(reply.whole.cut_ns) >= intake_->wants_whole_since()) {
        intake_->on_announced(from, reply.whole, true, now);
      }
      prove();
    } else {
      caught_up_ = caught_up_ || clock.earliest(reply.standing.proven_ns) >= started_;
    }
  }
  reads_.on_reply(index_of(from), reply, now);
}

void SumsTaker::on_adopted(NodeId sender, const RollupHead& head, Time now) {
  rollup_standing_ = head.standing;
  name_publishers();
  adopted_at_ = now;
  tail_->drop_rolled(now);
  on_tail_changed();
  on_level(index_of(sender), head.standing.run, totals_->vector().height());
  if (Aggregator& aggregator = aggregators_[index_of(sender)]; aggregator.clock.run != head.standing.run) {
    aggregator.poll_due = now;
  }
  prove_by_own_updates();
  prove();
  given_.forget_covered(own_);
  observer_->on_rollup({.changed = std::exchange(sum_, head.sum) != head.sum}, now);
}

void SumsTaker::on_tail_changed() {
  own_.obtained = std::max(adopted_at_, tail_->saved_at());
  own_.version = tail_->height();
  reads_.on_saved(tail_->saved_at());
}

void SumsTaker::on_level(std::size_t aggregator, std::uint64_t run, std::uint64_t height) {
  auto& level = own_.level.at(aggregator);
  level = {run, level.first == run ? std::max(level.second, height) : height};
}

void SumsTaker::take_lists(const Aggregator& from, const Standing& standing, Time now) {
  const bool is_sound = is_current(context_->cluster, standing);
  current_reply_at_ = is_sound ? now : current_reply_at_;
  if (is_sound || (now - current_reply_at_ > 2 * sums::kIdlePoll && is_in_step(from, now))) {
    reply_standing_ = standing;
    name_publishers();
  }
}

/// Its own totals lack what was missing at their cut, and also what has gone missing since.
void SumsTaker::name_publishers() {
  own_.standing.silent = united(rollup_standing_.silent, reply_standing_.silent);
  own_.standing.holding = united(rollup_standing_.holding, reply_standing_.holding);
}

void SumsTaker::prove(const ClockReading& clock) {
  // The totals only grow, so an earlier rollup's proof still holds.
  own_.proven = std::max(own_.proven, clock.earliest(rollup_standing_.proven_ns));
  own_.current = std::max(own_.current, clock.earliest(rollup_standing_.current_ns));
}

void SumsTaker::prove() {
  for (const Aggregator& aggregator : aggregators_) {
    if (rollup_standing_.run != 0 && aggregator.clock.run == rollup_standing_.run) {
      prove(aggregator.clock);
    }
  }
  caught_up_ = caught_up_ || own_.proven >= started_;
}

void SumsTaker::prove_by_own_updates() {
  const auto latest = std::ranges::find_if(milestones_.rbegin(), milestones_.rend(), [this](const Milestone& one) {
    return totals_->vector().number_of(one.made) > one.made.number;
  });
  if (latest != milestones_.rend()) {
    prove({rollup_standing_.run, latest->at, from_ns(rollup_standing_.at_ns)});
  }
}

Duration SumsTaker::timeout(const Aggregator& aggregator) const {
  return std::max(link_->timeout(), aggregator.round_trip.timeout());
}

Duration SumsTaker::least_timeout(Time now) const {
  std::optional<Duration> least;
  for (const Aggregator& one : aggregators_) {
    if (answers(one, now)) {
      least = std::min(timeout(one), least.value_or(Duration::max()));
    }
  }
  return least.value_or(link_->timeout());
}

bool SumsTaker::answers(const Aggregator& aggregator, Time now) const {
  return now - aggregator.replied < sums::kIdlePoll + sums::kStalled + timeout(aggregator);
}

bool SumsTaker::is_in_step(const Aggregator& aggregator, Time now) const {
  return answers(aggregator, now) && std::ranges::none_of(aggregators_, [&](const Aggregator& other) {
           return answers(other, now) && other.lag + sums::kStalled < aggregator.lag;
         });
}

bool SumsTaker::is_starved(Time now) const {
  // By then another aggregator would have taken over from a dead sender.
  const Duration patience = sums::kRollupOverdue + sums::kStalled + least_timeout(now);
  const auto sends = [&](const Aggregator& one) { return one.on_schedule && answers(one, now); };
  const auto has_more = [&](const Aggregator& one) {
    return answers(one, now) && one.clock.sent - one.lag > own_.proven + sums::kRollupInterval;
  };
  return now - (caught_up_ ? intake_->heard_at() : started_) > patience && std::ranges::none_of(aggregators_, sends) &&
         std::ranges::any_of(aggregators_, has_more);
}

std::vector<Counts> SumsTaker::read_rolled(std::uint32_t variable, std::span<const Key> keys) {
  std::vector<Counts> rolled(keys.size());
  if (totals_) {
    totals_->read(variable, keys, rolled);
  }
  return rolled;
}

Answer SumsTaker::with_tail(std::uint32_t variable, std::span<const Key> keys, std::vector<Counts> rolled) const {
  Answer answer = own_;
  answer.totals = std::move(rolled);
  if (tail_) {
    tail_->add_to(variable, keys, answer.totals);
  }
  return answer;
}

Answer SumsTaker::read_own(std::uint32_t variable, std::span<const Key> keys) {
  return with_tail(variable, keys, read_rolled(variable, keys));
}

std::optional<std::vector<Counts>> SumsTaker::show_own(std::uint32_t variable, std::span<const Key> keys) {
  const std::vector<Counts> rolled = read_rolled(variable, keys);
  Answer own = with_tail(variable, keys, rolled);
  if (given_.is_ahead_of(variable, keys, own, rolled)) {
    ++context_->metrics.reads_refused;
    return std::nullopt;
  }
  if (!keys.empty()) {
    reads_.shown(own_);
  }
  return std::move(own.totals);
}

Time SumsTaker::read(std::uint32_t variable, std::span<const Key> keys, Reads::Done done, Time now) {
  auto give = [this, variable, asked = std::vector(keys.begin(), keys.end()),
               done = std::move(done)](std::optional<Answer> answer) {
    if (answer && answer->source != 0) {
      given_.note(variable, asked, *answer);
    }
    done(std::move(answer));
  };
  return reads_.start(variable, keys, std::move(give), least_timeout(now), now);
}

std::vector<UpdateId> SumsTaker::positions() const { return tail_ ? tail_->positions() : std::vector<UpdateId>{}; }

std::vector<UpdateId> SumsTaker::rolled_positions() const {
  return totals_ ? totals_->vector().positions() : std::vector<UpdateId>{};
}

/// Replicas that need one at the same time choose alike, and so share one multicast. The last aggregator is the least
/// likely to be busy with the other rollups.
std::size_t SumsTaker::choose_whole_source(Time now) const {
  std::vector<std::size_t> answering;
  for (std::size_t index = aggregators_.size(); index-- > 0;) {
    if (is_in_step(aggregators_[index], now)) {
      answering.push_back(index);
    }
  }
  const auto turn =
      static_cast<std::size_t>((now - stuck_since_.value_or(now)) / (sums::kRollupOverdue + least_timeout(now)));
  return answering.empty() ? aggregators_.size() - 1 : answering[turn % answering.size()];
}

Time SumsTaker::poll_aggregators(Time now) {
  const bool wants_whole = intake_ && intake_->wants_whole_since() != kNever;
  const std::size_t whole_source = wants_whole ? choose_whole_source(now) : aggregators_.size();
  // With no switch, only a reply tells of a rollup.
  const Duration quiet = intake_ ? now - intake_->heard_at() : Duration{};
  const bool is_overdue = quiet > sums::kRollupInterval + sums::kLull && quiet < 2 * sums::kRollupOverdue;
  Time next = kNever;
  for (std::size_t index = 0; index < aggregators_.size(); ++index) {
    Aggregator& aggregator = aggregators_[index];
    const bool is_keen = !caught_up_ || index == whole_source || is_overdue;
    aggregator.poll_due = std::min(aggregator.poll_due, now + (is_keen ? 2 * sums::kKeenPoll : sums::kIdlePoll));
    if (now >= aggregator.poll_due) {
      Query query{.ticket = {run_, to_ns(now)}};
      if (index == whole_source) {
        const std::int64_t stuck_us = (now - intake_->wants_whole_since()) / std::chrono::microseconds(1);
        query.stuck_us = static_cast<std::uint32_t>(std::clamp<std::int64_t>(stuck_us, 1, UINT32_MAX));
      }
      talk_.send(node_id(Role::kAggregator, index), query);
      aggregator.poll_due = now + sums::kIdlePoll;
    }
    next = std::min(next, is_keen ? aggregator.poll_due : kNever);
  }
  return next;
}

bool SumsTaker::has_saving_stopped(Time now) const {
  if (std::ranges::none_of(aggregators_, [&](const Aggregator& one) { return answers(one, now); })) {
    return now - saved_since_ > sums::kSavingStopped + link_->timeout();
  }
  bool is_near = false;
  for (const Aggregator& one : aggregators_) {
    if (answers(one, now)) {
      const Duration still = one.clock.sent - one.version_since;
      if (still < sums::kSavingStopped) {
        return false;
      }
      is_near = is_near || one.version <= totals_->vector().height() + kFewUpdates || still > sums::kRollupOverdue;
    }
  }
  return is_near;
}

Time SumsTaker::poll_tail(Time now) {
  const bool has_stopped = caught_up_ && has_saving_stopped(now);
  std::vector<NodeId> answering;
  for (std::size_t index = 0; (has_stopped || tail_->saved_at() == kNever) && index < aggregators_.size(); ++index) {
    if (answers(aggregators_[index], now)) {
      answering.push_back(node_id(Role::kAggregator, index));
    }
  }
  const std::optional<bool> changed = tail_->advance(now);
  on_tail_changed();
  if (changed) {
    observer_->on_rollup({.changed = *changed}, now);
  }
  return tail_intake_->poll(has_stopped, answering, least_timeout(now), now);
}

Time SumsTaker::poll(const std::optional<Extent>& published, Time now) {
  if (started_ == kNever) {
    started_ = saved_since_ = now;
    reads_.begin(now);
  }
  Time next = kNever;
  if (intake_) {
    if (published && std::exchange(saved_, published->second) != published->second) {
      saved_since_ = now;
    }
    if (published && (milestones_.empty() || now - milestones_.back().at >= sums::kLull)) {
      milestones_.push_back({published->first, now});
      if (milestones_.size() > kMostMilestones) {
        milestones_.pop_front();
      }
    }
    next = intake_->poll(link_->timeout(), is_starved(now), now);
    // The proof that makes the totals readable may come after the last rollup that changed them.
    if (caught_up_ && !std::exchange(has_told_catch_up_, true)) {
      observer_->on_rollup({.changed = true}, now);
    }
    const Time tail = poll_tail(now);
    is_fetching_ = next != kNever || tail_intake_->is_fetching();
    next = std::min(next, tail);
    totals_->work(now);
    stuck_since_ = intake_->needs_whole() ? std::optional(stuck_since_.value_or(now)) : std::nullopt;
  }
  if (std::exchange(subscribed_to_whole_, stuck_since_.has_value()) != stuck_since_.has_value()) {
    link_->subscribe_own(totals_ ? rollup_topics(segments_, *totals_, stuck_since_.has_value()) : OwnTopicSet{});
  }
  // Idle polls ride on the replica's ticks, so they cost no wake-up of their own.
  return std::min({next, poll_aggregators(now), reads_.poll(now)});
}

void SumsTaker::add_problems(NodeStatus& status, Time now) const {
  for (std::size_t index = 0; index < aggregators_.size(); ++index) {
    if (now - std::max(aggregators_[index].replied, started_) > (4 * sums::kIdlePoll) + timeout(aggregators_[index])) {
      status.problems.push_back(
          fmt::format("Aggregator {} does not answer. Check that it runs, has caught up, and that UDP reaches {}.",
                      index, context_->cluster.aggregators[index].address));
    }
  }
  if (!totals_ || !caught_up_) {
    return;
  }
  if (intake_->is_behind(link_->timeout(), now)) {
    status.problems.emplace_back(
        "This replica has fallen behind the rollups and is catching up, so its own totals are old. If that lasts, give "
        "it more bandwidth.");
  } else if (now - adopted_at_ > 3 * sums::kRollupOverdue) {
    status.problems.emplace_back(
        "No rollup has come lately, so this replica's own totals are old. They need an aggregator and two witnesses.");
  }
}

}  // namespace tallycast
