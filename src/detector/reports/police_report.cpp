#include "detector/reports/police_report.hpp"

#include <algorithm>
#include <cmath>
#include <map>

namespace tallycast::detector {
namespace {

Json counts_json(const Counts& counts) { return {{"bytes", counts.bytes}, {"packets", counts.packets}}; }

Json whole_rate_json(const Rate& rate) {
  return {{"bits_per_s", std::round(rate.bits_per_s)}, {"packets_per_s", std::round(rate.packets_per_s)}};
}

void add_counts(Json& sum, const Json& more) {
  for (const char* const counter : {"bytes", "packets"}) {
    sum[counter] = sum.value(counter, std::uint64_t{0}) + more.value(counter, std::uint64_t{0});
  }
}

}  // namespace

void PoliceReport::keep_largest() {
  std::ranges::sort(subjects, {}, [](const PolicedSubject& one) { return std::pair(!one.is_active, one.pass); });
  subjects.resize(std::min(subjects.size(), kMostListed));
}

void PoliceReport::add_to(NodeStatus& status) const {
  status.metrics.insert(
      status.metrics.end(),
      {{"police_active", "Hosts, prefixes, kinds and sums that are policed now.", false, active},
       {"police_dropped_packets", "Packets that policing has dropped here.", true, dropped.packets},
       {"police_dropped_bytes", "IP bytes that policing has dropped here.", true, dropped.bytes},
       {"police_dry_run_packets", "Packets that a dry run would have dropped here.", true, dry_run.packets},
       {"police_dry_run_bytes", "IP bytes that a dry run would have dropped here.", true, dry_run.bytes}});
  std::ranges::copy(problems, std::back_inserter(status.problems));
}

Json PoliceReport::json() const {
  Json listed = Json::array();
  for (const PolicedSubject& one : subjects) {
    listed.push_back({{"prefix", one.prefix ? Json(one.prefix->to_string()) : Json()},
                      {"rule", one.rule},
                      {"active", one.is_active},
                      {"dry_run", one.is_dry},
                      {"offered", whole_rate_json(one.offered)},
                      {"limit", whole_rate_json(one.limit)},
                      {"pass", one.pass},
                      {"dropped", counts_json(one.dropped)}});
  }
  return {{"active", active},
          {"dropped", counts_json(dropped)},
          {"dry_run", counts_json(dry_run)},
          {"subjects", std::move(listed)}};
}

Json take_policing(Json& nodes) {
  Json all;
  std::map<std::string, Json> subjects;
  for (Json& node : nodes) {
    if (!node.contains("policing")) {
      continue;
    }
    const Json own = std::move(node["policing"]);
    node.erase("policing");
    all = all.is_null() ? PoliceReport{}.json() : std::move(all);
    all["active"] = std::max(all["active"], own.at("active"));
    add_counts(all["dropped"], own.at("dropped"));
    add_counts(all["dry_run"], own.at("dry_run"));
    for (const Json& one : own.at("subjects")) {
      if (const auto [known, is_new] = subjects.try_emplace(one.at("prefix").dump() + one.at("rule").dump(), one);
          !is_new) {
        Json dropped = known->second["dropped"];
        add_counts(dropped, one.at("dropped"));
        known->second = one.at("active") == true ? one : known->second;
        known->second["dropped"] = std::move(dropped);
      }
    }
  }
  for (const bool is_active : {true, false}) {
    for (const auto& [name, one] : subjects) {
      if (one.at("active") == is_active && all["subjects"].size() < PoliceReport::kMostListed) {
        all["subjects"].push_back(one);
      }
    }
  }
  return all;
}

}  // namespace tallycast::detector
