#include "detector/attacks/attack_merge.hpp"

#include <algorithm>
#include <functional>
#include <map>
#include <optional>
#include <ranges>
#include <utility>

#include "detector/attacks/attack_parts.hpp"

namespace tallycast::detector {
namespace {

/// Takes out of `reports` the attack that they tell of, if it was over before `next` began. Those that outlast it, by
/// an actor that heard nothing for a while, are dropped. One that a restart cut short says nothing either way.
std::optional<std::vector<Json>> take_if_over(std::vector<Json>& reports, const Json& next) {
  const auto outlasts = [&](const Json& report) {
    return report.at("active") == true || next.at("started") < report.at(report.contains(kClosed) ? kClosed : "ended");
  };
  const auto saw_end = [&](const Json& report) { return !outlasts(report) && !report.contains(kInterrupted); };
  if (std::ranges::count_if(reports, saw_end) < std::ranges::count_if(reports, outlasts)) {
    return std::nullopt;
  }
  std::erase_if(reports, outlasts);
  return std::exchange(reports, {});
}

MergedAttack merged(std::vector<Json> reports) {
  // An actor that has proved no victim describes the victims' floods as the alert's.
  const auto knows_victims = [](const Json& report) { return report.contains(kExplained); };
  if (std::ranges::any_of(reports, knows_victims)) {
    std::erase_if(reports, std::not_fn(knows_victims));
  }
  const bool is_explained = std::ranges::all_of(reports, [](const Json& it) { return it.value(kExplained, false); });
  Json record = record_of(reports);
  return {std::move(record), std::move(reports), is_explained};
}

/// Each actor has its own id for an alert. Those that meet in an attack are of one alert, which gets the lowest.
void share_ids(std::span<MergedAttack> attacks) {
  std::map<std::uint64_t, std::uint64_t> lower;
  const auto lowest = [&](const Json& report) {
    auto id = report.value("id", std::uint64_t{0});
    for (auto next = lower.find(id); next != lower.end(); next = lower.find(id)) {
      id = next->second;
    }
    return id;
  };
  // Up to version 4, ids were not unique.
  const auto unique = std::views::filter([](const Json& report) { return report.contains(kClosed); });
  for (const MergedAttack& attack : attacks) {
    for (auto reports = attack.reports | unique; const Json& report : reports) {
      if (const auto [low, high] = std::minmax({lowest(reports.front()), lowest(report)}); low != high) {
        lower[high] = low;
      }
    }
  }
  for (MergedAttack& attack : attacks) {
    if (auto reports = attack.reports | unique; !reports.empty()) {
      attack.record["id"] = lowest(reports.front());
    }
  }
}

/// What an actor could not fetch looks to it like a flood with no victim. One that heard every ingress knows better.
void explain_unfetched(std::span<MergedAttack> attacks) {
  std::multimap<Json, Stretch> fetched;
  for (const MergedAttack& attack : attacks) {
    for (const Json& report : attack.reports) {
      if (report.contains(kExplained) && report.contains(kClosed) && !report.contains(kPartial)) {
        Stretch stretch = Stretch::of(report);
        stretch.to = std::max(stretch.to, wall_time_in(report.at("updated")) + std::chrono::seconds(1));
        fetched.emplace(attack.record.at("id"), stretch);
      }
    }
  }
  const auto is_partial_rest = [](const Json& report) { return report.contains(kOfRest) && report.contains(kPartial); };
  for (MergedAttack& attack : attacks) {
    if (std::ranges::all_of(attack.reports, is_partial_rest)) {
      const auto [first, last] = fetched.equal_range(attack.record.at("id"));
      const Stretch own = Stretch::of(attack.record);
      const WallTime middle = own.from + (own.to - own.from) / 2;
      attack.is_explained = attack.is_explained || std::any_of(first, last, [&](const auto& it) {
                              return it.second.covers({middle, middle});
                            });
    }
  }
}

}  // namespace

std::vector<MergedAttack> merge_attacks(std::vector<Json> entries) {
  // Times in UTC sort as text.
  std::ranges::stable_sort(entries, {}, [](const Json& entry) -> const Json& { return entry.at("started"); });
  std::vector<MergedAttack> list;
  std::map<std::string, std::vector<Json>> latest;
  for (Json& entry : entries) {
    std::vector<Json>& reports = latest[subject_of_entry(entry)];
    if (std::optional<std::vector<Json>> over = reports.empty() ? std::nullopt : take_if_over(reports, entry)) {
      list.push_back(merged(std::move(*over)));
    }
    reports.push_back(std::move(entry));
  }
  for (std::vector<Json>& reports : std::views::values(latest)) {
    list.push_back(merged(std::move(reports)));
  }
  share_ids(list);
  explain_unfetched(list);
  std::ranges::stable_sort(list, std::greater(),
                           [](const MergedAttack& attack) -> const Json& { return attack.record.at("started"); });
  return list;
}

}  // namespace tallycast::detector
