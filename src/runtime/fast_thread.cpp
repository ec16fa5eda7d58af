#include "runtime/fast_thread.hpp"

#include <algorithm>
#include <bit>
#include <utility>

#include "protocol/fast/relay.hpp"
#include "protocol/fast/view.hpp"

namespace tallycast {
namespace {

/// While the first thread is stuck, what comes past this is dropped.
constexpr std::size_t kMostTasks = 8192;

}  // namespace

FastThread::FastThread(const Cluster& cluster, NodeId self, Socket& socket, std::optional<unsigned> egress_threads,
                       FirstThread first)
    : first_(std::move(first)),
      shortfalls_(cluster.variables.size()),
      loop_(socket, Queue::kFast, egress_threads, *this) {
  Context& context = contexts_.emplace_back(fast_view(cluster), self, loop_, std::bit_cast<Seed>(make_cluster_key()));
  if (is_fabric(self)) {
    machine_ = std::make_unique<FastRelay>(context, Clock::now());
  } else {
    auto lane = std::make_unique<FastLane>(context, Clock::now());
    lane_ = lane.get();
    machine_ = std::move(lane);
  }
}

void FastThread::add_meter(RateMeter& meter) {
  const auto held = loop_.lock();
  RateMeterOptions& options = meter.sink().options();
  options.on_report = noting_shortfall(options.prompt ? options.on_report : on_first_thread(options.on_report));
  lane_->add_meter(meter);
  loop_.wake();
}

void FastThread::add_listener(RateCallback listener) {
  const auto held = loop_.lock();
  lane_->add_listener(noting_shortfall(std::move(listener)));
  loop_.wake();
}

RateCallback FastThread::noting_shortfall(RateCallback callback) {
  return [this, next = std::move(callback)](const RateReport& report, Time now) {
    if (report.coverage && report.variable < shortfalls_.size()) {
      const std::scoped_lock held(mailbox_);
      shortfalls_[report.variable] = {report.limit.rate * report.coverage->shortfall, report.coverage->shortfall};
    }
    next(report, now);
  };
}

RateCallback FastThread::on_first_thread(RateCallback callback) {
  return [this, shared = std::make_shared<RateCallback>(std::move(callback))](const RateReport& report, Time) {
    leave([shared, report] { (*shared)(report, Clock::now()); });
  };
}

void FastThread::leave(Task task) {
  {
    const std::scoped_lock held(mailbox_);
    if (tasks_.size() < kMostTasks) {
      tasks_.push_back(std::move(task));
    }
  }
  first_.wake();
}

void FastThread::run_tasks() {
  std::unique_lock held(mailbox_);
  const std::vector<Task> tasks = std::exchange(tasks_, {});
  held.unlock();
  for (const Task& task : tasks) {
    task();
  }
}

void FastThread::take(NodeId from, Bytes datagram) {
  const std::optional<Frame> frame = Frame::open(datagram);
  // A Hello would be answered, and only the lane's own thread may send. The next one will do.
  if (frame && frame->kind() != Kind::kFastHello) {
    const auto held = loop_.lock();
    machine_->receive(from, datagram, Clock::now());
  }
  if (frame && !can_wait(frame->kind())) {
    loop_.wake();
  }
}

void FastThread::pass_on(NodeId from, Bytes datagram) {
  leave([this, from, copy = Buffer(datagram.begin(), datagram.end())] { first_.receive(from, copy); });
}

void FastThread::before_poll() {
  if (lane_ != nullptr) {
    const Ways ways = lane_->ways(Clock::now());
    const std::scoped_lock held(mailbox_);
    ways_ = ways;
  }
}

Ways FastThread::ways() const {
  const std::scoped_lock held(mailbox_);
  return ways_;
}

Shortfall FastThread::shortfall(std::uint32_t variable) const {
  const std::scoped_lock held(mailbox_);
  return shortfalls_[variable];
}

void FastThread::add_status(NodeStatus& status) const {
  const auto held = loop_.lock();
  add_fast_status(status, machine_->status(Clock::now()));
}

}  // namespace tallycast
