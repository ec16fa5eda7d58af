#pragma once

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include <chrono>
#include <optional>
#include <string>
#include <string_view>

#include "tallycast/types.hpp"

namespace tallycast::detector {

/// Keeps fields in the order written, and 64-bit integers exact.
using Json = nlohmann::ordered_json;

/// Bytes that are not UTF-8, which a client's text may hold, become U+FFFD.
inline std::string to_text(const Json& value, int indent = -1) {
  return value.dump(indent, ' ', false, Json::error_handler_t::replace);
}

/// The line for `head`, which must not be empty, with one more field whose value is JSON text already.
inline std::string with_field(const Json& head, std::string_view name, std::string_view value) {
  std::string text = to_text(head);
  text.pop_back();
  return fmt::format("{},\"{}\":{}}}\n", text, name, value);
}

/// Rounded up to a microsecond, so that an age is never understated. Null if there is none.
inline Json milliseconds_json(std::optional<Duration> span) {
  if (!span) {
    return nullptr;
  }
  return static_cast<double>(std::chrono::ceil<std::chrono::microseconds>(*span).count()) / 1000;
}

}  // namespace tallycast::detector
