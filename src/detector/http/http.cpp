#include "detector/http/http.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "detector/config/json.hpp"
#include "detector/prefixes/text.hpp"

namespace tallycast::detector {

std::vector<std::string_view> Request::values(std::string_view name) const {
  std::vector<std::string_view> found;
  for (const auto& [key, value] : query) {
    if (key == name) {
      found.emplace_back(value);
    }
  }
  return found;
}

void Request::allow_only(std::initializer_list<std::string_view> names) const {
  for (const auto& [key, value] : query) {
    if (std::ranges::find(names, key) == names.end()) {
      throw HttpError(http_status::kMalformed, fmt::format("unknown parameter {}", quote(key)));
    }
  }
}

unsigned Request::count(unsigned usual, unsigned most) const {
  allow_only({"count"});
  unsigned count = usual;
  for (const std::string_view text : values("count")) {
    count = parse_number(text).value_or(0);
  }
  if (count == 0 || count > most) {
    throw HttpError(http_status::kMalformed, fmt::format("count must be from 1 to {}", most));
  }
  return count;
}

HttpResponse HttpResponse::json(const Json& value, unsigned status) { return {status, to_text(value) + "\n"}; }

HttpResponse HttpResponse::error(unsigned status, std::string_view cause) { return json({{"error", cause}}, status); }

}  // namespace tallycast::detector
