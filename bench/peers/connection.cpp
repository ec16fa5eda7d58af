#include "connection.hpp"

#include <arpa/inet.h>
#include <fmt/core.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/socket.h>

#include <algorithm>
#include <charconv>
#include <thread>

namespace tallycast::peers {

struct Dialect {
  std::string_view greeting;
  std::string_view subscribe;
  std::string_view publish_prefix;
  std::string_view message_prefix;
};

namespace {

using namespace std::chrono_literals;

constexpr std::string_view kLineEnd = "\r\n";
/// Small enough that a message is still in the cache when it is merged.
constexpr std::size_t kReadBytes = std::size_t{128} << 10U;
/// The kernel's own tuning starts small, and a window that closes during a rest stalls the server's writes.
constexpr int kSocketBytes = 4 << 20;
constexpr Duration kServerStart = 20s;

constexpr Dialect kResp{"CLIENT REPLY OFF\r\n", "CLIENT REPLY ON\r\nSUBSCRIBE t\r\n",
                        "*3\r\n$7\r\nPUBLISH\r\n$1\r\nt\r\n$", "*3\r\n$7\r\nmessage\r\n$1\r\nt\r\n$"};
constexpr Dialect kNats{"CONNECT {\"verbose\":false,\"pedantic\":false}\r\n", "SUB t 1\r\n", "PUB t ", "MSG t 1 "};

Descriptor connect_to(std::uint16_t port) {
  const sockaddr_in address{.sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(INADDR_LOOPBACK)}};
  for (const Time deadline = Clock::now() + kServerStart; Clock::now() < deadline; std::this_thread::sleep_for(20ms)) {
    Descriptor socket(checked(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0), "cannot make a socket"));
    checked(::setsockopt(socket.fd(), SOL_SOCKET, SO_RCVBUF, &kSocketBytes, sizeof kSocketBytes),
            "cannot size a socket");
    if (::connect(socket.fd(), reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0) {
      const int on = 1;
      checked(::setsockopt(socket.fd(), IPPROTO_TCP, TCP_NODELAY, &on, sizeof on), "cannot set TCP_NODELAY");
      return socket;
    }
  }
  throw Error(fmt::format("no server answers on port {}", port));
}

}  // namespace

Connection::Connection(Broker broker, std::uint16_t port)
    : dialect_(broker == Broker::kValkey ? &kResp : &kNats), socket_(connect_to(port)), incoming_(kReadBytes, '\0') {
  send(dialect_->greeting);
}

void Connection::subscribe() { send(dialect_->subscribe); }

void Connection::publish(Bytes payload) {
  outgoing_.assign(dialect_->publish_prefix).append(std::to_string(payload.size())).append(kLineEnd);
  outgoing_.append(reinterpret_cast<const char*>(payload.data()), payload.size()).append(kLineEnd);
  send(outgoing_);
}

void Connection::send(std::string_view text) const {
  while (!text.empty()) {
    text.remove_prefix(checked(::send(socket_.fd(), text.data(), text.size(), MSG_NOSIGNAL), "cannot send"));
  }
}

void Connection::wait(Time deadline) const {
  const timespec limit{0, std::clamp<Duration>(deadline - Clock::now(), 0ms, 500ms).count()};
  pollfd watched{socket_.fd(), POLLIN, 0};
  ::ppoll(&watched, 1, &limit, nullptr);
}

void Connection::receive() {
  const std::size_t kept = unread_.size();
  if (unread_.data() != incoming_.data()) {
    std::ranges::copy(unread_, incoming_.begin());
  }
  incoming_.resize(std::max(incoming_.size(), 2 * kept));
  const ssize_t got = ::recv(socket_.fd(), &incoming_[kept], incoming_.size() - kept, MSG_DONTWAIT);
  if (got == 0 || (got < 0 && errno != EAGAIN)) {
    throw Error("the server closed the connection");
  }
  unread_ = {incoming_.data(), kept + static_cast<std::size_t>(std::max<ssize_t>(got, 0))};
  behind_ = unread_.size() == incoming_.size();
}

std::optional<Bytes> Connection::next() {
  const std::string_view prefix = dialect_->message_prefix;
  while (!unread_.starts_with(prefix)) {
    if (prefix.starts_with(unread_) || !skip_line()) {
      return std::nullopt;
    }
  }
  const char* const end = unread_.data() + unread_.size();
  std::size_t size = 0;
  const char* const digits_end = std::from_chars(unread_.data() + prefix.size(), end, size).ptr;
  if (static_cast<std::size_t>(end - digits_end) < size + (2 * kLineEnd.size())) {
    return std::nullopt;
  }
  const char* const payload = digits_end + kLineEnd.size();
  unread_ = {payload + size + kLineEnd.size(), end};
  return Bytes(reinterpret_cast<const std::uint8_t*>(payload), size);
}

// What is not a message is an error, a NATS PING, or a greeting or confirmation that nothing depends on.
bool Connection::skip_line() {
  const std::size_t length = unread_.find(kLineEnd);
  if (length == std::string_view::npos) {
    return false;
  }
  const std::string_view line = unread_.substr(0, length);
  if (line.starts_with('-')) {
    throw Error(fmt::format("the server said {}", line));
  }
  if (line == "PING") {
    send("PONG\r\n");
  }
  unread_.remove_prefix(length + kLineEnd.size());
  return true;
}

}  // namespace tallycast::peers
