#include "runtime/net/receiver.hpp"

#include <poll.h>
#include <sys/eventfd.h>

#include <algorithm>

namespace tallycast {
namespace {

constexpr Duration kLongestWait = std::chrono::milliseconds(500);

}  // namespace

Receiver::Receiver(const Socket& socket, Touch touch)
    : socket_(&socket),
      wake_(checked(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "cannot make an eventfd")),
      inbox_(socket, touch) {
  for (std::atomic<Time>& until : delayed_until_) {
    until = kNever;
  }
  for (std::atomic<Time>& until : nothing_due_until_) {
    until = kLongAgo;
  }
}

void Receiver::wake() const { eventfd_write(wake_.fd(), 1); }

Receiver::Wakening Receiver::wait(Time deadline, Queues watched, int wake) const {
  std::array<pollfd, kQueues + 1> polled{};
  for (std::size_t queue = 0; queue < kQueues; ++queue) {
    deadline = std::min(deadline, watched[queue] ? delayed_until_.at(queue).load() : kNever);
  }
  for (std::size_t queue = 0; queue < kQueues; ++queue) {
    const bool may_wake = watched[queue] && deadline >= nothing_due_until_.at(queue).load();
    polled.at(queue) = {may_wake ? socket_->fd(static_cast<Queue>(queue)) : -1, POLLIN, 0};
    watched[queue] = may_wake;
  }
  polled.back() = {wake, POLLIN, 0};
  const Time now = Clock::now();
  const timespec timeout{0, (std::clamp(deadline, now, now + kLongestWait) - now).count()};
  const bool has_looked = ppoll(polled.data(), polled.size(), &timeout, nullptr) >= 0;
  Wakening wakening{.is_roused = polled.back().revents != 0, .at = Clock::now()};
  for (std::size_t queue = 0; queue < kQueues; ++queue) {
    wakening.empty[queue] =
        has_looked && watched[queue] && polled.at(queue).revents == 0 && delayed_until_.at(queue).load() > wakening.at;
  }
  if (eventfd_t wakes = 0; wakening.is_roused) {
    eventfd_read(wake, &wakes);
  }
  return wakening;
}

}  // namespace tallycast
