#include "detector/node/node_service.hpp"
#include "detector/config/distance.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <future>
#include <new>
#include <system_error>

#include "detector/api/apply_api.hpp"
#include "detector/api/backup_api.hpp"
#include "detector/api/join_api.hpp"
#include "detector/api/variables_api.hpp"
#include "detector/api/witness_api.hpp"
#include "detector/http/certificates.hpp"
#include "detector/http/http_server.hpp"
#include "detector/http/shared_run.hpp"
#include "detector/node/back_off.hpp"
#include "detector/node/library_aggregator.hpp"
#include "detector/node/library_replica.hpp"
#include "detector/node/no_memory.hpp"
#include "detector/node/reloader.hpp"
#include "detector/node/signals.hpp"
#include "detector/node/traffic_aggregator.hpp"
#include "detector/node/traffic_replica.hpp"
#include "detector/node/watchdog.hpp"
#include "detector/reports/health.hpp"
#include "detector/reports/monitor.hpp"
#include "detector/revisions/calls.hpp"
#include "runtime/api/control_register.hpp"
#include "runtime/disk/founding.hpp"
#include "runtime/os/scheduling.hpp"
#include "runtime/threads/replica_driver.hpp"

namespace tallycast::detector {
namespace {

/// How long a node's threads may take to end, when it is to start again and when it stops. An actor's wait for its
/// scripts and files, and one whose disk hangs would wait for ever.
constexpr Duration kRestartLimit = std::chrono::seconds(15);
constexpr Duration kExitLimit = std::chrono::seconds(45);

constexpr Duration kStopLimit = std::chrono::seconds(10);
constexpr const char* kUnsaved = "stopped before its last counts were saved; check the switches and witnesses";

/// Whether the witnesses of any shard have left the replica's history. No command tells a retired one so.
bool is_outlived(const Node& replica) {
  auto& driver = dynamic_cast<ReplicaDriver&>(driver_of(replica));
  const auto held = driver.lock();
  return std::ranges::any_of(driver.exact_lane().contexts(), [&driver](const Context& shard) {
    const KeeperMachine* const keeper = driver.totals().keeper(shard.shard());
    return shard.is_outlived() || (keeper != nullptr && keeper->publisher_state().is_outlived);
  });
}

/// A switch, leaf or witness.
class PlainNode final : public NodeService {
 public:
  PlainNode(const Settings& settings, NodeName name) : cluster_(&settings.cluster), name_(name) {}

  void start() override { node_ = std::make_unique<Node>(*cluster_, name_.role, name_.id); }
  Node& node() override { return *node_; }
  [[nodiscard]] NodeReport report() const override { return {node_->status()}; }
  HttpRoutes routes() override {
    return name_.role == Role::kWitness ? witness_routes(*cluster_, name_.id, *node_) : HttpRoutes{};
  }

 private:
  const Cluster* cluster_;
  NodeName name_;
  std::unique_ptr<Node> node_;
};

std::unique_ptr<NodeService> make_service(const Settings& settings, const Roster& roster, RevisionFollower& revisions,
                                          NodeName name, const ReplicaOptions& options) {
  if (name.role == Role::kReplica && !settings.detects()) {
    if (name.in(settings.cluster).http.empty()) {
      throw Error(
          "replicas with no http address are programs that embed the library. To serve thin clients, give this one an "
          "http address");
    }
    return std::make_unique<LibraryReplica>(settings, name.id, options);
  }
  if (name.role == Role::kReplica) {
    return std::make_unique<TrafficReplica>(settings, roster, revisions, name.id, options);
  }
  if (name.role == Role::kAggregator && settings.detects()) {
    return std::make_unique<TrafficAggregator>(settings, roster, revisions, name.id);
  }
  if (name.role == Role::kAggregator) {
    return std::make_unique<LibraryAggregator>(settings, name.id);
  }
  return std::make_unique<PlainNode>(settings, name);
}

class RunningNode {
 public:
  RunningNode(const Settings& settings, RevisionKeeper& revisions, NodeName name, const NodeOptions& options,
              const UnsavedCounts& inherited = {})
      : name_(name),
        spec_(&name.in(settings.cluster)),
        embeds_(!settings.detects()),
        revisions_(&revisions),
        roster_(settings.cluster),
        node_(make_service(settings, roster_, revisions.follower(), name, options.replica)),
        reloader_(settings, name, roster_, revisions, *node_),
        backups_(
            settings.cluster, name, [this]() -> Node& { return node_->node(); }, [this] { return node_->prefixes(); }),
        server_(std::in_place, spec_->http) {
    node_->inherit(inherited);
    node_->start();
    TestHooks::impair(node_->node(), options.impairment);
    // A witness that awaits its founding has no register yet.
    const bool reads = reads_witnesses(name) && (name.role != Role::kWitness || !settings.cluster.identity.empty());
    following_ = revisions.start(roster_, reads ? &register_of(node_->node(), 0) : nullptr,
                                 std::bind_front(&Reloader::take, &reloader_));
    log(name, fmt::format("started on {}, with {} on {}", spec_->address, uses_tls(spec_->http) ? "HTTPS" : "HTTP",
                          spec_->http));
    monitor_ = std::make_unique<Monitor>(name, [this] { return report(); });
    set_time_slice(kSliceOfReports);
    server_->serve(settings, name, revisions.follower().tokens(), routes(settings));
    set_time_slice({});
  }

