#include "runtime/threads/loop.hpp"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <utility>

#include "protocol/base/prefetch.hpp"
#include "protocol/control/proposer.hpp"
#include "runtime/os/real_time_heap.hpp"
#include "runtime/os/thread.hpp"
#include "runtime/threads/fast_thread.hpp"

namespace tallycast {
namespace {

using namespace std::chrono_literals;

/// Input that never lets up must not starve the timers, or a reader who waits for the lock.
constexpr Duration kMostLoopReceiving = 6ms;
/// Callers who keep coming must not starve the timers either.
constexpr Duration kMostGivingWay = 20ms;
/// A reader leaves a longer backlog to the thread.
constexpr Duration kMostStandingIn = 2ms;
/// Beyond those of take_pages(). It is about the pages of one nap.
constexpr std::size_t kMostTrainsInTurn = 32;
constexpr unsigned kFewSmallTrains = 4;
constexpr Duration kStaleLook = 1ms;
constexpr Duration kBetweenLooksAtRead = 100ms;
constexpr Duration kFreshLook = 100us;

}  // namespace

void tell_route(const Socket& socket, Context& context) {
  context.route_bytes = [&socket] { return socket.route_bytes(); };
}

Loop::Loop(Socket& socket, Work& work)
    : socket_(&socket), work_(&work), outbox_(socket), receiver_(socket, Touch::kNow) {}

void Loop::start(Urgency urgency) {
  if (!thread_.joinable()) {
    std::ranges::for_each(work_->contexts(), [this](Context& context) { tell_route(*socket_, context); });
    machine_ = &work_->machine();
    counts_ = &metrics();
    const auto work = [this, urgency](const std::stop_token& stop) {
      if (!prefer_this_thread(urgency)) {
        const auto held = lock();
        metrics().real_time_refused = 1;
      }
      std::optional<real_time_heap::Membership> heap;
      if (urgency <= Urgency::kRealTime) {
        heap.emplace();
      }
      if (fast_ != nullptr && fast_->publishes()) {
        let_short_work_pass();
      }
      run(stop);
    };
    thread_ = start_thread(work, "tc-first");
  }
}

void Loop::halt() {
  if (thread_.joinable()) {
    thread_.request_stop();
    wake();
    thread_.join();
  }
}

std::unique_lock<std::mutex> Loop::lock() const {
  if (inside_.load(std::memory_order_relaxed) == std::this_thread::get_id()) {
    return {};
  }
  std::unique_lock held(mutex_, std::defer_lock);
  acquire(held);
  return held;
}

void Loop::acquire(std::unique_lock<std::mutex>& held) const {
  if (!held.try_lock()) {
    ++queued_;
    held.lock();
    ++admitted_;
    admitted_.notify_all();
  }
}

void Loop::give_way(std::unique_lock<std::mutex>& held) const {
  if (const unsigned admitted = admitted_; admitted != queued_ && held.owns_lock()) {
    held.unlock();
    admitted_.wait(admitted);
    acquire(held);
  }
}

void Loop::call_out(const std::function<void()>& work) {
  const auto held = lock();
  call_inside(work);
}

void Loop::call_inside(const std::function<void()>& work) {
  const absl::Cleanup restore = [this, before = inside_.exchange(std::this_thread::get_id())] { inside_ = before; };
  work();
}

bool Loop::merges() const {
  return fast_ != nullptr && !fast_->publishes() && role_of(work_->contexts().front().self) == Role::kReplica;
}

bool Loop::stand_in() {
  if (is_receiving()) {
    return false;
  }
  Time due = kLongAgo;
  call_inside([&] {
    has_memory_for([&] {
      Time limit = Clock::now() + kMostStandingIn;
      if (!receive(Queue::kUrgent, limit)) {
        due = machine_->poll(latest_ = Clock::now());
      }
    });
  });
  flush();
  if (due < due_ || !machine_->dozes()) {
    wake();
  }
  return true;
}

Time Loop::take_turn(std::unique_lock<std::mutex>& held) {
  if (work_->is_frozen()) {
    work_->before_poll();
    return kNever;
  }
  {
    receiving_ = merges() ? &held : nullptr;
    const absl::Cleanup end = [this] { receiving_ = nullptr; };
    receive();
  }
  const Time received = work_->naps() ? Clock::now() : kNever;
  work_->before_poll();
  // It has lost its core, so the answers that its timers wait for may have come.
  if (received != kNever && Clock::now() - received > kStaleLook) {
    end_receiving(true);
  }
  ++metrics().turns;
  return machine_->poll(latest_ = Clock::now());
}

void Loop::run(const std::stop_token& stop) {
  while (!stop.stop_requested()) {
    auto held = lock();
    if (fast_ != nullptr && fast_->publishes()) {
      take_pages(held);
    }
    inside_.store(std::this_thread::get_id(), std::memory_order_relaxed);
    Time due = kLongAgo;
    has_memory_for([&] { due = take_turn(held); });
    inside_.store({}, std::memory_order_relaxed);
    flush();
    is_dozing_.store(machine_->dozes(), std::memory_order_relaxed);
    Wakers wakers;
    if (!work_->is_frozen()) {
      wakers.set(raw(Queue::kUrgent), unfinished_ || !work_->naps());
      wakers.set(raw(Queue::kReplies), !listened_until_ && (!is_dozing() || awaited_reads_ > 0));
    }
    const bool unfinished = unfinished_;
    const bool is_at_leisure = due <= latest_ + kAtLeisure;
    due_ = due;
    if (unfinished || is_at_leisure) {
      give_way(held);
    }
    held.unlock();
    if (unfinished) {
      // The kernel looks for an idle core when a thread wakes. One that never sleeps can stay on a busy core for
      // seconds.
      std::this_thread::sleep_for(1us);
    } else if (is_at_leisure) {
      // A batch of merging would otherwise hold up every node that waits for this core.
      std::this_thread::yield();
    }
    wait_until(due, wakers);
  }
}

void Loop::listen(std::unique_lock<std::mutex>& held, const Awaited& read, Time until) {
  // A network card may join other kinds to a reply, and those could call an observer.
  const auto take = [this](const Delivery& delivery, Time now) {
    delivery.for_each([&](Bytes datagram) {
      if (!delivery.from) {
        ++metrics().dropped_foreign;
      } else if (datagram.size() >= kHeaderBytes && Frame(datagram).kind() == Kind::kReply) {
        deliver({delivery.from, datagram, datagram.size(), delivery.waited}, now);
      } else {
        strays_.emplace_back(*delivery.from, Buffer(datagram.begin(), datagram.end()));
      }
    });
  };
  listened_until_ = until;
  for (bool goes_on = true; goes_on; goes_on = !read.is_finished_ && Clock::now() < until) {
    held.unlock();
    receiver_.wait_for(Queue::kReplies, until);
    acquire(held);
    receiver_.receive(Queue::kReplies, take);
    flush();
  }
  listened_until_.reset();
  if (awaited_reads_ > 0 || !strays_.empty() || !machine_->dozes()) {
    wake();
  }
}

void Loop::await(std::unique_lock<std::mutex>& held, Awaited& read, Time overdue) {
  const auto is_finished = [&read] { return read.is_finished_; };
  has_memory_for([&] {
    flush();
    if (!listened_until_ && !is_finished()) {
      listen(held, read, overdue);
    }
  });
  ++awaited_reads_;
  // A turn that runs out of memory may lose the read.
  while (!read.finished_.wait_until(held, overdue, is_finished) && !work_->lacks_memory()) {
    wake();
    overdue = Clock::now() + kBetweenLooksAtRead;
  }
  --awaited_reads_;
}

/// On a full host, this thread loses its core many times in the millisecond that a nap's pages take.
void Loop::take_pages(std::unique_lock<std::mutex>& held) {
  for (const Time end = Clock::now() + kMostGivingWay;
       fast_->passed().size() > 0 && !work_->is_frozen() && Clock::now() < end;) {
    inside_.store(std::this_thread::get_id(), std::memory_order_relaxed);
    has_memory_for([this] { take_passed(1); });
    inside_.store({}, std::memory_order_relaxed);
    give_way(held);
  }
}

void Loop::take_passed(std::size_t trains) {
  const Time now = Clock::now();
  fast_->passed().take(trains, now, [&](const Delivery& delivery) {
    // The wait is measured on the wall clock, which may step. No proof rests on when a page came.
    latest_ = std::max(latest_, now - delivery.waited);
    Bytes ahead = delivery.bytes;
    delivery.for_each([&](Bytes datagram) {
      // The train has left the caches since it came.
      ahead = ahead.subspan(datagram.size());
      prefetch_all(ahead.first(std::min(ahead.size(), delivery.segment)));
      if (!fast_->handles(datagram)) {
        deliver(delivery.from.value_or(NodeId{}), datagram, latest_);
      }
    });
  });
}

/// A thread that is short of time adopts each rollup before it takes the next, which would need fresh memory.
bool Loop::take_what_was_passed() {
  const Time began = Clock::now();
  const std::size_t passed = fast_->passed().size();
  const std::size_t taken = fast_->publishes() ? std::min(passed, kMostTrainsInTurn) : passed;
  take_passed(taken);
  return fast_->publishes() &&
         (taken < passed || (fast_->passed().size() > 0 && Clock::now() - began > kMostGivingWay));
}

bool Loop::receive() {
  // What has waited comes first, so that the machine's time never runs backwards.
  const bool has_left_pages = fast_ != nullptr && fast_->passed().size() > 0 && take_what_was_passed();
  // A reader that gets no core must not have its read given up while the reply lies in the socket.
  const bool leaves_replies = listened_until_ && Clock::now() < *listened_until_;
  Time limit = kNever;
  bool unfinished = false;
  for (const Queue queue : {Queue::kReplies, Queue::kUrgent}) {
    const bool is_empty = wakening_.empty.test(raw(queue)) && Clock::now() - wakening_.at < kFreshLook;
    if (!is_empty && socket_->fd(queue) >= 0 && (queue != Queue::kReplies || !leaves_replies)) {
      unfinished = receive(queue, limit) || unfinished;
    }
  }
  for (const auto& [from, datagram] : std::exchange(strays_, {})) {
    deliver({from, datagram, datagram.size()}, Clock::now());
  }
  end_receiving(unfinished);
  if (has_left_pages) {
    std::ranges::for_each(work_->contexts(), [](Context& context) { context.backlogged = true; });
    wake();
  }
  return unfinished;
}

void Loop::end_receiving(bool unfinished) {
  // Once can be a single large batch. But one that merges and has lost its core may have any answer in its socket.
  const bool backlogged = (std::exchange(unfinished_, unfinished) || merges()) && unfinished;
  for (Context& context : work_->contexts()) {
    context.backlogged = backlogged;
  }
  metrics().dropped_receive = receiver_.overflows();
}

bool Loop::receive(Queue queue, Time& limit) {
  while (true) {
    Time began = kNever;
    const auto take = [&, is_late = merges()](const Delivery& delivery, Time now) {
      began = now;
      is_late ? deliver_late(delivery, now) : deliver(delivery, now);
    };
    const bool is_full = receiver_.receive(
        queue, take, small_trains_ < kFewSmallTrains && one_train_ ? one_train_->all() : std::span<std::uint8_t>());
    if (began == kNever && !is_full) {
      return false;
    }
    const Time done = Clock::now();
    began = std::min(began, done);
    limit = std::min(limit, began + kMostLoopReceiving);
    // An answer that came in the meantime must be seen before its timer is, or a busy node would only add to its load.
    const bool more = is_full || done - began > kStaleLook;
    if (!more || done >= limit) {
      return more;
    }
  }
}

void Loop::deliver_late(const Delivery& delivery, Time now) {
  // A nap must not pass for a delay on the path, or hide how long a switch has been silent. The wait is measured on
  // the wall clock, which may step, but a date that is too early only makes answers older.
  latest_ = std::max(latest_, now - delivery.waited);
  deliver(delivery, latest_);
  small_trains_ = delivery.bytes.size() < Inbox::kLargestTrain / 4 ? small_trains_ + 1 : 0;
  if (small_trains_ == 0 && !one_train_) {
    one_train_.emplace(Inbox::kLargestTrain, Touch::kNow);
  }
  if (is_receiving() && admitted_ != queued_) {
    inside_.store({}, std::memory_order_relaxed);
    give_way(*receiving_);
    inside_.store(std::this_thread::get_id(), std::memory_order_relaxed);
  }
}

void Loop::deliver(const Delivery& delivery, Time now) {
  Context& context = work_->contexts().front();
  if (!delivery.from) {
    const std::optional<NodeId> signer = context.refuse_stranger(delivery.bytes, now);
    // Only a replica that has a life, and whose saving has stopped, may have a successor to hear of.
    if (signer && Frame(delivery.bytes).kind() == Kind::kSummed) {
      work_->on_stranger(*signer, *delivery.source, now);
    }
    return;
  }
  if (delivery.bytes.empty()) {
    ++context.metrics.dropped_malformed;
    return;
  }
  for (Context& shard : work_->contexts()) {
    shard.waited = delivery.waited;
  }
  machine_->anticipate(delivery.bytes, delivery.segment);
  Bytes ahead = delivery.bytes;
  delivery.for_each([&, from = *delivery.from](Bytes datagram) {
    // The kernel copies a large train past the caches.
    ahead = ahead.subspan(datagram.size());
    prefetch_all(ahead.first(std::min({ahead.size(), delivery.segment, kMaxDatagram})));
    deliver(from, datagram, now);
  });
}

void Loop::deliver(NodeId from, Bytes datagram, Time now) {
  const bool is_proposers = is_for_proposer(datagram);
  if (is_proposers || Proposer::overhears(datagram)) [[unlikely]] {
    work_->tell_proposer(from, datagram);
  }
  if (fast_ != nullptr && fast_->handles(datagram)) {
    metrics().dropped_egress += fast_->take(from, datagram, now) ? 0 : 1;
    return;
  }
  Metrics& counts = *counts_;
  ++counts.datagrams_received;
  counts.received_rollups += datagram.size() >= kHeaderBytes && Frame(datagram).kind() == Kind::kRollup ? 1 : 0;
  counts.bytes_received += datagram.size() + kNetworkOverhead;
  if (!is_proposers) {
    machine_->receive(from, datagram, now);
  }
}

}  // namespace tallycast
