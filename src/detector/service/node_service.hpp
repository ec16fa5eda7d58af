// One node as a process: the library's node, its HTTP calls and its signals.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "detector/service/http.hpp"
#include "detector/service/http_client.hpp"
#include "detector/service/node_report.hpp"
#include "detector/service/settings.hpp"
#include "tallycast/replica.hpp"

namespace tallycast::service {

/// What differs between roles.
class NodeService {
 public:
  virtual ~NodeService() = default;

  /// Called from any thread.
  [[nodiscard]] virtual NodeReport report() const = 0;
  /// Calls beyond those that every node has.
  virtual Routes routes() { return {}; }
  /// Called every few milliseconds from the main thread. An Error ends the node.
  virtual void poll() {}
  /// On SIGHUP. An Error leaves the node as it was.
  virtual void reload() {}
  /// False if counts may have been lost.
  virtual bool stop() { return true; }
};

/// Runs a node until SIGINT or SIGTERM, or until it fails. Returns the exit status.
int run_node(const Settings& settings, NodeName name, const ReplicaOptions& options);

}  // namespace tallycast::service
