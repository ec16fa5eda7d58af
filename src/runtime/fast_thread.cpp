#include "runtime/fast_thread.hpp"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <bit>
#include <utility>

#include "protocol/fast/view.hpp"
#include "runtime/host_clock.hpp"

namespace tallycast {
namespace {

/// While the other thread is stuck, what comes past this is dropped.
constexpr std::size_t kMostTasks = 8192;

}  // namespace

FastThread::FastThread(const Cluster& cluster, NodeId self, Socket& socket, FirstThread first)
    : first_(std::move(first)),
      for_first_(kMostTasks),
      from_first_(kMostTasks),
      shortfalls_(cluster.variables.size()),
      loop_(socket, Queue::kFast, *this) {
  Context& context = contexts_.emplace_back(fast_view(cluster), self, loop_, std::bit_cast<Seed>(make_cluster_key()));
  context.host_clock = HostClockReader{};
  if (role_of(self) == Role::kAggregator) {
    auto lane = std::make_unique<FastLane>(context, Clock::now());
    lane_ = lane.get();
    machine_ = std::move(lane);
  }
}

Ticker& FastThread::make_ticker(Ticker::Host& host) {
  auto made = std::make_unique<Ticker>(contexts_.front(), host, Clock::now());
  Ticker& ticker = *made;
  lane_ = &ticker.lane();
  machine_ = std::move(made);
  return ticker;
}

void FastThread::start() {
  const std::scoped_lock alone(callers_);
  loop_.start(role_of(contexts_.front().self) == Role::kReplica ? Urgency::kRealTime : Urgency::kRealTimeFirst);
}

void FastThread::halt() {
  const std::scoped_lock alone(callers_);
  loop_.halt();
}

void FastThread::run(const std::function<void()>& work) {
  if (loop_.is_own_thread()) {
    work();
    return;
  }
  if (holder_ == std::this_thread::get_id()) {
    work();
    loop_.wake();
    return;
  }
  const std::scoped_lock alone(callers_);
  if (!loop_.started()) {
    const auto held = loop_.lock();
    work();
    return;
  }
  order_ = &work;
  loop_.wake();
  order_.wait(&work);
  if (order_failure_) {
    std::rethrow_exception(std::exchange(order_failure_, nullptr));
  }
}

void FastThread::exclusively(const std::function<void()>& work) {
  const auto held = loop_.lock();
  const absl::Cleanup restore = [this, before = holder_.exchange(std::this_thread::get_id())] { holder_ = before; };
  work();
}

void FastThread::before_poll() {
  from_first_.run();
  if (const std::function<void()>* const work = order_) {
    try {
      (*work)();
    } catch (const Error&) {
      order_failure_ = std::current_exception();
    }
    order_ = nullptr;
    order_.notify_one();
  }
}

std::function<void()> FastThread::add_meter(RateMeter& meter) {
  // Reports that are already queued for the first thread must not outlive the meter.
  const auto on_report = std::make_shared<RateCallback>();
  const RateCallback deliver = [on_report](const RateReport& report, Time now) {
    if (*on_report) {
      (*on_report)(report, now);
    }
  };
  SignalSink& sink = meter.sink();
  run([&] {
    lane_->add_meter(meter);
    RateMeterOptions& options = sink.options();
    *on_report = std::move(options.on_report);
    options.on_report = noting_shortfall(options.prompt ? deliver : on_first_thread(deliver, true));
  });
  return [this, on_report, &sink] {
    *on_report = nullptr;
    lane_->remove_meter(sink);
  };
}

void FastThread::add_listener(RateCallback listener) {
  run([&] { lane_->add_listener(noting_shortfall(std::move(listener))); });
}

RateCallback FastThread::noting_shortfall(RateCallback callback) {
  return [this, next = std::move(callback)](const RateReport& report, Time now) {
    if (report.coverage && report.variable < shortfalls_.size()) {
      SharedShortfall& shortfall = shortfalls_[report.variable];
      shortfall.share = report.coverage->shortfall;
      shortfall.bits_per_s = report.limit.rate.bits_per_s * report.coverage->shortfall;
      shortfall.packets_per_s = report.limit.rate.packets_per_s * report.coverage->shortfall;
    }
    next(report, now);
  };
}

Shortfall FastThread::shortfall(std::uint32_t variable) const {
  const SharedShortfall& shortfall = shortfalls_[variable];
  return {{shortfall.bits_per_s, shortfall.packets_per_s}, shortfall.share};
}

RateCallback FastThread::on_first_thread(RateCallback callback, bool wakes) {
  return
      [this, wakes, shared = std::make_shared<RateCallback>(std::move(callback))](const RateReport& report, Time now) {
        if (!for_first_.leave([shared, report] { (*shared)(report, Clock::now()); })) {
          ++contexts_.front().metrics.dropped_reports;
          report_dropped_ = now;
        }
        if (wakes) {
          first_.wake();
        }
      };
}

void FastThread::take(NodeId from, Bytes datagram) {
  from_first_.leave(
      [this, from, copy = Buffer(datagram.begin(), datagram.end())] { machine_->receive(from, copy, Clock::now()); });
  loop_.wake();
}

void FastThread::pass_on(NodeId from, Bytes datagram) {
  if (!for_first_.leave(
          [this, from, copy = Buffer(datagram.begin(), datagram.end())] { first_.receive(from, copy); })) {
    ++contexts_.front().metrics.dropped_egress;
  }
  first_.wake();
}

void FastThread::add_status(NodeStatus& status) {
  run([&] {
    const Time now = Clock::now();
    add_fast_status(status, machine_->status(now));
    if (now - report_dropped_ <= timers::kRecurrence) {
      status.weaken("reports_dropped",
                    "The application's observers are too slow, so reports of rates are dropped before they get them. "
                    "Keep their calls short, or take the reports on the fast thread.");
    }
  });
}

}  // namespace tallycast
