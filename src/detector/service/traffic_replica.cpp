#include "detector/service/traffic_replica.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "detector/act/alert_json.hpp"
#include "detector/detect/rule_table.hpp"
#include "detector/ingest/change_file.hpp"
#include "detector/ingest/key_claims.hpp"
#include "detector/ingest/text.hpp"
#include "detector/service/health.hpp"
#include "detector/service/page.hpp"

namespace tallycast::service {
namespace {

constexpr auto kStopLimit = std::chrono::seconds(10);
constexpr auto kClaimLimit = std::chrono::seconds(2);
/// More than a detector can have.
constexpr unsigned kAllAlerts = 1'000'000;

/// A partial subscriber still needs the small variables in which replicas record claims.
ReplicaOptions with_claim_topics(const Settings& settings, ReplicaOptions options) {
  std::uint32_t topic = 0;
  for (const VariableSpec& variable : settings.cluster.variables) {
    for (std::uint32_t i = 0; options.topics && variable.name != kTrafficVariable && i < variable.topics; ++i) {
      options.topics->push_back(Topic{topic + i});
    }
    topic += variable.topics;
  }
  return options;
}

std::vector<Metric> metrics_of(const detect::DetectorStats& stats) {
  return {{"alerts_started", "Alerts raised.", true, stats.alerts_started},
          {"alerts_active", "Alerts that have not ended.", false, stats.alerts_active},
          {"detector_entries", "Entries that the detector looked at.", true, stats.entries_seen},
          {"detector_tracks", "Prefixes whose rate is followed exactly.", false, stats.tracks},
          {"detector_tracks_dropped", "Prefixes not followed for lack of room.", true, stats.tracks_dropped}};
}

Json to_json(const detect::Rate& rate) {
  return {{"bits_per_s", std::round(rate.bits_per_s)}, {"packets_per_s", std::round(rate.packets_per_s)}};
}

unsigned count_of(const Request& request, unsigned usual, unsigned most) {
  request.allow_only({"count"});
  unsigned count = usual;
  for (const std::string_view text : request.values("count")) {
    count = ingest::parse_number(text).value_or(0);
  }
  if (count == 0 || count > most) {
    throw HttpError(http_status::kMalformed, fmt::format("count must be from 1 to {}", most));
  }
  return count;
}

}  // namespace

TrafficReplica::TrafficReplica(const Settings& settings, std::uint16_t id, const ReplicaOptions& options)
    : settings_(&settings),
      id_(id),
      first_rules_(RulesFile::load(settings)),
      replica_(settings.cluster, id, with_claim_topics(settings, options)),
      traffic_(replica_.variable(kTrafficVariable)),
      inputs_(settings, id, replica_),
      counts_(traffic_, settings.cluster.tuning.freshness_bound, [this] { return serving_table(); }),
      client_(settings.cluster, settings.token) {
  replica_.observe(*this);
  replica_.start();
}

TrafficReplica::~TrafficReplica() { replica_.stop(Duration::zero()); }

void TrafficReplica::on_tick(Time /*due*/, Time now) { inputs_.pull(now); }

void TrafficReplica::on_applied(const AppliedUpdate& update, Time now) {
  if (detector_) {
    detector_->on_applied(update, now);
  }
}

void TrafficReplica::on_snapshot(Time now) {
  if (detector_) {
    detector_->on_snapshot(now);
  }
}

void TrafficReplica::on_turn(Time now) {
  if (detector_) {
    detector_->on_turn(now);
  }
}

void TrafficReplica::poll() {
  inputs_.poll();
  if (configuration()) {
    return;
  }
  const std::scoped_lock lock(changing_);
  if (!base_table_) {
    base_table_ = settings_->load_base_prefixes();
  }
  configure(*base_table_, first_rules_);
}

void TrafficReplica::reload() {
  const std::scoped_lock lock(changing_);
  const auto record = [this](const std::string& failure) {
    const std::scoped_lock inner(mutex_);
    reload_failure_ = failure;
  };
  const auto current = configuration();
  try {
    RulesFile rules = RulesFile::load(*settings_);
    if (!current) {
      first_rules_ = std::move(rules);
    } else if (rules.window != current->rules.window) {
      throw Error("a change of window_ms needs a restart");
    } else if (!configure(*current->table, std::move(rules))) {
      throw Error("the cluster did not confirm the added prefixes in time");
    }
  } catch (const Error& error) {
    record(error.what());
    throw;
  }
  record({});
}

bool TrafficReplica::configure(const ingest::PrefixTable& loaded, RulesFile rules) {
  const auto table = std::make_shared<const ingest::PrefixTable>(load_changes(loaded, settings_->changes_file));
  detect::Rules compiled = rules.compile(*table);
  if (table->used_keys() > loaded.used_keys() &&
      !ingest::claim_keys(replica_.variable(ingest::key_claims_variable(*table).name), *table, kClaimLimit)) {
    return false;
  }
  auto next = std::make_shared<const Configuration>(Configuration{table, std::move(rules)});
  const auto current = configuration();
  if (current) {
    auto rule_table = std::make_unique<detect::RuleTable>(std::move(compiled), next->rules.window);
    actions_->reconfigure({next->rules.actions, next->rules.policy, table});
    replica_.exclusively([&] { rule_table = detector_->set_table(std::move(rule_table)); });
  } else {
    start_detecting(*next, std::move(compiled));
  }
  if (!current || current->table->changes() != table->changes()) {
    inputs_.use(*table);
  }
  const std::scoped_lock lock(mutex_);
  configuration_ = std::move(next);
  return true;
}

void TrafficReplica::start_detecting(const Configuration& configuration, detect::Rules rules) {
  const RulesFile& file = configuration.rules;
  actions_ = std::make_unique<act::Actions>(settings_->cluster, replica_, id_,
                                            act::ActionSettings{file.actions, file.policy, configuration.table});
  auto detector = std::make_unique<detect::Detector>(
      traffic_.watch(), [this] { return replica_.freshness(); },
      detect::DetectorOptions{.variable = traffic_.index(),
                              .window = file.window,
                              .rules = std::move(rules),
                              .survey = true,
                              .on_alert = [this](const detect::Alert& alert) { actions_->on_alert(alert); }});
  replica_.exclusively([&] { detector_ = std::move(detector); });
}

bool TrafficReplica::stop() { return replica_.stop(kStopLimit); }

std::shared_ptr<const TrafficReplica::Configuration> TrafficReplica::configuration() const {
  const std::scoped_lock lock(mutex_);
  return configuration_;
}

std::shared_ptr<const ingest::PrefixTable> TrafficReplica::serving_table() const {
  const auto current = configuration();
  if (!current || !replica_.caught_up()) {
    throw not_caught_up();
  }
  return current->table;
}

NodeReport TrafficReplica::report() const {
  NodeReport report{.status = replica_.status(), .freshness = Freshness{}};
  NodeStatus& status = report.status;
  inputs_.report(status);
  const auto current = configuration();
  if (!current) {
    status.ready = false;
    return report;
  }
  detect::DetectorStats stats;
  replica_.exclusively([&] { stats = detector_->stats(); });
  std::ranges::copy(metrics_of(stats), std::back_inserter(status.metrics));
  std::ranges::copy(actions_->metrics(), std::back_inserter(status.metrics));
  std::ranges::copy(actions_->problems(), std::back_inserter(status.problems));
  if (const std::scoped_lock lock(mutex_); !reload_failure_.empty()) {
    status.problems.push_back(
        fmt::format("The last reload failed, so the earlier rules and prefixes still apply. Fix this and reload: {}",
                    reload_failure_));
  }
  report.prefix_changes = current->table->changes().size();
  report.freshness = replica_.freshness();
  return report;
}

Routes TrafficReplica::routes() {
  Routes routes = page_routes();
  routes["/v1/publish"] = {Method::kPost, [this](const Request& request) { return counts_.publish(request); }};
  routes["/v1/reload"] = {Method::kPost, [this](const Request&) { return reload_call(); }};
  routes["/v1/totals"].handle = [this](const Request& request) { return counts_.totals(request); };
  routes["/v1/alerts"].handle = [this](const Request& request) { return alerts(request); };
  routes["/v1/top"].handle = [this](const Request& request) { return top(request); };
  routes["/v1/cluster"].handle = [this](const Request&) {
    const std::scoped_lock lock(surveying_);
    return Response::json(survey(client_));
  };
  return routes;
}

Response TrafficReplica::alerts(const Request& request) const {
  const std::size_t count = count_of(request, kAllAlerts, kAllAlerts);
  const auto table = serving_table();
  std::vector<detect::Alert> shown;
  std::vector<detect::Alert> ended;
  std::uint64_t active = 0;
  replica_.exclusively([&] {
    shown = detector_->active_alerts(count);
    ended = detector_->ended_alerts();
    active = detector_->stats().alerts_active;
  });
  std::ranges::move(std::span(ended).last(std::min(ended.size(), count - shown.size())), std::back_inserter(shown));
  std::vector<std::string> texts;
  texts.reserve(shown.size());
  for (const detect::Alert& alert : shown) {
    texts.push_back(to_text(act::alert_json(alert, *table)));
  }
  Json head = to_json(replica_.freshness());
  head.update({{"active", active}, {"ended", ended.size()}});
  return {http_status::kOk, with_field(head, "alerts", fmt::format("[{}]", fmt::join(texts, ",")))};
}

Response TrafficReplica::top(const Request& request) const {
  const unsigned count = count_of(request, kDefaultTopCount, kMaxTopCount);
  const auto table = serving_table();
  std::vector<detect::KeyRate> busiest;
  detect::Rate network;
  replica_.exclusively([&] {
    busiest = detector_->busiest(count);
    network = detector_->network_rate();
  });
  Json answer = to_json(replica_.freshness());
  answer["network"] = to_json(network);
  Json& prefixes = answer["prefixes"] = Json::array();
  for (const auto& [key, rate] : busiest) {
    if (const std::optional<ingest::Prefix> prefix = table->prefix_of(key)) {
      prefixes.push_back({{"prefix", prefix->to_string()}});
      prefixes.back().update(to_json(rate));
    }
  }
  return Response::json(answer);
}

Response TrafficReplica::reload_call() {
  try {
    reload();
  } catch (const Error& error) {
    return Response::error(http_status::kConflict, error.what());
  }
  const auto current = configuration();
  if (!current) {
    throw not_caught_up();
  }
  return Response::json({{"prefix_changes", current->table->changes().size()}, {"rules", current->rules.digest}});
}

}  // namespace tallycast::service
