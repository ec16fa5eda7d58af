#include "runtime/net/port_probe.hpp"

#include <poll.h>
#include <sys/socket.h>

#include <cerrno>
#include <tuple>

namespace tallycast {

PortProbe::PortProbe(const sockaddr_in& to, int type, in_addr source)
    : socket_(::socket(AF_INET, type | SOCK_CLOEXEC | SOCK_NONBLOCK, 0)), type_(type) {
  const sockaddr_in own{.sin_family = AF_INET, .sin_addr = source};
  if (socket_.fd() >= 0 && source.s_addr != INADDR_ANY) {
    std::ignore = ::bind(socket_.fd(), reinterpret_cast<const sockaddr*>(&own), sizeof own);
  }
  if (socket_.fd() < 0 ||
      (::connect(socket_.fd(), reinterpret_cast<const sockaddr*>(&to), sizeof to) != 0 && errno != EINPROGRESS) ||
      (type == SOCK_DGRAM && ::send(socket_.fd(), "", 0, 0) != 0)) {
    error_ = errno;
  }
}

int PortProbe::outcome(std::chrono::milliseconds wait) const {
  if (error_ != 0) {
    return error_;
  }
  pollfd answer{.fd = socket_.fd(), .events = static_cast<short>(type_ == SOCK_STREAM ? POLLOUT : 0)};
  int error = ETIMEDOUT;
  if (socklen_t size = sizeof error; ::poll(&answer, 1, static_cast<int>(wait.count())) == 1) {
    ::getsockopt(socket_.fd(), SOL_SOCKET, SO_ERROR, &error, &size);
  }
  return error;
}

}  // namespace tallycast
