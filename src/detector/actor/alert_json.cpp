#include "detector/actor/alert_json.hpp"

#include <fmt/chrono.h>

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>

#include "detector/inputs/target_counter.hpp"

namespace tallycast::detector {
namespace {

using AlertJson = nlohmann::ordered_json;

double to_thousandths(double value) { return std::round(value * 1000) / 1000; }

AlertJson rate_json(const Rate& rate) {
  return {{"bits_per_s", std::round(rate.bits_per_s)}, {"packets_per_s", std::round(rate.packets_per_s)}};
}

AlertJson limit_json(const Rate& limit) {
  const auto or_null = [](double value) { return value > 0 ? AlertJson(value) : AlertJson(); };
  return {{"bits_per_s", or_null(limit.bits_per_s)}, {"packets_per_s", or_null(limit.packets_per_s)}};
}

}  // namespace

AlertJson kind_json(const TrafficKind& kind) {
  AlertJson json{{"protocol", kind.protocol ? AlertJson(protocol_name(*kind.protocol)) : AlertJson()},
                 {"source_port", kind.source_port ? AlertJson(*kind.source_port) : AlertJson()},
                 {"tcp_flags", kind.tcp_flags ? AlertJson(flag_letters(*kind.tcp_flags)) : AlertJson()},
                 {"fragment", kind.fragment}};
  if (kind.destination_port) {
    json["destination_port"] = *kind.destination_port;
  }
  return json;
}

AlertJson findings_json(const Findings& findings) {
  AlertJson json{{"victims", AlertJson::array()}, {"kinds", AlertJson::array()}, {"sources", AlertJson::array()}};
  for (const auto& [address, share] : findings.victims) {
    json["victims"].push_back({{"address", address.to_string()}, {"share", to_thousandths(share)}});
  }
  for (const auto& [kind, share] : findings.kinds) {
    json["kinds"].push_back(kind_json(kind));
    json["kinds"].back()["share"] = to_thousandths(share);
  }
  for (const auto& [prefix, share] : findings.sources) {
    json["sources"].push_back({{"prefix", prefix.to_string()}, {"share", to_thousandths(share)}});
  }
  return json;
}

AlertJson author_json(const Author& author) {
  AlertJson json = AlertJson::object();
  for (const auto& [field, text] : {std::pair("by", author.name), {"reason", author.reason}}) {
    if (!text.empty()) {
      json[field] = text;
    }
  }
  return json;
}

AlertJson bans_json(const BanList& list) {
  const auto time_json = [](std::optional<Time> time) { return time ? AlertJson(wall_time(*time)) : AlertJson(); };
  const auto terms_json = [&](const Ban& ban) {
    AlertJson terms{{"started", time_json(ban.started)}, {"ends", time_json(ban.ends)}};
    terms.update(author_json(ban.author));
    if (ban.ordered && ban.ordered != ban.prefix) {
      terms["ordered"] = ban.ordered->to_string();
    }
    if (!ban.response.empty()) {
      terms.update({{"response", ban.response}, {"diverted", ban.diverted}});
    }
    return terms;
  };
  AlertJson json{{"bans", AlertJson::array()},
                 {"exemptions", AlertJson::array()},
                 {"suspended", AlertJson::array()},
                 {"fresh", list.is_fresh}};
  for (const Ban& ban : list.bans) {
    AlertJson filters = AlertJson::array();
    std::ranges::transform(ban.filters, std::back_inserter(filters), kind_json);
    json["bans"].push_back({{"prefix", ban.prefix.to_string()},
                            {"by_hand", ban.by_hand},
                            {"confirmed", ban.is_confirmed},
                            {"blackholed", ban.blackholed},
                            {"filters", std::move(filters)}});
    json["bans"].back().update(terms_json(ban));
  }
  for (const auto& [prefix, started, ends, is_over_limit, author, spares] : list.exemptions) {
    json["exemptions"].push_back({{"prefix", prefix.to_string()},
                                  {"started", wall_time(started)},
                                  {"ends", wall_time(ends)},
                                  {"over_limit", is_over_limit}});
    json["exemptions"].back().update(author_json(author));
  }
  for (const SuspendedBan& ban : list.suspended) {
    json["suspended"].push_back({{"prefix", ban.prefix.to_string()}, {"cause", ban.is_restored ? "restore" : "rules"}});
    json["suspended"].back().update(terms_json(ban));
  }
  return json;
}

std::optional<Prefix> prefix_of(const Alert& alert, const PrefixTable& table) {
  if (alert.of_target) {
    return prefix_of(alert.target());
  }
  return alert.key ? table.prefix_of(*alert.key) : std::nullopt;
}

AlertJson alert_json(const Alert& alert, const PrefixTable& table, const Names& names) {
  const std::optional<Prefix> prefix = prefix_of(alert, table);
  const Alert::OfTarget* const target = alert.of_target.get();
  AlertJson ingresses = AlertJson::array();
  for (const IngressShare& ingress : alert.ingresses) {
    const bool is_named = ingress.replica < names.replicas.size() && !names.replicas[ingress.replica].empty();
    ingresses.push_back({{"replica", ingress.replica},
                         {"name", is_named ? AlertJson(names.replicas[ingress.replica]) : AlertJson()},
                         {"share", to_thousandths(ingress.share)}});
  }
  using Milliseconds = std::chrono::duration<double, std::milli>;
  AlertJson json{{"id", alert.id},
                 {"prefix", prefix ? AlertJson(prefix->to_string()) : AlertJson()},
                 {"rule", alert.rule},
                 {"sum", alert.is_sum()},
                 {"host", target != nullptr && target->is_host},
                 {"match", target != nullptr && !target->match.empty() ? AlertJson(target->match) : AlertJson()},
                 {"active", alert.active()},
                 {"rate", rate_json(alert.rate)},
                 {"peak", rate_json(alert.peak)},
                 {"limit", limit_json(alert.limit)},
                 {"started", wall_time(alert.started)},
                 {"ended", alert.ended ? AlertJson(wall_time(*alert.ended)) : AlertJson()},
                 {"fresh", alert.fresh},
                 {"age_ms", alert.age ? AlertJson(to_thousandths(Milliseconds(*alert.age).count())) : AlertJson()},
                 {"ingresses", std::move(ingresses)},
                 {"victims", AlertJson::array()},
                 {"kinds", AlertJson::array()},
                 {"sources", AlertJson::array()}};
  if (!names.regions.empty()) {
    std::vector<std::string> regions = names_of_regions(alert.regions, names.regions);
    std::ranges::sort(regions);
    json["regions"] = regions;
  }
  return json;
}

std::string wall_time(Time time) {
  using std::chrono::floor;
  const auto wall = floor<std::chrono::milliseconds>(std::chrono::system_clock::now() - (Clock::now() - time));
  const auto second = floor<std::chrono::seconds>(wall);
  return fmt::format("{:%FT%T}.{:03}Z", fmt::gmtime(std::chrono::system_clock::to_time_t(second)),
                     (wall - second).count());
}

}  // namespace tallycast::detector
