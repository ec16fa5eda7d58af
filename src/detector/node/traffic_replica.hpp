// The program's replica: traffic in, the detector, actions, and the calls that show them.
#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <string>

#include "detector/actor/actions.hpp"
#include "detector/api/counts_api.hpp"
#include "detector/api/prefix_api.hpp"
#include "detector/config/host_rules.hpp"
#include "detector/drops/policing.hpp"
#include "detector/intake/inputs.hpp"
#include "detector/node/detection.hpp"
#include "detector/node/node_service.hpp"
#include "detector/owners/exporter_owners.hpp"
#include "detector/reports/group_traffic.hpp"
#include "detector/revisions/follower.hpp"

namespace tallycast::detector {

class TrafficReplica final : public NodeService {
 public:
  /// The first three must outlive it.
  TrafficReplica(const Settings& settings, const Roster& roster, RevisionFollower& revisions, std::uint16_t id,
                 const ReplicaOptions& options);
  TrafficReplica(const TrafficReplica&) = delete;
  TrafficReplica& operator=(const TrafficReplica&) = delete;
  TrafficReplica(TrafficReplica&&) = delete;
  TrafficReplica& operator=(TrafficReplica&&) = delete;
  ~TrafficReplica() override;

  [[nodiscard]] NodeReport report() const override;
  HttpRoutes routes() override;
  GroupCounts count_groups() override;
  Node& node() override { return replica_; }
  [[nodiscard]] const PrefixMap* prefixes() const override { return &prefixes_; }
  void start() override;
  void poll() override;
  void reload(const Settings& next, Fit fit) override;
  void try_out(const Settings& next) const override;
  UnsavedCounts abandon() override;
  void inherit(const UnsavedCounts& unsaved) override;
  void hand_over() override { owners_.await_heirs(); }
  bool stop(Duration limit) override;

 private:
  TrafficReplica(const Settings& settings, const Roster& roster, RevisionFollower& revisions, std::uint16_t id,
                 const ReplicaOptions& options, HostRules host_rules);

  std::unique_ptr<Detector> make_detector(DetectorOptions options);
  void on_alert(const Alert& alert);
  /// Counts, flags and acts by it from now on, and publishes in the shards whose keys it has confirmed.
  void use(Configuration next);
  /// Has the actor go by the latest configuration, as far as it may yet.
  /// Until it has the witnesses' prefixes, its lists may lack the floods at added ones.
  [[nodiscard]] bool is_serving() const;
  [[nodiscard]] std::shared_ptr<const PrefixTable> table_for_clients() const;
  void report_keys(NodeStatus& status) const;
  /// Starts acting, which relies on what the keys mean.
  void activate();
  [[nodiscard]] HttpPeers peers() const;
  [[nodiscard]] SampleHost sample_host() const;
  [[nodiscard]] ActionSettings action_settings(const Configuration& configuration) const;
  /// Studies alerts from now on if the rules make this replica an actor, and otherwise no longer.
  void follow_actors();
  [[nodiscard]] std::unique_ptr<AttackTracker> make_tracker(Actions& actions) const;

  const Settings* settings_;
  const Roster* roster_;
  RevisionFollower* revisions_;
  std::uint16_t id_;
  Replica replica_;
  Variable traffic_;
  Inputs inputs_;
  Policing policing_{replica_, inputs_, peers()};
  ExporterOwners owners_;
  PrefixMap prefixes_;
  Detection detection_;
  CountsApi counts_;
  SamplePusher pusher_{id_, sample_host(), [this] { return detection_.configuration(); },
                       [this] { return inputs_.sampler(); }};
  GroupTraffic groups_{traffic_};
  /// Both are set before `active_`.
  std::unique_ptr<HistoryKeeper> history_;
  std::unique_ptr<Actions> actions_;
  /// Set before `is_actor_` first is, and then kept.
  std::unique_ptr<AttackTracker> tracker_;
  std::atomic<bool> is_actor_ = false;
  std::atomic<bool> active_ = false;

  /// Held throughout a change of configuration.
  std::mutex changing_;
  mutable std::mutex mutex_;
  /// The rest is guarded by `mutex_`. This says why the replica could not begin to act.
  std::string refusal_;
  /// As in HostRules.
  std::string other_paths_;
};

}  // namespace tallycast::detector
