// The binary form of what the actors keep in the witnesses' register.
#pragma once

#include <fmt/format.h>

#include <string>
#include <string_view>

#include "detector/prefixes/prefix.hpp"
#include "protocol/wire/bytes.hpp"
#include "tallycast/types.hpp"

namespace tallycast::detector {

struct StoredPrefix {
  Address address;
  std::uint8_t length = 0;

  static StoredPrefix of(const Prefix& prefix) {
    return {prefix.address(), static_cast<std::uint8_t>(prefix.length())};
  }
  /// Throws Error if it is none.
  [[nodiscard]] Prefix checked() const {
    if (address.family > Family::kIpv6 || length > address.width()) {
      throw Error("a stored prefix is malformed");
    }
    return {address, length};
  }
  static void fields(auto& io, auto& self) {
    io(self.address.family, self.address.high, self.address.low, self.length);
  }
};

/// The first byte is Stored::kVersion.
template <typename Stored>
std::string encode_stored(const Stored& stored) {
  Buffer bytes;
  Writer{bytes}(Stored::kVersion, stored);
  return {bytes.begin(), bytes.end()};
}

/// Throws Error, which names `what`.
template <typename Stored>
Stored decode_stored(std::string_view text, std::string_view what) {
  const Bytes bytes(reinterpret_cast<const std::uint8_t*>(text.data()), text.size());
  if (!bytes.empty() && bytes[0] != Stored::kVersion) {
    throw Error(fmt::format("{} have version {}, and this release reads {}", what, bytes[0], Stored::kVersion));
  }
  std::optional<Stored> stored = bytes.empty() ? std::nullopt : parse<Stored>(bytes.subspan(1));
  if (!stored) {
    throw Error(fmt::format("{} are malformed", what));
  }
  return std::move(*stored);
}

}  // namespace tallycast::detector
