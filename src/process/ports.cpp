#include "process/ports.hpp"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <netinet/in.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <fstream>
#include <optional>
#include <random>

#include "tallycast/types.hpp"

namespace tallycast::process {
namespace {

/// Above the ports that browsers refuse to open.
constexpr unsigned kFirstPort = 10'240;
constexpr unsigned kPortCount = 65'536 - kFirstPort;
constexpr unsigned kBlockSize = 32;
constexpr unsigned kMostDraws = 64;

/// Empty if the address is taken.
template <typename Address>
std::optional<Descriptor> bound_socket(int family, int type, const Address& address) {
  Descriptor socket(checked(::socket(family, type | SOCK_CLOEXEC, 0), "cannot make a socket"));
  if (family == AF_INET && type == SOCK_STREAM) {
    // Closed connections of an earlier run do not make a port busy.
    const int on = 1;
    ::setsockopt(socket.fd(), SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
  }
  if (::bind(socket.fd(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0) {
    return std::nullopt;
  }
  return socket;
}

bool can_bind(std::uint16_t port, int type) {
  const sockaddr_in address{.sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(INADDR_LOOPBACK)}};
  return bound_socket(AF_INET, type, address).has_value();
}

}  // namespace

Ports::Ports() {
  std::ifstream("/proc/sys/net/ipv4/ip_local_port_range") >> ephemeral_first_ >> ephemeral_last_;
  // Every start inside the ephemeral range would lead to the same block, which a stopped cluster may want back.
  std::random_device random;
  for (unsigned draw = 0; draw < kMostDraws; ++draw) {
    cursor_ = random() % (kPortCount / kBlockSize) * kBlockSize;
    if (!is_ephemeral(kFirstPort + cursor_)) {
      break;
    }
  }
}

std::uint16_t Ports::take() {
  // The second pass is for a machine whose ephemeral range covers every port.
  for (const bool allow_ephemeral : {false, true}) {
    for (unsigned tried = 0; tried < kPortCount; ++tried) {
      const auto port = static_cast<std::uint16_t>(kFirstPort + (cursor_++ % kPortCount));
      if ((allow_ephemeral || !is_ephemeral(port)) && claim(port)) {
        return port;
      }
    }
  }
  throw Error("no port is free on 127.0.0.1; check that the loopback interface is up");
}

std::string Ports::take_address() { return fmt::format("127.0.0.1:{}", take()); }

bool Ports::claim(std::uint16_t port) {
  // The block comes first: probing another cluster's port could make its node's bind fail.
  return hold_block_of(port) && taken_.insert(port).second && can_bind(port, SOCK_DGRAM) && can_bind(port, SOCK_STREAM);
}

bool Ports::is_ephemeral(unsigned port) const { return port >= ephemeral_first_ && port <= ephemeral_last_; }

bool Ports::hold_block_of(std::uint16_t port) {
  const unsigned block = port / kBlockSize;
  if (!blocks_.contains(block)) {
    sockaddr_un name{.sun_family = AF_UNIX};
    fmt::format_to(&name.sun_path[1], "tallycast-ports-{}", block);
    std::optional<Descriptor> socket = bound_socket(AF_UNIX, SOCK_STREAM, name);
    if (!socket) {
      return false;
    }
    blocks_.emplace(block, std::move(*socket));
  }
  return true;
}

}  // namespace tallycast::process
