// Small tools that the text formats share.
#pragma once

#include <cstddef>
#include <initializer_list>
#include <optional>
#include <span>
#include <string>
#include <string_view>

namespace tallycast::detector {

/// A user's text made safe for a message: quoted, escaped and cut short.
std::string quote(std::string_view text);

/// Empty unless the whole text is a decimal number that fits.
std::optional<unsigned> parse_number(std::string_view text);

/// The SHA-256 of the parts, one after another, in hex.
std::string sha256_hex(std::initializer_list<std::span<const std::byte>> parts);

/// The text of errno.
std::string last_system_error();

}  // namespace tallycast::detector
