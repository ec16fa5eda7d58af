// Parsing JSON that comes from outside the process: a client, another node or a file.
#pragma once

#include <cstddef>
#include <limits>
#include <nlohmann/json.hpp>
#include <string>
#include <string_view>

namespace tallycast::detector {

/// Copying and printing a tree recurse.
inline constexpr std::size_t kMaxJsonDepth = 16;
/// An ordered object takes quadratic time in its fields.
inline constexpr std::size_t kMaxJsonFields = 512;
inline constexpr std::size_t kAnyJsonValues = std::numeric_limits<std::size_t>::max();

/// It is caught with the errors of reading a tree.
class BadJson : public nlohmann::json::exception {
 public:
  explicit BadJson(const std::string& cause) : exception(0, cause.c_str()) {}
};

/// Builds no tree. Throws BadJson unless all of `text` is one JSON value within the limits, with no repeated field.
/// Lists and objects count towards `most_values` too.
void check_json(std::string_view text, std::size_t most_values = kAnyJsonValues);

/// Throws as check_json() does.
template <typename Json>
Json parse_json(std::string_view text, std::size_t most_values = kAnyJsonValues) {
  check_json(text, most_values);
  return Json::parse(text);
}

/// Null in place of an error.
template <typename Json>
Json parse_json_or_null(std::string_view text, std::size_t most_values = kAnyJsonValues) try {
  return parse_json<Json>(text, most_values);
} catch (const BadJson&) {
  return {};
}

}  // namespace tallycast::detector
