// Which addresses are this host's. A bind does not show that, since a host may allow any address.
#pragma once

#include <ifaddrs.h>
#include <netinet/in.h>

#include <memory>
#include <set>

#include "runtime/os/descriptor.hpp"

namespace tallycast::detector {

/// The IPv4 addresses of the calling thread's network, as they were when it was made.
class OwnAddresses {
 public:
  /// Throws Error.
  OwnAddresses() {
    ifaddrs* first = nullptr;
    checked(::getifaddrs(&first), "cannot list this host's addresses");
    const std::unique_ptr<ifaddrs, void (*)(ifaddrs*)> list(first, &::freeifaddrs);
    for (const ifaddrs* one = first; one != nullptr; one = one->ifa_next) {
      const auto* const own = reinterpret_cast<const sockaddr_in*>(one->ifa_addr);
      if (own != nullptr && own->sin_family == AF_INET) {
        addresses_.insert(own->sin_addr.s_addr);
      }
    }
  }

  [[nodiscard]] bool contain(const sockaddr_in& address) const {
    return addresses_.contains(address.sin_addr.s_addr) ||
           ntohl(address.sin_addr.s_addr) >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET;
  }

 private:
  std::set<in_addr_t> addresses_;
};

}  // namespace tallycast::detector