  /// True if a signal, its retirement or `is_done` asks the node to stop, false if it failed.
  bool supervise(const Signals& signals, BackOff& back_off, const std::function<bool()>& is_done) {
    while (!name_.in(roster_.get()->cluster).retired && !is_done()) {
      node_->poll();
      back_off.poll();
      const auto latest = monitor_->last();
      if (latest && latest->status.failed) {
        return false;
      }
      if (const std::string meant = address_applied(); meant != spec_->address) {
        log(name_, fmt::format("the applied files have moved this node to {}, so this run of it stops", meant));
        return false;
      }
      if (latest && latest->status.metric("real_time_refused") > 0 && !std::exchange(has_told_of_priority_, true)) {
        log(name_,
            "real-time priority was refused, so flags can be late while the host is busy; allow it with LimitRTPRIO=2 "
            "or CAP_SYS_NICE");
      }
      if (const std::optional<int> signal = signals.wait(latest && latest->status.ready ? kReadyPace : kStartingPace);
          signal == SIGHUP) {
        if (reloader_.settings()->applied) {
          log(name_, "its host's files give only keys, paths and captures. Change the rest with `tallycast apply`");
        }
        log(name_, reloads_.get().status == http_status::kOk ? "reloaded" : "not reloaded in full");
      } else if (signal) {
        break;
      }
    }
    return true;
  }

  /// Nobody waits for a retired replica, so it outlasts any outage, until a signal or a restore ends it.
  bool stop(const Signals& signals) {
    node_->hand_over();
    revisions_->follower().stop();
    if (!name_.in(roster_.get()->cluster).retired) {
      return node_->stop(kStopLimit);
    }
    std::future<bool> saved = std::async(std::launch::async, [this] { return node_->stop(std::chrono::years(1)); });
    const auto has_ended = [&saved](Duration wait) { return saved.wait_for(wait) == std::future_status::ready; };
    const Time serves_until = Clock::now() + kStopLimit;
    while (!has_ended(kReadyPace) && !is_outlived(node_->node()) && signals.wait({}).value_or(SIGHUP) == SIGHUP) {
      // No command would name it if it missed a revocation.
      if (Clock::now() > serves_until) {
        server_.reset();
      }
    }
    if (!has_ended(kStopLimit)) {
      log(name_, kUnsaved);
      std::_Exit(1);
    }
    return saved.get();
  }
  UnsavedCounts abandon() { return node_->abandon(); }
  [[nodiscard]] bool is_restored() const { return backups_.must_restart(); }
  [[nodiscard]] std::function<void()> folder_work() const { return backups_.folder_work(); }

 private:
  /// An edit of this host's file moves nothing until the next start.
  [[nodiscard]] std::string address_applied() const {
    const std::shared_ptr<const Settings> settings = reloader_.settings();
    return settings->applied ? name_.in(settings->cluster).address : spec_->address;
  }

  [[nodiscard]] std::vector<std::string> problems() const {
    std::vector<std::string> all = reloader_.problems();
    revisions_->copy().report(all);
    return all;
  }

