#include "detector/reports/region_survey.hpp"

#include <absl/strings/match.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <ranges>

namespace tallycast::detector {
namespace {

/// Waits allow for several declared round trips, so only a path that is much longer matters.
constexpr double kLongPathFactor = 1.5;
constexpr double kLongPathSlackMs = 20;

/// How the problems begin that any trouble between regions causes everywhere, and those of a side with too few
/// witnesses.
constexpr std::array kEchoesOfAnyCut{"Detection is weakened.", "Every answer is stale", "Totals are stale."};
constexpr std::array kEchoesBehindCut{"Fewer than two witnesses acknowledge", "No rollup has come",
                                      "This witness lacks updates", "This witness has fallen behind"};

bool starts_with_any(std::string_view text, std::span<const char* const> starts) {
  return std::ranges::any_of(starts, [text](const char* start) { return text.starts_with(start); });
}

double in_ms(Duration span) { return std::chrono::duration<double, std::milli>(span).count(); }

Json number_or_null(std::optional<double> value) { return value ? Json(*value) : Json(); }

}  // namespace

RegionSurvey::RegionSurvey(const Cluster& cluster, std::span<const NodeName> nodes, std::span<const HttpAnswer> answers)
    : cluster_(&cluster), places_(cluster), ready_witnesses_(cluster.shards) {
  if (places_.regions() == 1) {
    return;
  }
  regions_.resize(places_.regions());
  for (const RegionId id : ids()) {
    regions_[id].name = places_.name_of(id);
  }
  for (std::size_t i = 0; i < nodes.size(); ++i) {
    add(nodes[i], answers[i]);
  }
  for (const RegionId id : ids()) {
    regions_[id].state = state_of(id);
  }
  for (const RegionId id : ids()) {
    if (regions_[id].state == State::kReady && !unheard_by(id).empty()) {
      regions_[id].state = State::kPartlyCut;
    }
  }
}

void RegionSurvey::add(NodeName node, const HttpAnswer& answer) {
  // Programs that embed the library cannot be asked.
  if (node.in(*cluster_).http.empty()) {
    return;
  }
  const Json& status = answer.body;
  Region& region = regions_[region_of(node)];
  const std::size_t ready = status.value("ready", false) ? 1 : 0;
  region.answers = region.answers || answer.status != 0 || answer.is_stranger;
  region.nodes[node.role].ready += ready;
  ++region.nodes[node.role].all;
  ready_witnesses_.at(node.shard_in(*cluster_).value_or(0)) += node.role == Role::kWitness ? ready : 0;
  if (const Json age = status.value("age_ms", Json()); age.is_number()) {
    region.oldest_ms = std::max(region.oldest_ms.value_or(0), age.get<double>());
  }
  const Json listed = status.value("regions", Json::array());
  for (const Json& other : listed) {
    const auto found = std::ranges::find(regions_, other.at("name").get<std::string>(), &Region::name);
    if (found == regions_.end()) {
      continue;
    }
    Hearing& hearing = region.hears[static_cast<RegionId>(found - regions_.begin())];
    hearing.heard = hearing.heard || other.at("heard") == true;
    if (const Json& trip = other.at("round_trip_ms"); trip.is_number()) {
      hearing.round_trip_ms = std::min(hearing.round_trip_ms.value_or(HUGE_VAL), trip.get<double>());
    }
  }
  const auto stand_in = std::ranges::find_if(listed, [](const Json& other) { return other.at("heard") == true; });
  if (node.role == Role::kReplica && stand_in != listed.begin() && stand_in != listed.end()) {
    ++region.turned_to[stand_in->at("name").get<std::string>()];
  }
}

RegionSurvey::State RegionSurvey::state_of(RegionId id) const {
  const Region& region = regions_[id];
  if (!region.answers) {
    return region.nodes.empty() ? State::kReady : State::kUnreachable;
  }
  const auto is_lost = [&](Role role) { return region.count(role).all > 0 && region.count(role).ready == 0; };
  // A core that is only starting is heard, and nobody turns away from it.
  if (region.misses(id) || ((is_lost(Role::kSwitch) || is_lost(Role::kAggregator)) && !region.turned_to.empty())) {
    return State::kCoreLost;
  }
  const auto is_far = [id](const auto& other) { return other.first != id; };
  const auto is_far_and_heard = [&](const auto& other) { return is_far(other) && other.second.heard; };
  // Of two regions, the one that answers does not hear the other when that has lost its core, too.
  const auto has_own_fault = [&](const auto& other) {
    return !is_far(other) || regions_[other.first].misses(other.first);
  };
  // A region with no core of its own lives by another's, which is then not alone.
  const auto lives_by_it = [&](RegionId other) {
    const Region& guest = regions_[other];
    return !guest.hears.contains(other) && guest.hears.contains(id) && !guest.misses(id);
  };
  const bool has_core = region.hears.contains(id) || region.hears.empty();
  const bool is_excused =
      has_core && (std::ranges::all_of(region.hears, has_own_fault) || std::ranges::any_of(ids(), lives_by_it));
  return std::ranges::any_of(region.hears, is_far_and_heard) || is_excused ? State::kReady : State::kCutOff;
}

bool RegionSurvey::is_heard(RegionId id) const {
  return std::ranges::any_of(regions_,
                             [id](const Region& other) { return other.hears.contains(id) && !other.misses(id); });
}

std::vector<std::string> RegionSurvey::unheard_by(RegionId id) const {
  std::vector<std::string> names;
  for (const RegionId other : std::views::keys(regions_[id].hears)) {
    const State state = regions_[other].state;
    const bool is_sound =
        state == State::kReady || state == State::kPartlyCut || (state == State::kUnreachable && is_heard(other));
    if (is_sound && regions_[id].misses(other)) {
      names.push_back(regions_[other].name);
    }
  }
  return names;
}

std::string RegionSurvey::describe_lost_core(const Region& region) {
  std::vector<std::string> turns;
  turns.reserve(region.turned_to.size());
  for (const auto& [name, replicas] : region.turned_to) {
    turns.push_back(fmt::format("{} to {}", replicas, name));
  }
  const auto lacks = [&](Role role) { return region.count(role).ready == 0; };
  const char* const beside_switches = lacks(Role::kAggregator) ? "aggregators" : "switches or aggregators";
  const char* const role = lacks(Role::kSwitch) ? "switches" : beside_switches;
  return fmt::format("The core is lost, as none of its {} is heard. {}", role,
                     turns.empty() ? "No replica there hears another region, so floods that enter there are missed."
                                   : fmt::format("Its replicas have turned ({}), so floods are flagged later there.",
                                                 fmt::join(turns, " and ")));
}

std::string RegionSurvey::trouble_of(RegionId id) const {
  switch (regions_[id].state) {
    case State::kReady:
      return "";
    case State::kCoreLost:
      return describe_lost_core(regions_[id]);
    case State::kCutOff:
      return "Cut off from every other region. Each side flags only the floods that enter it. One with fewer than two "
             "witnesses holds its counts until the way is back.";
    case State::kPartlyCut:
      return fmt::format(
          "Nothing is heard from {}, so floods that enter there are not flagged here. Check the way between their "
          "switches.",
          fmt::join(unheard_by(id), ", "));
    case State::kUnreachable:
      break;
  }
  // With no answer at all, the nodes are down or the fault is on this side.
  if (std::ranges::none_of(regions_, &Region::answers)) {
    return "";
  }
  if (is_heard(id)) {
    return "No node there answers this host, but other regions hear its core. Check the way from here to its TCP "
           "ports.";
  }
  const std::size_t witnesses = std::ranges::min(ready_witnesses_);
  const char* const saves = witnesses == kWitnesses
                                ? "Updates are still saved here."
                                : "Updates are still saved here, but restart no witness until it is back.";
  return fmt::format(
      "Cut off or down: no node there answers, and no region here hears it. If it runs, it flags the "
      "floods that enter it. {}",
      witnesses >= 2 ? saves : "This side has fewer than two witnesses, so it holds its counts until the way is back.");
}

std::vector<std::string> RegionSurvey::long_paths() const {
  std::vector<std::string> lines;
  for (const RegionId id : ids()) {
    for (const auto& [other, hearing] : regions_[id].hears) {
      const double declared = in_ms(places_.round_trip(id, other));
      const bool is_first = id < other || !regions_[other].hears.contains(id);
      if (is_first && hearing.heard && hearing.round_trip_ms > (kLongPathFactor * declared) + kLongPathSlackMs) {
        lines.push_back(fmt::format(
            "The round trip between {} and {} is {:.0f} ms, and the cluster file says {:.0f}. Waits rest on that, so "
            "mend the path or its rtt_ms.",
            regions_[id].name, regions_[other].name, *hearing.round_trip_ms, declared));
      }
    }
  }
  return lines;
}

std::vector<std::string> RegionSurvey::problems() const {
  std::map<std::string, std::vector<std::string>> sharing;
  for (const RegionId id : ids()) {
    if (std::string text = trouble_of(id); !text.empty()) {
      sharing[std::move(text)].push_back(regions_[id].name);
    }
  }
  std::vector<std::string> lines;
  lines.reserve(sharing.size());
  for (const auto& [text, names] : sharing) {
    lines.push_back(fmt::format("{}: {}", fmt::join(names, ", "), text));
  }
  std::ranges::copy(long_paths(), std::back_inserter(lines));
  return lines;
}

bool RegionSurvey::explains_silence(NodeName node) const {
  return std::ranges::any_of(regions_, &Region::answers) && regions_[region_of(node)].state == State::kUnreachable;
}

bool RegionSurvey::explains(NodeName node, std::string_view problem) const {
  const auto is_sound = [this](const Region& region) {
    return region.state == State::kReady ||
           (region.state == State::kUnreachable && is_heard(static_cast<RegionId>(&region - regions_.data())));
  };
  if (std::ranges::all_of(regions_, is_sound)) {
    return false;
  }
  const Region& region = regions_[region_of(node)];
  if (starts_with_any(problem, kEchoesOfAnyCut) ||
      absl::StrContains(std::string(problem), "Nothing at all is heard from")) {
    return true;
  }
  const bool has_turned =
      absl::StrContains(std::string(problem), "so flags come by way of") || problem.starts_with("Rates come late");
  if (region.state == State::kCoreLost ? has_turned
                                       : region.state != State::kReady && starts_with_any(problem, kEchoesBehindCut)) {
    return true;
  }
  return std::ranges::any_of(std::array{Role::kSwitch, Role::kWitness}, [&](Role role) {
    return std::ranges::any_of(names_of(*cluster_, role), [&](NodeName other) {
      const bool is_beyond = region_of(other) != region_of(node) && region.misses(region_of(other));
      return is_beyond && absl::StartsWithIgnoreCase(std::string(problem), other.to_string() + " does not answer");
    });
  });
}

Json RegionSurvey::rows() const {
  constexpr std::array kStates{"ready", "unreachable", "cut_off", "core_lost", "partly_cut"};
  Json rows = Json::array();
  for (const RegionId id : ids()) {
    const Region& region = regions_[id];
    Json row{{"name", region.name},           {"state", kStates.at(raw(region.state))},
             {"nodes", Json::object()},       {"oldest_ms", number_or_null(region.oldest_ms)},
             {"turned_to", region.turned_to}, {"paths", Json::array()}};
    for (const auto& [role, count] : region.nodes) {
      row["nodes"][std::string(name_of(role))] = {{"ready", count.ready}, {"all", count.all}};
    }
    for (const auto& [other, hearing] : region.hears) {
      if (other != id) {
        row["paths"].push_back({{"to", regions_[other].name},
                                {"heard", hearing.heard},
                                {"round_trip_ms", number_or_null(hearing.round_trip_ms)},
                                {"declared_ms", in_ms(places_.round_trip(id, other))}});
      }
    }
    rows.push_back(std::move(row));
  }
  return rows;
}

}  // namespace tallycast::detector
