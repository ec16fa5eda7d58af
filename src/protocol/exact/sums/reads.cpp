#include "protocol/exact/sums/reads.hpp"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "protocol/exact/sums/timing.hpp"

namespace tallycast {
namespace {

/// A read gives up after this many timeouts, and the time that a witness may wait for a proof.
constexpr int kTimeoutsInRead = 4;
/// Each read, and each poll that is answered, earns this many repeats. So no loss raises the queries by a quarter.
constexpr double kRepeatsForQuery = 0.2;
/// So many can be saved up, and one more for each read that waits, since all must move when their witness dies.
constexpr double kRepeatsSaved = 16;
/// A witness's reply speaks for it for this long.
constexpr Duration kReplyCounts = 3 * sums::kIdlePoll;
/// A witness that is nearer by less than this is not worth turning to.
constexpr Duration kAsNear = std::chrono::milliseconds(5);

double with_one_more_query(double repeats, std::size_t waiting) {
  return std::min(repeats + kRepeatsForQuery, kRepeatsSaved + static_cast<double>(waiting));
}

/// All that the order needs of the witness's last reply.
Answer last_reply_of(const auto& witness) {
  return {.proven = witness.proven, .source = witness.run, .version = witness.version};
}

}  // namespace

void AnswerOrder::shown(const Answer& own) {
  uncovered_ = uncovered_ || own.obtained != shown_;
  shown_ = own.obtained;
  shown_version_ = own.version;
}

bool AnswerOrder::is_after_last(const Answer& answer) const {
  if (!last_) {
    return answer.proven >= started_;
  }
  return answer.covers(*last_) || (answer.holds != 0 && answer.holds == last_vector_.digest);
}

bool AnswerOrder::allows(const Answer& answer) const {
  if (answer.version < shown_version_ || (uncovered_ && answer.source != 0 && answer.proven < shown_)) {
    return false;
  }
  return is_after_last(answer);
}

bool AnswerOrder::admit(const Answer& answer) {
  const bool covers = allows(answer);
  if (covers) {
    last_ = {answer.source, answer.version, answer.obtained};
    last_vector_ = answer.vector;
    uncovered_ = false;
  }
  return covers;
}

Reads::Reads(Context& context, Conversation<Query, Reply>& talk, std::uint64_t run, Own own)
    : context_(&context),
      talk_(&talk),
      run_(run),
      own_(std::move(own)),
      witnesses_(kWitnesses),
      dealt_(context.places.order_from(context.places.region_of(context.self), Role::kWitness, index_of(context.self))
                 .front()),
      preferred_(dealt_),
      repeats_(kRepeatsSaved) {}

bool Reads::is_sound(std::size_t witness, Time now) const { return now - witnesses_[witness].sound_at < kReplyCounts; }

std::size_t Reads::nearest(std::size_t first, std::size_t count, Time now) const {
  std::size_t best = first % kWitnesses;
  Duration to_beat = Duration::max();
  for (std::size_t step = 0; step < count; ++step) {
    const std::size_t witness = (first + step) % kWitnesses;
    const Duration age = paths_.at(witness).least + (witnesses_[witness].slack / sums::kRoundTripsOfSlack);
    if (is_sound(witness, now) && age < to_beat) {
      best = witness;
      to_beat = age - kAsNear;
    }
  }
  return best;
}

bool Reads::prefer_one_in_order(Time now) {
  const auto worth = [&](const Witness& one) {
    const bool answers = now - one.replied_at < kReplyCounts;
    return std::pair(answers && order_.allows(last_reply_of(one)), answers);
  };
  if (const auto best = std::ranges::max_element(witnesses_, {}, worth); worth(*best) > worth(witnesses_[preferred_])) {
    preferred_ = static_cast<std::size_t>(best - witnesses_.begin());
  }
  return worth(witnesses_[preferred_]).first;
}

void Reads::ask(std::uint64_t id, Read& read, std::size_t witness, Time now) {
  // A new proof takes two syncs. After a local read, the one that the witness has is nearly always enough.
  const Witness& asked = witnesses_[witness];
  const bool wants_proof = order_.needs_proof(asked.run) && !order_.allows(last_reply_of(asked));
  Query query{{run_, to_ns(now), id}, wants_proof, {}, read.variable, read.keys};
  if (wants_proof && order_.is_covered()) {
    query.after = order_.last_vector();
  }
  talk_->send(node_id(Role::kWitness, witness), query);
  read.asked = witness;
  // A microsecond for each key is ample for the witness's work and for the datagrams.
  Duration timeout = paths_.at(witness).timeout + std::chrono::microseconds(read.keys.size());
  read.deadline =
      std::max(read.deadline, read.began + (kTimeoutsInRead * timeout) + sums::kProofPatience + asked.slack);
  for (int miss = 0; miss < read.misses; ++miss) {
    timeout += timeout / 2;
  }
  read.overdue = now + timeout + (wants_proof ? (2 * sums::kDiskPoll) + asked.slack : Duration{});
}

bool Reads::ask_again(std::uint64_t id, Read& read, std::size_t witness, Time now) {
  if (repeats_ < 1) {
    read.overdue = read.deadline;
    return false;
  }
  --repeats_;
  ask(id, read, witness, now);
  return true;
}

/// Where the witnesses are far apart, another's answer comes late and must wait long for its proof. So a read first
/// stays with its witness, for as long as the way to the other takes, and later reads then follow it there.
void Reads::repeat(std::uint64_t id, Read& read, Time now) {
  const std::size_t other = after(read.asked, now);
  const bool is_dear = witnesses_[other].slack > Duration{} && read.asked == preferred_;
  const bool stays = ++read.misses == 1 && is_dear && is_sound(read.asked, now);
  if (is_dear && !stays) {
    preferred_ = other;
    left_home_ = now;
  }
  if (ask_again(id, read, stays ? read.asked : other, now)) {
    ++context_->metrics.reads_repeated;
    read.overdue = std::max(read.overdue, stays ? now + (paths_.at(other).least / 2) : now);
  }
}

Time Reads::start(std::uint32_t variable, std::span<const Key> keys, Done done, const Paths& paths, Time now) {
  paths_ = paths;
  if (const std::size_t home = nearest(dealt_, kWitnesses, now);
      witnesses_[home].sound_at > left_home_ + sums::kIdlePoll) {
    preferred_ = home;
  }
  if (!is_sound(preferred_, now) && !is_sound(after(preferred_, now), now) && !prefer_one_in_order(now) &&
      !keys.empty()) {
    if (Answer own = own_(variable, keys); order_.admit(own)) {
      // Its reply shows when the witness is of use again.
      if (now - probed_at_ >= sums::kKeenPoll) {
        talk_->send(node_id(Role::kWitness, preferred_), Query{.ticket = {run_, to_ns(probed_at_ = now)}});
      }
      done(std::move(own));
      return kNever;
    }
  }
  repeats_ = with_one_more_query(repeats_, reads_.size());
  Read& read = reads_[++started_] = {
      .variable = variable, .keys = {keys.begin(), keys.end()}, .done = std::move(done), .began = now, .deadline = now};
  // A caller that gets an exception is no longer there to be answered.
  absl::Cleanup forget = [this] { reads_.erase(started_); };
  ask(started_, read, preferred_, now);
  std::move(forget).Cancel();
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

void Reads::on_reply(std::size_t witness, const Reply& reply, Time now) {
  const Standing& standing = reply.standing;
  const bool is_current = tallycast::is_current(context_->cluster, standing);
  const ClockReading clock = ClockReading::of(reply);
  const Time proven = clock.earliest(standing.proven_ns);
  witnesses_[witness] = {standing.run,  is_current ? now : kLongAgo, now, proven,
                         reply.version, Duration(standing.slack_ns)};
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
                .obtained = now,
                .vector = reply.vector,
                .holds = reply.holds,
                .listed = now};
  const std::size_t next = after(witness, now);
  if (!is_current && is_sound(next, now) && repeats_ >= 1) {
    read.stale = std::move(answer);
    if (witness == read.asked) {
      ask_again(found->first, read, next, now);
    }
  } else if (read.keys.empty() || order_.admit(answer)) {
    left_home_ = witness != preferred_ ? now : left_home_;
    preferred_ = witness;
    reads_.extract(found).mapped().done(std::move(answer));
  } else if (witness == read.asked && is_current) {
    // Another read was answered meanwhile, or the witness has restarted.
    ask_again(found->first, read,
              witnesses_[preferred_].run != 0 && order_.follows(witnesses_[preferred_].run) ? preferred_ : witness,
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
    // While no witness has current totals, asking again would only add to the trouble.
    if (!is_sound(read.asked, now) && !is_sound(after(read.asked, now), now)) {
      read.overdue = read.deadline;
    } else if (now >= read.overdue) {
      repeat(found->first, read, now);
    }
    next = std::min({next, read.overdue, read.deadline});
  }
  return next;
}

}  // namespace tallycast
