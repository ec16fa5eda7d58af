#include "runtime/loop.hpp"

#include <poll.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <utility>

#include "protocol/control/proposer.hpp"
#include "protocol/fast/timers.hpp"
#include "runtime/thread.hpp"

namespace tallycast {
namespace {

using namespace std::chrono_literals;

/// Input that never lets up must not starve the timers, or a reader who waits for the lock. A meter starts its tracks
/// between turns, so the fast lane's are shorter.
constexpr Duration kMostReceiving = 6ms;
constexpr Duration kMostReceivingFast = 1ms;
constexpr Duration kStaleLook = 1ms;
constexpr Duration kFreshLook = 100us;
/// It adds to the age of a replica's own totals, and to the time that they take to converge.
constexpr Duration kLongestNap = 40ms;
constexpr Duration kShortestNap = 20ms;
/// A stand-in comes once a tick, and ends a nap unless the next would be no later for that than this.
constexpr Duration kNapSlack = 5ms;
/// When a sender hurries.
constexpr std::size_t kMostRollupBytesInMicrosecond = 100;

timespec time_until(Time deadline) {
  const Time now = Clock::now();
  return {0, (std::clamp(deadline, now, now + 500ms) - now).count()};
}

}  // namespace

Loop::Loop(Socket& socket, Queue queue, Work& work)
    : socket_(&socket),
      queue_(queue),
      nap_(std::min<Duration>(kLongestNap, 1us * (socket.buffer_bytes(SO_RCVBUF) / kMostRollupBytesInMicrosecond))),
      work_(&work),
      wake_(checked(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "cannot make an eventfd")),
      inbox_(socket, is_fast() ? Touch::kLater : Touch::kNow),
      outbox_(socket, queue) {}

void Loop::start(Urgency urgency) {
  if (!thread_.joinable()) {
    // An unknown MTU is taken for the usual one.
    if (const std::size_t mtu = socket_->route_mtu(); mtu != SIZE_MAX) {
      for (Context& context : work_->contexts()) {
        context.route_bytes = static_cast<std::uint16_t>(std::min<std::size_t>(mtu - kNetworkOverhead, UINT16_MAX));
      }
    }
    thread_ = start_thread([this, urgency](const std::stop_token& stop) {
      if (!prefer_this_thread(urgency)) {
        const auto held = lock();
        metrics().real_time_refused = 1;
      }
      own_thread_ = std::this_thread::get_id();
      run(stop);
    });
  }
}

void Loop::halt() {
  if (thread_.joinable()) {
    thread_.request_stop();
    wake();
    thread_.join();
    own_thread_ = std::thread::id{};
  }
}

void Loop::wake() const { eventfd_write(wake_.fd(), 1); }

void Loop::run(const std::stop_token& stop) {
  Machine& machine = work_->machine();
  while (!stop.stop_requested()) {
    auto held = lock();
    if (work_->is_frozen()) {
      work_->before_poll();
      flush();
      held.unlock();
      wait_until(kNever, {});
      continue;
    }
    receive();
    work_->before_poll();
    const Time now = polled_ = latest_ = Clock::now();
    const Time delayed = release_delayed(now);
    const Time due = machine.poll(now);
    ++metrics().turns;
    // An Impairer would add the wait to a Welcome's round trip.
    const bool dozing =
        work_->dozes() && (!is_fast() || (due - now <= timers::kFastDoze && !socket_->impairer().impairs_receiving()));
    flush();
    const Wakers watched = wakers(dozing);
    // While there is a stand-in, it keeps the time of the naps. If it stalls, that is seen after the longest wait.
    const bool naps = !is_fast() && nap_ >= kShortestNap && socket_->fd(Queue::kReplies) >= 0 &&
                      std::max(now - stood_in_, tick()) > nap_;
    const bool unfinished = unfinished_;
    held.unlock();
    if (unfinished) {
      // The kernel looks for an idle core when a thread wakes. One that never sleeps can stay on a busy core for
      // seconds.
      std::this_thread::sleep_for(1us);
    } else if (due <= now + kAtLeisure) {
      // A batch of merging would otherwise hold up every node that waits for this core.
      std::this_thread::yield();
    }
    wait_until(std::min({due, delayed, naps ? now + nap_ : kNever}), watched);
  }
}

Time Loop::release_delayed(Time now) {
  return socket_->impairer().release(now, [&](const Delivery& delivery) { deliver(delivery, now); }, is_fast() ? 1 : 0);
}

Loop::Wakers Loop::wakers(bool dozing) const {
  Wakers wakers;
  wakers.set(raw(queue_)).set(raw(can_wait_queue()), !dozing);
  if (!is_fast()) {
    wakers.set(raw(Queue::kReplies),
               !has_listener_ && (!dozing || awaited_replies_ > 0 || socket_->impairer().impairs_receiving()));
  }
  return wakers;
}

void Loop::wait_until(Time deadline, Wakers wakers) {
  std::array<pollfd, kQueues + 1> watched{{{wake_.fd(), POLLIN, 0}}};
  std::size_t count = 1;
  for (std::size_t queue = 0; queue < kQueues; ++queue) {
    if (const int fd = socket_->fd(static_cast<Queue>(queue)); fd >= 0 && wakers.test(queue)) {
      watched.at(count++) = {fd, POLLIN, 0};
    }
  }
  const timespec timeout = time_until(deadline);
  empty_ = ppoll(watched.data(), count, &timeout, nullptr) >= 0 ? wakers : Wakers{};
  looked_ = Clock::now();
  for (std::size_t queue = 0; queue < kQueues; ++queue) {
    const auto* const found = std::ranges::find(watched, socket_->fd(static_cast<Queue>(queue)), &pollfd::fd);
    empty_[queue] = empty_[queue] && found != watched.end() && found->revents == 0;
  }
  if (eventfd_t wakes = 0; watched[0].revents != 0) {
    eventfd_read(wake_.fd(), &wakes);
  }
}

void Loop::stand_in(const std::function<void(Time)>& work) {
  const std::unique_lock held(mutex_, std::try_to_lock);
  const bool has_rollups = socket_->fd(Queue::kReplies) >= 0;
  if (!held || own_thread_ == std::thread::id{} || socket_->fd(Queue::kCanWait) < 0 || unfinished_ ||
      (has_rollups && nap_ < kShortestNap) || socket_->impairer().impairs_receiving() || !work_->takes_stand_in()) {
    return;
  }
  receive_as_guest(Queue::kCanWait);
  if (unfinished_) {
    return;
  }
  work(stood_in_ = latest_ = Clock::now());
  flush();
  const bool ends_nap = has_rollups && stood_in_ + tick() - polled_ > nap_ + kNapSlack;
  if (!work_->dozes() || (ends_nap && !take_turn_as_guest())) {
    wake();
  }
}

bool Loop::take_turn_as_guest() {
  if (!work_->polls_lightly()) {
    return false;
  }
  if (!has_listener_ && awaited_replies_ == 0) {
    receive_as_guest(Queue::kReplies);
  }
  if (unfinished_ || !strays_.empty() || !work_->polls_lightly()) {
    return false;
  }
  const Time due = work_->machine().poll(polled_ = latest_ = Clock::now());
  flush();
  return due == kNever && work_->dozes();
}

void Loop::listen(std::unique_lock<std::recursive_mutex>& held, const std::function<bool()>& is_done, Time until) {
  if (socket_->impairer().impairs_receiving() || std::exchange(has_listener_, true)) {
    return;
  }
  while (!is_done() && Clock::now() < until) {
    held.unlock();
    pollfd watched{socket_->fd(Queue::kReplies), POLLIN, 0};
    const timespec timeout = time_until(until);
    ppoll(&watched, 1, &timeout, nullptr);
    held.lock();
    if (socket_->impairer().impairs_receiving()) {
      break;
    }
    receive_as_guest(Queue::kReplies);
    flush();
  }
  has_listener_ = false;
  if (awaited_replies_ > 0) {
    wake();
  }
}

void Loop::await_reply(std::unique_lock<std::recursive_mutex>& held, const std::function<bool(Time)>& wait,
                       Time overdue) {
  ++awaited_replies_;
  const bool is_watched = has_listener_ || socket_->impairer().impairs_receiving();
  held.unlock();
  // The thread is woken for the read's timer only if that is needed.
  if (!is_watched || !wait(overdue)) {
    wake();
    wait(kNever);
  }
  --awaited_replies_;
}

void Loop::receive_as_guest(Queue queue) {
  const std::span<const Delivery> deliveries = inbox_.receive(queue);
  const Time now = Clock::now();
  for (const Delivery& delivery : deliveries) {
    const Time came = arrival_of(delivery, queue, now);
    delivery.for_each([&](Bytes datagram) {
      if (!delivery.from) {
        ++metrics().dropped_foreign;
      } else if (datagram.size() >= kHeaderBytes && queue_of(Frame(datagram).kind()) == queue) {
        deliver({delivery.from, datagram, datagram.size()}, came);
      } else {
        strays_.emplace_back(*delivery.from, Buffer(datagram.begin(), datagram.end()));
      }
    });
  }
  unfinished_ = unfinished_ || (queue != Queue::kReplies && deliveries.size() == Inbox::kBatch);
  if (!strays_.empty()) {
    wake();
  }
}

Time Loop::arrival_of(const Delivery& delivery, Queue queue, Time now) {
  if (is_fast()) {
    // A flag is not dated back, but a round trip ends when its answer came.
    const bool is_welcome = delivery.bytes.size() >= kHeaderBytes &&
                            Frame(delivery.bytes).kind() == Kind::kFastWelcome &&
                            delivery.bytes.size() == delivery.segment;
    return is_welcome ? std::max(latest_, now - delivery.waited) : now;
  }
  // The wait is measured on the wall clock, which may step. No proof rests on when these kinds came.
  const bool has_waited = queue == Queue::kCanWait;
  if (queue == Queue::kReplies) {
    // The latest time stays, since what can wait may have come before.
    return now;
  }
  return latest_ = has_waited ? std::max(latest_, now - delivery.waited) : now;
}

bool Loop::receive() {
  Time limit = kNever;
  bool unfinished = false;
  // What has waited comes first, so that the machine's time never runs backwards.
  for (const Queue queue : {can_wait_queue(), Queue::kReplies, queue_}) {
    const bool is_own = is_fast() == (queue == Queue::kFast || queue == Queue::kFastCanWait);
    const bool is_empty = empty_.test(raw(queue)) && Clock::now() - looked_ < kFreshLook;
    if (is_own && !is_empty && socket_->fd(queue) >= 0 && (queue != Queue::kReplies || !has_listener_)) {
      unfinished = receive(queue, limit) || unfinished;
    }
  }
  for (const auto& [from, datagram] : std::exchange(strays_, {})) {
    deliver({from, datagram, datagram.size()}, Clock::now());
  }
  end_receiving(unfinished);
  return unfinished;
}

void Loop::end_receiving(bool unfinished) {
  // Once can be a single large batch.
  const bool backlogged = std::exchange(unfinished_, unfinished) && unfinished;
  for (Context& context : work_->contexts()) {
    context.backlogged = backlogged;
  }
  metrics().dropped_receive = inbox_.overflows();
}

bool Loop::receive(Queue queue, Time& limit) {
  Impairer& impairer = socket_->impairer();
  while (true) {
    const std::span<const Delivery> deliveries = inbox_.receive(queue);
    const Time now = Clock::now();
    for (const Delivery& delivery : deliveries) {
      if (!delivery.from) {
        work_->contexts().front().refuse_stranger(delivery.bytes, now);
      } else if (delivery.bytes.empty()) {
        ++metrics().dropped_malformed;
      } else if (impairer.impairs_receiving()) {
        impairer.take(delivery, now, is_fast() ? 1 : 0);
      } else {
        deliver(delivery, arrival_of(delivery, queue, now));
      }
    }
    limit = std::min(limit, now + (is_fast() ? kMostReceivingFast : kMostReceiving));
    // An answer that came in the meantime must be seen before its timer is, or a busy node would only add to its load.
    const Time done = Clock::now();
    const bool more = deliveries.size() == Inbox::kBatch || done - now > kStaleLook;
    if (!more || done >= limit) {
      return more && !deliveries.empty();
    }
  }
}

void Loop::deliver(const Delivery& delivery, Time now) {
  Machine& target = work_->machine();
  Metrics& counts = metrics();
  const NodeId from = delivery.from.value_or(NodeId{});
  work_->contexts().front().waited = delivery.waited;
  target.anticipate(delivery.bytes, delivery.segment);
  delivery.for_each([&](Bytes datagram) {
    ++counts.datagrams_received;
    counts.received_rollups += datagram.size() >= kHeaderBytes && Frame(datagram).kind() == Kind::kRollup ? 1 : 0;
    counts.bytes_received += datagram.size() + kNetworkOverhead;
    if (Frame::is_for_fast_lane(datagram) == is_fast() && !is_for_proposer(datagram) && !Proposer::overhears(datagram))
        [[likely]] {
      target.receive(from, datagram, now);
    } else {
      work_->pass_on(from, datagram);
    }
  });
}

}  // namespace tallycast
