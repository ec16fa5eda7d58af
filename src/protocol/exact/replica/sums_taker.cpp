#include "protocol/exact/replica/sums_taker.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "protocol/exact/sums/timing.hpp"

namespace tallycast {
namespace {

using Topics = std::optional<std::vector<Topic>>;

/// They span far longer than a rollup takes to come.
constexpr std::size_t kMostMilestones = 256;

Buffer united(Buffer bits, const Buffer& other) {
  bits.resize(std::max(bits.size(), other.size()));
  std::ranges::transform(other, bits, bits.begin(), std::bit_or<>());
  return bits;
}

std::vector<bool> segments_of(const Topics& topics, const Layout& layout, const Segments& segments) {
  std::vector<bool> taken(segments.all().size(), !topics);
  for (const Topic topic : topics.value_or(std::vector<Topic>{})) {
    const std::uint32_t variable = layout.variable_of(topic);
    if (layout.is_added(variable)) {
      continue;
    }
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
      topics.set(own_index(rollup_topic(for_catching_up, kLaneOfSpares)), totals.takes_all());
      if (totals.takes(index)) {
        topics.set(own_index(rollup_topic(for_catching_up, segments.all()[index].lane)));
      }
    }
  }
  return topics;
}

}  // namespace

SumsTaker::SumsTaker(Context& context, const PublisherNews& publisher, Observer& observer, const Topics& topics,
                     std::vector<bool> flags)
    : context_(&context),
      publisher_(&publisher),
      observer_(&observer),
      run_(context.random()),
      topics_(std::move(flags)),
      segments_(context.layout),
      talk_(context),
      reads_(context, talk_, run_,
             [this](std::uint32_t variable, std::span<const Key> keys) { return read_own(variable, keys); }),
      witnesses_(kWitnesses) {
  if (!topics || !topics->empty()) {
    totals_.emplace(segments_, segments_of(topics, context.layout, segments_));
    for (const Topic topic : topics.value_or(std::vector<Topic>{})) {
      totals_->added[context.layout.variable_of(topic)] = context.layout.is_catch_all(topic);
    }
    intake_.emplace(context, segments_, *totals_, PageSources(context, publisher.hub),
                    std::bind_front(&SumsTaker::on_adopted, this));
    peers_.emplace(context, publisher.path, segments_, *totals_, [this](Time now) {
      intake_->forget_all();
      on_advanced(true, now);
    });
  }
}

void SumsTaker::receive(NodeId from, const Frame& frame, Time now) {
  const auto is_witness = [this](NodeId node) {
    return role_of(node) == Role::kWitness && index_of(node) < witnesses_.size();
  };
  if (frame.kind() == Kind::kRollup && intake_ && is_witness(frame.sender())) {
    if (!is_fabric(from)) {
      context_->metrics.repair_bytes_received += frame.bytes().size() + kNetworkOverhead;
    }
    intake_->on_page(from, frame, now);
  } else if (frame.kind() == Kind::kPageRequest && intake_) {
    context_->metrics.repair_bytes_received += frame.bytes().size() + kNetworkOverhead;
    context_->with<PageRequest>(frame, [&](const PageRequest& request) { intake_->serve(from, request, now); });
  } else if (frame.kind() == Kind::kReply && is_witness(from)) {
    if (const std::optional<Reply> reply = talk_.receive(from, frame); reply && reply->ticket.run == run_) {
      on_reply(from, *reply, now);
    }
  } else if (peers_ && (is_witness(from) || role_of(from) == Role::kReplica)) {
    peers_->receive(from, frame, caught_up_, now);
  }
}

void SumsTaker::on_reply(NodeId from, const Reply& reply, Time now) {
  Witness& witness = witnesses_[index_of(from)];
  if (const ClockReading clock = ClockReading::of(reply); clock.sent > witness.clock.sent) {
    witness.clock = clock;
    witness.replied = now;
    witness.round_trip.sample(clock.sent, std::max(clock.sent, now - context_->waited));
    witness.quickest.observe(std::max(Duration{}, now - context_->waited - clock.sent), now);
    witness.lag =
        std::max(Duration{}, Duration(reply.standing.at_ns - reply.standing.proven_ns - reply.standing.slack_ns));
    witness.proven = clock.earliest(reply.standing.proven_ns);
    witness.on_schedule = reply.on_schedule;
    // The reply to a read serves as that to a poll, but only a poll can ask for a whole rollup.
    if (!stuck_since_) {
      witness.poll_due = std::max(witness.poll_due, now + sums::kKeenPoll);
    }
    take_lists(witness, reply.standing, now);
    if (intake_) {
      intake_->set_timeout(from, witness.timeout());
      const Duration detour = std::max(publisher_->path.timeout - witness.timeout(), Duration{});
      intake_->on_announced(from, reply.rollup, false, detour, now);
      // One that was cut before this replica began to wait may not lead to the rollups that it has.
      if (clock.earliest(reply.whole.cut_ns) >= intake_->wants_whole_since()) {
        intake_->on_announced(from, reply.whole, true, detour, now);
      }
      prove();
    } else {
      caught_up_ = caught_up_ || witness.proven >= started_;
    }
  }
  reads_.on_reply(index_of(from), reply, now);
}

