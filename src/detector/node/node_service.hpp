// One node as a process: the library's node, its HTTP calls and its signals.
#pragma once

#include <filesystem>

#include "detector/config/configuration.hpp"
#include "detector/config/node_name.hpp"
#include "detector/config/settings.hpp"
#include "detector/drops/known_orders.hpp"
#include "detector/http/http.hpp"
#include "detector/reports/node_report.hpp"
#include "runtime/os/test_hooks.hpp"
#include "tallycast/replica.hpp"

namespace tallycast::detector {

class PrefixMap;

/// What a replica has counted and not saved, for its next run in the same process.
struct UnsavedCounts {
  /// The traffic that is in no update yet, by the keys of that table.
  std::vector<Entry> held;
  std::shared_ptr<const PrefixTable> table;
  /// By shard.
  std::vector<std::vector<Buffer>> updates;
  /// Its exemptions hold even if a restore has taken them from the witnesses.
  KnownOrders orders;
};

/// What differs between roles. A constructor reads and checks the node's files, and sends nothing.
class NodeService {
 public:
  virtual ~NodeService() = default;

  /// Calls beyond those that every node has.
  virtual HttpRoutes routes() { return {}; }
  /// Joins the cluster. Nothing that a restart would meet again may fail after this.
  virtual void start() = 0;
  /// After start().
  virtual Node& node() = 0;
  /// Called from any thread.
  [[nodiscard]] virtual NodeReport report() const = 0;
  /// The same. It may read millions of totals.
  virtual GroupCounts count_groups() { return {}; }
  /// Called several times a second from the main thread. An Error ends the node.
  virtual void poll() {}
  /// Takes the rules and inputs of these settings. An Error leaves the node as it was.
  virtual void reload(const Settings& /*next*/, Fit /*fit*/) {}
  /// Throws Error if this host lacks something that they need.
  virtual void try_out(const Settings& /*next*/) const {}
  /// Null at a node that knows nothing of prefixes.
  [[nodiscard]] virtual const PrefixMap* prefixes() const { return nullptr; }
  /// It is about to be destroyed, which can take seconds. Others may take over its traffic meanwhile.
  virtual UnsavedCounts abandon() { return {}; }
  /// Just before start().
  virtual void inherit(const UnsavedCounts& /*unsaved*/) {}
  /// Just before stop(), while it still takes revisions. It passes on what other nodes can take over.
  virtual void hand_over() {}
  /// False if counts may have been lost. It gives up when a wait of `limit` has saved nothing.
  virtual bool stop(Duration /*limit*/) { return true; }
};

struct NodeOptions {
  ReplicaOptions replica;
  /// See BackOff.
  std::filesystem::path back_off_file;
  Impairment impairment;
};

/// Runs a node until SIGINT or SIGTERM, or until it fails. Returns the exit status.
int run_node(const std::filesystem::path& cluster_file, NodeName name, const NodeOptions& options);

}  // namespace tallycast::detector
