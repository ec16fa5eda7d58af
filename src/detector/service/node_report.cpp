#include "detector/service/node_report.hpp"

#include <fmt/format.h>

#include <limits>

namespace tallycast::service {

Json to_json(const Freshness& freshness) {
  return {{"fresh", freshness.fresh},
          {"age_ms", milliseconds_json(freshness.age)},
          {"silent_publishers", freshness.silent_publishers},
          {"holding_publishers", freshness.holding_publishers}};
}

Json to_json(const std::optional<Loaded>& loaded) {
  return loaded ? Json{{"prefix_changes", loaded->prefix_changes}, {"rules", loaded->rules}} : Json::object();
}

Json to_json(const NodeReport& report) {
  const NodeStatus& status = report.status;
  Json json = {{"role", name_of(status.role)}, {"id", status.id},         {"version", TALLYCAST_VERSION},
               {"ready", status.ready},        {"failed", status.failed}, {"run", fmt::format("{:016x}", status.run)},
               {"problems", status.problems}};
  if (report.freshness) {
    json.update(to_json(*report.freshness));
  }
  json.update(to_json(report.loaded));
  Json& metrics = json["metrics"] = Json::object();
  for (const Metric& metric : status.metrics) {
    metrics[std::string(metric.name)] = metric.value;
  }
  return json;
}

std::string to_prometheus(const NodeReport& report) {
  const NodeStatus& status = report.status;
  const std::string labels = fmt::format(R"({{role="{}",id="{}"}})", name_of(status.role), status.id);
  std::string text;
  const auto add = [&](std::string_view name, std::string_view help, auto value, bool is_counter = false) {
    text += fmt::format("# HELP {0} {1}\n# TYPE {0} {2}\n{0}{3} {4}\n",
                        fmt::format("tallycast_{}{}", name, is_counter ? "_total" : ""), help,
                        is_counter ? "counter" : "gauge", labels, value);
  };
  add("ready", "1 once the node has caught up.", status.ready ? 1 : 0);
  add("problems", "How many problems the node reports in /v1/status.", status.problems.size());
  if (const std::optional<Freshness>& freshness = report.freshness) {
    add("fresh", "1 if an answer given now would be fresh.", freshness->fresh ? 1 : 0);
    add("age_seconds", "The proven age of the totals. Infinite when nothing can be proved.",
        freshness->age ? std::chrono::duration<double>(*freshness->age).count()
                       : std::numeric_limits<double>::infinity());
    add("silent_publishers", "Replicas whose traffic is missing from the totals.", freshness->silent_publishers.size());
    add("holding_publishers", "Replicas that hold counts back.", freshness->holding_publishers.size());
  }
  for (const Metric& metric : status.metrics) {
    add(metric.name, metric.help, metric.value, metric.is_counter);
  }
  return text;
}

}  // namespace tallycast::service
