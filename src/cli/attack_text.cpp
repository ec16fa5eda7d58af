#include "cli/attack_text.hpp"

#include <algorithm>
#include <set>
#include <vector>

#include "cli/text_output.hpp"
#include "detector/alerts/rules.hpp"

namespace tallycast::cli {
namespace {

using service::Json;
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

std::string doubt_in(const Json& answer) {
  return answer.value("fresh", true)
             ? ""
             : "! This may be out of date: it is from an actor that is cut off from the witnesses.\n";
}

}  // namespace

std::string describe_findings(const Json& alert) {
  if (alert.at("victims").empty() || alert.at("kinds").empty()) {
    return "";
  }
  const Json& victim = alert.at("victims").at(0);
  const Json& kind = alert.at("kinds").at(0);
  return fmt::format("{} ({:.0f}%), {} ({:.0f}%)", victim.at("address").get<std::string>(),
                     100 * victim.at("share").get<double>(), describe_kind(kind), 100 * kind.at("share").get<double>());
}

std::string with_limit(const std::string& name, const Json& alert) {
  const Json match = alert.value("match", Json());
  return detect::full_name(name, alert.value("host", false), match.is_string() ? match.get<std::string>() : "");
}

std::string render_attacks(const Json& answer, const Cluster& /*cluster*/) {
  Rows rows{{"PREFIX", "STARTED", "LASTED", "PEAK", "ACTIONS", "VICTIM"}};
  for (const Json& attack : answer.at("attacks")) {
    const std::string prefix = attack.at("prefix").is_null() ? "unknown" : attack.at("prefix").get<std::string>();
    rows.push_back(
        {attack.at("sum") == true ? "sum of " + attack.at("rule").get<std::string>() : with_limit(prefix, attack),
         attack.at("started"),
         attack.at("active") == true ? "ACTIVE"
                                     : fmt::format("{:.1f} s", attack.at("duration_ms").get<double>() / 1000),
         describe_rate(attack.at("peak")), describe_actions(attack), describe_findings(attack)});
  }
  return (rows.size() == 1 ? "No attacks.\n" : table("<<><<<", rows)) + doubt_in(answer);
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
    rows.push_back({ban.at("prefix"), ban.at("by_hand") == true ? describe_author(ban) : "an alert",
                    routes.empty() ? "none" : fmt::to_string(fmt::join(routes, ", ")),
                    time_or(ban, "started", "unknown"), time_or(ban, "ends", "when unbanned")});
  }
  std::string text = rows.size() == 1 ? "No bans.\n" : table("<<<<<", rows);
  for (const Json& ban : answer.at("suspended")) {
    text += fmt::format("The ban of {} is suspended, as {}.\n", ban.at("prefix").get<std::string>(),
                        ban.at("cause") == "restore" ? "only a restored backup has it" : "the rules forbid it");
  }
  for (const Json& it : answer.at("exemptions")) {
    text += fmt::format("{} is exempt until {}{}.\n", it.at("prefix").get<std::string>(),
                        it.at("ends").get<std::string>(), it.at("over_limit") == true ? ", and is over its limit" : "");
  }
  return text + doubt_in(answer);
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
