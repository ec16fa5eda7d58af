#include "cli/look.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <absl/strings/numbers.h>

#include <iostream>
#include <set>
#include <thread>

#include "cli/attack_text.hpp"
#include "cli/exporters.hpp"
#include "cli/output.hpp"
#include "cli/region_text.hpp"
#include "cli/running.hpp"
#include "cli/text_output.hpp"
#include "detector/attacks/attack_search.hpp"
#include "detector/attacks/attacks_api.hpp"
#include "detector/config/distance.hpp"
#include "detector/config/settings.hpp"
#include "detector/http/unparsed_answer.hpp"
#include "detector/reports/health.hpp"
#include "runtime/config/cluster_file.hpp"

namespace tallycast::cli {
namespace {

using detector::Call;
using detector::HttpAnswer;
using detector::Json;
using detector::NodeName;
using Rows = std::vector<std::vector<std::string>>;
using Render = std::string (*)(const Json&, const Cluster&);

/// A carpet bombing can raise tens of thousands of alerts, and a busy host needs over a second to list them.
constexpr auto kAlertsLimit = std::chrono::seconds(3);
/// A replica passes these calls on, and may have to try each actor in turn.
constexpr auto kActorsLimit = std::chrono::seconds(20);

/// What weakens one replica often weakens all of a large cluster.
constexpr unsigned kMostDoubtfulAnswers = 8;
/// Of a cluster with regions.
constexpr std::size_t kMostListedNodes = 40;

enum class Doubt : std::uint8_t {
  kNone,
  kStale,
  kWeakened,
  kBlind,
  kUnknown,
  kUnavailable,
  kNotHere,
  kWrongToken,
  kSilent
};

/// No other replica would do better than `usual_age`.
Doubt doubt_of(const Call& call, const HttpAnswer& answer, std::optional<Duration> usual_age) {
  namespace http = detector::http_status;
  switch (answer.status) {
    case 0:
      return Doubt::kSilent;
    case http::kTimedOut:
      return answer.error().starts_with(detector::kOutcomeUnknown) ? Doubt::kUnknown : Doubt::kNone;
    case http::kUnauthorized:
      return Doubt::kWrongToken;
    case http::kUnavailable:
      return Doubt::kUnavailable;
    case http::kNotFound:
      // Another replica may subscribe to the prefix. An order has been judged by an actor.
      return call.method == detector::Method::kGet ? Doubt::kNotHere : Doubt::kNone;
    default:
      break;
  }
  if (const std::string state = answer.body.value("/detection/state"_json_pointer, "full"); state != "full") {
    return state == "blind" ? Doubt::kBlind : Doubt::kWeakened;
  }
  const Json age = answer.body.value("age_ms", Json());
  const bool is_usual = usual_age && age.is_number() && age <= detector::milliseconds_json(usual_age);
  return answer.body.value("fresh", true) || is_usual ? Doubt::kNone : Doubt::kStale;
}

class Viewer {
 public:
  explicit Viewer(const LookOptions& options)
      : options_(options),
        settings_(running_settings(detector::Settings::load(options.cluster))),
        client_(detector::operator_client(settings_)) {}

  [[nodiscard]] const detector::Client& client() const { return client_; }

  [[nodiscard]] const detector::Settings& settings() const { return settings_; }
  [[nodiscard]] const Cluster& cluster() const { return settings_.cluster; }

  /// The node that the options name, if any.
  [[nodiscard]] std::optional<NodeName> chosen() const {
    if (options_.replica) {
      return NodeName::find(cluster(), Role::kReplica, *options_.replica);
    }
    if (!options_.node) {
      return std::nullopt;
    }
    for (const Role role : kAllRoles) {
      if (const std::string start = fmt::format("{}@", name_of(role)); options_.node->starts_with(start)) {
        return NodeName::find(cluster(), role, options_.node->substr(start.size()));
      }
    }
    throw Error("--node takes a role and an id, as witness@1");
  }

