#include "runtime/threads/fast_thread.hpp"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <bit>
#include <utility>

#include "protocol/base/fast_timers.hpp"
#include "protocol/exact/shards/shard_map.hpp"
#include "protocol/fast/signal/view.hpp"
#include "runtime/os/heap_reserve.hpp"
#include "runtime/os/host_clock.hpp"
#include "runtime/os/real_time_pause.hpp"
#include "runtime/os/thread.hpp"

namespace tallycast {
namespace {

using namespace std::chrono_literals;

/// While the other thread is stuck, what comes past this is dropped.
constexpr std::size_t kMostTasks = 8192;
/// From each socket in a turn, since a meter starts its tracks between turns, and a tick may be due.
constexpr Duration kMostReceiving = 1ms;
/// In a turn, of the datagrams that the first thread has passed on.
constexpr std::size_t kMostFromFirst = 64;

/// Where threads in real time fill the cores, the ordinary ones that report that run once a second, and the kernel
/// stops all ticks for 50 ms to let them. One thread that slept would only let the next tick run. So all on a host rest
/// together, by its clock. Returns whether it did.
bool rest_with_others(Time now) {
  constexpr Duration kPeriod = 50ms;
  constexpr Duration kRest = 4ms;
  const Duration left = kRest - (now.time_since_epoch() % kPeriod);
  std::this_thread::sleep_for(left);
  return left > Duration{};
}

/// A carpet wakes all replicas of a host at once, and any one meter's train flags most of it. Threads in real time
/// never preempt their equals, so the last would otherwise wait while the others read their copies.
void yield_after_rises(Bytes train) {
  constexpr std::size_t kLongTrain = 4096;
  if (train.size() > kLongTrain && Frame(train).kind() == Kind::kRates &&
      (sched_getscheduler(0) & ~SCHED_RESET_ON_FORK) == SCHED_FIFO) {
    std::this_thread::yield();
  }
}

Seed make_seed() { return std::bit_cast<Seed>(make_cluster_key()); }

}  // namespace

FastThread::FastThread(const Cluster& cluster, NodeId self, bool publishes, Socket& socket, Loop& first)
    : socket_(&socket),
      first_(&first),
      publishes_(publishes),
      for_first_(kMostTasks),
      shortfalls_(kMaxVariables),
      outbox_(socket, Queue::kFast),
      receiver_(socket, role_of(self) == Role::kReplica && !cluster.aggregators.empty() ? Touch::kLater : Touch::kNow),
      context_(fast_view(cluster), self, *this, make_seed()) {
  context_.host_clock = HostClockReader{};
  Network& network = *this;
  for (std::uint8_t shard = 0; publishes && shard < cluster.shards; ++shard) {
    shards_.emplace_back(view_of_shard(cluster, shard), self, network, make_seed());
  }
  if (role_of(self) == Role::kAggregator) {
    auto lane = std::make_unique<FastLane>(context_, Clock::now());
    lane_ = lane.get();
    machine_ = std::move(lane);
  }
  first.pair_with(*this);
}

Ticker& FastThread::make_ticker(Ticker::Host& host) {
  auto made = std::make_unique<Ticker>(context_, host, Clock::now());
  ticker_ = made.get();
  lane_ = &made->lane();
  machine_ = std::move(made);
  return *ticker_;
}

void FastThread::start() {
  const std::scoped_lock alone(callers_);
  if (thread_.joinable()) {
    return;
  }
  tell_route(*socket_, context_);
  std::ranges::for_each(shards_, [this](Context& shard) { tell_route(*socket_, shard); });
  const auto work = [this](const std::stop_token& stop) {
    const bool is_granted = prefer_this_thread(ticker_ != nullptr ? Urgency::kRealTime : Urgency::kRealTimeFirst);
    context_.metrics.real_time_refused = is_granted ? 0 : 1;
    own_thread_ = std::this_thread::get_id();
    std::optional<HeapReserve> reserve;
    try {
      reserve.emplace(ticker_ != nullptr ? HeapReserve::kForUpdates : HeapReserve::kForCarpet);
      take_turns(stop);
    } catch (const std::bad_alloc&) {
      give_up();
    }
    only_obey(stop);
    own_thread_ = std::thread::id{};
    end_turn();
  };
  is_in_turn_ = true;
  absl::Cleanup undo = [this] { is_in_turn_ = false; };
  thread_ = start_thread(work, "tc-fast");
  std::move(undo).Cancel();
}

void FastThread::give_up() {
  has_given_up_ = true;
  first_->wake();
}

void FastThread::only_obey(const std::stop_token& stop) {
  for (Receiver::Wakening wakening; !stop.stop_requested(); wakening = receiver_.wait_until(kNever, {})) {
    begin_turn(wakening);
    obey_order();
    end_turn();
  }
}

void FastThread::halt() {
  const std::scoped_lock alone(callers_);
  if (thread_.joinable()) {
    thread_.request_stop();
    wake();
    thread_.join();
  }
}

void FastThread::take_turns(const std::stop_token& stop) {
  Receiver::Wakening wakening{.at = Clock::now()};
  RealTimePause real_time;
  for (Time due = kLongAgo; !stop.stop_requested();) {
    if (ticker_ != nullptr && ticker_->has_queued() && rest_with_others(wakening.at)) {
      wakening = {.at = Clock::now()};
    }
    begin_turn(wakening);
    if (has_given_up()) {
      return;
    }
    if (const auto lag = publishes_ ? lag_.review(passed_.size() == 0, wakening.at) : std::nullopt) {
      ticker_->set_lag(*lag);
      wakening.is_roused = true;
    }
    const Time now = take_input(wakening, due);
    dates_.on_poll(now);
    due = machine_->poll(now);
    ++context_.metrics.turns;
    flush();
    real_time.pause(ticker_ != nullptr && ticker_->gives_way());
    // An order comes after the turn, so that a tick which is due does not wait for it.
    if (obey_order()) {
      wakening = {.at = Clock::now()};
      continue;
    }
    if (unfinished_) {
      // The kernel looks for an idle core only when a thread wakes.
      std::this_thread::sleep_for(1us);
    }
    is_dozing_ = ticker_ != nullptr && !unfinished_ && due - now <= timers::kFastDoze && ticker_->dozes();
    end_turn();
    wakening =
        receiver_.wait_until(due, Receiver::Queues().set(raw(Queue::kFast)).set(raw(Queue::kCanWait), !is_dozing_));
  }
}

Time FastThread::take_input(const Receiver::Wakening& wakening, Time due) {
  Time now = wakening.at;
  bool unfinished = false;
  // A thread that wakes late may have been stopped since it looked.
  if (!wakening.empty.test(raw(Queue::kFast)) || now - kMostReceiving > due) {
    unfinished = receive(Queue::kFast, now);
    now = Clock::now();
    // More has most likely come meanwhile.
    unfinished = unfinished || now - wakening.at > kMostReceiving;
  }
  // A turn that is only for a rise touches nothing else. Any other runs timers, which need all input first.
  if (ticker_ != nullptr && (now >= due || wakening.is_roused || !is_dozing_)) {
    unfinished = receive(Queue::kCanWait, now) || unfinished;
    now = Clock::now();
  }
  if (wakening.is_roused) {
    const std::size_t waiting = std::min(from_first_.size(), kMostFromFirst);
    now = Clock::now();
    if (from_first_.take(waiting, now,
                         [&](const Delivery& one) { deliver({one.from, one.bytes, one.segment}, now, now); })) {
      wake();
    }
    if (ticker_ != nullptr) {
      ticker_->stir();
    }
  }
  note_backlog(unfinished);
  return now;
}

void FastThread::note_backlog(bool unfinished) {
  // Once can be a single large batch.
  const bool backlogged = std::exchange(unfinished_, unfinished) && unfinished;
  if (std::exchange(context_.backlogged, backlogged) != backlogged) {
    std::ranges::for_each(shards_, [backlogged](Context& shard) { shard.backlogged = backlogged; });
  }
}

bool FastThread::receive(Queue queue, Time began) {
  Time& emptied = emptied_.at(raw(queue));
  bool wakes_first = false;
  bool has_more = true;
  Time looked = kLongAgo;
  const auto take = [&](const Delivery& delivery, Time now) {
    wakes_first = deliver(delivery, emptied, looked = now) || wakes_first;
    if (ticker_ != nullptr) {
      yield_after_rises(delivery.bytes);
    }
  };
  // Trains are then received one by one, each where the last that was passed on ends.
  const bool may_bring_pages = publishes_ && queue == Queue::kCanWait;
  while (has_more && looked < began + kMostReceiving) {
    const Time before = looked;
    has_more = receiver_.receive(queue, take, may_bring_pages ? passed_.room() : std::span<std::uint8_t>());
    looked = has_more && (!may_bring_pages || looked == before) ? Clock::now() : looked;
  }
  emptied = has_more ? emptied : began;
  if (wakes_first) {
    lag_.on_wake_up(looked);
    first_->wake();
  }
  return has_more;
}

bool FastThread::deliver(const Delivery& delivery, Time not_before, Time now) {
  if (!delivery.from) {
    context_.refuse_stranger(delivery.bytes, now);
    return false;
  }
  const NodeId from = *delivery.from;
  const auto give = [&](Bytes datagram) {
    machine_->receive(from, datagram, dates_.date(datagram, delivery.waited, not_before, now));
  };
  context_.waited = delivery.waited;
  Bytes passed;
  bool can_wait = true;
  delivery.for_each([&](Bytes datagram) {
    if (!handles(datagram)) {
      passed = datagram;
      can_wait = can_wait && is_page_before_head(datagram);
      return;
    }
    ++context_.metrics.datagrams_received;
    context_.metrics.bytes_received += datagram.size() + kNetworkOverhead;
    give(datagram);
  });
  if (passed.empty()) {
    return false;
  }
  if (publishes_ && can_wait) {
    // It does not read the page, but learns that the switch works.
    give(passed);
  }
  if (!passed_.push(delivery, now)) {
    ++context_.metrics.dropped_egress;
    lag_.on_overflow();
  }
  return !can_wait || !first_->is_dozing() || passed_.is_filling();
}

bool FastThread::take(NodeId from, Bytes datagram, Time now) {
  const bool has_room = from_first_.push({from, datagram, datagram.size()}, now);
  wake();
  return has_room;
}

/// Threads in real time never preempt their equals, so one long turn would take a core from all the others.
void FastThread::interrupt_turn() {
  const Time now = Clock::now();
  if (own_thread_ != std::this_thread::get_id() || now - dates_.latest() < context_.cluster.tuning.tick) {
    return;
  }
  ticker_->note_work(now);
  if (order_ == &update_status_) {
    obey_order();
  }
  std::this_thread::yield();
  rest_with_others(Clock::now());
}

bool FastThread::obey_order() {
  const std::function<void()>* const work = order_;
  if (work == nullptr) {
    return false;
  }
  try {
    (*work)();
  } catch (const std::exception&) {
    order_failure_ = std::current_exception();
  }
  order_ = nullptr;
  order_.notify_one();
  return true;
}

bool FastThread::is_callers_own() const {
  return own_thread_ == std::this_thread::get_id() || holder_ == std::this_thread::get_id();
}

void FastThread::begin_turn(Receiver::Wakening& wakening) {
  for (is_in_turn_ = true; stands_still_; is_in_turn_ = true) {
    end_turn();
    stands_still_.wait(true);
    wakening = {.at = Clock::now()};
  }
}

void FastThread::end_turn() {
  is_in_turn_ = false;
  if (stands_still_) {
    is_in_turn_.notify_one();
  }
}

void FastThread::run(const std::function<void()>& work) {
  if (is_callers_own()) {
    work();
    if (holder_ == std::this_thread::get_id()) {
      wake();
    }
    return;
  }
  const std::scoped_lock alone(callers_);
  give_order(work);
}

void FastThread::give_order(const std::function<void()>& work) {
  if (!thread_.joinable()) {
    work();
    return;
  }
  order_ = &work;
  wake();
  order_.wait(&work);
  if (order_failure_) {
    std::rethrow_exception(std::exchange(order_failure_, nullptr));
  }
}

void FastThread::exclusively(const std::function<void()>& work) {
  if (is_callers_own()) {
    work();
    return;
  }
  const std::scoped_lock alone(callers_);
  stands_still_ = true;
  is_in_turn_.wait(true);
  holder_ = std::this_thread::get_id();
  const absl::Cleanup release = [this] {
    holder_ = std::thread::id{};
    stands_still_ = false;
    stands_still_.notify_one();
  };
  work();
}

bool FastThread::leave_for_first(std::function<void()> task) {
  const bool has_room = for_first_.leave(std::move(task));
  first_->wake();
  return has_room;
}

void FastThread::change_contexts(const std::function<void(Context&)>& change) {
  change(context_);
  std::ranges::for_each(shards_, change);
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
    options.on_report = noting_shortfall(options.prompt ? deliver : on_first_thread(deliver));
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

RateCallback FastThread::on_first_thread(RateCallback callback) {
  return [this, shared = std::make_shared<RateCallback>(std::move(callback))](const RateReport& report, Time now) {
    if (!leave_for_first([shared, report] { (*shared)(report, Clock::now()); })) {
      ++context_.metrics.dropped_reports;
      report_dropped_ = now;
    }
  };
}

NodeStatus FastThread::status() {
  if (is_callers_own()) {
    return make_status();
  }
  const std::scoped_lock alone(callers_);
  give_order(update_status_);
  return status_;
}

NodeStatus FastThread::make_status() {
  const Time now = Clock::now();
  context_.metrics.dropped_receive = receiver_.overflows();
  NodeStatus status = machine_->status(now);
  if (now - report_dropped_ <= timers::kRecurrence) {
    status.weaken("reports_dropped",
                  "The application's observers are too slow, so reports of rates are dropped before they get them. "
                  "Keep their calls short, or take the reports on the fast thread.");
  }
  return status;
}

}  // namespace tallycast
