#include "detector/reports/node_report.hpp"

#include <absl/strings/str_replace.h>
#include <fmt/chrono.h>
#include <fmt/format.h>

#include <algorithm>
#include <limits>
#include <set>

#include "protocol/wire/frame.hpp"

namespace tallycast::detector {
namespace {

/// How add_clock_problem() begins.
constexpr std::string_view kOfHostClock = "This host's clock";
constexpr double kInfinity = std::numeric_limits<double>::infinity();

std::set<std::string_view> causes_of(const NodeStatus& status) {
  std::set<std::string_view> causes;
  for (const Weakness& weakness : status.weaknesses) {
    causes.insert(weakness.cause);
  }
  return causes;
}

std::string_view state_of(const Lapse& lapse) { return lapse.blind ? "blind" : "weakened"; }

std::string label(std::string_view name, std::string_view value) {
  return fmt::format(",{}=\"{}\"", name,
                     absl::StrReplaceAll(std::string(value), {{"\\", "\\\\"}, {"\"", "\\\""}, {"\n", "\\n"}}));
}

/// Writes one node's samples. Those of one name must come together.
class Exposition {
 public:
  explicit Exposition(const NodeReport& report)
      : labels_(fmt::format(R"(role="{}",id="{}"{}{}{})", name_of(report.status.role), report.status.id,
                            report.name.empty() ? "" : label("name", report.name),
                            report.region.empty() ? "" : label("region", report.region),
                            report.shard ? label("shard", std::to_string(*report.shard)) : "")) {}

  void gauge(std::string_view name, std::string_view help, auto value, std::string_view labels = {}) {
    add(fmt::format("tallycast_{}", name), help, "gauge", fmt::to_string(value), labels);
  }
  void counter(std::string_view name, std::string_view help, std::uint64_t value, std::string_view labels = {}) {
    add(fmt::format("tallycast_{}_total", name), help, "counter", fmt::to_string(value), labels);
  }
  [[nodiscard]] const std::string& text() const { return text_; }

 private:
  void add(const std::string& name, std::string_view help, std::string_view type, std::string_view value,
           std::string_view labels) {
    if (std::exchange(last_name_, name) != name) {
      text_ += fmt::format("# HELP {0} {1}\n# TYPE {0} {2}\n", name, help, type);
    }
    text_ += fmt::format("{}{{{}{}}} {}\n", name, labels_, labels, value);
  }

