#include "detector/service/node_service.hpp"

#include <fmt/chrono.h>
#include <fmt/format.h>
#include <sys/resource.h>

#include <algorithm>
#include <iostream>
#include <set>

#include "detector/service/http_server.hpp"
#include "detector/service/signals.hpp"
#include "detector/service/traffic_replica.hpp"

namespace tallycast::service {
namespace {

constexpr auto kStartingPoll = std::chrono::milliseconds(5);
constexpr auto kReadyPoll = std::chrono::milliseconds(100);

/// A switch, leaf or witness.
class PlainNode final : public NodeService {
 public:
  PlainNode(const Cluster& cluster, NodeName name, const Impairment& impairment)
      : node_(cluster, name.role, name.id, impairment) {}
  [[nodiscard]] NodeReport report() const override { return {node_.status()}; }

 private:
  Node node_;
};

/// Tells standard error when a node becomes ready, and of each problem when it appears.
class Log {
 public:
  explicit Log(NodeName name) : name_(name.to_string()) {}

  void write(std::string_view text) const {
    std::cerr << fmt::format("{:%FT%TZ} {}: {}\n", fmt::gmtime(std::time(nullptr)), name_, text);
  }

  void follow(const NodeStatus& status) {
    if (std::exchange(ready_, status.ready) != status.ready) {
      write(ready_ ? "ready" : "not ready");
    }
    for (const std::string& problem : status.problems) {
      if (!problems_.contains(problem)) {
        write(problem);
      }
    }
    problems_ = {status.problems.begin(), status.problems.end()};
  }

 private:
  std::string name_;
  bool ready_ = false;
  std::set<std::string> problems_;
};

Routes all_routes(NodeService& node) {
  const auto probe = [&node](bool needs_ready) {
    return [&node, needs_ready](const Request&) {
      const NodeStatus status = node.report().status;
      if (status.failed || (needs_ready && !status.ready)) {
        return Response::error(http_status::kUnavailable, status.failed ? "the node has failed" : "not caught up yet");
      }
      return Response::json({{"ok", true}});
    };
  };
  Routes routes = node.routes();
  routes["/healthz"].handle = probe(false);
  routes["/readyz"].handle = probe(true);
  routes["/v1/status"].handle = [&node](const Request&) { return Response::json(to_json(node.report())); };
  routes["/metrics"].handle = [&node](const Request&) {
    return Response{http_status::kOk, to_prometheus(node.report()), "text/plain; version=0.0.4; charset=utf-8"};
  };
  return routes;
}

/// Each connection takes a file, and the usual soft limit is no more than kMaxConnections.
void raise_file_limit() {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = std::clamp<rlim_t>(rlim_t{4} * kMaxConnections, limit.rlim_cur, limit.rlim_max);
  ::setrlimit(RLIMIT_NOFILE, &limit);
}

/// True if a signal asked the node to stop, false if it failed.
bool supervise(NodeService& node, const Signals& signals, Log& log) {
  for (;;) {
    node.poll();
    const NodeStatus status = node.report().status;
    log.follow(status);
    if (status.failed) {
      return false;
    }
    const std::optional<int> signal = signals.wait(status.ready ? Duration(kReadyPoll) : kStartingPoll);
    if (signal == SIGHUP) {
      try {
        node.reload();
        log.write("reloaded");
      } catch (const Error& error) {
        log.write(fmt::format("not reloaded: {}", error.what()));
      }
    } else if (signal) {
      return true;
    }
  }
}

}  // namespace

int run_node(const Settings& settings, NodeName name, const ReplicaOptions& options) {
  const Signals signals{SIGINT, SIGTERM, SIGHUP};
  const NodeSpec& spec = name.in(settings.cluster);
  raise_file_limit();
  std::unique_ptr<NodeService> node;
  if (name.role == Role::kReplica) {
    node = std::make_unique<TrafficReplica>(settings, name.id, options);
  } else {
    node = std::make_unique<PlainNode>(settings.cluster, name, options.impairment);
  }
  const HttpServer server(spec.http, settings.token, all_routes(*node));
  Log log(name);
  log.write(fmt::format("started on {}, with HTTP on {}", spec.address, spec.http));
  if (!supervise(*node, signals, log)) {
    log.write("failed");
    return 1;
  }
  const bool clean = node->stop();
  log.write(clean ? "stopped" : "stopped before its last counts were saved; check the switches and witnesses");
  return clean ? 0 : 1;
}

}  // namespace tallycast::service
