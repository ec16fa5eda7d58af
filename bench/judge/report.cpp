#include "bench/judge/report.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

namespace tallycast::bench {

void Report::set(std::string_view name, std::optional<double> value) {
  if (value && std::isfinite(*value)) {
    figures[std::string(name)] = *value;
  }
}

std::optional<double> Report::get(std::string_view name) const {
  const auto found = figures.find(name);
  return found != figures.end() ? std::optional(found->second) : std::nullopt;
}

void Report::explain(std::string_view heading, const std::vector<std::string>& lines) {
  constexpr std::size_t kShown = 12;
  for (std::size_t i = 0; i < std::min(kShown, lines.size()); ++i) {
    details.push_back(fmt::format("{}: {}", heading, lines[i]));
  }
  if (lines.size() > kShown) {
    details.push_back(fmt::format("{}: and {} more", heading, lines.size() - kShown));
  }
}

void Report::hold_to(const std::vector<Expectation>& expectations) {
  for (const auto& [field, is_maximum, limit] : expectations) {
    const std::optional<double> value = get(field);
    if (!value || (is_maximum ? *value > limit : *value < limit)) {
      problems.push_back(fmt::format("{} is {}, expected at {} {}", field,
                                     value ? fmt::format("{:.9g}", *value) : "not measured",
                                     is_maximum ? "most" : "least", limit));
    }
  }
}

std::optional<double> percentile(std::vector<double>& values, double share) {
  if (values.empty()) {
    return std::nullopt;
  }
  const auto rank = static_cast<std::ptrdiff_t>(std::ceil(share * static_cast<double>(values.size())));
  const auto chosen = values.begin() + std::max<std::ptrdiff_t>(rank - 1, 0);
  std::ranges::nth_element(values, chosen);
  return *chosen;
}

std::string when(const std::vector<Duration>& times) {
  constexpr std::size_t kShown = 16;
  std::map<std::int64_t, std::size_t> by_tenth;
  for (const Duration time : times) {
    ++by_tenth[time / std::chrono::milliseconds(100)];
  }
  std::vector<std::pair<std::int64_t, std::size_t>> tenths(by_tenth.begin(), by_tenth.end());
  std::ranges::stable_sort(tenths, std::greater{}, [](const auto& tenth) { return tenth.second; });
  tenths.resize(std::min(kShown, tenths.size()));
  std::ranges::sort(tenths);
  std::vector<std::string> parts;
  parts.reserve(tenths.size());
  for (const auto& [tenth, count] : tenths) {
    parts.push_back(fmt::format("{:.1f} s: {}", static_cast<double>(tenth) / 10, count));
  }
  return fmt::format("{} in all; most at {}", times.size(), fmt::join(parts, ", "));
}

}  // namespace tallycast::bench
