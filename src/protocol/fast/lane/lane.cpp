#include "protocol/fast/lane/lane.hpp"

#include <algorithm>
#include <utility>

#include "protocol/fabric/link/probe.hpp"
#include "protocol/fast/rates/frames.hpp"
#include "protocol/fast/signal/view.hpp"

namespace tallycast {

FastLane::FastLane(Context& context, Time now)
    : context_(&context),
      link_(context, now),
      open_(role_of(context.self) == Role::kAggregator),
      may_share_sums_(role_of(context.self) == Role::kAggregator && context.places.regions() > 1),
      sums_heard_(context.cluster.aggregators.size(), kLongAgo) {}

void FastLane::add_meter(RateMeter& meter) {
  const auto send_sums = [this](Bytes body) {
    Buffer& frame = sums_made_ < sums_.size() ? sums_[sums_made_] : sums_.emplace_back();
    ++sums_made_;
    Context::begin(frame, mark_);
    Writer(frame).append(body);
    context_->finish(frame, Kind::kSums);
    context_->encrypt(frame);
  };
  meter.sink().set_place(context_->places.region_of(context_->self), index_of(context_->self),
                         may_share_sums_ ? std::function<void(Bytes)>(send_sums) : nullptr);
  meter.sink().join(context_->cluster);
  meters_.push_back(&meter.sink());
  seen_.make_room_for_signals();
}

void FastLane::add_listener(RateCallback listener) { listeners_.push_back(std::move(listener)); }

void FastLane::send_rates(const RateReport& report, Time now) {
  sender_.send(report, now);
  if (has_spare_ways(*context_)) {
    past_rises_.keep(report, now);
  }
}

void FastLane::receive(NodeId from, Bytes datagram, Time now) {
  split_trunk(datagram, [&](Bytes frame) { receive_frame(from, frame, now); });
}

void FastLane::receive_frame(NodeId from, Bytes datagram, Time now) {
  const std::optional<Frame> copy = Frame::open(datagram);
  if (copy && copy->kind() == Kind::kSignal) {
    link_.on_any_signal(now);
  }
  if (copy && is_relayed(copy->kind()) &&
      (rises_.has(*copy, now) || seen_.has(*copy) || !open_.load(std::memory_order_relaxed))) {
    return;
  }
  const std::optional<Frame> frame = context_->admit(from, datagram, now);
  if (frame && frame->kind() == Kind::kFastWelcome) {
    link_.on_welcome(*frame, now);
    if (link_.take_recall()) {
      past_rises_.ask(now);
    }
  } else if (frame && frame->kind() == Kind::kFastProbe) {
    answer_probe(*context_, *frame);
  } else if (frame && is_relayed(frame->kind())) {
    seen_.add(*frame);
    if (frame->kind() == Kind::kSignal) {
      on_signal(*frame, now);
    } else if (frame->kind() == Kind::kSums) {
      on_sums(*frame, now);
    } else {
      on_rates(*frame, now);
    }
  }
}

SignalArrival FastLane::arrival_of(const Frame& frame, const CommonTime& common, Time now) const {
  return {index_of(frame.sender()),
          context_->backlogged,
          now,
          common,
          context_->waited,
          context_->places.region_of(frame.sender())};
}

void FastLane::on_sums(const Frame& frame, Time now) {
  const SignalArrival arrival = arrival_of(frame, link_.common(now), now);
  if (frame.sender() == context_->self || arrival.publisher >= sums_heard_.size() ||
      !link_.grapevine().admits(frame, now)) {
    return;
  }
  sums_heard_[arrival.publisher] = now;
  for (SignalSink* const meter : meters_) {
    meter->receive_sums(frame.body(), arrival);
  }
}

void FastLane::on_signal(const Frame& frame, Time now) {
  Reader reader(frame.body());
  reader(signal_);
  if (!reader.ok() || !reader.rest().empty() || index_of(frame.sender()) >= kMaxReplicas) {
    ++context_->metrics.dropped_malformed;
    return;
  }
  link_.on_signal(signal_, now);
  CommonTime common = link_.common(now);
  // Its age rests on the clocks at both ends.
  common.error += std::chrono::microseconds(signal_.clock.error_us);
  const SignalArrival arrival = arrival_of(frame, common, now);
  // A signal of another era could be of any age, and one that has waited out a pause says nothing of the rumour.
  const std::optional<Time> ended = signal_.clock.end.local(arrival.common);
  if (!ended || (frame.topic() != Topic{} && now - *ended > timers::kLatenessShown) ||
      !link_.grapevine().admits(frame, now)) {
    return;
  }
  for (SignalSink* const meter : meters_) {
    meter->receive(signal_, arrival);
  }
}

void FastLane::on_rates(const Frame& frame, Time now) {
  context_->with<RatesFrame>(frame, [&](const RatesFrame& rates) {
    // A report that cannot be placed could be of any age, and one that has waited out a pause is no news.
    const CommonTime common = link_.common(now);
    const std::optional<Time> dated = rates.made.local(common);
    if (!dated || now - *dated > timers::kTooOld) {
      return;
    }
    const auto received = std::make_shared<const rates::Received>(
        rates::Received{Buffer(rates.part.begin(), rates.part.end()), *dated, common.error, now,
                        index_of(frame.sender()), context_->cluster.tuning.freshness_bound});
    if (!received->open(report_)) {
      ++context_->metrics.dropped_malformed;
      return;
    }
    rises_.add(frame, now);
    report_.received = received;
    for (const RateCallback& listener : listeners_) {
      listener(report_, now);
    }
  });
}

bool FastLane::shares_sums() const {
  return may_share_sums_ && !meters_.empty() && std::ranges::all_of(meters_, &SignalSink::shares_sums);
}

Time FastLane::poll(Time now) {
  link_.want((meters_.empty() ? kNoFeed : kSignalFeed) | (shares_sums() ? kSumsFeed : kNoFeed) |
             (listeners_.empty() ? kNoFeed : kRateFeed | kRepeatFeed));
  Time next = link_.poll(now);
  mark_ = may_share_sums_ ? link_.grapevine().mark(now) : Topic{};
  if (open_.load(std::memory_order_relaxed)) {
    for (SignalSink* const meter : meters_) {
      next = std::min(next, meter->poll(now));
    }
  }
  if (sums_made_ > 0) {
    link_.send_to_all_meters(std::span(sums_).first(std::exchange(sums_made_, 0)), now);
  }
  next = std::min(next, past_rises_.poll(now, [&](const RateReport& report) { sender_.send(report, now); }));
  return std::min(next, sender_.poll(now));
}

NodeStatus FastLane::status(Time now) const {
  NodeStatus status = context_->status(now);
  // The exact lane says what the node is waiting for.
  if (!open_.load(std::memory_order_relaxed) && !(meters_.empty() && listeners_.empty())) {
    status.weaknesses.push_back({"not_ready"});
  }
  link_.add_status(status, now, [&](NodeId meter) {
    return !shares_sums() || meter == context_->self || now - sums_heard_[index_of(meter)] <= timers::kFastSilence;
  });
  if (const std::optional<std::string> advice = meters_.empty() ? std::nullopt : advice_on_meters(context_->cluster)) {
    status.problems.push_back(*advice);
  }
  return status;
}

void add_fast_status(NodeStatus& status, const NodeStatus& fast) {
  add_up(status.metrics, fast.metrics);
  if (!fast.regions.empty()) {
    status.regions = fast.regions;
  }
  for (const std::string& problem : fast.problems) {
    if (std::ranges::count(status.problems, problem) == 0) {
      status.problems.push_back(problem);
    }
  }
  for (const Weakness& weakness : fast.weaknesses) {
    if (std::ranges::count(status.weaknesses, weakness.cause, &Weakness::cause) == 0) {
      status.weaknesses.push_back(weakness);
    }
  }
}

}  // namespace tallycast
