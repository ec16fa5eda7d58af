#include "detector/prefixes/text.hpp"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <cerrno>
#include <charconv>
#include <memory>
#include <system_error>

#include "protocol/wire/sha256.hpp"

namespace tallycast::detector {

std::string quote(std::string_view text) {
  constexpr std::size_t kShown = 60;
  return fmt::format("\"{}{}\"", absl::CHexEscape(std::string(text.substr(0, kShown))),
                     text.size() > kShown ? "..." : "");
}

std::optional<unsigned> parse_number(std::string_view text) {
  unsigned number = 0;
  const char* end = std::to_address(text.end());
  const auto result = std::from_chars(std::to_address(text.begin()), end, number);
  return result.ec == std::errc{} && result.ptr == end ? std::optional(number) : std::nullopt;
}

std::string sha256_hex(std::initializer_list<std::span<const std::byte>> parts) {
  return fmt::format("{:02x}", fmt::join(sha256(parts), ""));
}

std::string last_system_error() { return std::generic_category().message(errno); }

}  // namespace tallycast::detector