  /// Unless a replica was named, the answer with the least doubt. Partial subscribers are asked last.
  /// With `patience`, a better answer may take only that much longer than twice the time of the one in hand.
  [[nodiscard]] HttpAnswer ask(Call call, std::optional<Duration> patience = std::nullopt) const {
    if (const std::optional<NodeName> node = chosen()) {
      return ask_one(*node, call);
    }
    std::vector<NodeName> replicas =
        detector::nearest_first(detector::names_of(cluster(), Role::kReplica), cluster(), nearest_replica(cluster()));
    std::ranges::stable_partition(replicas, [&](NodeName name) { return name.in(settings_.cluster).serves_peers; });
    HttpAnswer best{
        0,
        {{"error", fmt::format("no replica answers; see `tallycast status --cluster {}`", options_.cluster.string())}}};
    const auto doubt = [&, age = detector::usual_age(cluster())](const HttpAnswer& it) {
      return doubt_of(call, it, age);
    };
    unsigned answers = 0;
    // With an answer in hand, it does not wait for each replica of a region that is cut off.
    std::optional<std::set<std::string>> reachable;
    for (const NodeName replica : replicas) {
      const std::string& region = replica.in(cluster()).region;
      if (best.status != 0 && region != replicas.front().in(cluster()).region) {
        reachable = reachable ? reachable : reachable_regions(cluster());
        if (!reachable->contains(region)) {
          continue;
        }
      }
      const Time asked = Clock::now();
      HttpAnswer answer = ask_one(replica, call);
      if (patience && answer.ok()) {
        call.timeout = std::min<Duration>(call.timeout, *patience + (2 * (Clock::now() - asked)));
      }
      answers += answer.ok() ? 1 : 0;
      if (doubt(answer) < doubt(best)) {
        best = std::move(answer);
      }
      if (doubt(best) == Doubt::kNone || answers == kMostDoubtfulAnswers) {
        break;
      }
    }
    return best;
  }

  [[nodiscard]] int show(const HttpAnswer& answer, Render render) const {
    if (options_.json) {
      std::cout << detector::to_text(answer.body) << '\n';
    } else if (answer.ok()) {
      std::cout << render(answer.body, cluster());
    }
    if (!answer.ok()) {
      throw Error(answer.error());
    }
    return 0;
  }

 private:
  /// An order that got no answer has not been refused.
  [[nodiscard]] HttpAnswer ask_one(NodeName node, const Call& call) const {
    HttpAnswer answer = client_.ask(node, call);
    if (answer.is_lost && call.method == detector::Method::kPost) {
      return {detector::http_status::kTimedOut,
              {{"error", fmt::format("{}; {}", detector::kOutcomeUnknown, answer.error())}}};
    }
    return answer;
  }