void SumsTaker::on_adopted(NodeId sender, const RollupHead& head, Time now) {
  rollup_standing_ = head.standing;
  own_.listed = now;
  name_publishers();
  if (Witness& witness = witnesses_[index_of(sender)]; witness.clock.run != head.standing.run) {
    witness.poll_due = now;
  }
  prove_by_own_updates();
  prove();
  on_advanced(std::exchange(sum_, head.sum) != head.sum, now);
}

void SumsTaker::on_advanced(bool has_changed, Time now) {
  own_.obtained = adopted_at_ = now;
  if (std::exchange(own_.version, totals_->vector().height()) != totals_->vector().height()) {
    moved_at_ = now;
  }
  for (auto& [variable, given] : given_) {
    given.forget_covered(own_);
  }
  observer_->on_rollup({.changed = has_changed}, now);
}

void SumsTaker::take_lists(const Witness& from, const Standing& standing, Time now) {
  own_.listed = std::max(own_.listed, now - context_->waited);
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
  for (const Witness& witness : witnesses_) {
    if (rollup_standing_.run != 0 && witness.clock.run == rollup_standing_.run) {
      prove(witness.clock);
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

Duration SumsTaker::timeout(const Witness& witness) const {
  return std::max(publisher_->path.timeout, witness.timeout());
}

Duration SumsTaker::least_timeout(Time now) const {
  std::optional<Duration> least;
  for (const Witness& one : witnesses_) {
    if (answers(one, now)) {
      least = std::min(timeout(one), least.value_or(Duration::max()));
    }
  }
  return least.value_or(publisher_->path.timeout);
}

/// A witness that has become slow is given no longer than a quick one would take from that distance.
Reads::Paths SumsTaker::paths(Time now) const {
  Reads::Paths paths;
  for (std::size_t index = 0; index < witnesses_.size(); ++index) {
    const Witness& witness = witnesses_[index];
    Duration least = timeout(witness);
    for (const Witness& other : witnesses_) {
      const Duration farther = std::max(witness.least() - other.least(), Duration{});
      least = answers(other, now) ? std::min(least, timeout(other) + farther + (farther / 8)) : least;
    }
    paths.at(index) = {least, witness.least()};
  }
  return paths;
}

bool SumsTaker::answers(const Witness& witness, Time now) const {
  return now - witness.replied < sums::kIdlePoll + sums::kStalled + timeout(witness);
}

bool SumsTaker::is_in_step(const Witness& witness, Time now) const {
  return answers(witness, now) && std::ranges::none_of(witnesses_, [&](const Witness& other) {
           return answers(other, now) && other.lag + sums::kStalled < witness.lag;
         });
}

bool SumsTaker::is_starved(Time now) const {
  // By then another witness would have taken over from a dead sender.
  const Duration patience = sums::kRollupOverdue + sums::kStalled + least_timeout(now);
  const auto sends = [&](const Witness& one) { return one.on_schedule && answers(one, now); };
  const auto has_more = [&](const Witness& one) {
    return answers(one, now) && one.proven > own_.proven + sums::kRollupInterval;
  };
  return now - (caught_up_ ? intake_->heard_at() : started_) > patience && std::ranges::none_of(witnesses_, sends) &&
         std::ranges::any_of(witnesses_, has_more);
}

bool SumsTaker::lacks_witnesses(Time now) const {
  const auto replies = [&](const Witness& one) { return answers(one, now); };
  if (publisher_->state.has_saving_stopped && std::ranges::none_of(witnesses_, replies)) {
    return true;
  }
  // One that can prove nothing may be behind the peers. But a rollup is far cheaper than their snapshot.
  const auto proves = [&](const Witness& one) { return replies(one) && one.lag < sums::kRollupOverdue; };
  return now - moved_at_ > sums::kRollupOverdue && std::ranges::none_of(witnesses_, proves);
}

Answer SumsTaker::read_own(std::uint32_t variable, std::span<const Key> keys) {
  Answer answer = own_;
  answer.totals.resize(keys.size());
  if (totals_) {
    totals_->read(variable, keys, answer.totals);
    const VectorName& last = reads_.order().last_vector();
    answer.vector = totals_->vector().name();
    answer.holds = totals_->vector().holds(last) ? last.digest : 0;
  }
  return answer;
}

std::optional<std::vector<Counts>> SumsTaker::show_own(std::uint32_t variable, std::span<const Key> keys) {
  Answer own = read_own(variable, keys);
  const auto own_total = [&](Key key) {
    Counts total;
    totals_->read(variable, {&key, 1}, {&total, 1});
    return total;
  };
  if (!keys.empty() && !reads_.order().is_after_last(own) && given_[variable].is_ahead_of(own, own_total)) {
    ++context_->metrics.reads_refused;
    return std::nullopt;
  }
  if (!keys.empty()) {
    reads_.shown(own_);
  }
  return std::move(own.totals);
}

std::vector<Counts> SumsTaker::show_in_order(std::uint32_t variable, std::span<const Key> keys) {
  reads_.shown(own_);
  return read_own(variable, keys).totals;
}

bool SumsTaker::is_after(const AnswerOrder& before) {
  const Answer own = read_own(0, {});
  return before.is_after_last(own) || reads_.order().is_after_last(own);
}

Time SumsTaker::read(std::uint32_t variable, std::span<const Key> keys, Reads::Done done, Time now) {
  auto give = [this, variable, asked = std::vector(keys.begin(), keys.end()),
               done = std::move(done)](std::optional<Answer> answer) mutable {
    if (answer && answer->source != 0) {
      given_[variable].note(std::move(asked), *answer);
    }
    done(std::move(answer));
  };
  return reads_.start(variable, keys, std::move(give), paths(now), now);
}

std::vector<UpdateId> SumsTaker::positions() const {
  return totals_ ? totals_->vector().positions() : std::vector<UpdateId>{};
}

/// Replicas that need one at the same time choose alike, and so share one multicast. The last witness is the least
/// likely to be busy with the other rollups. But the vectors of witnesses that are far apart seldom cover each other,
/// so the sender's next rollups may not lead on from another region's. Its region therefore comes first.
std::size_t SumsTaker::choose_whole_source(Time now) const {
  std::vector<std::size_t> answering;
  for (std::size_t index = witnesses_.size(); index-- > 0;) {
    if (is_in_step(witnesses_[index], now)) {
      answering.push_back(index);
    }
  }
  const Places& places = context_->places;
  std::ranges::stable_sort(answering, {}, [&](std::size_t index) {
    const NodeId witness = node_id(Role::kWitness, index);
    const bool is_by_sender = std::ranges::any_of(std::views::iota(std::size_t{0}, kWitnesses), [&](std::size_t one) {
      return witnesses_[one].on_schedule && answers(witnesses_[one], now) &&
             places.same_region(witness, node_id(Role::kWitness, one));
    });
    return std::pair(!is_by_sender, places.round_trip(context_->self, witness));
  });
  // No other witness can help one that stands still itself, and all who wait would get the pages of both.
  const Time since = std::max(stuck_since_.value_or(now), intake_->resumed_at());
  const auto turn = static_cast<std::size_t>((now - since) / (sums::kRollupOverdue + least_timeout(now)));
  return answering.empty() ? witnesses_.size() - 1 : answering[turn % answering.size()];
}

Time SumsTaker::poll_witnesses(Time now) {
  const bool wants_whole = intake_ && intake_->wants_whole_since() != kNever;
  const std::size_t whole_source = wants_whole ? choose_whole_source(now) : witnesses_.size();
  // With no switch, only a reply tells of a rollup.
  const Duration quiet = intake_ ? now - intake_->heard_at() : Duration{};
  const bool is_overdue = quiet >= sums::kRollupInterval + sums::kLull && quiet < 2 * sums::kRollupOverdue;
  const Duration until_overdue = sums::kRollupInterval + sums::kLull - quiet;
  Time next = until_overdue > Duration{} ? now + until_overdue : kNever;
  is_keen_ = !caught_up_ || wants_whole || is_overdue;
  const Duration idle_poll = sums::idle_poll(context_->cluster.tuning.freshness_bound);
  // All idle polls leave with the first, so that they share a wake-up.
  const bool polls_all = !is_keen_ && std::ranges::min_element(witnesses_, {}, &Witness::poll_due)->poll_due <= now;
  for (std::size_t index = 0; index < witnesses_.size(); ++index) {
    Witness& witness = witnesses_[index];
    const bool is_keen = !caught_up_ || index == whole_source || is_overdue;
    witness.poll_due = std::min(witness.poll_due, now + (is_keen ? 2 * sums::kKeenPoll : idle_poll));
    if (now >= witness.poll_due || polls_all) {
      Query query{.ticket = {run_, to_ns(now)}};
      if (intake_) {
        query.round_trip_us = static_cast<std::uint32_t>(witness.least() / std::chrono::microseconds(1));
        query.lost_pages = static_cast<std::uint32_t>(1e6 * intake_->loss());
      }
      if (index == whole_source) {
        const std::int64_t stuck_us = (now - intake_->wants_whole_since()) / std::chrono::microseconds(1);
        query.stuck_us = static_cast<std::uint32_t>(std::clamp<std::int64_t>(stuck_us, 1, UINT32_MAX));
      }
      talk_.send(node_id(Role::kWitness, index), query);
      witness.poll_due = now + idle_poll;
      polled_witness_at_ = now;
    }
    next = std::min(next, witness.poll_due);
  }
  // The replies wake nobody, and are taken in together.
  const Time replies_due = polled_witness_at_ + std::max(2 * sums::kKeenPoll, least_timeout(now));
  return std::min(next, replies_due > now ? replies_due : kNever);
}

Time SumsTaker::poll(Time now) {
  if (started_ == kNever) {
    started_ = now;
    reads_.begin(now);
  }
  Time next = kNever;
  if (intake_) {
    if (publisher_->state.is_registered &&
        (milestones_.empty() || publisher_->at - milestones_.back().at >= sums::kLull)) {
      milestones_.push_back({publisher_->made, publisher_->at});
      if (milestones_.size() > kMostMilestones) {
        milestones_.pop_front();
      }
    }
    next = intake_->poll(publisher_->path.timeout, is_starved(now), now);
    // The proof that makes the totals readable may come after the last rollup that changed them.
    if (caught_up_ && !std::exchange(has_told_catch_up_, true)) {
      observer_->on_rollup({.changed = true}, now);
    }
    const Time peers = peers_->poll(caught_up_ && lacks_witnesses(now), now);
    is_fetching_ = (next != kNever && !intake_->awaits_neighbours()) || peers_->is_busy();
    // Which rollup is best to fetch changes as time passes.
    const Time keen = is_fetching_ ? now + (sums::kKeenPoll / 2) : kNever;
    next = std::min({next, peers, keen, intake_->misses_head_at(publisher_->path.timeout, now)});
    totals_->work(now);
    stuck_since_ = intake_->needs_whole() ? std::optional(stuck_since_.value_or(now)) : std::nullopt;
  }
  if (std::exchange(subscribed_to_whole_, stuck_since_.has_value()) != stuck_since_.has_value()) {
    wanted_topics_ = totals_ ? rollup_topics(segments_, *totals_, stuck_since_.has_value()) : OwnTopicSet{};
  }
  return std::min({next, poll_witnesses(now), reads_.poll(now), now + sums::kNap});
}

void SumsTaker::add_problems(NodeStatus& status, Time now) const {
  for (std::size_t index = 0; index < witnesses_.size(); ++index) {
    if (now - std::max(witnesses_[index].replied, started_) > (4 * sums::kIdlePoll) + timeout(witnesses_[index])) {
      status.problems.push_back(
          fmt::format("Witness {} does not answer. Check that it runs, has recovered, and that UDP reaches {}.",
                      context_->id_of(node_id(Role::kWitness, index)), context_->cluster.witnesses[index].address));
    }
  }
  if (!totals_ || !caught_up_) {
    return;
  }
  if (intake_->is_behind(publisher_->path.timeout, now)) {
    status.problems.emplace_back(
        "This replica has fallen behind the rollups and is catching up, so its own totals are old. If that lasts, give "
        "it more bandwidth.");
  } else if (now - adopted_at_ > 3 * sums::kRollupOverdue) {
    status.problems.emplace_back(
        "No rollup has come lately, so this replica's own totals are old. They need two witnesses.");
  }
}

}  // namespace tallycast
