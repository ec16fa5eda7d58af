#include "runtime/loop.hpp"

#include <poll.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <utility>

namespace tallycast {
namespace {

using namespace std::chrono_literals;

/// Input that never lets up must not starve the timers, or a reader who waits for the lock. A meter starts its tracks
/// between turns, so the fast lane's are shorter.
constexpr Duration kMostReceiving = 6ms;
constexpr Duration kMostReceivingFast = 1ms;
constexpr Duration kStaleLook = 1ms;

}  // namespace

Loop::Loop(Socket& socket, Queue queue, std::optional<unsigned> egress_threads, Work& work)
    : socket_(&socket),
      queue_(queue),
      can_wait_fd_(is_fast() ? -1 : socket.fd(Queue::kCanWait)),
      work_(&work),
      wake_(checked(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "cannot make an eventfd")),
      inbox_(socket, is_fast() ? Touch::kLater : Touch::kNow),
      outbox_(socket, queue),
      egress_threads_(egress_threads) {}

void Loop::start(Urgency urgency) {
  if (!thread_.joinable()) {
    if (egress_threads_) {
      egress_.emplace(*socket_, *egress_threads_, queue_, urgency);
    }
    thread_ = std::jthread([this, urgency](const std::stop_token& stop) {
      prefer_this_thread(urgency);
      run(stop);
    });
  }
}

void Loop::halt() {
  if (thread_.joinable()) {
    thread_.request_stop();
    wake();
    thread_.join();
  }
}

void Loop::wake() const { eventfd_write(wake_.fd(), 1); }

void Loop::run(const std::stop_token& stop) {
  own_thread_ = std::this_thread::get_id();
  Machine& machine = work_->machine();
  const Duration rest = machine.rest();
  std::size_t refused = 0;
  while (!stop.stop_requested()) {
    auto held = lock();
    receive();
    work_->before_poll();
    const Time now = latest_ = Clock::now();
    const Time delayed =
        socket_->impairer().release(now, [&](const Delivery& delivery) { deliver(delivery, now); }, is_fast() ? 1 : 0);
    const Time due = machine.poll(now);
    ++metrics().turns;
    metrics().dropped_send += std::exchange(refused, 0);
    const bool dozing = work_->dozes();
    // Only this thread fills the fast lane's outbox, so it sends without the lock.
    if (is_fast()) {
      held.unlock();
    }
    if (egress_) {
      egress_->start();
    }
    refused = outbox_.flush();
    held = {};
    if (rest > Duration{}) {
      std::this_thread::sleep_for(now + rest - Clock::now());
      egress_.value().keep_pace();
    } else if (unfinished_) {
      // The kernel looks for an idle core when a thread wakes. One that never sleeps can stay on a busy core for
      // seconds.
      std::this_thread::sleep_for(1us);
    } else if (due <= now + kAtLeisure) {
      // A batch of merging would otherwise hold up every node that waits for this core.
      std::this_thread::yield();
    }
    wait_until(std::min(due, delayed), dozing);
  }
}

void Loop::wait_until(Time deadline, bool dozing) const {
  const Time now = Clock::now();
  const Duration wait = std::clamp(deadline, now, now + 500ms) - now;
  const timespec timeout{0, wait.count()};
  std::array<pollfd, 3> watched{
      {{socket_->fd(queue_), POLLIN, 0}, {wake_.fd(), POLLIN, 0}, {dozing ? -1 : can_wait_fd_, POLLIN, 0}}};
  ppoll(watched.data(), watched.size(), &timeout, nullptr);
  if (eventfd_t count = 0; watched[1].revents != 0) {
    eventfd_read(wake_.fd(), &count);
  }
}

void Loop::receive() {
  Time limit = kNever;
  // What has waited comes first, so that the machine's time never runs backwards.
  const bool left_waiting = can_wait_fd_ >= 0 && receive(Queue::kCanWait, limit);
  const bool unfinished = receive(queue_, limit) || left_waiting;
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
        // The wait is measured on the wall clock, which may step. No proof rests on when these kinds came.
        deliver(delivery, latest_ = queue == Queue::kCanWait ? std::max(latest_, now - delivery.waited) : now);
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
  target.anticipate(delivery.bytes, delivery.segment);
  delivery.for_each([&](Bytes datagram) {
    ++counts.datagrams_received;
    counts.bytes_received += datagram.size() + kNetworkOverhead;
    if (Frame::is_for_fast_lane(datagram) == is_fast()) [[likely]] {
      target.receive(from, datagram, now);
    } else {
      work_->pass_on(from, datagram);
    }
  });
}

}  // namespace tallycast
