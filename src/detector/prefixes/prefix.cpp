#include "detector/prefixes/prefix.hpp"

#include <arpa/inet.h>
#include <endian.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "detector/prefixes/text.hpp"
#include "tallycast/types.hpp"

namespace tallycast::detector {
namespace {

/// The finaliser of SplitMix64. Capture shares and key claims depend on it, so it must not change.
std::uint64_t mix(std::uint64_t bits) {
  bits = (bits ^ (bits >> 30U)) * 0xbf58476d1ce4e5b9U;
  bits = (bits ^ (bits >> 27U)) * 0x94d049bb133111ebU;
  return bits ^ (bits >> 31U);
}

std::optional<Address> parse_address(std::string_view text) {
  std::array<char, INET6_ADDRSTRLEN> terminated{};
  if (text.size() >= terminated.size() || text.find('\0') != std::string_view::npos) {
    return std::nullopt;
  }
  std::ranges::copy(text, terminated.begin());
  const bool is_ipv6 = text.find(':') != std::string_view::npos;
  std::array<std::uint64_t, 2> words{};
  if (inet_pton(is_ipv6 ? AF_INET6 : AF_INET, terminated.data(), words.data()) != 1) {
    return std::nullopt;
  }
  return Address{is_ipv6 ? Family::kIpv6 : Family::kIpv4, be64toh(words[0]), be64toh(words[1])};
}

std::string_view address_fault(std::string_view text) {
  if (text.find(':') != std::string_view::npos) {
    return "it is not a valid IPv6 address";
  }
  if (text.find('.') != std::string_view::npos) {
    return "an IPv4 address is four numbers from 0 to 255, with no leading zeros";
  }
  return "expected something like 192.0.2.0/24 or 2001:db8::/32";
}

}  // namespace

std::uint64_t Address::hash() const { return mix(mix(high + width()) ^ low); }

std::string Address::to_string() const {
  const std::array<std::uint64_t, 2> words{htobe64(high), htobe64(low)};
  std::array<char, INET6_ADDRSTRLEN> text{};
  return inet_ntop(family == Family::kIpv4 ? AF_INET : AF_INET6, words.data(), text.data(), text.size());
}

std::optional<Prefix> Prefix::try_parse(std::string_view text, std::string& cause) {
  const auto refuse = [&](std::string_view why) {
    cause = fmt::format("{} is not a prefix: {}", quote(text), why);
    return std::nullopt;
  };
  const std::size_t slash = text.find('/');
  const std::optional<Address> address = parse_address(text.substr(0, slash));
  if (!address) {
    return refuse(address_fault(text));
  }
  const std::optional<unsigned> length =
      slash == std::string_view::npos ? address->width() : parse_number(text.substr(slash + 1));
  if (!length || *length > address->width()) {
    return refuse(fmt::format("the length must be a number from 0 to {}", address->width()));
  }
  const Prefix prefix(*address, *length);
  if (prefix.address() != *address) {
    return refuse(fmt::format("it has bits set past its length (did you mean {}?)", prefix.to_string()));
  }
  return prefix;
}

Prefix Prefix::parse(std::string_view text) {
  std::string cause;
  const std::optional<Prefix> prefix = try_parse(text, cause);
  if (!prefix) {
    throw Error(cause);
  }
  return *prefix;
}

std::string Prefix::to_string() const { return fmt::format("{}/{}", address_.to_string(), length()); }

std::uint64_t Prefix::hash() const { return mix(address_.hash() + length_); }

}  // namespace tallycast::detector
