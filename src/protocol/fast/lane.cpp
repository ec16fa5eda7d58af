#include "protocol/fast/lane.hpp"

#include <algorithm>
#include <utility>

#include "protocol/fast/view.hpp"
#include "protocol/rates/frames.hpp"

namespace tallycast {

FastLane::FastLane(Context& context, Time now)
    : context_(&context), link_(context, now), open_(role_of(context.self) == Role::kAggregator) {}

void FastLane::add_meter(RateMeter& meter) {
  meter.sink().join(context_->cluster);
  meters_.push_back(&meter.sink());
  if (meter.sink().options().shared && pools_meters(context_->cluster)) {
    share(meter.sink().options());
  }
}

/// A chosen meter's own replica gets its reports as the others do, through a switch.
void FastLane::share(RateMeterOptions& options) {
  ++shared_meters_;
  options.list_every = std::max(options.list_every, RateMeterOptions{}.list_every);
  listeners_.emplace_back([take = options.on_report, variable = options.variable](const RateReport& report, Time now) {
    if (report.variable == variable) {
      take(report, now);
    }
  });
  options.on_report = [this, take = options.on_report](RateReport report, Time now) {
    if (link_.is_far()) {
      report.source = index_of(context_->self);
      take(report, now);
    } else if (link_.is_chosen(now)) {
      sender_.send(report, now);
    }
  };
}

void FastLane::add_listener(RateCallback listener) { listeners_.push_back(std::move(listener)); }

void FastLane::subscribe() {
  const bool pools = shared_meters_ > 0 && !link_.is_far();
  link_.want((meters_.size() > (pools ? shared_meters_ : 0) ? kSignalFeed : kNoFeed) |
             (pools && open_.load(std::memory_order_relaxed) ? kPoolFeed : kNoFeed) |
             (listeners_.empty() ? kNoFeed : kRateFeed | kRepeatFeed));
}

void FastLane::receive(NodeId from, Bytes datagram, Time now) {
  if (const std::optional<Frame> copy = Frame::open(datagram);
      copy && is_relayed(copy->kind()) && (seen_.has(*copy) || !open_.load(std::memory_order_relaxed))) {
    return;
  }
  const std::optional<Frame> frame = context_->admit(from, datagram, now);
  if (frame && frame->kind() == Kind::kFastWelcome) {
    link_.on_welcome(*frame, now);
  } else if (frame && is_relayed(frame->kind())) {
    seen_.add(*frame);
    if (frame->kind() == Kind::kSignal) {
      on_signal(*frame, now);
    } else {
      on_rates(*frame, now);
    }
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
  const SignalArrival arrival{index_of(frame.sender()), link_.place(signal_.anchors, now), context_->backlogged, now};
  for (SignalSink* const meter : meters_) {
    meter->receive(signal_, arrival);
  }
}

void FastLane::on_rates(const Frame& frame, Time now) {
  context_->with<RatesFrame>(frame, [&](const RatesFrame& rates) {
    // A report that cannot be placed could be of any age.
    const std::optional<Time> made = link_.place(rates.anchors, now);
    std::optional<RateReport> report = made ? rates::decode(rates.part, *made) : std::nullopt;
    if (!report) {
      context_->metrics.dropped_malformed += made ? 1 : 0;
      return;
    }
    report->source = index_of(frame.sender());
    if (report->age) {
      *report->age += now - *made;
    }
    report->fresh = report->age && *report->age <= context_->cluster.tuning.freshness_bound;
    for (const RateCallback& listener : listeners_) {
      listener(*report, now);
    }
  });
}

Time FastLane::poll(Time now) {
  subscribe();
  Time next = link_.poll(now);
  const bool stands_by = shared_meters_ == meters_.size() && !link_.is_far() && !link_.is_chosen(now);
  if (open_.load(std::memory_order_relaxed) && !stands_by) {
    for (SignalSink* const meter : meters_) {
      next = std::min(next, meter->poll(now));
    }
  }
  return std::min(next, sender_.poll(now));
}

NodeStatus FastLane::status(Time now) const {
  NodeStatus status = context_->status(now);
  // The exact lane says what the node is waiting for.
  if (!open_.load(std::memory_order_relaxed) && !(meters_.empty() && listeners_.empty())) {
    status.weaknesses.push_back({"not_ready"});
  }
  if (!link_.hears_a_switch(now)) {
    status.weaken("no_switch",
                  "No switch answers, so floods are not flagged here, and what enters here may not be seen. Check the "
                  "switches and the way to them.");
  }
  return status;
}

void add_fast_status(NodeStatus& status, const NodeStatus& fast) {
  add_up(status.metrics, fast.metrics);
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
