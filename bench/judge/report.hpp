// The result of a run.
#pragma once

#include <cstddef>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "bench/workload/scenario.hpp"

namespace tallycast::bench {

struct Report {
  /// How the run was made, such as where its folders were.
  std::vector<std::pair<std::string, std::string>> labels;
  /// A figure that nothing was measured for is absent.
  std::map<std::string, double, std::less<>> figures;
  /// What was wrong, and the expectations that did not hold. Empty for a run that passed.
  std::vector<std::string> problems;
  /// For finding causes.
  std::vector<std::string> details;

  void set(std::string_view name, std::optional<double> value);
  void count(std::string_view name, std::uint64_t value) { set(name, static_cast<double>(value)); }
  [[nodiscard]] std::optional<double> get(std::string_view name) const;
  /// Adds the first few of `lines` to the details, under a heading.
  void explain(std::string_view heading, const std::vector<std::string>& lines);
  /// Adds a problem for each expectation that does not hold.
  void hold_to(const std::vector<Expectation>& expectations);
};

/// By nearest rank. Reorders `values`.
std::optional<double> percentile(std::vector<double>& values, double share);

/// When things happened, such as "2.0 s: 14, 8.1 s: 3", for the tenths of a second that have the most.
std::string when(const std::vector<Duration>& times);

}  // namespace tallycast::bench
