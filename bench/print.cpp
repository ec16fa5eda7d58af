#include "bench/print.hpp"

#include <fmt/core.h>

#include <cmath>
#include <nlohmann/json.hpp>

#include "bench/workload/figures.hpp"

namespace tallycast::bench {
namespace {

constexpr int kReportVersion = 1;

bool is_whole(double value) { return std::trunc(value) == value; }

std::string figure_as_text(std::optional<double> value) {
  if (!value) {
    return "not measured";
  }
  return is_whole(*value) || *value >= 1000 ? fmt::format("{:.0f}", *value) : fmt::format("{:.5g}", *value);
}

nlohmann::ordered_json figure_as_json(std::optional<double> value) {
  if (!value) {
    return nullptr;
  }
  return is_whole(*value) ? nlohmann::ordered_json(static_cast<std::int64_t>(*value)) : nlohmann::ordered_json(*value);
}

}  // namespace

std::string report_as_text(const Report& report, bool verbose) {
  std::string text;
  for (const auto& [name, value] : report.labels) {
    text += value.empty() ? "" : fmt::format("{:<24} {}\n", name, value);
  }
  for (const std::string_view name : kFigures) {
    text += fmt::format("{:<24} {}\n", name, figure_as_text(report.get(name)));
  }
  if (verbose || !report.problems.empty()) {
    for (const std::string& line : report.details) {
      text += fmt::format("  {}\n", line);
    }
  }
  for (const std::string& problem : report.problems) {
    text += fmt::format("FAILED: {}\n", problem);
  }
  return report.problems.empty() ? text + "passed\n" : text;
}

std::string report_as_json(const Report& report, bool verbose) {
  nlohmann::ordered_json json{{"version", kReportVersion}, {"passed", report.problems.empty()}};
  for (const auto& [name, value] : report.labels) {
    json[name] = value;
  }
  for (const std::string_view name : kFigures) {
    json[std::string(name)] = figure_as_json(report.get(name));
  }
  json["problems"] = report.problems;
  if (verbose || !report.problems.empty()) {
    json["details"] = report.details;
  }
  return json.dump(2, ' ', false, nlohmann::json::error_handler_t::replace) + "\n";
}

}  // namespace tallycast::bench
