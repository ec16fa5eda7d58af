#include "link.hpp"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cstring>
#include <utility>

namespace tallycast::peers {
namespace {

using namespace std::chrono_literals;

constexpr std::string_view kLineEnd = "\r\n";
/// The kernel's own tuning starts small, and a window that closes during a rest stalls the server's writes.
constexpr int kSocketBytes = 4 << 20;
/// As much as NATS's own client holds for a server that is away.
constexpr std::size_t kMostOutgoing = std::size_t{8} << 20U;
constexpr Duration kRetry = 50ms;

std::string valkey_prefix(std::string_view subject) {
  return subject.empty() ? "$" : fmt::format("*3\r\n$7\r\nmessage\r\n${}\r\n{}\r\n$", subject.size(), subject);
}

}  // namespace

Link::Link(Broker broker, std::vector<std::uint16_t> ports, std::string subject, std::size_t read_bytes)
    : nats_(broker == Broker::kNats),
      ports_(std::move(ports)),
      subject_(std::move(subject)),
      prefix_(nats_ ? "MSG " : valkey_prefix(subject_)),
      incoming_(read_bytes, '\0') {}

bool Link::connected() {
  if (!socket_ && Clock::now() >= retry_) {
    for (std::size_t tries = 0; tries < ports_.size() && !socket_; ++tries) {
      connect(ports_[next_port_++ % ports_.size()]);
    }
    retry_ = socket_ ? Time{} : Clock::now() + kRetry;
  }
  return socket_.has_value();
}

void Link::connect(std::uint16_t port) {
  const sockaddr_in address{.sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(INADDR_LOOPBACK)}};
  const int on = 1;
  const int fd =
      socket_.emplace(checked(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0), "cannot make a socket")).fd();
  checked(::setsockopt(fd, SOL_SOCKET, SO_RCVBUF, &kSocketBytes, sizeof kSocketBytes), "cannot size a socket");
  checked(::setsockopt(fd, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on), "cannot set TCP_NODELAY");
  if (::connect(fd, reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0) {
    socket_.reset();
    return;
  }
  if (nats_) {
    outgoing_ = "CONNECT {\"verbose\":false,\"pedantic\":false}\r\n";
    outgoing_ += subject_.empty() ? "" : fmt::format("SUB {} 1\r\n", subject_);
  } else {
    outgoing_ = subject_.empty() ? "CLIENT REPLY OFF\r\n" : fmt::format("SUBSCRIBE {}\r\n", subject_);
  }
  flush();
}

void Link::drop() {
  socket_.reset();
  ++losses_;
  gets_replies_ = false;
  outgoing_.clear();
  unread_ = 0;
}

bool Link::has_room() { return connected() && outgoing_.size() <= kMostOutgoing; }

bool Link::queue(std::string_view subject, Bytes payload, std::string_view reply) {
  if (!has_room()) {
    return false;
  }
  const auto to = std::back_inserter(outgoing_);
  if (nats_) {
    fmt::format_to(to, "PUB {} {}{}{}\r\n", subject, reply, reply.empty() ? "" : " ", payload.size());
  } else {
    fmt::format_to(to, "*3\r\n$7\r\nPUBLISH\r\n${}\r\n{}\r\n${}\r\n", subject.size(), subject, payload.size());
  }
  outgoing_.append(text_of(payload)).append(kLineEnd);
  return true;
}

bool Link::append(std::string_view stream, Bytes payload) {
  if (!has_room()) {
    return false;
  }
  outgoing_ += std::exchange(gets_replies_, true) ? "" : "CLIENT REPLY ON\r\n";
  const std::array<std::string_view, 8> words{"XADD", stream, "MAXLEN", "~", "1000", "*", "tick", text_of(payload)};
  fmt::format_to(std::back_inserter(outgoing_), "*{}\r\n", words.size());
  for (const std::string_view word : words) {
    fmt::format_to(std::back_inserter(outgoing_), "${}\r\n", word.size());
    outgoing_.append(word).append(kLineEnd);
  }
  return true;
}

void Link::flush() {
  if (!socket_ || outgoing_.empty()) {
    return;
  }
  const ssize_t sent = ::send(socket_->fd(), outgoing_.data(), outgoing_.size(), MSG_NOSIGNAL | MSG_DONTWAIT);
  if (sent >= 0) {
    outgoing_.erase(0, static_cast<std::size_t>(sent));
  } else if (errno != EAGAIN) {
    drop();
  }
}

bool Link::read(const std::function<void(Bytes)>& take) {
  connected();
  if (!socket_) {
    return false;
  }
  incoming_.resize(std::max(incoming_.size(), 2 * unread_));
  const ssize_t got = ::recv(socket_->fd(), &incoming_[unread_], incoming_.size() - unread_, MSG_DONTWAIT);
  if (got <= 0) {
    if (got == 0 || errno != EAGAIN) {
      drop();
    }
    return false;
  }
  std::string_view rest(incoming_.data(), unread_ + static_cast<std::size_t>(got));
  const bool full = rest.size() == incoming_.size();
  while (parse(rest, take)) {
  }
  std::memmove(incoming_.data(), rest.data(), rest.size());
  unread_ = rest.size();
  flush();
  return full;
}

// What is not a message is a NATS PING, a greeting or confirmation, or an error after which the server hangs up.
bool Link::parse(std::string_view& rest, const std::function<void(Bytes)>& take) {
  const bool is_message = rest.starts_with(prefix_);
  const std::size_t line = rest.find(kLineEnd, is_message ? prefix_.size() : 0);
  if (line == std::string_view::npos || prefix_.starts_with(rest)) {
    return false;
  }
  const std::size_t payload = line + kLineEnd.size();
  if (!is_message) {
    outgoing_ += rest.starts_with("PING") ? "PONG\r\n" : "";
    rest.remove_prefix(payload);
    return true;
  }
  std::size_t size = 0;
  std::from_chars(&rest[nats_ ? rest.rfind(' ', line) + 1 : prefix_.size()], &rest[line], size);
  if (rest.size() < payload + size + kLineEnd.size()) {
    return false;
  }
  take(bytes_of(rest.substr(payload, size)));
  rest.remove_prefix(payload + size + kLineEnd.size());
  return true;
}

void Link::wait(std::deque<Link>& links, Duration most) {
  std::array<pollfd, kMostServers> watched{};
  for (std::size_t nth = 0; nth < links.size(); ++nth) {
    Link& link = links[nth];
    most = link.connected() ? most : std::min(most, kRetry);
    watched.at(nth) = {link.socket_ ? link.socket_->fd() : -1, POLLIN, 0};
  }
  const timespec limit{0, std::clamp<Duration>(most, 0ms, 500ms).count()};
  ::ppoll(watched.data(), links.size(), &limit, nullptr);
}

}  // namespace tallycast::peers
