// A claim is an abstract Unix socket, whose name belongs to a network namespace, as an interface's does.
#include "detector/inputs/interface_claim.hpp"

#include <fmt/format.h>
#include <net/if.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <array>
#include <memory>

#include <poll.h>
#include <cstring>
#include "detector/inputs/source.hpp"
#include "detector/prefixes/text.hpp"
#include "runtime/os/thread.hpp"

namespace tallycast::ingest {
namespace {

constexpr std::size_t kDigits = 16;

/// How long either side of an offer waits for the other.
constexpr timeval kPatience{.tv_sec = 1};

/// A new socket to which `call` has given the claim's name. It is closed if the call fails. Each type has its own
/// names, so an offer is a socket of packets with the name of its claim.
Descriptor socket_by(decltype(::connect) call, std::string_view cluster, std::string_view interface,
                     int type = SOCK_DGRAM) {
  sockaddr_un name{.sun_family = AF_UNIX};
  fmt::format_to_n(&name.sun_path[1], sizeof name.sun_path - 1, "tallycast/{}/{}",
                   sha256_hex({std::as_bytes(std::span(cluster))}).substr(0, kDigits), interface);
  Descriptor socket(checked(::socket(AF_UNIX, type | SOCK_CLOEXEC, 0), "cannot make a Unix socket"));
  ::setsockopt(socket.fd(), SOL_SOCKET, SO_SNDTIMEO, &kPatience, sizeof kPatience);
  return call(socket.fd(), reinterpret_cast<const sockaddr*>(&name), sizeof name) == 0 ? std::move(socket)
                                                                                       : Descriptor(-1);
}

/// The answer to an offer's taker: a stamp, and the claim's descriptor.
struct Grant {
  Duration stamp{};
  iovec data{&stamp, sizeof stamp};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control{};
  msghdr message{.msg_iov = &data, .msg_iovlen = 1, .msg_control = control.data(), .msg_controllen = control.size()};

  bool send(const Descriptor& to, int claim) {
    const cmsghdr header{.cmsg_len = CMSG_LEN(sizeof claim), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS};
    std::memcpy(control.data(), &header, sizeof header);
    std::memcpy(&control[CMSG_LEN(0)], &claim, sizeof claim);
    return ::sendmsg(to.fd(), &message, MSG_NOSIGNAL | MSG_DONTWAIT) > 0;
  }
  /// Returns the claim, or -1.
  int receive(const Descriptor& from) {
    int claim = -1;
    if (::recvmsg(from.fd(), &message, MSG_CMSG_CLOEXEC | MSG_DONTWAIT) > 0 && message.msg_controllen > 0) {
      std::memcpy(&claim, &control[CMSG_LEN(0)], sizeof claim);
    }
    return claim;
  }
};

bool await_message(const Descriptor& from) {
  char first = 0;
  ::setsockopt(from.fd(), SOL_SOCKET, SO_RCVTIMEO, &kPatience, sizeof kPatience);
  return ::recv(from.fd(), &first, 1, 0) > 0;
}

}  // namespace

InterfaceOffer::InterfaceOffer(std::string_view cluster, const std::string& interface, const Descriptor& claim,
                               int capture, LetGo let_go)
    : listener_(socket_by(::bind, cluster, interface, SOCK_SEQPACKET)) {
  checked(::listen(listener_.fd(), SOMAXCONN), "cannot offer an interface");
  // Otherwise each capture reads the clock for itself.
  const int on = 1;
  ::setsockopt(capture, SOL_SOCKET, SO_TIMESTAMP, &on, sizeof on);
  thread_ = start_thread([this, held = claim.fd(), let_go = std::move(let_go)](const std::stop_token& stop) {
    while (!stop.stop_requested() && !is_taken_) {
      const std::stop_callback wake(stop, [this] { ::shutdown(listener_.fd(), SHUT_RDWR); });
      const Descriptor taker(::accept4(listener_.fd(), nullptr, nullptr, SOCK_CLOEXEC));
      is_taken_ = await_message(taker) && let_go([&](Duration stamp) { return Grant{stamp}.send(taker, held); });
    }
    // The next reader needs the name for an offer of its own.
    listener_ = {};
  });
}

std::optional<TakenOffer> take_offer(std::string_view cluster, const std::string& interface,
                                     const std::function<void()>& open) {
  const Descriptor giver = socket_by(::connect, cluster, interface, SOCK_SEQPACKET);
  if (giver.fd() < 0) {
    return std::nullopt;
  }
  open();
  pollfd answer{giver.fd(), POLLIN};
  if (::send(giver.fd(), "", 1, MSG_NOSIGNAL) > 0) {
    ::poll(&answer, 1, static_cast<int>(kPatience.tv_sec * 1000));
  }
  // An answer has now either come, or cannot be sent.
  ::shutdown(giver.fd(), SHUT_RD);
  Grant grant;
  const int claim = grant.receive(giver);
  return claim < 0 ? std::nullopt : std::optional(TakenOffer{Descriptor(claim), grant.stamp});
}

Descriptor claim_interface(std::string_view cluster, const std::string& interface) {
  Descriptor claim = socket_by(::bind, cluster, interface);
  if (claim.fd() < 0) {
    throw Error(fmt::format("another replica on this host still reads {}", interface));
  }
  // Each takes its own name first, so at least one of two rivals sees the other.
  const std::unique_ptr<struct if_nameindex, decltype(&if_freenameindex)> all(::if_nameindex(), &if_freenameindex);
  for (const auto* other = all.get(); other != nullptr && other->if_index != 0; other = std::next(other)) {
    if (other->if_name != interface && socket_by(::connect, cluster, other->if_name).fd() >= 0 &&
        !overlap_among(std::array<std::string, 2>{interface, other->if_name}).empty()) {
      throw Error(fmt::format("another replica on this host still reads {}, which sees the same packets as {}",
                              other->if_name, interface));
    }
  }
  return claim;
}

}  // namespace tallycast::ingest
