#include "runtime/config/host_port.hpp"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <netdb.h>

#include <array>
#include <charconv>
#include <memory>

#include "tallycast/types.hpp"

namespace tallycast {
namespace {

/// How much of a bad address an error shows.
constexpr std::size_t kShown = 60;

bool covers(const std::string& listening, const std::string& host) {
  return listening == "0.0.0.0" ? host.find(':') == std::string::npos : listening == "::";
}

}  // namespace

std::optional<HostPort> HostPort::split(std::string_view text, std::uint16_t usual) {
  const bool bracketed = text.starts_with('[');
  const std::size_t end = bracketed ? text.find("]:") : text.find(':');
  if (end == std::string_view::npos) {
    return usual == 0 || bracketed ? std::nullopt : std::optional(HostPort{std::string(text), usual});
  }
  HostPort result{std::string(bracketed ? text.substr(1, end - 1) : text.substr(0, end))};
  const std::string_view digits = text.substr(end + (bracketed ? 2 : 1));
  const char* const last = std::to_address(digits.end());
  const bool valid = std::from_chars(std::to_address(digits.begin()), last, result.port).ptr == last &&
                     result.port != 0 && bracketed == (result.host.find(':') != std::string::npos);
  return valid ? std::optional(result) : std::nullopt;
}

HostPort HostPort::parse(std::string_view text) {
  const std::optional<HostPort> parts = split(text);
  if (in_addr bits{}; !parts || ::inet_pton(AF_INET, parts->host.c_str(), &bits) != 1) {
    throw Error(
        fmt::format("{:?} is not a numeric IPv4 address and port, such as 192.0.2.1:7400", text.substr(0, kShown)));
  }
  return *parts;
}

bool HostPort::clashes_with(const HostPort& other) const {
  return port == other.port && (host == other.host || covers(host, other.host) || covers(other.host, host));
}

HostPort HostPort::resolved() const {
  const addrinfo hints{.ai_family = AF_INET, .ai_socktype = SOCK_DGRAM};
  addrinfo* found = nullptr;
  int error = ::getaddrinfo(host.c_str(), nullptr, &hints, &found);
  const std::unique_ptr<addrinfo, void (*)(addrinfo*)> owner(found, &::freeaddrinfo);
  std::array<char, INET_ADDRSTRLEN> text{};
  if (error == 0) {
    error = ::getnameinfo(found->ai_addr, found->ai_addrlen, text.data(), text.size(), nullptr, 0, NI_NUMERICHOST);
  }
  if (error != 0) {
    throw Error(fmt::format("cannot find an IPv4 address for {:?}: {}", host.substr(0, kShown), ::gai_strerror(error)));
  }
  return {text.data(), port};
}

sockaddr_in HostPort::socket_address() const {
  sockaddr_in address{.sin_family = AF_INET, .sin_port = htons(port)};
  ::inet_pton(AF_INET, host.c_str(), &address.sin_addr);
  return address;
}

}  // namespace tallycast
