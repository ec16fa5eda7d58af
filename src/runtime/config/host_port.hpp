// Addresses as users write them.
#pragma once

#include <netinet/in.h>

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace tallycast {

struct HostPort {
  std::string host;
  std::uint16_t port = 0;

  /// From "host:7400" or "[2001:db8::1]:7400", or from a bare host if there is a `usual` port. Empty for anything else.
  /// The host is not checked.
  static std::optional<HostPort> split(std::string_view text, std::uint16_t usual = 0);
  /// From a numeric IPv4 address and a port, as "192.0.2.1:7400". Throws Error.
  static HostPort parse(std::string_view text);

  /// Whether one host cannot listen on both.
  [[nodiscard]] bool clashes_with(const HostPort& other) const;
  /// The same port at the host's numeric IPv4 address, which may take a DNS query. Throws Error.
  [[nodiscard]] HostPort resolved() const;
  /// For a numeric IPv4 address.
  [[nodiscard]] sockaddr_in socket_address() const;
};

}  // namespace tallycast
