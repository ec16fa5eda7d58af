#include "cli/attack_text.hpp"

#include <algorithm>
#include <set>
#include <vector>

#include <array>
#include <cmath>
#include <utility>
#include "cli/region_text.hpp"
#include "cli/text_output.hpp"
#include "detector/alerts/rules.hpp"
#include "detector/attacks/attack_entry.hpp"

namespace tallycast::cli {
namespace {

using detector::Json;
using Rows = std::vector<std::vector<std::string>>;

std::string describe_kind(const Json& kind) {
  std::string text = kind.at("protocol").is_null() ? "unknown" : kind.at("protocol").get<std::string>();
  text += kind.at("fragment") == true ? " fragments" : "";
  text += kind.at("source_port").is_null() ? "" : " from port " + kind.at("source_port").dump();
  text += kind.contains("destination_port") ? " to port " + kind.at("destination_port").dump() : "";
  return text + (kind.at("tcp_flags").is_null() ? "" : " [" + kind.at("tcp_flags").get<std::string>() + "]");
}

std::string describe_author(const Json& order) {
  return order.value("by", "an operator") + (order.contains("reason") ? ": " + order.value("reason", "") : "");
}

std::string time_or(const Json& ban, const char* field, const char* otherwise) {
  return ban.value(field, Json()).is_null() ? otherwise : ban.at(field).get<std::string>();
}

/// Such as "ban, blackhole 192.0.2.7/32", since the prefix may have other busy addresses.
std::string describe_actions(const Json& attack) {
  constexpr std::size_t kMostNamed = 3;
  std::set<std::string> actions;
  std::set<std::string> banned;
  for (const Json& action : attack.at("actions")) {
    actions.insert(action.at("action").get<std::string>());
    banned.insert(action.value("prefix", ""));
  }
  const std::size_t named = std::min(banned.size(), kMostNamed);
  return fmt::format("{}{}{}{}", fmt::join(actions, ", "), named == 0 ? "" : " ",
                     fmt::join(banned.begin(), std::next(banned.begin(), static_cast<std::ptrdiff_t>(named)), ", "),
                     named == banned.size() ? "" : fmt::format(" and {} more", banned.size() - named));
}

std::string attacked_subject(const Json& attack) {
  const std::string prefix = attack.at("prefix").is_null() ? "unknown" : attack.at("prefix").get<std::string>();
  return attack.at("sum") == true ? "sum of " + attack.at("rule").get<std::string>() : with_limit(prefix, attack);
}

std::string lasted(const Json& attack) {
  return attack.at("active") == true ? "ACTIVE"
                                     : fmt::format("{:.1f} s", attack.at("duration_ms").get<double>() / 1000);
}

/// Such as " (97%)", if it has a share.
std::string share_in(const Json& part) {
  return part.value("share", Json()).is_number() ? fmt::format(" ({:.0f}%)", 100 * part.value("share", 0.0)) : "";
}

/// A row for each of the parts.
void add_rows(Rows& rows, std::string title, const Json& parts, std::string (*describe)(const Json&)) {
  for (const Json& part : parts) {
    rows.push_back({std::exchange(title, ""), describe(part) + share_in(part)});
  }
}

std::string name_of_ingress(const Json& ingress) {
  return ingress.value("name", Json()).is_string() ? ingress.value("name", "")
                                                   : "replica " + ingress.at("replica").dump();
}

std::string describe_action(const Json& action) {
  return fmt::format("{} {}{}{}", action.value("action", ""), action.value("prefix", ""),
                     action.contains("response") ? " by " + action.value("response", "") : "",
                     action.contains("filter") ? " " + describe_kind(action.at("filter")) : "");
}

/// A bar for each step.
std::string plot(const std::vector<double>& rates, const char* unit) {
  constexpr std::array kBars{" ", "▁", "▂", "▃", "▄", "▅", "▆", "▇", "█"};
  const double top = std::max(std::ranges::max(rates), 1.0);
  std::string bars;
  for (const double rate : rates) {
    bars += kBars.at(static_cast<std::size_t>(std::ceil(rate / top * (kBars.size() - 1))));
  }
  return fmt::format("{}  up to {}", bars, scaled(top, unit));
}

std::string report_on(const Json& attack) {
  Rows rows{{"Attack on", attacked_subject(attack)},
            {"Started", attack.at("started")},
            {"Ended", time_or(attack, "ended", "not yet")},
            {"Lasted", lasted(attack)},
            {"Peak", describe_rate(attack.at("peak"))},
            {"Limit", fmt::format("{} ({})", describe_rate(attack.at("limit")), attack.value("rule", ""))}};
  add_rows(rows, "Victims", attack.at("victims"), [](const Json& it) { return it.value("address", ""); });
  add_rows(rows, "Traffic", attack.at("kinds"), describe_kind);
  add_rows(rows, "Sources", attack.value("sources", Json::array()),
           [](const Json& it) { return it.value("prefix", ""); });
  if (const std::string regions = describe_regions(attack); !regions.empty()) {
    rows.push_back({"Regions", regions});
  }
  add_rows(rows, "Ingresses", attack.at("ingresses"), name_of_ingress);
  add_rows(rows, "Lacks samples of", attack.value(detector::kMissing, Json::array()), name_of_ingress);
  add_rows(rows, "Actions", attack.at("actions"), describe_action);
  if (const Json& rates = attack.at("rates"); !rates.is_null()) {
    rows.push_back(
        {"Rate", fmt::format("in steps of {} s from {}", rates.value("step_ms", 0.0) / 1000, rates.value("from", ""))});
    rows.push_back({"", plot(rates.at("bits_per_s"), "bit/s")});
    rows.push_back({"", plot(rates.at("packets_per_s"), "pps")});
  }
  return table("<<", rows);
}

constexpr const char* kDoubtOfBans =
    "it is from an actor that is cut off from the witnesses, or waits for another actor after a restore";
constexpr const char* kDoubtOfAttacks = "an actor that may know of more attacks does not answer";

std::string doubt_in(const Json& answer, const char* cause) {
  return answer.value("fresh", true) ? "" : fmt::format("! This may be out of date: {}.\n", cause);
}

}  // namespace

std::string describe_findings(const Json& alert) {
  if (alert.at("victims").empty() || alert.at("kinds").empty()) {
    return "";
  }
  const Json& victim = alert.at("victims").at(0);
  const Json& kind = alert.at("kinds").at(0);
  return fmt::format("{}{}, {}{}", victim.value("address", ""), share_in(victim), describe_kind(kind), share_in(kind));
}

std::string with_limit(const std::string& name, const Json& alert) {
  const Json match = alert.value("match", Json());
  return detector::full_name(name, alert.value("host", false), match.is_string() ? match.get<std::string>() : "");
}

std::string render_attacks(const Json& answer, const Cluster& /*cluster*/) {
  Rows rows{{"PREFIX", "STARTED", "LASTED", "PEAK", "ACTIONS", "VICTIM"}};
  for (const Json& attack : answer.at("attacks")) {
    rows.push_back(
        {attacked_subject(attack), attack.at("started"), lasted(attack), describe_rate(attack.at("peak")),
         describe_actions(attack),
         describe_findings(attack) + (attack.contains(detector::kMissing) ? " (an ingress is missing)" : "")});
  }
  return (rows.size() == 1 ? "No attacks.\n" : table("<<><<<", rows)) + doubt_in(answer, kDoubtOfAttacks);
}

std::string render_attack_reports(const Json& answer, const Cluster& /*cluster*/) {
  std::vector<std::string> reports;
  std::ranges::transform(answer.at("attacks"), std::back_inserter(reports), report_on);
  return (reports.empty() ? "No attacks.\n" : fmt::to_string(fmt::join(reports, "\n"))) +
         doubt_in(answer, kDoubtOfAttacks);
}

std::string render_bans(const Json& answer, const Cluster& /*cluster*/) {
  Rows rows{{"PREFIX", "ORDERED BY", "ROUTES", "STARTED", "ENDS"}};
  for (const Json& ban : answer.at("bans")) {
    std::vector<std::string> routes(ban.at("blackholed") == true ? 1 : 0, ban.value("response", "blackhole"));
    if (ban.value("diverted", false)) {
      routes.push_back("divert by " + ban.value("response", ""));
    }
    for (const Json& filter : ban.at("filters")) {
      routes.push_back("discard " + describe_kind(filter));
    }
    const char* const cause = ban.value("confirmed", true) ? "an alert" : "an alert, unconfirmed";
    rows.push_back({ban.at("prefix"), ban.at("by_hand") == true ? describe_author(ban) : cause,
                    routes.empty() ? "none" : fmt::to_string(fmt::join(routes, ", ")),
                    time_or(ban, "started", "unknown"), time_or(ban, "ends", "when unbanned")});
  }
  std::string text = rows.size() == 1 ? "No bans.\n" : table("<<<<<", rows);
  for (const Json& ban : answer.at("suspended")) {
    text +=
        fmt::format("The ban of {} is suspended, as {}. It {}ends {}, and was ordered by {}.\n",
                    ban.at("prefix").get<std::string>(),
                    ban.at("cause") == "restore" ? "it may have been lifted before a restore" : "the rules forbid it",
                    ban.contains("response") ? fmt::format("has the response {}, ", ban.value("response", "")) : "",
                    time_or(ban, "ends", "when unbanned"), describe_author(ban));
  }
  for (const Json& it : answer.at("exemptions")) {
    text += fmt::format("{} is exempt until {}{}.\n", it.at("prefix").get<std::string>(),
                        it.at("ends").get<std::string>(), it.at("over_limit") == true ? ", and is over its limit" : "");
  }
  return text + doubt_in(answer, kDoubtOfBans);
}

std::string render_order(const Json& answer, const Cluster& /*cluster*/) {
  if (answer.contains("suspended")) {
    return "The bans that a restore had suspended are in force.\n";
  }
  const std::string end = time_or(answer, "exempt_until", "");
  if (answer.contains("all")) {
    return "Every ban is lifted.\n" +
           (end.empty() ? "" : fmt::format("What was banned is exempt from automatic bans until {}.\n", end));
  }
  const auto announced = answer.value("announced", std::vector<std::string>());
  return fmt::format("{} is {}{}{}.\n", answer.at("prefix").get<std::string>(),
                     answer.at("banned") == true ? "banned" : "no longer banned",
                     announced.empty() ? "" : fmt::format(" as {}", fmt::join(announced, ", ")),
                     answer.contains("warning") ? ", but " + answer.at("warning").get<std::string>() : "") +
         (end.empty() ? "" : fmt::format("It is exempt from automatic bans until {}.\n", end));
}

}  // namespace tallycast::cli
