#include "cli/region_text.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <initializer_list>
#include <vector>

#include "cli/text_output.hpp"

namespace tallycast::cli {
namespace {

using detector::Json;

std::string ready_of(const Json& region, std::initializer_list<const char*> roles) {
  unsigned ready = 0;
  unsigned all = 0;
  for (const char* const role : roles) {
    const Json count = region.at("nodes").value(role, Json::object());
    ready += count.value("ready", 0U);
    all += count.value("all", 0U);
  }
  return all == 0 ? "" : fmt::format("{} of {}", ready, all);
}

std::string whole_ms(const Json& ms) { return ms.is_number() ? fmt::format("{:.0f} ms", ms.get<double>()) : ""; }

std::string describe_paths(const Json& paths) {
  std::vector<std::string> parts;
  for (const Json& path : paths) {
    parts.push_back(fmt::format("{} {}", path.at("to").get<std::string>(),
                                path.at("heard") == true ? whole_ms(path.at("round_trip_ms")) : "NOT HEARD"));
  }
  return fmt::to_string(fmt::join(parts, ", "));
}

}  // namespace

std::string describe_regions(const Json& alert) {
  return fmt::to_string(fmt::join(alert.value("regions", std::vector<std::string>()), ", "));
}

std::string render_regions(const Json& health) {
  if (!health.contains("regions")) {
    return "";
  }
  std::vector<std::vector<std::string>> rows{
      {"REGION", "STATE", "REPLICAS", "CORE", "WITNESSES", "TOTALS' AGE", "ROUND TRIPS"}};
  for (const Json& region : health.at("regions")) {
    std::string state = region.at("state");
    std::ranges::replace(state, '_', ' ');
    rows.push_back({region.at("name"), state, ready_of(region, {"replica"}),
                    ready_of(region, {"switch", "leaf", "aggregator"}), ready_of(region, {"witness"}),
                    whole_ms(region.at("oldest_ms")), describe_paths(region.at("paths"))});
  }
  return table("<<<<<<<", rows) + "\n";
}

}  // namespace tallycast::cli
