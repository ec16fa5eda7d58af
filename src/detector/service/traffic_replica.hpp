// The program's replica: traffic in, the detector, actions, and the calls that show them.
#pragma once

#include <memory>
#include <mutex>
#include <optional>
#include <string>

#include "detector/act/actions.hpp"
#include "detector/detect/detector.hpp"
#include "detector/service/counts_api.hpp"
#include "detector/service/inputs.hpp"
#include "detector/service/node_service.hpp"
#include "detector/service/rules_file.hpp"

namespace tallycast::service {

inline constexpr unsigned kDefaultTopCount = 20;
inline constexpr unsigned kMaxTopCount = 100;

/// The library's replica starts at once and catches up while poll() reads the prefixes, which can take as long.
class TrafficReplica final : public NodeService, private Observer {
 public:
  /// `settings` must outlive it.
  TrafficReplica(const Settings& settings, std::uint16_t id, const ReplicaOptions& options);
  TrafficReplica(const TrafficReplica&) = delete;
  TrafficReplica& operator=(const TrafficReplica&) = delete;
  TrafficReplica(TrafficReplica&&) = delete;
  TrafficReplica& operator=(TrafficReplica&&) = delete;
  ~TrafficReplica() override;

  [[nodiscard]] NodeReport report() const override;
  Routes routes() override;
  void poll() override;
  void reload() override;
  bool stop() override;

 private:
  /// Prefixes and rules that have been read and checked together.
  struct Configuration {
    std::shared_ptr<const ingest::PrefixTable> table;
    RulesFile rules;
  };

  void on_tick(Time due, Time now) override;
  void on_applied(const AppliedUpdate& update, Time now) override;
  void on_snapshot(Time now) override;
  void on_turn(Time now) override;

  /// False if the cluster has not confirmed the keys of added prefixes. Then, as after an Error, nothing has changed.
  bool configure(const ingest::PrefixTable& loaded, RulesFile rules);
  void start_detecting(const Configuration& configuration, detect::Rules rules);
  /// Null until the first configure() succeeds. Once it is set, so are `detector_` and `actions_`.
  [[nodiscard]] std::shared_ptr<const Configuration> configuration() const;
  /// Throws HttpError until the replica has caught up.
  [[nodiscard]] std::shared_ptr<const ingest::PrefixTable> serving_table() const;

  [[nodiscard]] Response alerts(const Request& request) const;
  [[nodiscard]] Response top(const Request& request) const;
  Response reload_call();

  const Settings* settings_;
  std::uint16_t id_;
  /// Read before the replica starts, so that a bad file stops it before it takes a new life.
  RulesFile first_rules_;
  Replica replica_;
  Variable traffic_;
  Inputs inputs_;
  CountsApi counts_;
  Client client_;
  std::unique_ptr<act::Actions> actions_;
  std::unique_ptr<detect::Detector> detector_;
  std::optional<ingest::PrefixTable> base_table_;

  /// Held throughout a change of configuration.
  std::mutex changing_;
  /// Held throughout a survey, which opens many connections.
  std::mutex surveying_;
  /// Guards the two below.
  mutable std::mutex mutex_;
  std::shared_ptr<const Configuration> configuration_;
  std::string reload_failure_;
};

}  // namespace tallycast::service