  [[nodiscard]] HttpResponse with_standing(Json answer) const {
    answer.update(reloader_.standing());
    return HttpResponse::json(answer);
  }

  [[nodiscard]] NodeReport report() const {
    NodeReport report = node_->report();
    const auto known = roster_.get();
    report.name = name_.in(known->cluster).name;
    report.region = name_.in(known->cluster).region;
    report.usual_age = usual_age(known->cluster);
    report.digests = known->digests;
    report.revision = revisions_->follower().latest()->id().number;
    if (const Tokens& tokens = revisions_->follower().tokens(); !tokens.is_open() && !tokens.accepted().empty()) {
      report.status.ready = false;
    }
    report.shard = name_.shard_in(known->cluster);
    report.status.metrics.push_back({"shards", "How many shards the cluster has.", false, known->cluster.shards});
    report.status.metrics.push_back({"embedded_replicas",
                                     "1 if the cluster's replicas are programs that embed the library.", false,
                                     embeds_ ? 1U : 0U});
    std::ranges::copy(problems(), std::back_inserter(report.status.problems));
    return report;
  }

  [[nodiscard]] HttpResponse probe(bool needs_ready) const {
    const auto report = monitor_->latest();
    if (monitor_->is_stuck()) {
      return HttpResponse::error(http_status::kUnavailable, "the node's thread is stuck");
    }
    const NodeStatus& status = report->status;
    if (status.failed || (needs_ready && !status.ready)) {
      return HttpResponse::error(http_status::kUnavailable,
                                 status.failed ? "the node has failed" : "not caught up yet");
    }
    return HttpResponse::json({{"ok", true}});
  }

  HttpResponse reload() {
    try {
      reloader_.reload();
    } catch (const Error& error) {
      return HttpResponse::error(http_status::kConflict, error.what());
    }
    const NodeReport now = report();
    revisions_->copy().await();
    return with_standing(to_json(now.digests, now.loaded));
  }

  /// An empty list of alerts means nothing at a node that is blind.
  [[nodiscard]] HttpResponse with_detection(HttpResponse alerts) const {
    alerts.body.insert(1, fmt::format("\"detection\":{},", to_text(detection_json(*monitor_->last()))));
    return alerts;
  }

  void add_apply_routes(HttpRoutes& routes) {
    routes[apply_calls::kTry] = refusing_errors([this](const Request& request) {
      const auto revision = std::make_shared<const Revision>(Revision::decode(request.body));
      return HttpResponse::json({{"needs_restart", reloader_.try_out(revision)}});
    });
    routes[apply_calls::kOwnTexts].handle = [this](const Request&) {
      const HostTexts own = reloader_.settings()->host;
      return HttpResponse::json({{"cluster", own.cluster}, {"rules", own.rules.value_or("")}});
    };
    add_revision_routes(routes, revisions_->follower(), [this] {
      if (const PrefixMap* prefixes = node_->prefixes()) {
        prefixes->hurry();
      }
      revisions_->copy().await();
      return Json{{"problems", problems()}, {"in_force", reloader_.follows_revision()}};
    });
  }

  HttpRoutes routes(const Settings& settings) {
    HttpRoutes routes = node_->routes();
    backups_.add_to(routes);
    add_apply_routes(routes);
    add_variable_routes(routes, settings, roster_, name_, node_->node());
    HostFiles::add_to(routes, [this] { return reloader_.settings(); });
    routes["/healthz"].handle = [this](const Request&) { return probe(false); };
    routes["/readyz"].handle = [this](const Request&) { return probe(true); };
    routes["/metrics"].handle = [this](const Request& request) {
      const bool has_token = !request.caller.empty();
      const auto report = monitor_->latest();
      // A read would wait for the threads that stand still.
      const bool may_read = has_token && !is_stalled(*report);
      return HttpResponse{http_status::kOk,
                          to_prometheus(*report, has_token, may_read ? node_->count_groups() : GroupCounts{}),
                          "text/plain; version=0.0.4; charset=utf-8"};
    };
    routes["/v1/status"].handle = [this](const Request& request) {
      request.allow_only({});
      NodeReport now = report();
      now.freshness = now.ask_freshness ? std::optional(now.ask_freshness()) : std::nullopt;
      return with_standing(to_json(now));
    };
    routes["/v1/reload"] = {Method::kPost, [this](const Request& request) {
                              request.allow_only({});
                              return reloads_.get();
                            }};
    if (name_.role == Role::kReplica) {
      routes["/v1/cluster"].handle = [this](const Request& request) {
        request.allow_only({});
        return surveys_.get();
      };
    }
    if (const auto alerts = routes.find("/v1/alerts"); alerts != routes.end()) {
      alerts->second.handle = [this, list = alerts->second.handle](const Request& request) {
        return with_detection(list(request));
      };
    }
    return routes;
  }

