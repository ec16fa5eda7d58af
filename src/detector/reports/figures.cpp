#include "detector/reports/figures.hpp"

#include <fmt/format.h>

#include <array>
#include <vector>

namespace tallycast::detector {

std::string scaled(double value, std::string_view unit) {
  constexpr std::array kMultiples{"", "k", "M", "G", "T", "P", "E"};
  std::size_t step = 0;
  for (; value >= 999.5 && step + 1 < kMultiples.size(); ++step) {
    value /= 1000;
  }
  return fmt::format("{:.3g} {}{}", value, kMultiples.at(step), unit);
}

std::string describe(const Rate& rate, std::string_view between) {
  std::vector<std::string> parts;
  for (const auto& [value, unit] : {std::pair{rate.bits_per_s, "bit/s"}, std::pair{rate.packets_per_s, "pps"}}) {
    if (value > 0) {
      parts.push_back(scaled(value, unit));
    }
  }
  return fmt::to_string(fmt::join(parts, between));
}

}  // namespace tallycast::detector
