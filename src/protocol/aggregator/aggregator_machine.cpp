#include "protocol/aggregator/aggregator_machine.hpp"

#include "protocol/sums/standing.hpp"
#include "protocol/sums/timing.hpp"
#include "protocol/sync/intake.hpp"
#include "protocol/wire/identity.hpp"

namespace tallycast {
namespace {

/// Past this, updates wait in the ledger's ring. If they leave that first, the second thread gets new totals instead.
constexpr std::size_t kMostBacklog = std::size_t{32} << 20U;

bool is_for_second_thread(Bytes datagram) {
  const std::optional<Frame> frame = Frame::open(datagram);
  const Kind kind = frame ? frame->kind() : Kind::kUpdate;
  return kind == Kind::kQuery || kind == Kind::kReply || kind == Kind::kPageRequest || kind == Kind::kEcho;
}

}  // namespace

AggregatorMachine::AggregatorMachine(Context& context, Observer& observer, FeedSink& sink)
    : context_(&context),
      observer_(&observer),
      sink_(&sink),
      link_(context, Interest::kAllTopics, {}),
      witness_lives_(context),
      subscriber_(context, link_, observer, {}, std::bind_front(&AggregatorMachine::admit, this)),
      proof_(context, subscriber_.follower().ledger, std::bind_front(&AggregatorMachine::admit, this)),
      feeder_(context.layout, subscriber_.follower().ledger) {}

bool AggregatorMachine::admit(std::size_t witness, const WitnessLives& named) {
  return witness_lives_.admit(witness, named, [this](std::size_t restarted) {
    subscriber_.forget(restarted);
    proof_.forget(restarted);
  });
}

void AggregatorMachine::anticipate(Bytes train, std::size_t segment) const {
  subscriber_.follower().ledger.anticipate(train, segment);
}

void AggregatorMachine::receive(NodeId from, Bytes datagram, Time now) {
  split_trunk(datagram, [&](Bytes frame) { receive_frame(from, frame, now); });
}

void AggregatorMachine::receive_frame(NodeId from, Bytes datagram, Time now) {
  if (is_for_second_thread(datagram)) {
    feed_.datagrams.emplace_back(from, Buffer(datagram.begin(), datagram.end()));
    return;
  }
  const std::optional<Frame> frame = take_in(*context_, link_, &subscriber_.follower(), from, datagram, now);
  if (frame) {
    queue_.on_frame(from, *frame, now);
  }
  if (frame && frame->kind() == Kind::kProgress) {
    context_->with<Progress>(*frame, [&](const Progress& receipt) {
      if (const std::size_t witness = index_of(frame->sender()); admit(witness, receipt.lives)) {
        subscriber_.on_progress(witness, receipt, now);
      }
    });
  } else if (frame && frame->kind() == Kind::kDiskReport) {
    proof_.on_report(from, *frame, now);
  } else if (frame && frame->kind() == Kind::kPublished && role_of(from) == Role::kWitness) {
    context_->with<Published>(*frame, [&](const Published& question) {
      const bool has_totals = subscriber_.caught_up() && !context_->is_outlived();
      context_->send(from, Published{.token = question.token, .has_totals = has_totals});
    });
  } else if (frame && frame->kind() == Kind::kRepairRequest) {
    // It may have the only copy of a dead publisher's last updates, and its answers are stale until those are saved.
    subscriber_.follower().repair_server.serve(from, *frame, [](const UpdateId&) { return Bytes{}; }, now);
  }
}

void AggregatorMachine::fill_feed(Time now) {
  const Freshness freshness = subscriber_.freshness(now);
  proof_.advance(freshness.age ? now - *freshness.age : kLongAgo, now);
  // An answer that lacks what was stamped longer ago than this is stale.
  const Time summed =
      std::max(proof_.proven_stamped(), now - sums::kSavingAllowed - context_->cluster.tuning.freshness_bound);
  Buffer silent = to_bits(silent_.update(freshness.silent_publishers, summed, now));
  Buffer holding = to_bits(holding_.update(freshness.holding_publishers, summed, now));
  if (proof_.proven() == kLongAgo || sink_->backlog() > kMostBacklog) {
    return;
  }
  feeder_.fill(feed_);
  has_fed_ = true;
  Feed::Situation& situation = feed_.situation.emplace(Feed::Situation{});
  situation.cluster_id = context_->cluster_id;
  situation.proven = proof_.proven();
  // While stamped updates wait to be saved, or no switch can prove that none does, answers are stale.
  const Time stamped = proof_.proven_stamped() + sums::kSavingAllowed;
  const Time just_stale = proof_.proven() - context_->cluster.tuning.freshness_bound;
  situation.current = std::clamp(stamped, just_stale, proof_.proven());
  situation.silent = std::move(silent);
  situation.holding = std::move(holding);
  for (std::size_t index = 0; index < context_->cluster.switches.size(); ++index) {
    if (link_.usable(index, now)) {
      situation.switches.push_back(node_id(Role::kSwitch, index));
    }
  }
  situation.timeout = link_.timeout();
}

Duration AggregatorMachine::second_lag(Time now) {
  const std::uint64_t done = fed_bytes_ - (waiting_.empty() ? 0 : sink_->backlog());
  while (!waiting_.empty() && waiting_.front().second <= done) {
    waiting_.pop_front();
  }
  // A few feeds wait whenever it makes a part of a rollup, which is no overload.
  return waiting_.empty() ? Duration{} : std::max(now - waiting_.front().first - (3 * sums::kDiskPoll), Duration{});
}

Time AggregatorMachine::poll(Time now) {
  witness_lives_.tell_outranked(now);
  const Time next = std::min(subscriber_.poll(now), link_.poll(now));
  observer_->on_turn(now);
  // Updates that pile up behind holes are a queue too.
  const Duration repair_lag = subscriber_.follower().ledger.is_clogged() ? 2 * timers::kHarmlessQueue : Duration{};
  const std::uint32_t lag_us = lag_in_us(queue_.delay(now) + repair_lag + second_lag(now));
  const Time asked = subscriber_.caught_up() ? proof_.poll(lag_us, link_.timeout(), now) : kNever;
  if (proof_.has_news(now)) {
    fill_feed(now);
  }
  if (feed_.bytes() > 0) {
    waiting_.emplace_back(now, fed_bytes_ += feed_.bytes());
  }
  if (!feed_.empty()) {
    sink_->take(std::exchange(feed_, {}));
  }
  return std::min({next, asked, now + context_->cluster.tuning.tick});
}

NodeStatus AggregatorMachine::status(Time now) const {
  NodeStatus status = context_->status(now);
  status.ready = has_fed_;
  link_.add_problems(status.problems, now);
  if (!status.ready) {
    status.problems.emplace_back("Still catching up, which needs two witnesses that have recovered.");
  } else if (subscriber_.follower().is_behind(now)) {
    status.problems.emplace_back(
        "This aggregator has fallen behind the stream and is catching up. If that lasts, give it more processor time "
        "or "
        "bandwidth.");
  } else if (now - proof_.proven() > sums::kRollupOverdue + (3 * link_.timeout())) {
    status.problems.emplace_back(
        "Its totals cannot be proved current, so its answers are stale. It needs two witnesses, and must keep up.");
  }
  return status;
}

}  // namespace tallycast
