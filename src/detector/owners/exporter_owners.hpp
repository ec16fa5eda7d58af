// The threads that keep a replica's routers in line with the witnesses' table of owners.
#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <thread>
#include <vector>

#include "detector/intake/inputs.hpp"
#include "detector/owners/ownership.hpp"
#include "detector/reports/node_report.hpp"
#include "detector/reports/router_report.hpp"

namespace tallycast::detector {

/// poll(), await_heirs() and stop() belong to one thread, and the rest to any.
class ExporterOwners final : private Ownership::Host {
 public:
  /// The last two must outlive it.
  ExporterOwners(const Settings& settings, std::uint16_t id, Replica& replica, Inputs& inputs);

  /// Once the inputs count, and the replica has started. It starts the threads when there are routers or listeners.
  void poll();
  /// While the inputs still run. Lends routers to their standbys, and waits while moves get on.
  void await_heirs();
  /// Once the inputs have stopped. Counts what waits, and passes on the routers that are declared elsewhere. False if
  /// counts still wait after `limit`, or the witnesses could not be told of those routers, or of records that lack
  /// their template.
  bool stop(Duration limit);

  void report(const InputSnapshot& inputs, NodeReport& report) const;

 private:
  void with_gates(const std::function<void(ExporterGates&, RevisionId, Time)>& work) override;
  [[nodiscard]] Duration unix_offset() const override;

  /// Has the next step made at once.
  void ask();
  [[nodiscard]] Duration courtesy() const;
  void run(const std::stop_token& stop);
  void watch_rivals(const std::stop_token& stop);
  void watch_ports(const std::stop_token& stop);
  void watch_fence(std::uint8_t shard, const std::stop_token& stop);
  /// Looks up who counted the undeclared routers under an earlier release.
  void find_old_owners();

  std::uint16_t id_;
  std::uint8_t shards_;
  Replica* replica_;
  Inputs* inputs_;
  std::optional<Ownership> ownership_;
  /// The thread's: the cells of an earlier release that it has read.
  std::map<std::string, std::string> old_cells_;
  std::atomic<bool> is_to_lend_ = false;
  std::atomic<bool> is_to_stop_ = false;
  /// When the last step ended that the witnesses answered.
  std::atomic<Time> answered_{Time{}};

  /// Nobody waits for the inputs while holding it.
  mutable std::mutex mutex_;
  KnownOwners known_;
  std::vector<std::jthread> threads_;
};

}  // namespace tallycast::detector
