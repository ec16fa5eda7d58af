// IP addresses and prefixes as values.
#pragma once

#include <compare>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>

namespace tallycast::detector {

enum class Family : std::uint8_t { kIpv4, kIpv6 };

/// The bits start at the top of `high`, so an IPv4 address fills its upper half and the rest is zero.
struct Address {
  Family family = Family::kIpv4;
  std::uint64_t high = 0;
  std::uint64_t low = 0;

  static constexpr Address ipv4(std::uint32_t bits) { return {Family::kIpv4, std::uint64_t{bits} << 32U, 0}; }
  static constexpr Address ipv6(std::uint64_t high, std::uint64_t low) { return {Family::kIpv6, high, low}; }

  /// 32 or 128.
  [[nodiscard]] constexpr unsigned width() const { return family == Family::kIpv4 ? 32 : 128; }
  [[nodiscard]] constexpr std::uint32_t ipv4_bits() const { return static_cast<std::uint32_t>(high >> 32U); }
  /// The same in every process and release.
  [[nodiscard]] std::uint64_t hash() const;
  [[nodiscard]] std::string to_string() const;

  friend auto operator<=>(const Address&, const Address&) = default;
};

/// A CIDR block. The canonical order is IPv4 first, then by address, then widest first,
/// so the prefixes inside a prefix follow it directly.
class Prefix {
 public:
  /// 0.0.0.0/0.
  constexpr Prefix() = default;
  /// Clears the bits past `length`, which must be at most the address's width.
  constexpr Prefix(const Address& address, unsigned length)
      : address_{address.family, address.high & leading_ones(length),
                 address.low & leading_ones(length > 64 ? length - 64 : 0)},
        length_(static_cast<std::uint8_t>(length)) {}

  /// Takes "192.0.2.0/24", "2001:DB8::/32" or a bare address. Throws Error with the text and the cause.
  /// Bits set past the length are refused, because either the address or the length is a slip.
  static Prefix parse(std::string_view text);
  /// As parse(), but gives nothing and sets `cause`.
  static std::optional<Prefix> try_parse(std::string_view text, std::string& cause);

  [[nodiscard]] constexpr const Address& address() const { return address_; }
  [[nodiscard]] constexpr Family family() const { return address_.family; }
  [[nodiscard]] constexpr unsigned length() const { return length_; }
  /// Lower case, shortest form, always with its length.
  [[nodiscard]] std::string to_string() const;
  /// The same in every process and release.
  [[nodiscard]] std::uint64_t hash() const;

  [[nodiscard]] constexpr bool contains(const Address& other) const { return Prefix(other, length_) == *this; }
  /// A prefix contains itself.
  [[nodiscard]] constexpr bool contains(const Prefix& other) const {
    return other.length_ >= length_ && contains(other.address_);
  }

  friend auto operator<=>(const Prefix&, const Prefix&) = default;

 private:
  static constexpr std::uint64_t leading_ones(unsigned count) {
    return count >= 64 ? ~std::uint64_t{0} : ~(~std::uint64_t{0} >> count);
  }

  Address address_;
  std::uint8_t length_ = 0;
};

}  // namespace tallycast::detector

template <>
struct std::hash<tallycast::detector::Prefix> {
  std::size_t operator()(const tallycast::detector::Prefix& prefix) const { return prefix.hash(); }
};
