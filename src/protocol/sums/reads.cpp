#include "protocol/sums/reads.hpp"

#include <algorithm>

#include "protocol/sums/timing.hpp"

namespace tallycast {
namespace {

/// A read gives up after this many timeouts, and the time that an aggregator may wait for a proof.
constexpr int kTimeoutsInRead = 4;
/// Each read, and each poll that is answered, earns this many repeats. So no loss raises the queries by a quarter.
constexpr double kRepeatsForQuery = 0.2;
/// So many can be saved up, and one more for each read that waits, since all must move when their aggregator dies.
constexpr double kRepeatsSaved = 16;
/// An aggregator's reply speaks for it for this long.
constexpr Duration kReplyCounts = 3 * sums::kIdlePoll;

double with_one_more_query(double repeats, std::size_t waiting) {
  return std::min(repeats + kRepeatsForQuery, kRepeatsSaved + static_cast<double>(waiting));
}

}  // namespace

void AnswerOrder::shown(const Answer& own) {
  uncovered_ = uncovered_ || own.obtained != shown_;
  shown_ = own.obtained;
  shown_version_ = own.version;
}

void AnswerOrder::on_saved(Time at) {
  shown_ = shown_ == kNever ? at : shown_;
  if (last_ && last_->obtained == kNever) {
    last_->obtained = at;
  }
}

bool AnswerOrder::allows(const Answer& answer) const {
  if (answer.version < shown_version_ || (uncovered_ && answer.source != 0 && answer.proven < shown_)) {
    return false;
  }
  if (!last_) {
    return answer.proven >= started_;
  }
  return answer.covers(*last_);
}

bool AnswerOrder::admit(const Answer& answer) {
  const bool covers = allows(answer);
  if (covers) {
    last_ = {answer.source, answer.version, answer.obtained};
    uncovered_ = false;
  }
  return covers;
}

Reads::Reads(Context& context, Conversation<Query, Reply>& talk, std::uint64_t run, Own own)
    : context_(&context),
      talk_(&talk),
      run_(run),
      own_(std::move(own)),
      aggregators_(context.cluster.aggregators.size()),
      home_(index_of(context.self) % aggregators_.size()),
      preferred_(home_),
      repeats_(kRepeatsSaved) {}

bool Reads::is_sound(std::size_t aggregator, Time now) const {
  return now - aggregators_[aggregator].sound_at < kReplyCounts;
}

std::size_t Reads::after(std::size_t aggregator, Time now) const {
  for (std::size_t step = 1; step < aggregators_.size(); ++step) {
    if (const std::size_t other = (aggregator + step) % aggregators_.size(); is_sound(other, now)) {
      return other;
    }
  }
  return (aggregator + 1) % aggregators_.size();
}

bool Reads::prefer_one_in_order(Time now) {
  const auto worth = [&](const Aggregator& one) {
    const bool answers = now - one.replied_at < kReplyCounts;
    const Answer latest{.proven = one.proven, .source = one.run, .version = one.version};
    return std::pair(answers && order_.allows(latest), answers);
  };
  if (const auto best = std::ranges::max_element(aggregators_, {}, worth);
      worth(*best) > worth(aggregators_[preferred_])) {
    preferred_ = static_cast<std::size_t>(best - aggregators_.begin());
  }
  return worth(aggregators_[preferred_]).first;
}

void Reads::ask(std::uint64_t id, Read& read, std::size_t aggregator, Time now) {
  const bool wants_proof = order_.needs_proof(aggregators_[aggregator].run);
  talk_->send(node_id(Role::kAggregator, aggregator),
              Query{{run_, to_ns(now), id}, wants_proof, {}, read.variable, read.keys});
  read.asked = aggregator;
  read.overdue = now + read.timeout + (wants_proof ? 2 * sums::kDiskPoll : Duration{});
}

bool Reads::ask_again(std::uint64_t id, Read& read, std::size_t aggregator, Time now) {
  if (repeats_ < 1) {
    read.overdue = read.deadline;
    return false;
  }
  --repeats_;
  ask(id, read, aggregator, now);
  return true;
}

Time Reads::start(std::uint32_t variable, std::span<const Key> keys, Done done, Duration timeout, Time now) {
  if (aggregators_[home_].sound_at > left_home_ + sums::kIdlePoll) {
    preferred_ = home_;
  }
  if (!is_sound(preferred_, now) && !is_sound(after(preferred_, now), now) && !prefer_one_in_order(now) &&
      !keys.empty()) {
    if (Answer own = own_(variable, keys); order_.admit(own)) {
      // Its reply shows when the aggregator is of use again.
      if (now - probed_at_ >= sums::kKeenPoll) {
        talk_->send(node_id(Role::kAggregator, preferred_), Query{.ticket = {run_, to_ns(probed_at_ = now)}});
      }
      done(std::move(own));
      return kNever;
    }
  }
  repeats_ = with_one_more_query(repeats_, reads_.size());
  // A microsecond for each key is ample for the aggregator's work and for the datagrams.
  timeout += std::chrono::microseconds(keys.size());
  Read& read = reads_[++started_] = {.variable = variable,
                                     .keys = {keys.begin(), keys.end()},
                                     .done = std::move(done),
                                     .timeout = timeout,
                                     .deadline = now + (kTimeoutsInRead * timeout) + sums::kProofPatience};
  ask(started_, read, preferred_, now);
  return read.overdue;
}

void Reads::refuse_all() {
  for (auto& [id, read] : std::exchange(reads_, {})) {
    read.done(std::nullopt);
  }
}

std::optional<Answer> Reads::without_waiting(std::uint32_t variable, std::span<const Key> keys) {
  Answer answer = own_(variable, keys);
  // No totals show nothing, so they need no place in the order.
  if (keys.empty() || order_.admit(answer)) {
    return answer;
  }
  ++context_->metrics.reads_refused;
  return std::nullopt;
}

void Reads::on_reply(std::size_t aggregator, const Reply& reply, Time now) {
  const Standing& standing = reply.standing;
  const bool is_current = tallycast::is_current(context_->cluster, standing);
  const ClockReading clock = ClockReading::of(reply);
  const Time proven = clock.earliest(standing.proven_ns);
  aggregators_[aggregator] = {standing.run, is_current ? now : kLongAgo, now, proven, reply.version};
  if (reply.ticket.read == 0) {
    repeats_ = with_one_more_query(repeats_, reads_.size());
  }

  const auto found = reads_.find(reply.ticket.read);
  if (found == reads_.end() || reply.totals.size() != found->second.keys.size()) {
    return;
  }
  Read& read = found->second;
  Answer answer{.totals = {reply.totals.begin(), reply.totals.end()},
                .standing = standing,
                .proven = proven,
                .current = clock.earliest(standing.current_ns),
                .source = standing.run,
                .version = reply.version,
                .obtained = now};
  const std::size_t next = after(aggregator, now);
  if (!is_current && is_sound(next, now) && repeats_ >= 1) {
    read.stale = std::move(answer);
    if (aggregator == read.asked) {
      ask_again(found->first, read, next, now);
    }
  } else if (read.keys.empty() || order_.admit(answer)) {
    left_home_ = aggregator != preferred_ ? now : left_home_;
    preferred_ = aggregator;
    reads_.extract(found).mapped().done(std::move(answer));
  } else if (aggregator == read.asked && is_current) {
    // Another read was answered meanwhile, or the aggregator has restarted.
    ask_again(
        found->first, read,
        aggregators_[preferred_].run != 0 && order_.follows(aggregators_[preferred_].run) ? preferred_ : aggregator,
        now);
  }
}

Time Reads::poll(Time now) {
  Time next = kNever;
  for (auto following = reads_.begin(); following != reads_.end();) {
    const auto found = following++;
    Read& read = found->second;
    if (now >= read.deadline) {
      const bool has_stale = read.stale && (read.keys.empty() || order_.admit(*read.stale));
      std::optional<Answer> answer = has_stale ? std::move(read.stale) : without_waiting(read.variable, read.keys);
      reads_.extract(found).mapped().done(std::move(answer));
      continue;
    }
    // While no aggregator has current totals, asking again would only add to the trouble.
    if (!is_sound(read.asked, now) && !is_sound(after(read.asked, now), now)) {
      read.overdue = read.deadline;
    } else if (now >= read.overdue) {
      read.timeout += read.timeout / 2;
      context_->metrics.reads_repeated += ask_again(found->first, read, after(read.asked, now), now) ? 1 : 0;
    }
    next = std::min({next, read.overdue, read.deadline});
  }
  return next;
}

}  // namespace tallycast