  std::string labels_;
  std::string last_name_;
  std::string text_;
};

void add_freshness(Exposition& out, const Freshness& freshness) {
  out.gauge("fresh", "1 if an answer given now would be fresh.", freshness.fresh ? 1 : 0);
  out.gauge("age_seconds", "The proven age of the totals. Infinite when nothing can be proved.",
            freshness.age ? std::chrono::duration<double>(*freshness.age).count() : kInfinity);
  out.gauge("silent_publishers", "Replicas whose traffic is missing from the totals.",
            freshness.silent_publishers.size());
  out.gauge("holding_publishers", "Replicas that hold counts back.", freshness.holding_publishers.size());
}

/// Fresh, or older only by its distance.
bool is_current(const Freshness& freshness, Duration usual_age) {
  return freshness.fresh || (freshness.age && *freshness.age <= usual_age);
}

bool is_synchronised(const NodeStatus& status) {
  return std::ranges::none_of(status.problems, [](const std::string& text) { return text.starts_with(kOfHostClock); });
}

void add_regions(Exposition& out, const NodeReport& report) {
  const NodeStatus& status = report.status;
  for (const RegionStatus& region : status.regions) {
    out.gauge("region_heard", "1 if this node hears that region's switches and meters.", region.heard ? 1 : 0,
              label("to", region.name));
  }
  for (const RegionStatus& region : status.regions) {
    if (region.round_trip) {
      out.gauge("region_round_trip_seconds", "The quickest recent round trip to a switch of that region.",
                std::chrono::duration<double>(*region.round_trip).count(), label("to", region.name));
    }
  }
  if (report.usual_age) {
    out.gauge("clock_unsynchronised", "1 if this node dates traffic, and cannot go by its host's clock.",
              is_synchronised(status) ? 0 : 1);
  }
  if (report.usual_age && report.freshness) {
    out.gauge("current", "1 if an answer given now would be no older than the distances explain.",
              is_current(*report.freshness, *report.usual_age) ? 1 : 0);
  }
}

Json regions_json(const NodeReport& report, Duration usual_age) {
  Json json{{"region", report.region}, {"regions", Json::array()}};
  for (const RegionStatus& region : report.status.regions) {
    json["regions"].push_back({{"name", region.name},
                               {"heard", region.heard},
                               {"cause", region.heard ? Json() : Json(region.cause)},
                               {"round_trip_ms", milliseconds_json(region.round_trip)}});
  }
  if (report.freshness) {
    json["current"] = is_current(*report.freshness, usual_age);
  }
  return json;
}

void add_detection(Exposition& out, const NodeReport& report) {
  constexpr std::string_view kSureHelp =
      "From this rate a flood under the default limit is sure to be flagged. Infinite if none is.";
  const Rate sure = report.sure.value_or(Rate{});
  out.gauge("detection_blind", "1 if no flood is sure to be flagged.", report.sure ? 0 : 1);
  out.gauge("detection_sure_bytes_per_second", kSureHelp, sure.bits_per_s > 0 ? sure.bits_per_s / 8 : kInfinity);
  out.gauge("detection_sure_packets_per_second", kSureHelp, sure.packets_per_s > 0 ? sure.packets_per_s : kInfinity);
  for (const Lapse& lapse : report.lapses) {
    out.gauge("detection_lapse_age_seconds", "How long ago a cause last held, for five minutes after.",
              std::chrono::duration<double>(lapse.age).count(),
              label("cause", lapse.cause) + label("state", state_of(lapse)));
  }
}

void add_floods(Exposition& out, const NodeReport& report, bool names_floods) {
  constexpr std::string_view kAlertHelp = "1 while this alert is active, and 0 for five minutes after.";
  if (!names_floods && !report.floods.empty()) {
    out.gauge("alert", kAlertHelp, std::ranges::any_of(report.floods, &FloodSeries::active) ? 1 : 0,
              label("prefix", "unnamed") + label("rule", "unnamed"));
    return;
  }
  const auto for_floods = [&](std::string_view name, std::string_view help, auto value_of) {
    for (const FloodSeries& flood : report.floods) {
      out.gauge(name, help, value_of(flood),
                label("prefix", flood.prefix ? flood.prefix->to_string() : "sum") + label("rule", flood.rule));
    }
  };
  for_floods("alert", kAlertHelp, [](const FloodSeries& flood) { return flood.active ? 1 : 0; });
  for_floods("alert_peak_bytes_per_second", "The alert's highest rate.",
             [](const FloodSeries& flood) { return flood.peak.bits_per_s / 8; });
  for_floods("alert_peak_packets_per_second", "The alert's highest rate.",
             [](const FloodSeries& flood) { return flood.peak.packets_per_s; });
}

}  // namespace

Json to_json(const Freshness& freshness) {
  Json json = {{"fresh", freshness.fresh},
               {"age_ms", milliseconds_json(freshness.age)},
               {"silent_publishers", freshness.silent_publishers},
               {"holding_publishers", freshness.holding_publishers}};
  if (!freshness.stale_shards.empty()) {
    json["stale_shards"] = freshness.stale_shards;
  }
  return json;
}

Json to_json(const ClusterDigests& digests, const std::optional<Loaded>& loaded) {
  Json json = {{"variables", digests.variables}, {"nodes", digests.nodes}, {"settings", digests.settings}};
  if (loaded && !loaded->inputs.empty()) {
    json["settings"]["inputs"] = loaded->inputs;
  }
  if (loaded) {
    json.update({{"prefix_changes", loaded->prefix_changes},
                 {"prefix_digest", loaded->prefix_digest},
                 {"rules", loaded->rules}});
  }
  return json;
}

std::string other_settings(const Json& theirs, const Json& ours) {
  // An earlier release names none.
  const Json settings = theirs.value("settings", Json::object());
  std::vector<std::string> names;
  for (const auto& [name, digest] : ours.at("settings").items()) {
    if (settings.value(name, digest) != digest) {
      names.push_back(name);
    }
  }
  return fmt::to_string(fmt::join(names, " and "));
}

Json detection_json(const NodeReport& report) {
  const auto or_null = [](double value) { return value > 0 ? Json(value) : Json(); };
  Json json = {{"state", "blind"}, {"causes", causes_of(report.status)}, {"sure", nullptr}};
  if (const std::optional<Rate>& sure = report.sure) {
    json["state"] = report.status.weaknesses.empty() ? "full" : "weakened";
    json["sure"] = {{"bits_per_s", or_null(sure->bits_per_s)}, {"packets_per_s", or_null(sure->packets_per_s)}};
  }
  return json;
}

Json to_json(const NodeReport& report) {
  const NodeStatus& status = report.status;
  Json json = {{"role", name_of(status.role)},
               {"id", status.id},
               {"name", report.name.empty() ? Json() : Json(report.name)},
               {"version", TALLYCAST_VERSION},
               {"wire", kWireVersion & 0xFU},
               {"ready", status.ready},
               {"failed", status.failed},
               {"run", fmt::format("{:016x}", status.run)},
               {"revision", report.revision},
               {"problems", status.problems}};
  if (report.shard) {
    json["shard"] = *report.shard;
  }
  if (status.role == Role::kWitness) {
    json["heard_replicas"] = status.heard_replicas;
  }
  if (const std::optional<HistoryStatus>& history = status.history) {
    const std::tm began = fmt::gmtime(static_cast<std::time_t>(history->began_s));
    json["history"] = {{"generation", history->generation},
                       {"origin", history->origin},
                       {"began", history->began_s == 0 ? Json() : Json(fmt::format("{:%FT%TZ}", began))},
                       {"backup", history->backup.empty() ? Json() : Json(history->backup)}};
  }
  if (report.freshness) {
    json.update(to_json(*report.freshness));
  }
  if (report.usual_age) {
    json.update(regions_json(report, *report.usual_age));
  }
  if (report.detects) {
    json["detection"] = detection_json(report);
    Json& lapses = json["lapses"] = Json::array();
    for (const Lapse& lapse : report.lapses) {
      lapses.push_back({{"cause", lapse.cause}, {"state", state_of(lapse)}, {"age_ms", milliseconds_json(lapse.age)}});
    }
  }
  if (!report.exporters.empty()) {
    json["exporters"] = report.exporters;
  }
  if (!report.policing.is_null()) {
    json["policing"] = report.policing;
  }
  json.update(to_json(report.digests, report.loaded));
  Json& metrics = json["metrics"] = Json::object();
  for (const Metric& metric : status.metrics) {
    metrics[std::string(metric.name)] = metric.value;
  }
  return json;
}

std::string to_prometheus(const NodeReport& report, bool names_floods, const GroupCounts& groups) {
  const NodeStatus& status = report.status;
  Exposition out(report);
  out.gauge("ready", "1 once the node has caught up.", status.ready ? 1 : 0);
  out.gauge("problems", "How many problems the node reports in /v1/status.", status.problems.size());
  for (const std::string_view cause : causes_of(status)) {
    out.gauge("detection_weakened", "1 for each cause that blinds or weakens detection.", 1, label("cause", cause));
  }
  if (report.freshness) {
    add_freshness(out, *report.freshness);
    add_floods(out, report, names_floods);
  }
  add_regions(out, report);
  if (report.detects) {
    add_detection(out, report);
  }
  for (const auto& [name, counts] : groups) {
    out.counter("group_bytes", "IP bytes to the group's prefixes, through all ingresses.", counts.bytes,
                label("group", name));
  }
  for (const auto& [name, counts] : groups) {
    out.counter("group_packets", "Packets to the group's prefixes, through all ingresses.", counts.packets,
                label("group", name));
  }
  for (const Metric& metric : status.metrics) {
    if (metric.is_counter) {
      out.counter(metric.name, metric.help, metric.value);
    } else if (metric.name.ends_with("_ms") || metric.name.ends_with("_us")) {
      // Prometheus measures time in seconds.
      out.gauge(fmt::format("{}_seconds", metric.name.substr(0, metric.name.rfind('_'))), metric.help,
                static_cast<double>(metric.value) / (metric.name.ends_with("_ms") ? 1e3 : 1e6));
    } else {
      out.gauge(metric.name, metric.help, metric.value);
    }
  }
  return out.text();
}

}  // namespace tallycast::detector
