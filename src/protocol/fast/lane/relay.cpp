#include "protocol/fast/lane/relay.hpp"

#include <algorithm>
#include <utility>

#include "protocol/fabric/switch/batches.hpp"
#include "protocol/fabric/switch/trains.hpp"
#include "protocol/fast/signal/view.hpp"

namespace tallycast {
namespace {

/// The meters see floods together, and rises that have no name then share one send and one wake-up for each replica.
constexpr Duration kRisesGather = std::chrono::microseconds(100);
/// Each send wakes every replica in real time. When hundreds of floods begin in a second, that would starve the threads
/// that count and ban on a host which many replicas share. So after a burst, sends are a pause apart. That is in
/// proportion to the replicas, up to this many.
constexpr Duration kStormPause = std::chrono::milliseconds(5);
constexpr std::int64_t kPortsOfLongestPause = 400;
constexpr int kSendsInBurst = 32;
/// A batch of this size is worth its wake-ups, and if it grew on it could overflow a socket.
constexpr std::size_t kFullBatchBytes = 8192;
/// So many fit one train, even with padding.
constexpr std::size_t kJoinedBytes = 49'152;

/// It has a new keeper, or has become sure.
bool is_other_time(const Reckoning& before, const Reckoning& after) {
  return before.term > 0 &&
         (after.rank() != before.rank() || (is_sure(after.line) && before.line.error > kMostClockError));
}

}  // namespace

void FastRelay::Audience::renew(NodeId port, std::size_t trunk_bytes, Time now) {
  const Port before = std::exchange(known_.at(raw(port)), {now, trunk_bytes});
  if (now - before.renewed > timers::kFastLapse || before.trunk_bytes != trunk_bytes) {
    recount_due_ = now;
  }
}

void FastRelay::Audience::end(NodeId port) {
  if (std::exchange(known_.at(raw(port)), {}).renewed != kLongAgo) {
    recount_due_ = kLongAgo;
  }
}

const FastRelay::Ports& FastRelay::Audience::ports(Time now) {
  if (now >= recount_due_) {
    recount_due_ = kNever;
    std::map<std::size_t, std::vector<NodeId>> ports;
    for (std::size_t node = 0; node < known_.size(); ++node) {
      if (const Time lapses = known_[node].renewed + timers::kFastLapse; now <= lapses) {
        ports[known_[node].trunk_bytes].push_back(static_cast<NodeId>(node));
        recount_due_ = std::min(recount_due_, lapses);
      }
    }
    ports_.clear();
    for (auto& [trunk_bytes, nodes] : ports) {
      ports_[trunk_bytes] = std::make_shared<const std::vector<NodeId>>(std::move(nodes));
    }
  }
  return ports_;
}

FastRelay::FastRelay(Context& context, Time now)
    : context_(&context),
      epoch_(role_of(context.self) == Role::kLeaf ? Epoch{} : Epoch{std::max<std::uint64_t>(context.random(), 1)}),
      clock_(context.places.regions() > 1, context.random(), now),
      listeners_(context, now) {
  const Duration patience = Batches(context).patience();
  batch_of(Kind::kRates).wait = kRisesGather;
  batch_of(Kind::kRatesAgain).wait = patience;
  batch_of(Kind::kRatesLater).wait = std::min(patience, timers::kRepeatInterval / 3);
  if (role_of(context.self) == Role::kLeaf) {
    upstream_.emplace(context, now);
  } else {
    batch_of(Kind::kRates).longest_pause = kStormPause;
    batch_of(Kind::kRatesLater).longest_pause = 2 * kStormPause;
  }
}

void FastRelay::receive(NodeId from, Bytes datagram, Time now) {
  if (const std::optional<Frame> frame = Frame::open(datagram);
      frame && is_relayed(frame->kind()) && frame->layout() == context_->layout.tag()) {
    enqueue(from, *frame, now);
    return;
  }
  const std::optional<Frame> frame = context_->admit(from, datagram, now);
  if (frame && frame->kind() == Kind::kFastHello) {
    context_->with<FastHello>(*frame, [&](const FastHello& hello) { on_hello(from, hello, now); });
  } else if (frame && frame->kind() == Kind::kFastWelcome && upstream_) {
    upstream_->on_welcome(*frame, now);
  } else if (frame && frame->kind() == Kind::kFastProbe) {
    paths_.on_frame(*frame, now);
  }
}

NodeStatus FastRelay::status(Time now) const {
  NodeStatus status = context_->status(now);
  paths_.add_problems(status.problems, now);
  if (!upstream_ && context_->places.regions() > 1) {
    add_clock_problem(status, context_->host_clock());
  }
  return status;
}

/// The data plane has no key, so it checks only the source.
void FastRelay::enqueue(NodeId from, const Frame& frame, Time now) {
  const Kind kind = frame.kind();
  if (upstream_ ? !is_fabric(from) : frame.sender() != from || !may_make_relayed(role_of(from), kind)) {
    ++context_->metrics.dropped_foreign;
    return;
  }
  if (upstream_) {
    if (passed_.has(frame)) {
      return;
    }
    passed_.add(frame);
  }
  // Each further send of a rise would wake every replica again, so only those that lose frames get any.
  const bool is_copy = rises_.has(frame, now);
  // A leaf gets each repeat from every meter by several ways, and each one that it passed would wake all its replicas.
  if (is_copy && upstream_) {
    return;
  }
  const bool is_halved = kind == Kind::kSignal && halves_.spares_signals_of(from, now);
  Batch& batch = is_halved ? halved_ : batch_of(is_copy ? Kind::kRatesAgain : kind);
  // After a long pause, the meters would still be reading old signals when flags are owed again.
  const bool is_old = (kind == Kind::kSignal || kind == Kind::kSums) && context_->waited > timers::kFastSilence;
  if (is_old || batch.frames.size() > kMostBatchBytes) {
    ++context_->metrics.dropped_egress;
    return;
  }
  Writer(batch.frames).append(frame.bytes());
  batch.due = std::min(batch.due, upstream_ ? now : now + batch.wait);
  if (RecentRises::is_named(frame) && !is_copy) {
    rises_.add(frame, now);
    // It has no copies to wait for. A second one in its train costs no send, and outlasts a chance loss.
    if (kind == Kind::kRates) {
      Writer(batch.frames).append(frame.bytes());
      batch.due = now;
    }
  }
}

void FastRelay::on_hello(NodeId from, const FastHello& hello, Time now) {
  halves_.on_hello(from, hello, now);
  listeners_.on_hello(from, hello, now);
  review_listeners(now);
  rumour_.merge(hello.rumour);
  const std::size_t trunk_bytes = paths_.on_hello(from, hello.route_bytes, now);
  const Feeds half = from == halves_.spared() ? kNoFeed : kSignalFeed;
  const Greeting& last = greetings_.at(raw(from));
  const bool is_latest = hello.run == last.run && hello.asked >= last.asked;
  for (const auto& [feed, audience] : {std::pair(kSignalFeed, &for_signals_),
                                       {half, &for_half_},
                                       {kSumsFeed, &for_sums_},
                                       {kRateFeed, &for_rates_},
                                       {kRepeatFeed, &for_repeats_}}) {
    if ((hello.feeds & feed) != 0) {
      audience->renew(from, trunk_bytes, now);
    } else if (is_latest && (hello.feeds & (feed == kRepeatFeed ? kLeave | kRateFeed : kLeave)) != 0) {
      audience->end(from);
    }
  }
  const Reckoning before = clock_.reckoning(now);
  clock_.read_host(context_->host_clock(), now);
  if (!upstream_ && hello.epoch == epoch_) {
    clock_.hear(hello.run, hello.time, now);
    clock_.keep_if_unkept((hello.feeds & kNewKeeper) != 0 ? hello.time.keeper : 0, now);
  }
  welcome(from, greetings_.at(raw(from)) = {hello.run, hello.asked, now, context_->waited}, now);
  // Clocks that disagree cost flags, so this news waits for nobody's next Hello.
  const bool remeasure = hello.stepped && !upstream_ && now - remeasured_at_ > timers::kFastBeat;
  remeasured_at_ = remeasure ? now : remeasured_at_;
  if (remeasure || is_other_time(before, clock_.reckoning(now))) {
    welcome_all(from, now, remeasure);
  }
  if ((hello.feeds & kPastRises) != 0) {
    ++recalls_;
    for (const NodeId meter : listeners_.meters()) {
      welcome_again(meter, now);
    }
  }
}

Time FastRelay::review_listeners(Time now) {
  const bool had_meter = listeners_.missing() != kNoMeter;
  const Time due = listeners_.review(now);
  if (had_meter && listeners_.missing() == kNoMeter) {
    welcome_all(context_->self, now);
  }
  return due;
}

void FastRelay::welcome_all(NodeId but, Time now, bool greet_again) {
  for (std::size_t node = 0; node < greetings_.size(); ++node) {
    if (node != raw(but)) {
      welcome_again(static_cast<NodeId>(node), now, greet_again);
    }
  }
}

void FastRelay::welcome_again(NodeId to, Time now, bool greet_again) {
  if (const Greeting& greeting = greetings_.at(raw(to)); now - greeting.read <= timers::kFastSilence) {
    welcome(to, greeting, now, greet_again);
  }
}

void FastRelay::welcome(NodeId to, const Greeting& greeting, Time now, bool greet_again) {
  // The node's clock may run slower, and the round trip must not seem quicker to it than it was.
  const auto since = std::chrono::duration_cast<Duration>((now - greeting.read) * (1 - kMostDrift));
  context_->send(to, FastWelcome{greeting.run, greeting.asked, epoch_, clock_.reckoning(now), context_->host_clock(),
                                 greeting.waited + since, greet_again,
                                 upstream_ ? upstream_->unheard(now) : listeners_.missing(), rumour_, recalls_});
}

Time FastRelay::send(Batch& batch, const Ports& ports, TrafficClass traffic_class, Time now) {
  if (now < batch.due) {
    return batch.due;
  }
  if (batch.longest_pause > Duration{} && batch.frames.size() < kFullBatchBytes) {
    std::int64_t woken = 0;
    for (const auto& [trunk_bytes, nodes] : ports) {
      woken += std::ssize(*nodes);
    }
    const Duration pause = batch.longest_pause * std::min(woken, kPortsOfLongestPause) / kPortsOfLongestPause;
    if (const Time allowed = batch.paced_until - (kSendsInBurst * batch.longest_pause); now < allowed) {
      return allowed;
    }
    batch.paced_until = std::max(batch.paced_until, now) + pause;
  }
  for (Bytes rest = batch.frames; const std::optional<Frame> frame = Frame::open(rest);) {
    leaving_.push_back(frame->bytes());
    rest = rest.subspan(frame->bytes().size());
  }
  std::ranges::stable_sort(leaving_, std::greater<>(), &Bytes::size);
  for (const auto& [trunk_bytes, nodes] : ports) {
    Fanout fanout{nodes, make_trains(leaving_, train_cost(leaving_, true, nodes->size()), trunk_bytes), traffic_class};
    context_->metrics.trains_sent += fanout.trains.size() * nodes->size();
    context_->network.multicast(std::move(fanout));
  }
  leaving_.clear();
  batch.frames.clear();
  return batch.due = kNever;
}

Time FastRelay::send_rises(Time now) {
  return send(batch_of(Kind::kRates), for_rates_.ports(now), TrafficClass::kPrompt, now);
}

void FastRelay::join_sums_to_signals(Time now) {
  Batch& sums = batch_of(Kind::kSums);
  Batch& signals = batch_of(Kind::kSignal);
  const auto are_alike = [](const auto& one, const auto& other) {
    return one.first == other.first && *one.second == *other.second;
  };
  if (!sums.frames.empty() && signals.due <= now && sums.frames.size() + signals.frames.size() <= kJoinedBytes &&
      std::ranges::equal(for_sums_.ports(now), for_signals_.ports(now), are_alike)) {
    Writer(signals.frames).append(sums.frames);
    sums.frames.clear();
    sums.due = kNever;
  }
}

Time FastRelay::poll(Time now) {
  join_sums_to_signals(now);
  Time next = std::min({send_rises(now), review_listeners(now),
                        send(batch_of(Kind::kSums), for_sums_.ports(now), TrafficClass::kPrompt, now),
                        send(batch_of(Kind::kSignal), for_signals_.ports(now), TrafficClass::kUpdates, now),
                        send(halved_, for_half_.ports(now), TrafficClass::kUpdates, now),
                        send(batch_of(Kind::kRatesLater), for_rates_.ports(now), TrafficClass::kBulk, now),
                        send(batch_of(Kind::kRatesAgain), for_repeats_.ports(now), TrafficClass::kBulk, now)});
  if (upstream_) {
    upstream_->want((for_signals_.ports(now).empty() ? kNoFeed : kSignalFeed) |
                    (for_rates_.ports(now).empty() ? kNoFeed : kRateFeed) |
                    (for_repeats_.ports(now).empty() ? kNoFeed : kRepeatFeed));
    next = std::min(next, upstream_->poll(now));
  }
  return next;
}

}  // namespace tallycast
