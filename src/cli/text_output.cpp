#include "cli/text_output.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>

namespace tallycast::cli {

std::string scaled(double value, std::string_view unit) {
  constexpr std::array kMultiples{"", "k", "M", "G", "T", "P", "E"};
  std::size_t step = 0;
  for (; value >= 999.5 && step + 1 < kMultiples.size(); ++step) {
    value /= 1000;
  }
  return fmt::format("{:.3g} {}{}", value, kMultiples.at(step), unit);
}

std::string grouped(std::uint64_t value) { return fmt::format("{}", fmt::group_digits(value)); }

std::string describe_freshness(const service::Json& answer) {
  const service::Json& age = answer.at("age_ms");
  const std::vector<unsigned> silent = answer.at("silent_publishers");
  return fmt::format("{}, {}{}", answer.at("fresh") == true ? "fresh" : "STALE",
                     age.is_null() ? "age unknown" : fmt::format("{:.1f} ms old", age.get<double>()),
                     silent.empty() ? "" : fmt::format(", without silent replicas {}", fmt::join(silent, " ")));
}

std::string describe_rate(const service::Json& rate) {
  std::vector<std::string> parts;
  for (const auto& [field, unit] : {std::pair{"bits_per_s", "bit/s"}, std::pair{"packets_per_s", "pps"}}) {
    if (rate.at(field).is_number() && rate.at(field) > 0) {
      parts.push_back(scaled(rate.at(field), unit));
    }
  }
  return fmt::to_string(fmt::join(parts, ", "));
}

std::string table(std::string_view alignments, const std::vector<std::vector<std::string>>& rows) {
  std::vector<std::size_t> widths(alignments.size());
  for (const auto& row : rows) {
    for (std::size_t i = 0; i < row.size(); ++i) {
      widths.at(i) = std::max(widths.at(i), row[i].size());
    }
  }
  std::string text;
  for (const auto& row : rows) {
    for (std::size_t i = 0; i < row.size(); ++i) {
      text += alignments[i] == '>' ? fmt::format("{:>{}}  ", row[i], widths[i])
                                   : fmt::format("{:<{}}  ", row[i], widths[i]);
    }
    text.erase(text.find_last_not_of(' ') + 1);
    text += '\n';
  }
  return text;
}

}  // namespace tallycast::cli
