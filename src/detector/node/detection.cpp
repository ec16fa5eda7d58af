#include "detector/node/detection.hpp"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <thread>

#include "detector/actor/alert_json.hpp"
#include "detector/alerts/region_names.hpp"
#include "detector/alerts/rule_table.hpp"
#include "detector/api/apply_api.hpp"
#include "detector/api/counts_api.hpp"
#include "detector/config/node_name.hpp"
#include "detector/reports/detector_report.hpp"
#include "detector/reports/outlook.hpp"

namespace tallycast::detector {
namespace {

/// More than a detector can have.
constexpr unsigned kAllAlerts = 1'000'000;
constexpr unsigned kCallsPassedOn = 16;
constexpr std::size_t kShortList = 500;
/// A call for the next alerts waits no longer than a node that stops waits for its calls, and looks this often.
constexpr Duration kNextAlertsAwaited = std::chrono::seconds(1);
constexpr Duration kNextAlertsSought = std::chrono::milliseconds(5);

/// Only a replica's own list says how an alert ended. A record has its own account of what was not heard.
Json listed_json(const Alert& alert, const PrefixTable& table, const Names& names) {
  Json json = alert_json(alert, table, names);
  json["lost_sight"] = alert.lost_sight;
  return json;
}

bool asks_for_many(const Request& request) {
  return std::ranges::any_of(request.values("count"), [](std::string_view text) {
    std::size_t count = 0;
    return absl::SimpleAtoi(std::string(text), &count) && count > kShortList;
  });
}

Json to_json(const Rate& rate) {
  return {{"bits_per_s", std::round(rate.bits_per_s)}, {"packets_per_s", std::round(rate.packets_per_s)}};
}

}  // namespace

Detection::Detection(Configuration first, const Roster& roster, Host host)
    : roster_(&roster),
      regions_(names_of_regions(roster.get()->cluster)),
      host_(std::move(host)),
      attacks_(host_.peers, [this] { return configuration(); }),
      detector_(host_.make_detector({.window = first.rules.window,
                                     .rules = std::exchange(first.compiled, {}),
                                     .survey = true,
                                     .reserved_tracks = kReservedTracks,
                                     .on_shown =
                                         [this](const Alert& alert) {
                                           floods_.note(alert);
                                           feed_.note(alert);
                                         },
                                     .clock = roughly_now,
                                     .holds_back =
                                         [this](const RatePeak& peak, Time now) {
                                           return transition_.is_recent(now) && transition_.holds_back(peak, now);
                                         }})),
      configuration_(std::make_shared<const Configuration>(std::move(first))) {
  transition_.follow(configuration_, Clock::now());
}

std::shared_ptr<const Configuration> Detection::configuration() const {
  const std::scoped_lock lock(mutex_);
  return configuration_;
}

std::shared_ptr<const PrefixTable> Detection::serving_table() const {
  if (!host_.serving()) {
    throw not_caught_up();
  }
  return configuration()->table;
}

void Detection::apply(Configuration next) {
  Rules compiled = std::exchange(next.compiled, {});
  auto applied = std::make_shared<const Configuration>(std::move(next));
  transition_.follow(applied, Clock::now());
  detector_->set_rules(std::move(compiled), applied->rules.window);
  const std::scoped_lock lock(mutex_);
  configuration_.swap(applied);
}

void Detection::add_to(NodeReport& report, const Coarseness& of_inputs) const {
  report.ask_freshness = host_.freshness;
  const auto current = configuration();
  const auto name = [known = roster_->get()](const std::vector<std::uint16_t>& replicas) {
    std::vector<NodeName> nodes;
    std::ranges::transform(replicas, std::back_inserter(nodes), [](auto id) { return NodeName{Role::kReplica, id}; });
    return list(nodes, known->cluster);
  };
  Rate limit;
  detector_->hold([&] {
    limit = detector_->rules()->general().rate;
    add_detector(report, *detector_, {name, regions_}, of_inputs);
    report.floods = floods_.list(*current->table, Clock::now());
  });
  report.loaded = {current->table->changes(), current->table->changes_digest(), current->rules.digest};
  // Until the keys are confirmed, the rules may name prefixes that this node has yet to read.
  if (!current->misfit.empty() && current->table->is_confirmed()) {
    report.status.weaken("prefix_changes", fmt::format("A rule does not apply in full: {}.", current->misfit));
  }
  for (const std::string& amendment : current->rules.amendments) {
    report.status.problems.push_back(
        fmt::format("The applied rules have {}. Change the rules file, and apply it.", amendment));
  }
  transition_.add_weakness(report.status, Clock::now());
  assess(report, limit);
}

void Detection::add_to(HttpRoutes& routes) const {
  routes["/v1/alerts"].handle = [this](const Request& request) { return alerts(request); };
  routes["/v1/alerts/next"].handle = [this](const Request& request) { return next_alerts(request); };
  routes["/v1/top"].handle = [this](const Request& request) { return top(request); };
  routes["/v1/peaks"].handle = [this](const Request& request) { return peaks(request); };
  routes[apply_calls::kSettle] = refusing_errors([this](const Request& request) {
    std::uint64_t changes = 0;
    if (!absl::SimpleAtoi(std::string(single_value(request, "changes").value_or("")), &changes)) {
      throw HttpError(http_status::kMalformed, "the call needs a number of changes");
    }
    transition_.settle(changes, Clock::now());
    return HttpResponse::json(Json::object());
  });
  attacks_.add_to(routes);
  // Each of these takes a place at an actor, and a long list takes many times its size to make.
  for (const char* path : {"/v1/bans", "/v1/sample", "/v1/attacks"}) {
    routes[path].handle = [this, turns = std::make_shared<Turns>(kCallsPassedOn),
                           handle = routes[path].handle](const Request& request) {
      return (asks_for_many(request) ? long_lists_ : *turns).take([&] { return handle(request); });
    };
  }
}

Json Detection::freshness() const { return host_.freshness ? to_json(host_.freshness()) : Json::object(); }

HttpResponse Detection::alerts(const Request& request) const {
  Request rest = request;
  const bool by_size = std::erase(rest.query, HttpQuery::value_type("keep", "largest")) != 0;
  const std::size_t count = rest.count(kAllAlerts, kAllAlerts);
  const auto list = [&] { return alerts(count, by_size); };
  return std::min<std::size_t>(count, detector_->stats().alerts_active) > 10 * kShortList ? long_lists_.take(list)
                                                                                          : list();
}

HttpResponse Detection::alerts(std::size_t count, bool by_size) const {
  const auto table = serving_table();
  std::vector<Alert> shown;
  std::vector<Alert> ended;
  DetectorStats stats;
  detector_->hold([&] {
    shown = by_size ? detector_->largest_alerts(count) : detector_->active_alerts(count);
    ended = detector_->ended_alerts();
    stats = detector_->stats();
  });
  std::ranges::move(std::span(ended).last(std::min(ended.size(), count - shown.size())), std::back_inserter(shown));
  std::vector<std::string> texts;
  texts.reserve(shown.size());
  const std::vector<Json> findings = attacks_.findings(shown, host_.common_time());
  const auto roster = roster_->get();
  for (std::size_t i = 0; i < shown.size(); ++i) {
    Json alert = listed_json(shown[i], *table, roster->names);
    alert.update(findings[i]);
    texts.push_back(to_text(alert));
  }
  Json head = freshness();
  head.update({{"active", stats.alerts_active}, {"ended", stats.alerts_started - stats.alerts_active}});
  return {http_status::kOk, with_field(head, "alerts", fmt::format("[{}]", fmt::join(texts, ",")))};
}

HttpResponse Detection::next_alerts(const Request& request) const {
  request.allow_only({"after"});
  std::ignore = serving_table();
  const std::optional<std::string_view> after = single_value(request, "after");
  std::optional<std::uint64_t> from;
  if (const std::string own = run_ + "-";
      after && after->starts_with(own) && !absl::SimpleAtoi(std::string(after->substr(own.size())), &from.emplace())) {
    throw HttpError(http_status::kMalformed, "`after` must be the `next` of an earlier answer");
  }
  for (const Time limit = Clock::now() + kNextAlertsAwaited; from == feed_.end() && Clock::now() < limit;) {
    std::this_thread::sleep_for(kNextAlertsSought);
  }
  const AlertFeed::Events events = detector_->hold([&] { return feed_.read(from, kShortList); });
  Json answer{{"next", fmt::format("{}-{}", run_, events.next)},
              {"missed", events.has_gap || (after && !from)},
              {"alerts", Json::array()}};
  const auto roster = roster_->get();
  for (const Alert& alert : events.alerts) {
    answer["alerts"].push_back(listed_json(alert, *configuration()->table, roster->names));
  }
  return HttpResponse::json(answer);
}

HttpResponse Detection::top(const Request& request) const {
  const unsigned count = request.count(kDefaultTopCount, kMaxTopCount);
  const auto table = serving_table();
  Json answer = freshness();
  const Time now = Clock::now();
  if (!detector_->has_survey(now)) {
    throw HttpError(http_status::kUnavailable, "there are no recent rates yet, or none arrive; see tallycast status");
  }
  answer["network"] = to_json(detector_->network_rate(now));
  Json& prefixes = answer["prefixes"] = Json::array();
  for (const auto& [key, rate, name] : detector_->busiest(count, now)) {
    if (const std::optional<Prefix> prefix = table->prefix_of(key)) {
      prefixes.push_back({{"prefix", prefix->to_string()}});
      prefixes.back().update(to_json(rate));
    }
  }
  return HttpResponse::json(answer);
}

HttpResponse Detection::peaks(const Request& request) const {
  request.allow_only({});
  const auto table = serving_table();
  const Time now = Clock::now();
  const auto rules = detector_->rules();
  Json answer{{"since", wall_time(std::max(started_, now - kPeakKept))}, {"peaks", Json::array()}};
  if (host_.freshness) {
    answer["fresh"] = host_.freshness().fresh;
  }
  for (const RecordedPeak& peak : detector_->peaks(now)) {
    const std::optional<Key> key = key_of(peak.subject);
    const std::optional<Prefix> prefix = key ? table->prefix_of(*key) : std::nullopt;
    if (prefix || !key) {
      answer["peaks"].push_back({{"prefix", prefix ? Json(prefix->to_string()) : Json()},
                                 {"rule", rules->rule(peak.subject).name},
                                 {"window_ms", std::chrono::duration<double, std::milli>(peak.window).count()},
                                 {"peak", to_json(peak.rate)},
                                 {"proven", to_json(peak.proven)},
                                 {"at", wall_time(peak.at)}});
    }
  }
  return HttpResponse::json(answer);
}

}  // namespace tallycast::detector