  NodeName name_;
  const NodeSpec* spec_;
  bool embeds_;
  RevisionKeeper* revisions_;
  Roster roster_;
  std::unique_ptr<NodeService> node_;
  Reloader reloader_;
  std::jthread following_;
  BackupApi backups_;
  std::unique_ptr<Monitor> monitor_;
  SharedRun<HttpResponse> reloads_{[this] { return reload(); }};
  SharedRun<HttpResponse> surveys_{[this] { return HttpResponse::json(survey(Client(roster_.get()->cluster))); }};
  bool has_told_of_priority_ = false;
  /// Last, because its threads use the rest.
  std::optional<HttpServer> server_;
};

}  // namespace

int run_node(const std::filesystem::path& cluster_file, NodeName name, const NodeOptions& options) try {
  exit_when_memory_runs_out();
  const Signals signals{SIGINT, SIGTERM, SIGHUP};
  BackOff back_off(options.back_off_file);
  if (back_off.wait() > Duration::zero()) {
    log(name, fmt::format("the last runs failed, so waiting {} s", back_off.wait() / std::chrono::seconds(1)));
    if (signals.wait(back_off.wait()).value_or(SIGHUP) != SIGHUP) {
      back_off.clear();
      return 0;
    }
  }
  Settings settings = Settings::load(cluster_file);
  std::optional<RevisionKeeper> revisions(std::in_place, settings, name);
  settings = revisions->starting_settings(settings);
  if (name.in(settings.cluster).retired) {
    log(name, "retired, so not starting");
    return 0;
  }
  if (connection_limit() < kMaxConnections) {
    log(name, fmt::format("the limit on open files or on threads leaves room for only {} HTTP connections",
                          connection_limit()));
  }
  std::optional<RunningNode> node(std::in_place, settings, *revisions, name, options);
  bool asked = false;
  // A node starts again in the same process when its cluster is founded or restored.
  while (true) {
    IdentityWatch identity(cluster_file, name.role == Role::kWitness && settings.cluster.identity.empty());
    bool is_restored = false;
    asked = node->supervise(signals, back_off, [&] { return (is_restored = node->is_restored()) || identity.poll(); });
    if (!is_restored && !identity.has_come()) {
      break;
    }
    const std::function<void()> folder_work = node->folder_work();
    UnsavedCounts unsaved;
    {
      const std::jthread watchdog = start_watchdog(kRestartLimit, [name] {
        log(name, "a disk or a script does not answer, so starting again without it");
        run_again();
      });
      unsaved = node->abandon();
      node.reset();
    }
    if (is_restored) {
      folder_work();
    }
    settings = Settings::load(cluster_file);
    settings = revisions.emplace(settings, name).starting_settings(settings);
    node.emplace(settings, *revisions, name, options, unsaved);
  }
  const bool clean = asked && node->stop(signals);
  const std::jthread watchdog = start_watchdog(kExitLimit, [name, clean] {
    log(name, "a disk or a script does not answer, so stopping without it");
    std::_Exit(clean ? 0 : 1);
  });
  node.reset();
  if (!asked) {
    log(name, "failed");
    return 1;
  }
  back_off.clear();
  log(name, clean ? "stopped" : kUnsaved);
  return clean ? 0 : 1;
} catch (const std::bad_alloc&) {
  throw Error(kNoMemory);
} catch (const std::system_error& error) {
  if (error.code() != std::errc::resource_unavailable_try_again) {
    throw;
  }
  throw Error("this node cannot start a thread, so it has run out of memory or has reached its limit on tasks");
}

}  // namespace tallycast::detector
