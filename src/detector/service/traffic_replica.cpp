#include "detector/service/traffic_replica.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "detector/service/page.hpp"
#include "detector/service/start_files.hpp"

namespace tallycast::service {
namespace {

constexpr auto kStopLimit = std::chrono::seconds(10);
constexpr auto kRefusalShown = std::chrono::seconds(3);
constexpr auto kClaimLimit = std::chrono::seconds(2);

/// A partial subscriber still needs the small variables in which replicas record claims.
ReplicaOptions with_claim_topics(const Settings& settings, std::uint16_t id, ReplicaOptions options) {
  if (options.topics && options.topics->empty() && settings.cluster.replicas[id].takes != Takes::kSums) {
    throw Error(R"(a replica with no totals could flag nothing, unless it has takes = "sums")");
  }
  std::uint32_t topic = 0;
  for (const VariableSpec& variable : settings.cluster.variables) {
    for (std::uint32_t i = 0; options.topics && variable.name != kTrafficVariable && i < variable.topics; ++i) {
      options.topics->push_back(Topic{topic + i});
    }
    topic += variable.topics;
  }
  return options;
}

bool is_empty_or_absent(const std::filesystem::path& folder) {
  std::error_code absent;
  return std::filesystem::is_empty(folder, absent) || absent;
}

}  // namespace

TrafficReplica::TrafficReplica(const Settings& settings, const Roster& roster, std::uint16_t id,
                               const ReplicaOptions& options)
    : settings_(&settings),
      roster_(&roster),
      id_(id),
      input_digest_(input_digests(settings).at(id)),
      has_no_past_(is_empty_or_absent(settings.cluster.replicas.at(id).data_dir)),
      replica_(settings.cluster, id, with_claim_topics(settings, id, options)),
      traffic_(replica_.variable(kTrafficVariable)),
      inputs_(settings, id, replica_, has_no_past_),
      detection_(Configuration::load(settings), roster,
                 {.freshness = [this] { return freshness(); },
                  .serving = [this] { return usable_table() && replica_.caught_up_in_any_shard(); },
                  .peers = peers(),
                  .make_detector = [this](detect::DetectorOptions some) { return make_detector(std::move(some)); }}),
      counts_(traffic_, settings.cluster, [this] { return table_for_clients(); }),
      claims_(replica_, settings.cluster, settings.cluster.replicas[id].data_dir) {
  detection_.detector().attach(replica_);
  if (settings.cluster.replicas[id].takes == Takes::kUpdates) {
    traffic_.watch().set_step(kNoEntries);
  }
}

TrafficReplica::~TrafficReplica() {
  inputs_.stop();
  replica_.stop(Duration::zero());
}

std::unique_ptr<detect::Detector> TrafficReplica::make_detector(detect::DetectorOptions options) {
  traffic_.set_limits(options.rules.limits());
  options.variable = traffic_.index();
  options.on_alert = [this](const detect::Alert& alert) { on_alert(alert); };
  options.meters = settings_->cluster.aggregators.empty();
  return std::make_unique<detect::Detector>(std::move(options));
}

void TrafficReplica::on_alert(const detect::Alert& alert) {
  // A tracker outlives its replica's time as an actor, and must still see its alerts end.
  if (tracker_ && (is_actor_ || !alert.active())) {
    tracker_->on_alert(alert);
  }
}

Freshness TrafficReplica::freshness() const {
  const std::optional<Reading> reading = traffic_.read({});
  return reading ? reading->freshness() : replica_.freshness();
}

void TrafficReplica::start() {
  // Whatever cannot be kept there says so, and the replica counts all the same.
  std::error_code ignored;
  create_directories(settings_->cluster.replicas[id_].data_dir, ignored);
  const auto table = detection_.configuration()->table;
  // Others call this replica heard from its first signal, so it must count even while no witness answers.
  const ingest::PrefixTable first = claims_.usable_at_start(*table);
  starts_without_some_ = !first.withheld().empty();
  inputs_.use(first, detection_.configuration()->rules.policy.allow);
  if (table->spare_keys() == 0) {
    confirm_keys();
  }
  replica_.start();
}

void TrafficReplica::poll() {
  inputs_.poll();
  twins_.poll(inputs_, id_, peers(), detection_.configuration()->rules.actions.actors_in(roster_->get()->cluster));
  if (!keys_confirmed_ && replica_.caught_up_in_any_shard()) {
    const std::scoped_lock lock(changing_);
    confirm_keys();
  }
}

void TrafficReplica::confirm_keys() {
  const auto table = detection_.configuration()->table;
  try {
    const bool all = claims_.confirm(*table, kClaimLimit);
    // Only the keys that a shard has not confirmed wait for it.
    if (all || (settings_->cluster.shards > 1 && refusal_.empty())) {
      use(*table);
    }
    keys_confirmed_ = all;
  } catch (const Error& error) {
    // A refusal does not end the replica, because it could then not say why, and each restart would take a new life.
    inputs_.use(ingest::PrefixTable({}), {});
    const std::scoped_lock lock(mutex_);
    usable_ = nullptr;
    refusal_ = error.what();
  }
}

void TrafficReplica::use(const ingest::PrefixTable& table) {
  const auto before = usable_table();
  const auto files = detection_.configuration();
  if (before && before->changes() == table.changes() && before->withheld() == claims_.unconfirmed(table)) {
    inputs_.use(*before, files->rules.policy.allow);
    return;
  }
  auto usable = std::make_shared<const ingest::PrefixTable>(claims_.usable(table));
  inputs_.use(*usable, files->rules.policy.allow);
  if (!active_) {
    activate();
  }
  {
    const std::scoped_lock lock(mutex_);
    usable_ = std::move(usable);
    refusal_.clear();
  }
  claims_.note_confirmed(table);
}

std::shared_ptr<const ingest::PrefixTable> TrafficReplica::usable_table() const {
  const std::scoped_lock lock(mutex_);
  return usable_;
}

std::shared_ptr<const ingest::PrefixTable> TrafficReplica::table_for_clients() const {
  auto table = usable_table();
  if (!table || !replica_.caught_up_in_any_shard()) {
    throw not_caught_up();
  }
  return table;
}

Peers TrafficReplica::peers() const {
  return {.roster = roster_, .silent_publishers = [this] { return replica_.freshness().silent_publishers; }};
}

act::ActionSettings TrafficReplica::action_settings(const Configuration& configuration) const {
  return {configuration.rules.actions, configuration.rules.policy, configuration.table,
          roster_->get()->cluster,     configuration.rules.digest, configuration.rules.window};
}

std::unique_ptr<AttackTracker> TrafficReplica::make_tracker(act::Actions& actions) const {
  const auto active_alerts = [this](std::size_t most) { return detection_.detector().active_alerts(most); };
  const auto may_have_input = [this](std::uint16_t id) {
    const auto lists_it = [id](const InputSpec& input) { return std::ranges::count(input.replicas, id) != 0; };
    return id >= settings_->cluster.replicas.size() || std::ranges::any_of(settings_->inputs, lists_it);
  };
  const auto read = [this](std::span<const Key> keys) { return traffic_.read(keys); };
  return std::make_unique<AttackTracker>(
      AttackTracker::Host{[this] { return detection_.configuration(); },
                          active_alerts,
                          {peers(), may_have_input, read},
                          [this](std::uint64_t id) { return detection_.detector().volume_of(id); }},
      actions, settings_->cluster.replicas[id_].data_dir);
}

void TrafficReplica::activate() {
  // A history that cannot be read must refuse before the actor has shown itself to the others.
  std::ignore = AttackHistory(settings_->cluster.replicas[id_].data_dir);
  actions_ = std::make_unique<act::Actions>(replica_, id_, action_settings(*detection_.configuration()),
                                            call_to_actors(peers()));
  follow_actors();
  active_ = true;
}

void TrafficReplica::follow_actors() {
  const bool is_actor =
      std::ranges::count(detection_.configuration()->rules.actions.actors_in(roster_->get()->cluster), id_) != 0;
  if (is_actor && !tracker_) {
    std::unique_ptr<AttackTracker> tracker = make_tracker(*actions_);
    replica_.exclusively([&] { tracker_.swap(tracker); });
  }
  replica_.exclusively([&] {
    if (!is_actor_.exchange(is_actor) && is_actor) {
      detection_.detector().catch_up();
      std::ranges::for_each(detection_.detector().active_alerts(),
                            [this](const detect::Alert& alert) { on_alert(alert); });
    }
  });
}

void TrafficReplica::reload() {
  const std::scoped_lock lock(changing_);
  const auto in_use = usable_table();
  const Settings settings = settings_->with(roster_->get()->cluster);
  // A replica that is starting or was refused has used no change that the cluster lacks, so its file may be replaced.
  Configuration next =
      in_use ? Configuration::load(settings, *detection_.configuration()->table) : Configuration::load(settings);
  const bool adds =
      !in_use || next.table->claims() != in_use->claims() || count_returns(*next.table) != count_returns(*in_use);
  if (adds && !claims_.confirm(*next.table, kClaimLimit)) {
    throw Error("the cluster did not confirm the added prefixes in time");
  }
  if (active_) {
    actions_->reconfigure(action_settings(next));
  }
  traffic_.set_limits(next.compiled.limits());
  detection_.apply(std::move(next));
  if (active_) {
    follow_actors();
  }
  use(*detection_.configuration()->table);
}

bool TrafficReplica::stop() {
  inputs_.stop();
  return replica_.stop(kStopLimit);
}

void TrafficReplica::note_refusal() {
  refusing_until_ = Clock::now() + kRefusalShown;
  traffic_.note_omitted();
}

Response TrafficReplica::publish(const Request& request) {
  const auto note = [this](unsigned status) {
    if (status == http_status::kUnavailable) {
      note_refusal();
    }
  };
  try {
    Response response = counts_.publish(request);
    note(response.status);
    return response;
  } catch (const HttpError& error) {
    note(error.status());
    throw;
  }
}

void TrafficReplica::report_keys(NodeStatus& status) const {
  const std::scoped_lock lock(mutex_);
  status.ready = status.ready && usable_ && keys_confirmed_;
  if (!refusal_.empty()) {
    status.weaken("prefix_changes", fmt::format("Not counting or answering, because {}, then reload.", refusal_));
  } else if (usable_ ? !usable_->withheld().empty() : starts_without_some_) {
    status.weaken("prefix_changes",
                  keys_confirmed_
                      ? "Not counting for prefixes on reused keys, since their shard has lost totals. Stop the cluster "
                        "and run tallycast prefixes renumber."
                      : "Not counting for some added prefixes, until the shard that records their keys answers.");
  }
}

NodeReport TrafficReplica::report() const {
  NodeReport report{.status = replica_.status()};
  NodeStatus& status = report.status;
  const auto files = detection_.configuration();
  inputs_.report(status, {.rate = files->rules.policy.limit, .window = files->rules.window});
  if (active_) {
    std::ranges::copy(actions_->metrics(), std::back_inserter(status.metrics));
    std::ranges::copy(actions_->problems(), std::back_inserter(status.problems));
    std::ranges::copy(is_actor_ ? tracker_->problems() : std::vector<std::string>(),
                      std::back_inserter(status.problems));
  }
  report_keys(status);
  if (Clock::now() < refusing_until_.load()) {
    status.weaken("publishes_refused", "Publishes are being refused, so a flood that only they report is not flagged.");
  }
  detection_.add_to(report);
  report.loaded->inputs = input_digest_;
  return report;
}

Routes TrafficReplica::routes() {
  Routes routes = page_routes();
  detection_.add_to(routes);
  routes["/v1/publish"] = {Method::kPost, [this](const Request& request) { return publish(request); },
                           [this] { note_refusal(); }};
  routes["/v1/totals"].handle = [this](const Request& request) { return counts_.totals(request); };
  routes[std::string(kSamplesPath)] = {
      Method::kPost, [this](const Request& request) {
        return Response::json(answer_queries(request.body, inputs_.sampler(), Clock::now()));
      }};
  routes[std::string(kPrintsPath)] = {Method::kPost, [this](const Request& request) {
                                        return Response::json(twins_.answer(request.body, Clock::now()));
                                      }};
  add_actor_routes(routes, [this] {
    if (!active_ || !is_actor_) {
      throw HttpError(http_status::kUnavailable, "it is starting, or is not an actor");
    }
    return Actor{actions_.get(), tracker_.get()};
  });
  return routes;
}

}  // namespace tallycast::service
