#pragma once

#include <netinet/in.h>

#include <cstdint>
#include <string>
#include <string_view>

namespace tallycast::service {

/// A numeric IPv4 address and a port.
struct HostPort {
  std::string host;
  std::uint16_t port = 0;

  /// From "192.0.2.1:7400". Throws Error.
  static HostPort parse(std::string_view text);
  [[nodiscard]] sockaddr_in socket_address() const;
};

}  // namespace tallycast::service
