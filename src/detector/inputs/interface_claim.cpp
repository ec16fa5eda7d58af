// A claim is an abstract Unix socket, whose name belongs to a network namespace, as an interface's does.
#include "detector/inputs/interface_claim.hpp"

#include <fmt/format.h>
#include <net/if.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <memory>
#include <vector>

#include "detector/inputs/links.hpp"
#include "detector/inputs/source.hpp"
#include "detector/prefixes/text.hpp"
#include "runtime/os/thread.hpp"

namespace tallycast::detector {
namespace {

constexpr std::size_t kDigits = 16;

/// How long either side of an offer waits for the other.
constexpr timeval kInterfacePatience{.tv_sec = 1};

/// A new socket to which `call` has given the claim's name. It is closed if the call fails. Each type has its own
/// names, so an offer is a socket of packets with the name of its claim.
Descriptor socket_by(decltype(::connect) call, std::string_view cluster, const std::string& interface,
                     int type = SOCK_DGRAM) {
  sockaddr_un name{.sun_family = AF_UNIX};
  fmt::format_to_n(&name.sun_path[1], sizeof name.sun_path - 1, "tallycast/{}/{}",
                   sha256_hex({std::as_bytes(std::span(cluster))}).substr(0, kDigits), first_name_of(interface));
  Descriptor socket(checked(::socket(AF_UNIX, type | SOCK_CLOEXEC, 0), "cannot make a Unix socket"));
  ::setsockopt(socket.fd(), SOL_SOCKET, SO_SNDTIMEO, &kInterfacePatience, sizeof kInterfacePatience);
  return call(socket.fd(), reinterpret_cast<const sockaddr*>(&name), sizeof name) == 0 ? std::move(socket)
                                                                                       : Descriptor(-1);
}

/// The answer to an offer's taker: a stamp, and the claim's descriptor.
struct ClaimAnswer {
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

/// It is never too early, and a step of the wall clock cannot make it late.
Time time_of(Duration stamp) {
  const Duration ahead = std::clamp<Duration>(stamp - wall_clock(), {}, 2 * kHandoverLead);
  return Clock::now() + ahead;
}

/// The other interfaces that are claimed, and see the same packets.
std::vector<std::string> rivals_of(std::string_view cluster, const std::string& interface) {
  std::vector<std::string> rivals;
  const std::uint32_t own = interface_index(interface);
  const std::unique_ptr<struct if_nameindex, decltype(&if_freenameindex)> all(::if_nameindex(), &if_freenameindex);
  for (const auto* other = all.get(); other != nullptr && other->if_index != 0; other = std::next(other)) {
    if (other->if_index != own && is_claimed(cluster, other->if_name) &&
        !overlap_among(std::array<std::string, 2>{interface, other->if_name}).empty()) {
      rivals.emplace_back(other->if_name);
    }
  }
  return rivals;
}

/// Asks for the frames from `stamp` on, which the giver may put later. Returns its claim, closed if no answer comes.
Descriptor ask(const Descriptor& giver, Duration& stamp) {
  pollfd answer{giver.fd(), POLLIN};
  if (::send(giver.fd(), &stamp, sizeof stamp, MSG_NOSIGNAL) > 0) {
    ::poll(&answer, 1, static_cast<int>(kInterfacePatience.tv_sec * 1000));
  }
  // An answer has now either come, or cannot be sent.
  ::shutdown(giver.fd(), SHUT_RD);
  ClaimAnswer grant;
  Descriptor claim(grant.receive(giver));
  stamp = grant.stamp;
  return claim;
}

}  // namespace

bool is_claimed(std::string_view cluster, const std::string& interface) {
  return socket_by(::connect, cluster, interface).fd() >= 0;
}

InterfaceOffer::InterfaceOffer(std::string_view cluster, const std::string& interface, const Descriptor& claim,
                               bool has_several_heirs, LetGo let_go)
    : stamper_(::socket(AF_PACKET, SOCK_RAW | SOCK_CLOEXEC, 0)),
      listener_(socket_by(::bind, cluster, interface, SOCK_SEQPACKET)) {
  checked(::listen(listener_.fd(), SOMAXCONN), "cannot offer an interface");
  const int on = 1;
  ::setsockopt(stamper_.fd(), SOL_SOCKET, SO_TIMESTAMP, &on, sizeof on);
  thread_ = start_thread(
      [this, held = claim.fd(), has_several_heirs, let_go = std::move(let_go)](const std::stop_token& stop) {
        while (!stop.stop_requested() && (has_several_heirs || !stamp_)) {
          const std::stop_callback wake(stop, [this] { ::shutdown(listener_.fd(), SHUT_RDWR); });
          answer(Descriptor(::accept4(listener_.fd(), nullptr, nullptr, SOCK_CLOEXEC)), held,
                 has_several_heirs ? kHandoverLead : Duration{}, let_go);
        }
        // The next reader needs the name for an offer of its own.
        listener_ = {};
      });
}

void InterfaceOffer::answer(const Descriptor& taker, int claim, Duration lead, const LetGo& let_go) {
  Duration wish{};
  ::setsockopt(taker.fd(), SOL_SOCKET, SO_RCVTIMEO, &kInterfacePatience, sizeof kInterfacePatience);
  if (::recv(taker.fd(), &wish, sizeof wish, 0) != sizeof wish) {
    return;
  }
  let_go([&] {
    const Duration stamp = stamp_.value_or(std::max(wish, wall_clock() + lead));
    if (ClaimAnswer{stamp}.send(taker, claim) && !std::exchange(stamp_, stamp)) {
      ends_ = time_of(stamp);
    }
    return stamp_;
  });
}

Takeover take_interface(std::string_view cluster, const std::string& interface, Descriptor& claim,
                        const std::function<void(bool)>& open) {
  // Each takes its own name first, so at least one of two rivals sees the other.
  Descriptor own = claim.fd() < 0 ? socket_by(::bind, cluster, interface) : Descriptor();
  std::vector<std::string> rivals = rivals_of(cluster, interface);
  if (claim.fd() < 0 && own.fd() < 0) {
    rivals.push_back(interface);
  }
  const auto require = [&](Descriptor socket, const std::string& rival) {
    if (socket.fd() < 0) {
      throw Error(fmt::format("another replica on this host still reads {}{}", rival,
                              rival == interface ? "" : fmt::format(", which sees the same packets as {}", interface)));
    }
    return socket;
  };
  // A giver serves one caller at a time, so none is kept waiting while the capture opens.
  const auto call = [&](const std::string& rival) {
    return require(socket_by(::connect, cluster, rival, SOCK_SEQPACKET), rival);
  };
  std::ranges::for_each(rivals, call);
  open(!rivals.empty());

  const Duration opened = wall_clock();
  Takeover takeover;
  for (const std::string& rival : rivals) {
    Duration stamp = takeover.stamp.value_or(opened + (rivals.size() > 1 ? kHandoverLead : Duration{}));
    Descriptor theirs = require(ask(call(rival), stamp), rival);
    if (rival == interface) {
      own = std::move(theirs);
    }
    takeover.is_seamless = takeover.stamp ? takeover.is_seamless && stamp == takeover.stamp : stamp >= opened;
    stamp = std::max(stamp, takeover.stamp.value_or(stamp));
    takeover.stamp = stamp;
    takeover.begins = time_of(stamp);
  }
  if (claim.fd() < 0) {
    claim = std::move(own);
  }
  return takeover;
}

}  // namespace tallycast::detector
