#include "detector/node/traffic_replica.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "detector/api/apply_api.hpp"
#include "detector/api/survey_api.hpp"
#include "detector/api/variables_api.hpp"
#include "detector/attacks/history_api.hpp"
#include "detector/config/log.hpp"
#include "detector/page/page.hpp"
#include "protocol/wire/layout.hpp"
#include "runtime/api/catalog.hpp"
#include "runtime/api/common_time.hpp"
#include "runtime/api/control_register.hpp"
#include "runtime/api/signal_adder.hpp"
#include "runtime/threads/replica_driver.hpp"

namespace tallycast::detector {
namespace {

/// A replica that saves shows that well within this, even across an ocean.
constexpr Duration kSignOfSaving = std::chrono::seconds(3);

ReplicaDriver& inner(const Replica& replica) { return dynamic_cast<ReplicaDriver&>(driver_of(replica)); }

/// `init --topics` counts only the topics of the listed prefixes, and gives the spare keys further ones.
bool has_listed_prefixes(const Settings& settings, std::span<const Topic> topics) {
  const Topic first = settings.cluster.topic_of(kTrafficVariable, Key{});
  const Topic last = settings.cluster.topic_of(kTrafficVariable, Key{settings.load_base_prefixes().base_keys() - 1});
  const std::set<Topic> named(topics.begin(), topics.end());
  return std::distance(named.lower_bound(first), named.upper_bound(last)) == raw(last) - raw(first) + 1;
}

/// A partial subscriber still needs the small variables of a cluster from before 0.7.0, to upgrade them. One that names
/// the topics of all listed prefixes takes everything, so that it can stand in for lost witnesses.
ReplicaOptions with_implied_topics(const Settings& settings, std::uint16_t id, ReplicaOptions options) {
  if (options.topics && options.topics->empty() && settings.cluster.replicas[id].takes != Takes::kSums) {
    throw Error(R"(a replica with no totals could flag nothing, unless it has takes = "sums")");
  }
  const bool takes_all = options.topics && !options.topics->empty() && has_listed_prefixes(settings, *options.topics);
  std::uint32_t topic = 0;
  for (const VariableSpec& variable : settings.cluster.variables) {
    const bool is_implied = options.topics && (takes_all || variable.name != kTrafficVariable);
    for (std::uint32_t i = 0; is_implied && i < variable.topics; ++i) {
      options.topics->push_back(Topic{topic + i});
    }
    topic += variable.topics;
  }
  options.holds_counts = true;
  return options;
}

/// Throws Error if the cluster would pass a limit. The list of variables gets the size too, so that no other takes the
/// same room, but a change of another shard's prefixes does not need that list's shard.
void reserve_keys(Replica& replica, std::uint32_t keys) {
  std::vector<VariableSpec> variables = followed_variables(replica);
  VariableSpec& traffic = *std::ranges::find(variables, kTrafficVariable, &VariableSpec::name);
  traffic.keys = std::max(traffic.keys, keys);
  validate_variables(variables);
  std::ignore = replica.declare(traffic, kVariablesLimit);
}

}  // namespace

TrafficReplica::TrafficReplica(const Settings& settings, const Roster& roster, RevisionFollower& revisions,
                               std::uint16_t id, const ReplicaOptions& options)
    : TrafficReplica(settings, roster, revisions, id, options, HostRules::load(settings)) {}

TrafficReplica::TrafficReplica(const Settings& settings, const Roster& roster, RevisionFollower& revisions,
                               std::uint16_t id, const ReplicaOptions& options, HostRules host_rules)
    : settings_(&settings),
      roster_(&roster),
      revisions_(&revisions),
      id_(id),
      replica_(settings.cluster, id, with_implied_topics(settings, id, options)),
      traffic_(replica_.variable(kTrafficVariable)),
      inputs_(settings, id, replica_),
      owners_(settings, id, replica_, inputs_),
      prefixes_(settings, starting_prefixes(settings.cluster, {Role::kReplica, id})),
      detection_(Configuration::of(prefixes_.table(), std::move(host_rules.rules)), roster,
                 {.freshness = [this] { return counts_.freshness(); },
                  .serving = [this] { return is_serving(); },
                  .peers = peers(),
                  .common_time = sample_host().common_time,
                  .make_detector = [this](DetectorOptions some) { return make_detector(std::move(some)); }}),
      counts_(
          replica_, settings.cluster, [this] { return table_for_clients(); },
          std::bind_front(&Inputs::count_published, &inputs_)),
      other_paths_(std::move(host_rules.other_paths)) {
  PrefixMap::Host host = PrefixMap::Host::of(replica_);
  host.log = std::bind_front(log, NodeName{Role::kReplica, id});
  host.use = [this](const PrefixMap::Table& table) {
    const std::scoped_lock lock(changing_);
    use(Configuration::of(table, detection_.configuration()->rules));
  };
  host.follow_rules = [this](Duration limit) { return revisions_->follow(register_of(replica_, 0), limit); };
  host.borrow = [this](std::size_t changes) {
    return lent_prefixes(roster_->get()->cluster, {Role::kReplica, id_}, changes + 1);
  };
  prefixes_.connect(std::move(host), settings.cluster.replicas[id].data_dir);
  detection_.detector().attach(replica_);
  if (settings.cluster.replicas[id].takes == Takes::kUpdates) {
    traffic_.watch().set_step(kNoEntries);
  }
}

TrafficReplica::~TrafficReplica() {
  inputs_.stop();
  replica_.stop(Duration::zero());
  prefixes_.stop();
}

std::unique_ptr<Detector> TrafficReplica::make_detector(DetectorOptions options) {
  grow_here(replica_, kTrafficVariable, prefixes_.table()->keys());
  traffic_.set_limits(options.rules.limits());
  options.variable = traffic_.index();
  options.on_proof = options.on_alert = [this](const Alert& alert) { on_alert(alert); };
  options.on_present = [this](const RateReport& report, const RuleTable&, Time) { policing_.on_present(report); };
  options.meters = settings_->cluster.aggregators.empty();
  return std::make_unique<Detector>(std::move(options));
}

void TrafficReplica::on_alert(const Alert& alert) {
  pusher_.on_alert(alert);
  // A tracker outlives its replica's time as an actor, and must still see its alerts end.
  if (tracker_ && (is_actor_ || !alert.active())) {
    tracker_->on_alert(alert);
  }
}

void TrafficReplica::start() {
  // Whatever cannot be kept there says so, and the replica counts all the same.
  std::error_code ignored;
  create_directories(settings_->cluster.replicas[id_].data_dir, ignored);
  // Others call this replica heard from its first signal, so it must count even while no witness answers.
  inputs_.use_targets(*prefixes_.table(), detection_.configuration()->rules);
  inputs_.use(*prefixes_.table(), detection_.configuration()->rules.policy.allow);
  replica_.start();
  policing_.use(detection_.configuration(), detection_.detector().rules(), roster_->get()->cluster);
  prefixes_.start();
  owners_.poll();
}

void TrafficReplica::poll() {
  inputs_.poll();
  policing_.poll();
  owners_.poll();
  groups_.follow(detection_.configuration());
  // A ban of release 0.2.0, which had one shard, names its prefix by the key.
  if (!active_ && replica_.caught_up_in_any_shard() &&
      (settings_->cluster.shards > 1 || prefixes_.table()->is_confirmed())) {
    const std::scoped_lock alone(changing_);
    try {
      activate();
    } catch (const std::runtime_error& error) {
      // This does not end the replica, because it could then not say why, and each restart would take a new life.
      const std::scoped_lock lock(mutex_);
      refusal_ = error.what();
    }
  }
}

void TrafficReplica::use(Configuration next) {
  const auto before = detection_.configuration()->table;
  const auto table = next.table;
  grow_here(replica_, kTrafficVariable, table->keys());
  const Limits limits = next.compiled.limits();
  const bool moves_keys = !table->keeps_keys_of(*before);
  if (!moves_keys) {
    traffic_.set_limits(limits);
  }
  detection_.apply(std::move(next));
  policing_.use(detection_.configuration(), detection_.detector().rules(), roster_->get()->cluster);
  if (active_) {
    actions_->reconfigure(action_settings(*detection_.configuration()));
  }
  inputs_.use_targets(*table, detection_.configuration()->rules);
  inputs_.use(*table, detection_.configuration()->rules.policy.allow, [&] {
    if (moves_keys) {
      const auto move = [&](Key key) { return table->heir_of(key, *before); };
      traffic_.move_held(move);
      inputs_.move_waiting(move);
      // That has ended the tick, so no count of the old keys is signalled under the new names.
      traffic_.set_limits(limits);
    }
  });
  for (std::uint8_t shard = 0; shard < settings_->cluster.shards; ++shard) {
    if (prefixes_.is_confirmed(shard, *table)) {
      replica_.release(shard);
    }
  }
}

bool TrafficReplica::is_serving() const {
  bool has_prefixes = false;
  for (std::uint8_t shard = 0; shard < settings_->cluster.shards; ++shard) {
    has_prefixes = has_prefixes || prefixes_.is_confirmed(shard, *prefixes_.table());
  }
  return has_prefixes && replica_.caught_up_in_any_shard();
}

std::shared_ptr<const PrefixTable> TrafficReplica::table_for_clients() const {
  return replica_.caught_up_in_any_shard() ? prefixes_.table() : throw not_caught_up();
}

HttpPeers TrafficReplica::peers() const {
  return {.roster = roster_,
          .silent_publishers = [this] { return replica_.freshness().silent_publishers; },
          .self = {Role::kReplica, id_}};
}

SampleHost TrafficReplica::sample_host() const {
  return {peers(), [this] { return common_time_of(replica_); },
          [this](std::uint16_t id) { return inputs_.may_have_input(id); },
          [this] { return inputs_.snapshot()->heirs(id_); }};
}

ActionSettings TrafficReplica::action_settings(const Configuration& configuration) const {
  const RulesFile& rules = configuration.rules;
  // Actors with the same applied rules may still have other paths.
  const std::string digest =
      short_digest(fmt::format("{} {:?} {:?}", rules.digest, rules.actions.script_text, rules.actions.json_lines_text));
  return {rules.actions,
          rules.policy,
          configuration.table,
          roster_->get()->cluster,
          digest,
          rules.window,
          [id = id_](const std::string& line) { log({Role::kReplica, id}, line); }};
}

std::unique_ptr<AttackTracker> TrafficReplica::make_tracker(Actions& actions) const {
  const auto active_alerts = [this](std::size_t most) { return detection_.detector().active_alerts(most); };
  return std::make_unique<AttackTracker>(
      AttackTracker::Host{[this] { return detection_.configuration(); }, active_alerts, sample_host(),
                          [this](std::uint64_t id) { return detection_.detector().metered(id); },
                          [this](Time now) { return detection_.detector().heard(now); }},
      actions, *history_);
}

void TrafficReplica::activate() {
  // A history that cannot be read must refuse before the actor has shown itself to the others.
  history_.reset();
  history_ = std::make_unique<HistoryKeeper>(
      id_, peers(), [this] { return detection_.configuration()->rules.actions.actors_in(roster_->get()->cluster); },
      settings_->cluster.replicas[id_].data_dir);
  actions_ =
      std::make_unique<Actions>(replica_, id_, action_settings(*detection_.configuration()), call_to_actors(peers()));
  follow_actors();
  active_ = true;
}

void TrafficReplica::follow_actors() {
  const bool is_actor =
      std::ranges::count(detection_.configuration()->rules.actions.actors_in(roster_->get()->cluster), id_) != 0;
  detection_.detector().set_takes_proofs(is_actor);
  if (is_actor && !tracker_) {
    std::unique_ptr<AttackTracker> tracker = make_tracker(*actions_);
    replica_.exclusively([&] { tracker_.swap(tracker); });
  }
  // No signal leaves inside exclusively(), so a reload must not enter it for nothing.
  if (is_actor == is_actor_) {
    return;
  }
  replica_.exclusively([&] {
    is_actor_ = is_actor;
    if (is_actor) {
      detection_.detector().catch_up();
      std::ranges::for_each(detection_.detector().active_alerts(), [this](const Alert& alert) { on_alert(alert); });
    }
  });
}

void TrafficReplica::reload(const Settings& next, Fit fit) try {
  HostRules host = HostRules::load(next.with(roster_->get()->cluster));
  const std::scoped_lock alone(changing_);
  Configuration configuration = detection_.configuration()->with(std::move(host.rules), fit);
  inputs_.set(next);
  use(std::move(configuration));
  if (active_) {
    follow_actors();
  }
  const std::scoped_lock lock(mutex_);
  other_paths_ = std::move(host.other_paths);
} catch (const std::system_error& error) {
  throw Error(fmt::format("it cannot start a thread ({}), so raise its limit on tasks", error.what()));
}

void TrafficReplica::try_out(const Settings& next) const {
  const HostRules host = HostRules::load(next);
  if (!host.other_paths.empty() && std::ranges::count(host.rules.actions.actors_in(next.cluster), id_) != 0) {
    throw Error(host.other_paths);
  }
  inputs_.try_out(next);
  // The operator's next step is to switch it off.
  if (next.cluster.replicas.at(id_).retired && !inner(replica_).is_saving(kSignOfSaving)) {
    throw Error(
        fmt::format("it holds counts that it cannot save yet, of at least {} prefixes. Retire it once every shard "
                    "saves, or stop it to give them up",
                    std::max<std::uint64_t>(replica_.status().metric("held_keys"), 1)));
  }
}

UnsavedCounts TrafficReplica::abandon() {
  inputs_.stop();
  // What waits for a grant is left out. Only the history that has ended could say that no other replica counted it.
  std::ignore = owners_.stop(Duration::zero());
  replica_.stop(Duration::zero());
  // It may move the counts to other keys.
  prefixes_.stop();
  const std::scoped_lock alone(changing_);
  UnsavedCounts unsaved{
      .table = detection_.configuration()->table, .updates = inner(replica_).unsaved(), .orders = policing_.orders()};
  inner(replica_).revise_held(traffic_.index(), [&](const Entry& held) { return unsaved.held.emplace_back(held); });
  return unsaved;
}

// The keys are not confirmed yet, so use() moves these counts again if a restore has changed their meanings.
void TrafficReplica::inherit(const UnsavedCounts& unsaved) {
  const PrefixMap::Table table = prefixes_.table();
  std::vector<Entry> held;
  for (const auto& [key, counts] : unsaved.held) {
    if (const std::optional<Key> heir = table->heir_of(key, *unsaved.table)) {
      held.push_back({*heir, counts});
    }
  }
  inner(replica_).hold(traffic_.index(), held);
  inner(replica_).inherit(unsaved.updates);
  policing_.inherit(unsaved.orders);
}

bool TrafficReplica::stop(Duration limit) {
  std::unique_lock alone(changing_);
  inputs_.stop();
  alone.unlock();
  const bool has_counted_all = owners_.stop(limit);
  return replica_.stop(limit) && has_counted_all;
}

void TrafficReplica::report_keys(NodeStatus& status) const {
  std::ranges::copy(prefixes_.problems(), std::back_inserter(status.problems));
  const bool is_confirmed = prefixes_.table()->is_confirmed();
  if (status.ready && !is_confirmed) {
    status.problems.emplace_back("Still reading the prefix changes from the witnesses, and holding counts back.");
  }
  status.ready = status.ready && is_confirmed && active_;
  const std::scoped_lock lock(mutex_);
  if (is_actor_ && !other_paths_.empty()) {
    status.problems.push_back(fmt::format("Actions: {}, and run tallycast reload.", other_paths_));
  }
  if (!active_ && !refusal_.empty()) {
    status.problems.push_back(fmt::format("Not acting, because {}.", refusal_));
  }
}

NodeReport TrafficReplica::report() const {
  NodeReport report{.status = replica_.status()};
  NodeStatus& status = report.status;
  const std::shared_ptr<const InputSnapshot> inputs = inputs_.snapshot();
  const auto of_node = std::ssize(status.weaknesses);
  inputs->report(status, Clock::now());
  const auto of_inputs = std::ssize(status.weaknesses);
  owners_.report(*inputs, report);
  // A flood that its inputs miss is missed everywhere. A meter shows this for longer than the monitor takes to return.
  // Only blindness holds bans. No ban rests on the traffic of a router that is not declared.
  if (inputs->is_blind(Clock::now()) ||
      std::any_of(status.weaknesses.begin() + of_inputs, status.weaknesses.end(),
                  [](const Weakness& weakness) { return weakness.cause != "exporter_undeclared"; })) {
    traffic_.note_omitted();
  } else if (std::any_of(status.weaknesses.begin() + of_node, status.weaknesses.end(),
                         [](const Weakness& weakness) { return !weakness.unseen; })) {
    note_lapse(replica_, traffic_);
  }
  if (active_) {
    std::ranges::copy(actions_->metrics(), std::back_inserter(status.metrics));
    std::ranges::copy(actions_->problems(), std::back_inserter(status.problems));
    std::ranges::copy(is_actor_ ? tracker_->problems() : std::vector<std::string>(),
                      std::back_inserter(status.problems));
  }
  if (const std::optional<PoliceReport> policed = policing_.report()) {
    policed->add_to(status);
    report.policing = policed->json();
  }
  report_keys(status);
  counts_.add_weakness(status);
  detection_.add_to(report, {.sampling = inputs->sampling, .interval = inputs->interval});
  // The detector has a change before the inputs do, and commands wait for this number.
  report.loaded->prefix_changes = prefixes_.table()->changes();
  report.loaded->inputs = inputs->digest;
  return report;
}

// Every replica has the same totals, so series from all of them would only burden Prometheus.
GroupCounts TrafficReplica::count_groups() {
  return is_actor_ ? groups_.count(detection_.configuration()) : GroupCounts{};
}

HttpRoutes TrafficReplica::routes() {
  HttpRoutes routes = page_routes();
  detection_.add_to(routes);
  add_prefix_routes(routes, prefixes_);
  const auto rules = [this] { return *detection_.configuration()->rules.text; };
  ApplyApi{settings_, roster_, &replica_, revisions_, &prefixes_, rules}.add_to(routes);
  routes[kPrefixesPath] = prefix_change_route(prefixes_, [this](const auto& now, const auto& next) {
    detection_.configuration()->require_fit(now, next);
    if (next.keys() > now.keys()) {
      reserve_keys(replica_, next.keys());
    }
  });
  routes.merge(counts_.routes());
  add_survey_routes(routes, inputs_);
  routes[kWishesPath] = {Method::kPost, std::bind_front(&SamplePusher::take_wishes, &pusher_)};
  add_keeper_routes(routes, [this] {
    if (!active_) {
      throw HttpError(http_status::kUnavailable, "it is starting");
    }
    return HistoryHost{history_.get(), detection_.configuration(), is_actor_ && actions_->is_in_touch()};
  });
  add_actor_routes(routes, [this] {
    if (!active_ || !is_actor_) {
      throw HttpError(http_status::kUnavailable, "it is starting, or is not an actor");
    }
    return Actor{{Role::kReplica, id_}, actions_.get(), tracker_.get(), detection_.configuration()};
  });
  return routes;
}

}  // namespace tallycast::detector
