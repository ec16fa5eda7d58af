#include "cli/limits.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "cli/text_output.hpp"
#include "detector/alerts/advice.hpp"
#include "detector/api/prefix_api.hpp"
#include "detector/config/configuration.hpp"

namespace tallycast::cli {
namespace {

using detector::Json;
using Milliseconds = std::chrono::duration<double, std::milli>;
using Rows = std::vector<std::vector<std::string>>;

constexpr std::size_t kFlaggedShown = 20;

Json to_json(const Rate& rate) { return {{"bits_per_s", rate.bits_per_s}, {"packets_per_s", rate.packets_per_s}}; }

std::vector<Subject> subjects_of(const std::vector<std::string>& names, const detector::RuleTable& rules,
                                 const detector::PrefixTable& table) {
  std::vector<Subject> subjects;
  for (const std::string& name : names) {
    if (const Subject sum = subject_of_sum(name); rules.plan().group_of(sum)) {
      subjects.push_back(sum);
      continue;
    }
    const std::vector<Key> keys = table.keys_within(detector::Prefix::parse(name));
    if (keys.empty()) {
      throw Error(fmt::format("{} holds no tracked prefix", name));
    }
    std::ranges::transform(keys, std::back_inserter(subjects), subject_of);
  }
  return subjects;
}

/// Empty for a prefix that these files do not track.
std::optional<Subject> subject_in(const Json& peak, const detector::PrefixTable& table) {
  if (peak.at("prefix").is_null()) {
    return subject_of_sum(peak.at("rule").get<std::string>());
  }
  const std::optional<Key> key = table.find(detector::Prefix::parse(peak.at("prefix").get<std::string>()));
  return key ? std::optional(subject_of(*key)) : std::nullopt;
}

std::string render_suggestions(const Json& suggestions) {
  Rows rows{{"RULE", "WINDOW", "HIGHEST PEAK", "SUGGESTED"}};
  for (const Json& row : suggestions) {
    const Json& limit = row.at("suggested");
    rows.push_back({row.at("rule"), fmt::format("{} ms", row.at("window_ms").get<double>()),
                    describe_rate(row.at("highest")) + (row.at("other_window") == true ? " (other window)" : ""),
                    fmt::format("{0}mbps = {1}, {0}pps = {2}", row.at("sum") == true ? "sum_" : "",
                                limit.at("bits_per_s").get<double>() / 1e6, limit.at("packets_per_s").get<double>())});
  }
  return table("<><<", rows);
}

std::string render_flagged(const Json& flagged) {
  if (flagged.empty()) {
    return "These rules would have flagged none of the recorded peaks.\n";
  }
  Rows rows{{"PREFIX", "PEAK", "AT", "RULE", "FLAGGED"}};
  for (std::size_t index = 0; index < std::min(flagged.size(), kFlaggedShown); ++index) {
    const Json& row = flagged[index];
    const char* const condition = row.at("needs_others") == true ? "if peaks coincided" : "if it lasted";
    rows.push_back({row.at("prefix").is_null() ? "(sum)" : row.at("prefix").get<std::string>(),
                    describe_rate(row.at("peak")), row.at("at"), row.at("rule"),
                    row.at("sure") == true ? "yes" : condition});
  }
  const std::size_t hidden = flagged.size() + 1 - rows.size();
  return fmt::format("These rules would have flagged:\n{}{}", table("<<<<<", rows),
                     hidden > 0 ? fmt::format("and {} more, which --json lists.\n", hidden) : "");
}

}  // namespace

Json advise_limits(detector::Settings settings, const LimitsOptions& options, const Json& recorded) {
  if (!options.rules.empty()) {
    settings.rules_file = options.rules;
    settings.host.rules.reset();
    settings.applied.reset();
  }
  detector::Configuration files = detector::Configuration::load(settings, detector::known_prefixes(settings));
  const detector::RuleTable rules(std::move(files.compiled), files.rules.window);
  std::vector<detector::RecordedPeak> peaks;
  std::map<Subject, Json> shown;
  for (const Json& peak : recorded.at("peaks")) {
    if (const std::optional<Subject> subject = subject_in(peak, *files.table)) {
      const auto rate = [&](const char* name) {
        return Rate{peak.at(name).at("bits_per_s"), peak.at(name).at("packets_per_s")};
      };
      peaks.push_back({*subject,
                       std::chrono::round<Duration>(Milliseconds(peak.at("window_ms").get<double>())),
                       rate("peak"),
                       {},
                       rate("proven")});
      shown[*subject] = peak;
    }
  }
  const detector::Advice advice = advise(rules, peaks, subjects_of(options.except, rules, *files.table));
  Json answer{{"since", recorded.at("since")}, {"suggestions", Json::array()}, {"flagged", Json::array()}};
  for (const detector::Suggestion& suggestion : advice.suggestions) {
    answer["suggestions"].push_back({{"rule", suggestion.rule->name},
                                     {"sum", suggestion.is_sum},
                                     {"window_ms", Milliseconds(rules.window(*suggestion.rule)).count()},
                                     {"other_window", suggestion.other_window},
                                     {"highest", to_json(suggestion.highest)},
                                     {"suggested", to_json(suggestion.limit)}});
  }
  for (const detector::WouldFlag& flag : advice.flagged) {
    Json& row = answer["flagged"].emplace_back(shown.at(flag.peak.subject));
    row.update({{"rule", flag.rule->name}, {"sure", flag.is_sure}, {"needs_others", flag.needs_others}});
  }
  return answer;
}

std::string render_limits(const Json& advice, const Cluster& /*cluster*/) {
  const std::string since = advice.at("since");
  if (advice.at("suggestions").empty() && advice.at("flagged").empty()) {
    return fmt::format(
        "No peak has been recorded since {}. If the limits are far above the traffic, set pps and mbps to 0 for a "
        "while, so that the busiest prefixes are recorded.\n",
        since);
  }
  return fmt::format("From the peaks since {}:\n{}\n{}", since, render_suggestions(advice.at("suggestions")),
                     render_flagged(advice.at("flagged")));
}

}  // namespace tallycast::cli