  LookOptions options_;
  detector::Settings settings_;
  detector::Client client_;
};

/// The exit status for nodes that are all ready.
int sight_of(const Json& nodes) {
  constexpr int kBlind = 4;
  const auto is_blind = [](const Json& node) { return node.value("/detection/state"_json_pointer, "") == "blind"; };
  return std::ranges::any_of(nodes, is_blind) ? kBlind : 0;
}

std::string render_problems(const Json& problems) {
  std::string text = problems.empty() ? "Nothing is wrong.\n" : "";
  for (const Json& problem : problems) {
    text += fmt::format("! {}\n", problem.get<std::string>());
  }
  return text;
}

std::string render_sampling(const Json& sampling) {
  return sampling.is_null()
             ? ""
             : fmt::format("With samples of 1 packet in {}, a flood of twice the limit takes about {} ms to prove.\n",
                           grouped(sampling.at("one_in")), grouped(sampling.at("proof_ms")));
}

std::string render_time_base(const Json& base) {
  const auto by_trips = base.value("round_trips", 0U);
  const auto by_hosts = base.value("host_clocks", 0U);
  if (by_trips == 0) {
    return by_hosts == 0 ? "" : "Traffic is dated by synchronised clocks.\n";
  }
  return fmt::format("Traffic is dated by round trips{}, which needs paths that are as long both ways, within 2 ms.\n",
                     by_hosts == 0 ? "" : fmt::format(" at {} of {} nodes", by_trips, by_trips + by_hosts));
}

/// Shards that began together share a line.
std::string render_histories(const Json& nodes) {
  std::set<std::string> lines;
  for (const Json& node : nodes) {
    if (node.contains("no_birth_times")) {
      lines.insert(
          fmt::format("Witness {} has a file system without birth times, so a copy of its folder may pass for it.\n",
                      node.at("id").dump()));
    }
    if (const Json history = node.value("history", Json()); node.at("role") == "witness" && history.is_object()) {
      const std::map<std::string, std::string> causes{
          {"founded", "when the cluster was founded"},
          {"restored", "with a restore of the backup " + history.at("backup").dump()},
          {"loss_accepted", "when a loss was accepted"}};
      const auto cause = causes.find(history.at("origin"));
      lines.insert(
          cause == causes.end() || history.at("began").is_null()
              ? "The totals' history began at an unknown time.\n"
              : fmt::format("The totals' history began at {}, {}.\n", history.value("began", ""), cause->second));
    }
  }
  return fmt::to_string(fmt::join(lines, ""));
}

std::string render_policing(const Json& answer) {
  if (!answer.contains("policing")) {
    return "";
  }
  const Json& policing = answer.at("policing");
  Rows rows{{"POLICED", "RULE", "STATE", "OFFERED", "LIMIT", "PASSES", "PACKETS DROPPED"}};
  for (const Json& one : policing.at("subjects")) {
    rows.push_back({one.at("prefix").is_null() ? "(sum)" : one.at("prefix").get<std::string>(), one.at("rule"),
                    fmt::format("{}{}", one.at("active") == true ? "ACTIVE" : "ended",
                                one.at("dry_run") == true ? " (dry run)" : ""),
                    describe_rate(one.at("offered")), describe_rate(one.at("limit")),
                    fmt::format("{:.1f}%", 100 * one.at("pass").get<double>()),
                    grouped(one.at("dropped").at("packets"))});
  }
  const auto dry = policing.at("dry_run").at("packets").get<std::uint64_t>();
  return fmt::format("{}Policing has dropped {} packets{}.\n", rows.size() > 1 ? table("<<<<<>>", rows) + "\n" : "",
                     grouped(policing.at("dropped").at("packets")),
                     dry == 0 ? "" : fmt::format(", and dry runs would have dropped {}", grouped(dry)));
}

std::string render_cluster(const Json& answer, const Cluster& cluster) {
  Rows rows{{"NODE", "ADDRESS", "STATE", "DETECTION", "TOTALS"}};
  const std::vector<NodeName> names = detector::names_of(cluster);
  // The lines of the regions and the problems then tell all that is wrong.
  const bool is_brief = answer.contains("regions") && names.size() > kMostListedNodes;
  for (std::size_t i = 0; i < names.size(); ++i) {
    const Json& node = answer.at("nodes").at(i);
    const bool detects = node.contains("detection");
    rows.push_back({names[i].in_full(cluster), node.at("address"), node.at("state"),
                    detects ? node.at("detection").at("state") : "",
                    node.contains("fresh") ? describe_freshness(node, cluster) : ""});
  }
  return fmt::format(
      "{}{}{}{}{}", is_brief ? "" : table("<<<<<", rows) + "\n", render_regions(answer) + render_policing(answer),
      render_histories(answer.at("nodes")) + (is_brief ? "" : render_exporters(answer.at("nodes"), cluster)) +
          render_time_base(answer.value("time_base", Json::object())),
      render_sampling(answer.at("sampling")), render_problems(answer.at("problems")));
}

std::string render_node(const Json& node, const Cluster& cluster) {
  Rows rows;
  for (const auto& [name, value] : node.at("metrics").items()) {
    rows.push_back({name, grouped(value)});
  }
  return fmt::format(
      "{}\n{}{}{}\n{}", table("<>", rows), render_exporters(Json::array({node}), cluster) + render_policing(node),
      node.at("ready") == true ? "Ready" : "Not ready",
      node.contains("fresh") ? "; " + describe_freshness(node, cluster) : "", render_problems(node.at("problems")));
}

std::string render_totals(const Json& answer, const Cluster& cluster) {
  Rows rows{{"PREFIX", "BYTES", "PACKETS"}};
  for (const Json& total : answer.at("totals")) {
    rows.push_back({total.at("prefix"), grouped(total.at("bytes")), grouped(total.at("packets"))});
  }
  return fmt::format("{}({})\n", table("<>>", rows), describe_freshness(answer, cluster));
}

std::string describe_ingress(const Json& ingresses, const Cluster& cluster) {
  return ingresses.empty()
             ? ""
             : fmt::format("{}: {:.0f}%", NodeName{Role::kReplica, ingresses[0].at("replica")}.in_full(cluster),
                           100 * ingresses[0].at("share").get<double>());
}

std::string render_alerts(const Json& answer, const Cluster& cluster) {
  constexpr std::ptrdiff_t kRegionsColumn = 6;
  Rows rows{{"PREFIX", "STATE", "STARTED", "PEAK", "LIMIT", "RULE", "LARGEST INGRESS", "VICTIM"}};
  for (const Json& alert : answer.at("alerts")) {
    const char* const ending = alert.value("lost_sight", false) ? "lost sight" : "ended";
    const std::string state = alert.at("active") == true ? "ACTIVE" : ending;
    rows.push_back({alert.at("prefix").is_null() ? "(sum)" : alert.at("prefix").get<std::string>(),
                    state + (alert.at("fresh") == true ? "" : " (stale)"), alert.at("started"),
                    describe_rate(alert.at("peak")), describe_rate(alert.at("limit")),
                    with_limit(alert.at("rule"), alert), describe_ingress(alert.at("ingresses"), cluster),
                    describe_findings(alert)});
    if (alert.contains("regions")) {
      rows.back().insert(rows.back().begin() + kRegionsColumn, describe_regions(alert));
    }
  }
  if (rows.back().size() > rows.front().size()) {
    rows.front().insert(rows.front().begin() + kRegionsColumn, "ENTERS BY");
  }
  const std::string list = rows.size() == 1 ? "No alerts.\n" : table(std::string(rows.front().size(), '<'), rows);
  const Json& detection = answer.at("detection");
  return detection.at("state") == "full"
             ? list
             : fmt::format("{}! Detection is {} ({}), so floods may be missing here. See tallycast status.\n", list,
                           detection.at("state").get<std::string>(),
                           fmt::join(detection.at("causes").get<std::vector<std::string>>(), ", "));
}

std::string render_top(const Json& answer, const Cluster& cluster) {
  const auto row = [](const std::string& name, const Json& rate) {
    return std::vector{name, scaled(rate.at("bits_per_s"), "bit/s"), scaled(rate.at("packets_per_s"), "pps")};
  };
  Rows rows{{"PREFIX", "BITS", "PACKETS"}, row("all", answer.at("network"))};
  for (const Json& entry : answer.at("prefixes")) {
    rows.push_back(row(entry.at("prefix"), entry));
  }
  return table("<>>", rows) +
         (answer.contains("fresh") ? fmt::format("({})\n", describe_freshness(answer, cluster)) : "");
}

}  // namespace

int status(const LookOptions& options) {
  const Viewer viewer(options);
  if (viewer.chosen()) {
    const HttpAnswer answer = viewer.ask({.path = "/v1/status"});
    return viewer.show(answer, render_node) == 0 && answer.body.at("ready") == true
               ? sight_of(Json::array({answer.body}))
               : 1;
  }
  const HttpAnswer answer{detector::http_status::kOk,
                          detector::survey(viewer.client(), viewer.settings().input_digests())};
  return viewer.show(answer, render_cluster) == 0 && answer.body.at("all_ready") == true &&
                 answer.body.at("all_agree") == true
             ? sight_of(answer.body.at("nodes"))
             : 1;
}

int get(const LookOptions& options, const std::vector<std::string>& prefixes, const FreshnessOptions& freshness) {
  Call call{.path = "/v1/totals", .trips = 2};
  for (const std::string& prefix : prefixes) {
    call.query.emplace_back("prefix", prefix);
  }
  freshness.add_to(call.query);
  const Viewer viewer(options);
  return viewer.show(viewer.ask(call), render_totals);
}

int alerts(const LookOptions& options) {
  const Viewer viewer(options);
  return viewer.show(viewer.ask({.path = "/v1/alerts", .timeout = kAlertsLimit, .trips = detector::kTripsInFirstCall}),
                     render_alerts);
}

int follow_alerts(const LookOptions& options) {
  const Viewer viewer(options);
  for (Call call{.path = "/v1/alerts/next", .timeout = kAlertsLimit}; std::cout;) {
    const HttpAnswer answer = viewer.ask(call);
    if (!answer.ok() && (call.query.empty() || answer.status == detector::http_status::kUnauthorized)) {
      throw Error(answer.error());
    }
    if (!answer.ok() || answer.body.at("missed") == true) {
      std::cerr << fmt::format("tallycast: alerts may be missing here: {}\n",
                               answer.ok() ? "too many came, or another replica or run answers" : answer.error());
    }
    if (!answer.ok()) {
      std::this_thread::sleep_for(std::chrono::seconds(1));
      continue;
    }
    for (const Json& alert : answer.body.at("alerts")) {
      std::cout << detector::to_text(alert) << '\n';
    }
    std::cout.flush();
    call.query = {{"after", answer.body.at("next")}};
  }
  return 1;
}

int attacks(const LookOptions& options, const AttackOptions& asked) {
  const Viewer viewer(options);
  std::size_t count = detector::kDefaultAttackCount;
  if (const auto given = asked.search.find("count"); given != asked.search.end()) {
    std::ignore = absl::SimpleAtoi(given->second, &count);
  }
  // A replica may have to ask the actors in two rounds, and then merges their lists.
  const HttpAnswer answer = viewer.ask({.path = "/v1/attacks",
                                        .query = {asked.search.begin(), asked.search.end()},
                                        .timeout = 3 * detector::time_to_list(count),
                                        .trips = 2 * detector::kTripsInFirstCall},
                                       detector::time_to_list(0));
  const int status = viewer.show(answer, asked.full ? render_attack_reports : render_attacks);
  std::vector<std::string> failures;
  for (const Json& attack : answer.body.at("attacks")) {
    if (const Json& name = attack.at("sample"); !asked.packets.empty() && name.is_string()) {
      const HttpAnswer sample = viewer.ask({.path = "/v1/sample", .query = {{"name", name}}, .timeout = kActorsLimit});
      if (!sample.ok()) {
        failures.push_back(sample.error());
        continue;
      }
      create_directories(asked.packets);
      replace_file(asked.packets / std::filesystem::path(name.get<std::string>() + ".pcap").filename(),
                   sample.body.value(detector::kUnparsedField, ""));
    }
  }
  if (!failures.empty()) {
    throw Error(
        fmt::format("the packets of {} of these attacks were not saved: {}", failures.size(), failures.front()));
  }
  return status;
}

int limits(const LookOptions& options, const LimitsOptions& asked) {
  const Viewer viewer(options);
  HttpAnswer answer = viewer.ask({.path = "/v1/peaks"});
  if (answer.ok()) {
    answer.body = advise_limits(viewer.settings(), asked, answer.body);
  }
  return viewer.show(answer, render_limits);
}

int bans(const LookOptions& options) {
  const Viewer viewer(options);
  return viewer.show(
      viewer.ask(
          {.path = "/v1/bans", .timeout = kAlertsLimit, .trips = detector::kTripsInFirstCall + detector::kTripsInList}),
      render_bans);
}

int order(const LookOptions& options, const std::string& verb, const OrderOptions& given) {
  const Viewer viewer(options);
  Json body = given.prefix ? Json{{"prefix", *given.prefix}} : Json{{verb == "ban" ? "suspended" : "all", true}};
  if (given.for_s) {
    body["for_ms"] = std::llround(*given.for_s * 1000);
  }
  if (given.response) {
    body["response"] = *given.response;
  }
  body["reason"] = given.reason;
  body["request"] = detector::new_request_id();
  const Call call{.path = "/v1/" + verb,
                  .method = detector::Method::kPost,
                  .body = detector::to_text(body),
                  .timeout = kActorsLimit,
                  .trips = 3 * detector::kTripsInOrder};
  return viewer.show(viewer.ask(call), render_order);
}

int top(const LookOptions& options, unsigned count, bool once) {
  const Viewer viewer(options);
  const Call call{.path = "/v1/top", .query = {{"count", std::to_string(count)}}};
  if (once || options.json || ::isatty(STDOUT_FILENO) == 0) {
    return viewer.show(viewer.ask(call), render_top);
  }
  constexpr std::string_view kClearScreen = "\x1b[H\x1b[J";
  for (; std::cout; std::this_thread::sleep_for(std::chrono::seconds(1))) {
    const HttpAnswer answer = viewer.ask(call);
    std::cout << kClearScreen << (answer.ok() ? render_top(answer.body, viewer.cluster()) : answer.error() + "\n")
              << std::flush;
  }
  return kFailure;
}

}  // namespace tallycast::cli
