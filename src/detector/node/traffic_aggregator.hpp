// The program's aggregator: it measures the rates of the traffic for the replicas.
#pragma once

#include <mutex>

#include "detector/api/prefix_api.hpp"
#include "detector/node/detection.hpp"
#include "detector/node/node_service.hpp"
#include "detector/revisions/follower.hpp"
#include "tallycast/aggregator.hpp"

namespace tallycast::detector {

class TrafficAggregator final : public NodeService {
 public:
  /// The first three must outlive it.
  TrafficAggregator(const Settings& settings, const Roster& roster, RevisionFollower& revisions, std::uint16_t id);
  TrafficAggregator(const TrafficAggregator&) = delete;
  TrafficAggregator& operator=(const TrafficAggregator&) = delete;
  TrafficAggregator(TrafficAggregator&&) = delete;
  TrafficAggregator& operator=(TrafficAggregator&&) = delete;
  ~TrafficAggregator() override;

  HttpRoutes routes() override;
  Node& node() override { return aggregator_; }
  [[nodiscard]] const PrefixMap* prefixes() const override { return &prefixes_; }
  void start() override;
  [[nodiscard]] NodeReport report() const override;
  void reload(const Settings& next, Fit fit) override;
  void try_out(const Settings& next) const override;

 private:
  std::unique_ptr<Detector> make_detector(DetectorOptions options);
  [[nodiscard]] bool has_prefixes() const;
  void use(const PrefixMap::Table& table);

  const Settings* settings_;
  const Roster* roster_;
  Aggregator aggregator_;
  PrefixMap prefixes_;
  Detection detection_;
  /// Held throughout a change of configuration.
  std::mutex changing_;
};

}  // namespace tallycast::detector
