// A claim is an abstract Unix socket, whose name belongs to a network namespace, as an interface's does.
#include "detector/inputs/interface_claim.hpp"

#include <fmt/format.h>
#include <net/if.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <array>
#include <memory>

#include "detector/inputs/source.hpp"
#include "detector/prefixes/text.hpp"

namespace tallycast::ingest {
namespace {

constexpr std::size_t kDigits = 16;

/// A new socket to which `call` has given the claim's name. It is closed if the call fails.
Descriptor socket_by(decltype(::connect) call, std::string_view cluster, std::string_view interface) {
  sockaddr_un name{.sun_family = AF_UNIX};
  fmt::format_to_n(&name.sun_path[1], sizeof name.sun_path - 1, "tallycast/{}/{}",
                   sha256_hex({std::as_bytes(std::span(cluster))}).substr(0, kDigits), interface);
  Descriptor socket(checked(::socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0), "cannot make a Unix socket"));
  return call(socket.fd(), reinterpret_cast<const sockaddr*>(&name), sizeof name) == 0 ? std::move(socket)
                                                                                       : Descriptor(-1);
}

}  // namespace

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
