#include "protocol/exact/serving/sums_machine.hpp"

#include <algorithm>
#include <map>

#include "protocol/base/invariant.hpp"
#include "protocol/exact/ledger/image.hpp"
#include "protocol/exact/sums/timing.hpp"
#include "tallycast/replica.hpp"

namespace tallycast {
namespace {

/// Each is about half a millisecond of work, so that neither reads nor updates can starve the other.
constexpr std::size_t kBytesAddedInTurn = std::size_t{512} << 10U;
constexpr std::size_t kKeysReadInTurn = 16'384;
constexpr std::size_t kDatagramsInTurn = 256;
/// Past one part in this many of the most backlog it serves nobody, because more would stop the witness from saving.
constexpr std::size_t kServingPart = 4;
/// Past these the oldest are dropped. Their askers have given up on them.
constexpr std::size_t kMostDatagrams = 16'384;
constexpr std::size_t kMostWaiting = 2048;
/// What a query costs beside its keys, in keys.
constexpr std::size_t kQueryCost = 64;
/// The first thread is held up for this many searches and sends at most.
constexpr std::size_t kQueriesAtOnce = 8;
constexpr std::size_t kKeysAtOnce = 8;

}  // namespace

SumsMachine::SumsMachine(Context& context)
    : context_(&context),
      run_(context.random() | 1U),
      segments_(context.layout),
      totals_(context.layout, segments_, [this] { finish_cut(); }) {}

void SumsMachine::finish_cut() {
  if (rollups_) {
    rollups_->finish_cut();
  }
}

void SumsMachine::take(Feed feed) {
  for (auto& datagram : std::exchange(feed.datagrams, {})) {
    datagrams_.push_back(std::move(datagram));
  }
  for (; datagrams_.size() > kMostDatagrams; datagrams_.pop_front()) {
    ++context_->metrics.dropped_rate_limited;
  }
  if (!feed.empty()) {
    backlog_ += feed.updates.bytes();
    feeds_.push_back(std::move(feed));
  }
}

void SumsMachine::add_updates(Time now) {
  for (std::size_t done = 0; !feeds_.empty();) {
    Feed& feed = feeds_.front();
    if (feed.restart) {
      totals_.restart(*feed.restart);
      image_.reset();
      feed.restart.reset();
      if (rollups_) {
        rollups_->abandon_cut();
      }
    }
    // A read or a rollup may follow each turn, so none ends within a call.
    for (bool goes_on = false; added_ < feed.updates.size(); ++added_) {
      if (done >= kBytesAddedInTurn && !goes_on) {
        return;
      }
      const std::optional<Update> update = Update::open(feed.updates.read(added_));
      TALLYCAST_ASSERT(update.has_value());
      goes_on = update->header.rest() > 0;
      TALLYCAST_ASSERT(!goes_on || added_ + 1 < feed.updates.size());
      totals_.add(*update);
      if (sees_) {
        sees_(*update);
      }
      context_->metrics.entries_applied = totals_.entries();
      done += update->frame.bytes().size();
    }
    if (feed.image) {
      begin_image(std::move(*feed.image));
    }
    if (feed.situation) {
      situation_ = std::move(*feed.situation);
      context_->cluster_id = situation_.cluster_id;
      if (!rollups_) {
        rollups_.emplace(*context_, segments_, totals_, pool_, run_, now);
      }
    }
    backlog_ -= feed.updates.bytes();
    added_ = 0;
    feeds_.pop_front();
  }
}

void SumsMachine::begin_image(Feed::Image start) {
  TALLYCAST_ASSERT(!totals_.is_frozen());
  finish_cut();
  totals_.freeze();
  start.bytes.reserve(kImageBytesOfKey * segments_.keys());
  image_ = std::move(start);
}

/// While updates wait it goes slowly, as a rollup does.
void SumsMachine::advance_image(Feed::Image& image, Time now) {
  if (!feeds_.empty() && now - imaged_at_ < sums::kBurstInterval) {
    return;
  }
  imaged_at_ = now;
  if (!image.start || image.start(context_->layout, image.bytes)) {
    image.start = nullptr;
    totals_.thaw(image.bytes);
  }
}

std::optional<Feed::Image> SumsMachine::take_image() {
  return totals_.is_frozen() ? std::nullopt : std::exchange(image_, std::nullopt);
}

void SumsMachine::receive(NodeId from, Bytes datagram, Time now) {
  const std::optional<Frame> frame = context_->admit(from, datagram, now);
  if (!frame) {
    return;
  }
  if (frame->kind() == Kind::kQuery) {
    if (std::optional<Query> query = talk_.receive(from, *frame)) {
      queue(from, std::move(*query), now);
    }
  } else if (frame->kind() != Kind::kReply) {
    rollups_->receive(from, *frame, situation_, now);
  } else if (const std::optional<Reply> reply = replies_.add(*frame); reply && role_of(from) == Role::kWitness) {
    rollups_->on_reply(index_of(from), *reply, now);
  }
}

void SumsMachine::queue(NodeId from, Query query, Time now) {
  // A long query that is repeated is answered once.
  const auto is_repeated = [&](const Waiting& earlier) {
    return earlier.query.ticket.run == query.ticket.run && earlier.query.ticket.read == query.ticket.read;
  };
  const auto earlier = query.keys.size() > kQueryCost ? std::ranges::find_if(waiting_, is_repeated) : waiting_.end();
  (earlier != waiting_.end() ? *earlier : waiting_.emplace_back()) = {from, std::move(query), now};
}

Standing SumsMachine::standing(Time at) const {
  return {run_,
          to_ns(at),
          to_ns(situation_.proven),
          to_ns(situation_.current),
          situation_.silent,
          situation_.holding,
          rollups_->slack(at).count()};
}

void SumsMachine::answer(const Waiting& waiting, Time now) {
  const Query& query = waiting.query;
  if (query.variable >= kMaxVariables || query.keys.size() > kMaxReadKeys) {
    ++context_->metrics.dropped_malformed;
    return;
  }
  Reply reply{.ticket = query.ticket, .standing = standing(waiting.came), .version = totals_.version()};
  rollups_->describe(waiting.from, reply, now);
  totals_.prepare_read(query.variable, query.keys);
  reply.totals.reserve(query.keys.size());
  for (const Key key : query.keys) {
    reply.totals.push_back({totals_.get(query.variable, key)});
  }
  if (!query.keys.empty()) {
    reply.vector = totals_.vector().name();
    reply.holds = totals_.vector().holds(query.after) ? query.after.digest : 0;
  }
  talk_.send(waiting.from, reply);
  context_->metrics.reads_served += query.ticket.read != 0 ? 1 : 0;
}

/// Each asker gets the same share of the work, so one with long queries does not hold up the others.
void SumsMachine::take_turns() {
  if (std::ranges::all_of(waiting_, [](const Waiting& one) { return one.query.keys.size() <= kQueryCost; })) {
    return;
  }
  std::map<NodeId, std::size_t> costs;
  for (Waiting& waiting : waiting_) {
    waiting.turn = costs[waiting.from] += kQueryCost + waiting.query.keys.size();
  }
  std::ranges::stable_sort(waiting_, {}, &Waiting::turn);
}

Time SumsMachine::answer_queries(Time now) {
  for (; waiting_.size() > kMostWaiting; waiting_.pop_front()) {
    ++context_->metrics.dropped_rate_limited;
  }
  take_turns();
  Time next = kNever;
  std::size_t done = 0;
  const Duration slack = rollups_->slack(now);
  std::erase_if(waiting_, [&](const Waiting& waiting) {
    const Time patience = waiting.came + sums::kProofPatience + slack;
    const bool lacks_proof = waiting.query.wants_proof && situation_.proven <= waiting.came && now < patience &&
                             !totals_.vector().holds(waiting.query.after);
    if (done >= kKeysReadInTurn || lacks_proof) {
      next = std::min(next, done >= kKeysReadInTurn ? now + kAtLeisure : patience);
      return false;
    }
    rollups_->on_query(waiting.from, waiting.query, now);
    answer(waiting, now);
    done += kQueryCost + waiting.query.keys.size();
    return true;
  });
  return next;
}

bool SumsMachine::answer_at_once(Feed& feed, Time now) {
  const auto is_query = [](const auto& datagram) { return Frame(datagram.second).kind() == Kind::kQuery; };
  if (!rollups_ || !feeds_.empty() || !waiting_.empty() || feed.situation || feed.datagrams.size() > kQueriesAtOnce ||
      !std::ranges::all_of(feed.datagrams, is_query)) {
    return false;
  }
  for (const auto& [from, datagram] : std::exchange(feed.datagrams, {})) {
    receive(from, datagram, now);
  }
  const auto is_short = [](const Waiting& waiting) {
    return waiting.query.keys.size() <= kKeysAtOnce && waiting.query.stuck_us == 0;
  };
  return feed.empty() && std::ranges::all_of(waiting_, is_short) && answer_queries(now) == kNever;
}

Time SumsMachine::poll(Time now) {
  add_updates(now);
  if (image_ && totals_.is_frozen()) {
    advance_image(*image_, now);
  }
  const bool has_work = !feeds_.empty() || totals_.is_frozen();
  if (!rollups_ || backlog_ > most_backlog(context_->cluster) / kServingPart) {
    datagrams_.clear();
    return has_work ? now + kAtLeisure : kNever;
  }
  for (std::size_t done = 0; done < kDatagramsInTurn && !datagrams_.empty(); ++done, datagrams_.pop_front()) {
    receive(datagrams_.front().first, datagrams_.front().second, now);
  }
  const Time queries = answer_queries(now);
  const Time rollups = rollups_->poll(standing(now), situation_, !feeds_.empty(), now);
  return std::min({queries, rollups, has_work || !datagrams_.empty() ? now + kAtLeisure : kNever});
}

}  // namespace tallycast
