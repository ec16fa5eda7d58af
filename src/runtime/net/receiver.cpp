#include "runtime/net/receiver.hpp"

#include <poll.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <cstring>

namespace tallycast {
namespace {

constexpr Duration kLongestWait = std::chrono::milliseconds(500);
/// A socket has room for the rollups of this time, and for a backlog as well.
constexpr Duration kLongestDelayInSocket = std::chrono::milliseconds(20);

/// How long the socket's first train has lain there, if it has one.
std::optional<Duration> age_of_first(int socket) {
  alignas(cmsghdr) std::array<std::uint8_t, (2 * CMSG_SPACE(sizeof(int))) + CMSG_SPACE(sizeof(timespec))> control{};
  msghdr message{.msg_control = control.data(), .msg_controllen = control.size()};
  if (recvmsg(socket, &message, MSG_PEEK | MSG_DONTWAIT) < 0) {
    return std::nullopt;
  }
  timespec arrived{};
  for (cmsghdr* note = CMSG_FIRSTHDR(&message); note != nullptr; note = CMSG_NXTHDR(&message, note)) {
    if (note->cmsg_level == SOL_SOCKET && note->cmsg_type == SCM_TIMESTAMPNS) {
      std::memcpy(&arrived, CMSG_DATA(note), sizeof arrived);
    }
  }
  return std::chrono::system_clock::now().time_since_epoch() - std::chrono::seconds(arrived.tv_sec) -
         Duration(arrived.tv_nsec);
}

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

bool Receiver::receive_through(Interposer& between, Queue queue, absl::FunctionRef<void(const Delivery&, Time)> take,
                               std::span<std::uint8_t> room) {
  const Duration least = between.least_delay();
  const Time looked = Clock::now();
  // Trains that are received in place stay in the socket until they may be due, which spares two copies of each.
  const bool peeks = !room.empty() && least > Duration{} && least <= kLongestDelayInSocket;
  const std::optional<Duration> age = peeks ? age_of_first(socket_->fd(queue)) : least;
  const bool reads = age >= least;
  const std::span<const Delivery> deliveries = reads ? inbox_.receive(queue, room) : std::span<const Delivery>();
  const bool has_more = reads && inbox_.was_full();
  const Time now = Clock::now();
  const Time first_due = reads || !age ? kNever : now + least - std::max(*age, Duration{});
  if (!has_more) {
    nothing_due_until_.at(raw(queue)) = first_due != kNever ? first_due : looked + least;
  }
  for (const Delivery& delivery : deliveries) {
    if (!between.impairs_receiving() || !delivery.from || delivery.bytes.empty()) {
      take(delivery, now);
    } else if (const std::optional<Delivery> due = between.take(delivery, now, raw(queue))) {
      take(*due, now);
    }
  }
  delayed_until_.at(raw(queue)) =
      std::min(first_due, between.release(now, [&](const Delivery& due) { take(due, now); }, raw(queue)));
  return has_more;
}

Receiver::Wakening Receiver::wait(Time deadline, Queues watched, int wake) const {
  std::array<pollfd, kQueues + 1> polled{};
  for (std::size_t queue = 0; queue < kQueues; ++queue) {
    deadline = std::min(deadline, watched[queue] ? delayed_until_.at(queue).load() : kNever);
  }
  for (std::size_t queue = 0; queue < kQueues; ++queue) {
    const bool may_wake = watched[queue] && deadline > nothing_due_until_.at(queue).load();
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
