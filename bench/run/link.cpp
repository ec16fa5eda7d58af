#include "bench/run/link.hpp"

#include <arpa/inet.h>
#include <fmt/core.h>
#include <netinet/tcp.h>
#include <openssl/crypto.h>
#include <openssl/hmac.h>
#include <poll.h>

#include "bench/node/memory_file.hpp"
#include "bench/run/interrupt.hpp"
#include "bench/run/packing.hpp"
#include "runtime/config/host_port.hpp"

namespace tallycast::bench {
namespace {

/// Changes with the layout of any message.
constexpr std::string_view kVersion = "tallycast bench link 1";
constexpr Duration kHandshakeLimit = std::chrono::seconds(5);
constexpr Duration kSendLimit = std::chrono::minutes(10);
constexpr const char* kHostLeft = "another host left the run; its own output says why";

Descriptor open_socket() {
  Descriptor socket(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
  if (socket.fd() < 0) {
    throw_errno("open a socket");
  }
  return socket;
}

void enable(const Descriptor& socket, int level, int option) {
  const int on = 1;
  ::setsockopt(socket.fd(), level, option, &on, sizeof on);
}

const sockaddr* generic(const HostAddress& address) { return reinterpret_cast<const sockaddr*>(&address.socket); }

bool wait_for(const Descriptor& socket, short event, Time deadline) {
  pollfd wanted{socket.fd(), event, 0};
  while (::poll(&wanted, 1, 100) <= 0) {
    check_interrupt();
    if (Clock::now() > deadline) {
      return false;
    }
  }
  return true;
}

}  // namespace

HostAddress::HostAddress(const std::string& text) {
  const std::optional<HostPort> parts = HostPort::split(text, kDefaultPort);
  if (!parts) {
    throw Error(fmt::format("--hosts: \"{}\" does not end in a port from 1 to 65535", text));
  }
  socket = parts->resolved().socket_address();
}

std::string HostAddress::text(std::size_t offset) const {
  std::array<char, INET_ADDRSTRLEN> address{};
  ::inet_ntop(AF_INET, &socket.sin_addr, address.data(), address.size());
  return fmt::format("{}:{}", address.data(), ntohs(socket.sin_port) + offset);
}

ClusterKey authenticate(std::string_view key, std::string_view message) {
  ClusterKey code{};
  if (::HMAC(::EVP_sha256(), key.data(), static_cast<int>(key.size()),
             reinterpret_cast<const unsigned char*>(message.data()), message.size(), code.data(), nullptr) == nullptr) {
    throw Error("OpenSSL could not compute an HMAC");
  }
  return code;
}

std::string_view as_text(const ClusterKey& key) { return {reinterpret_cast<const char*>(key.data()), key.size()}; }

Link::Link(Descriptor socket, bool accepted, std::string_view secret, Time deadline)
    : socket_(std::move(socket)), accepted_(accepted) {
  enable(socket_, IPPROTO_TCP, TCP_NODELAY);
  const std::string own(as_text(make_cluster_key()));
  write(own);
  const std::string other = read(own.size(), deadline);
  key_ = authenticate(secret, std::string(kVersion) + (accepted ? own + other : other + own));
  write(as_text(code(accepted_, sent_, kVersion)));
  check_code(kVersion, deadline);
}

Link Link::connect(const HostAddress& address, std::string_view secret, Time deadline) {
  for (; Clock::now() < deadline; sleep_until(Clock::now() + std::chrono::milliseconds(100))) {
    Descriptor socket = open_socket();
    const bool begun = ::connect(socket.fd(), generic(address), sizeof address.socket) == 0 || errno == EINPROGRESS;
    int error = 0;
    socklen_t size = sizeof error;
    if (begun && wait_for(socket, POLLOUT, deadline) &&
        ::getsockopt(socket.fd(), SOL_SOCKET, SO_ERROR, &error, &size) == 0 && error == 0) {
      return {std::move(socket), false, secret, deadline};
    }
  }
  throw Error(fmt::format("host 0 did not answer at {}", address.text()));
}

ClusterKey Link::code(bool from_acceptor, std::uint64_t& count, std::string_view data) const {
  return authenticate(as_text(authenticate(as_text(key_), fmt::format("{} {}", from_acceptor, count++))), data);
}

void Link::check_code(std::string_view data, Time deadline) {
  const ClusterKey expected = code(!accepted_, received_, data);
  if (::CRYPTO_memcmp(read(expected.size(), deadline).data(), expected.data(), expected.size()) != 0) {
    throw Error("another host's message is not authentic: the hosts need the same --key-file and the same version");
  }
}

// The length has a code of its own, so that nobody else can make the receiver take memory.
void Link::send(std::string_view message) {
  const std::string length = pack(std::uint64_t{message.size()});
  std::string frame = length;
  frame += as_text(code(accepted_, sent_, length));
  frame += message;
  frame += as_text(code(accepted_, sent_, message));
  write(frame);
}

std::string Link::receive(Time deadline) {
  const std::string length = read(sizeof(std::uint64_t), deadline);
  check_code(length, deadline);
  std::string message = read(unpack<std::uint64_t>(length), deadline);
  check_code(message, deadline);
  return message;
}

void Link::write(std::string_view data) {
  while (!data.empty()) {
    const bool ready = wait_for(socket_, POLLOUT, Clock::now() + kSendLimit);
    const ssize_t done = ready ? ::send(socket_.fd(), data.data(), data.size(), MSG_NOSIGNAL) : 0;
    if (done <= 0) {
      throw Error(kHostLeft);
    }
    data.remove_prefix(done);
  }
}

std::string Link::read(std::size_t size, Time deadline) {
  std::string data(size, '\0');
  for (std::size_t have = 0; have < size;) {
    if (!wait_for(socket_, POLLIN, deadline)) {
      throw Error("another host did not answer in time");
    }
    const ssize_t done = ::recv(socket_.fd(), data.data() + have, size - have, 0);
    if (done <= 0) {
      throw Error(kHostLeft);
    }
    have += done;
  }
  return data;
}

Listener::Listener(const HostAddress& address) : socket_(open_socket()) {
  enable(socket_, SOL_SOCKET, SO_REUSEADDR);
  if (::bind(socket_.fd(), generic(address), sizeof address.socket) != 0 || ::listen(socket_.fd(), SOMAXCONN) != 0) {
    throw_errno("listen on " + address.text());
  }
}

std::optional<Link> Listener::accept(std::string_view secret, Time deadline) {
  while (Clock::now() < deadline && wait_for(socket_, POLLIN, deadline)) {
    Descriptor socket(::accept4(socket_.fd(), nullptr, nullptr, SOCK_CLOEXEC | SOCK_NONBLOCK));
    if (socket.fd() < 0) {
      continue;
    }
    try {
      return Link(std::move(socket), true, secret, Clock::now() + kHandshakeLimit);
    } catch (const Error& error) {
      check_interrupt();
      fmt::print(stderr, "dropped a connection: {}\n", error.what());
    }
  }
  return std::nullopt;
}

}  // namespace tallycast::bench
