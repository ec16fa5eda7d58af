#include "detector/service/address.hpp"

#include <arpa/inet.h>
#include <fmt/format.h>

#include <utility>

#include "detector/ingest/text.hpp"
#include "tallycast/types.hpp"

namespace tallycast::service {

HostPort HostPort::parse(std::string_view text) {
  const std::size_t colon = text.find(':');
  const std::string host(text.substr(0, colon));
  const unsigned port = colon == std::string_view::npos ? 0 : ingest::parse_number(text.substr(colon + 1)).value_or(0);
  in_addr bits{};
  if (port == 0 || !std::in_range<std::uint16_t>(port) || ::inet_pton(AF_INET, host.c_str(), &bits) != 1) {
    throw Error(fmt::format("{} is not a numeric IPv4 address and port, such as 192.0.2.1:7400", ingest::quote(text)));
  }
  return {host, static_cast<std::uint16_t>(port)};
}

sockaddr_in HostPort::socket_address() const {
  sockaddr_in address{.sin_family = AF_INET, .sin_port = htons(port)};
  ::inet_pton(AF_INET, host.c_str(), &address.sin_addr);
  return address;
}

}  // namespace tallycast::service
