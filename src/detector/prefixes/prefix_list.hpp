// A compact, canonical list of prefixes.
#pragma once

#include <cstddef>
#include <cstdint>
#include <iosfwd>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "detector/prefixes/prefix.hpp"

namespace tallycast::detector {

/// Prefixes in canonical order, each once. An IPv4 prefix takes 8 bytes and an IPv6 one 24.
class PrefixList {
 public:
  class Builder;

  PrefixList() = default;
  /// In any order, with duplicates.
  explicit PrefixList(std::span<const Prefix> prefixes);

  [[nodiscard]] std::size_t size() const { return ipv4_.size() + ipv6_.size(); }
  [[nodiscard]] Prefix operator[](std::size_t index) const;
  /// The index of the first prefix that is not before `prefix`, or size().
  [[nodiscard]] std::size_t lower_bound(const Prefix& prefix) const;
  /// SHA-256 in hex. It depends only on the set of prefixes.
  [[nodiscard]] std::string digest() const;

  /// The list as it lies in memory, with a version and a checksum. It loads several times as fast as text.
  [[nodiscard]] std::string pack() const;
  /// Reads what pack() made, which is all `size` bytes of `in`. Throws Error with the cause.
  static PrefixList unpack(std::istream& in, std::size_t size);
  /// What pack() begins with. No text list can.
  static constexpr std::string_view kPackedMagic = "\x7Ftallycast-prefixes\n";

  friend bool operator==(const PrefixList&, const PrefixList&) = default;

 private:
  struct Ipv6 {
    std::uint64_t high;
    std::uint64_t low;
    std::uint64_t length;
    friend auto operator<=>(const Ipv6&, const Ipv6&) = default;
  };
  static std::uint64_t pack_ipv4(const Prefix& prefix) { return prefix.address().high | prefix.length(); }
  static Ipv6 pack_ipv6(const Prefix& prefix) { return {prefix.address().high, prefix.address().low, prefix.length()}; }

  static Prefix unpack_ipv4(std::uint64_t packed) {
    return {Address::ipv4(static_cast<std::uint32_t>(packed >> 32U)), static_cast<std::uint8_t>(packed)};
  }
  static Prefix unpack_ipv6(const Ipv6& packed) {
    return {Address::ipv6(packed.high, packed.low), static_cast<unsigned>(packed.length)};
  }

  [[nodiscard]] std::uint32_t checksum() const;
  [[nodiscard]] bool canonical() const;

  std::vector<std::uint64_t> ipv4_;
  std::vector<Ipv6> ipv6_;
};

class PrefixList::Builder {
 public:
  void add(const Prefix& prefix);
  /// Duplicates included.
  [[nodiscard]] std::size_t size() const { return list_.size(); }
  [[nodiscard]] PrefixList finish() &&;

 private:
  PrefixList list_;
};

}  // namespace tallycast::detector
