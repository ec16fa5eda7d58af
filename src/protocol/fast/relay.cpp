#include "protocol/fast/relay.hpp"

#include <algorithm>
#include <utility>

#include "protocol/fast/view.hpp"
#include "protocol/switch/relay.hpp"
#include "protocol/sync/switch_link.hpp"

namespace tallycast {
namespace {

/// The clock starts here, so that an anchor can name a moment from before the switch started.
constexpr Duration kClockStart = std::chrono::hours(1);

/// Where every replica meters, a batch is worth as much as one of updates.
Duration rest_of(const Context& context) {
  const bool all_meter =
      context.cluster.aggregators.empty() && !pools_meters(context.cluster) && role_of(context.self) == Role::kSwitch;
  return all_meter ? batch_interval(context.cluster) : timers::kFastBatch;
}

}  // namespace

void FastRelay::Audience::renew(NodeId port, Time now) {
  if (now - std::exchange(renewed_.at(raw(port)), now) > timers::kFastLapse) {
    recount_due_ = now;
  }
}

const FastRelay::Ports& FastRelay::Audience::ports(Time now) {
  if (now >= recount_due_) {
    recount_due_ = kNever;
    std::vector<NodeId> ports;
    for (std::size_t node = 0; node < renewed_.size(); ++node) {
      if (const Time lapses = renewed_[node] + timers::kFastLapse; now <= lapses) {
        ports.push_back(static_cast<NodeId>(node));
        recount_due_ = std::min(recount_due_, lapses);
      }
    }
    ports_ = ports.empty() ? nullptr : std::make_shared<const std::vector<NodeId>>(std::move(ports));
  }
  return ports_;
}

FastRelay::FastRelay(Context& context, Time now)
    : context_(&context),
      epoch_(role_of(context.self) == Role::kLeaf ? Epoch{} : Epoch{std::max<std::uint64_t>(context.random(), 1)}),
      origin_(now - kClockStart),
      rest_(rest_of(context)) {
  if (role_of(context.self) == Role::kLeaf) {
    upstream_.emplace(context, now);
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
  }
}

/// The data plane has no key, so it checks only the source.
void FastRelay::enqueue(NodeId from, const Frame& frame, Time now) {
  const Kind kind = frame.kind();
  if (upstream_ ? !is_fabric(from)
                : frame.sender() != from || !may_make_relayed(role_of(from), kind, context_->cluster)) {
    ++context_->metrics.dropped_foreign;
    return;
  }
  if (upstream_) {
    if (passed_.has(frame)) {
      return;
    }
    passed_.add(frame);
  }
  if (role_of(from) == Role::kReplica) {
    pool_.on_signal(from, now);
  }
  Batch& rates = kind == Kind::kRates ? rates_ : repeats_;
  Batch& batch = kind == Kind::kSignal ? signals_ : rates;
  if (batch.frames.size() > kMostBatchBytes) {
    ++context_->metrics.dropped_egress;
    return;
  }
  Writer(batch.frames).append(frame.bytes());
  // The repeats of all aggregators then cost one send for each port.
  batch.due = std::min(batch.due, kind == Kind::kRatesAgain && !upstream_ ? now + timers::kRepeatInterval : now);
}

void FastRelay::on_hello(NodeId from, const FastHello& hello, Time now) {
  if ((hello.feeds & kSignalFeed) != 0) {
    for_signals_.renew(from, now);
  }
  if ((hello.feeds & kRateFeed) != 0) {
    for_rates_.renew(from, now);
  }
  if ((hello.feeds & kRepeatFeed) != 0) {
    for_repeats_.renew(from, now);
  }
  pool_.on_hello(from, hello.feeds, now);
  const auto time_us = static_cast<std::uint64_t>((now - origin_) / std::chrono::microseconds(1));
  context_->send(from, FastWelcome{hello.run, hello.sent_ns, epoch_, time_us});
}

Time FastRelay::send(Batch& batch, std::initializer_list<Ports> audiences, TrafficClass traffic_class, Time now) {
  if (now < batch.due) {
    return batch.due;
  }
  for (Bytes rest = batch.frames; const std::optional<Frame> frame = Frame::open(rest);) {
    leaving_.push_back(frame->bytes());
    rest = rest.subspan(frame->bytes().size());
  }
  std::ranges::stable_sort(leaving_, std::greater<>(), &Bytes::size);
  for (const Ports& ports : audiences) {
    if (ports) {
      Fanout fanout{ports, make_trains(leaving_, train_cost(true, ports->size())), traffic_class};
      context_->metrics.trains_sent += fanout.trains.size() * ports->size();
      context_->network.multicast(std::move(fanout));
    }
  }
  leaving_.clear();
  batch.frames.clear();
  return batch.due = kNever;
}

Time FastRelay::poll(Time now) {
  Time next = std::min({send(rates_, {for_rates_.ports(now)}, TrafficClass::kPrompt, now),
                        send(signals_, {pool_.ports(now), for_signals_.ports(now)}, TrafficClass::kUpdates, now),
                        send(repeats_, {for_repeats_.ports(now)}, TrafficClass::kBulk, now)});
  if (upstream_) {
    upstream_->want((for_signals_.ports(now) ? kSignalFeed : kNoFeed) |
                    (for_rates_.ports(now) ? kRateFeed | kRepeatFeed : kNoFeed));
    next = std::min(next, upstream_->poll(now));
  }
  return next;
}

}  // namespace tallycast
