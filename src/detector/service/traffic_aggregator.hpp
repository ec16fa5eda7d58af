// The program's aggregator: it measures the rates of the traffic for the replicas.
#pragma once

#include "detector/service/detection.hpp"
#include "detector/service/node_service.hpp"
#include "tallycast/aggregator.hpp"

namespace tallycast::service {

class TrafficAggregator final : public NodeService {
 public:
  /// `settings` and `roster` must outlive it.
  TrafficAggregator(const Settings& settings, const Roster& roster, std::uint16_t id);
  TrafficAggregator(const TrafficAggregator&) = delete;
  TrafficAggregator& operator=(const TrafficAggregator&) = delete;
  TrafficAggregator(TrafficAggregator&&) = delete;
  TrafficAggregator& operator=(TrafficAggregator&&) = delete;
  ~TrafficAggregator() override { aggregator_.stop(); }

  Routes routes() override;
  Node& node() override { return aggregator_; }
  void start() override { aggregator_.start(); }
  [[nodiscard]] NodeReport report() const override;
  void reload() override;

 private:
  std::unique_ptr<detect::Detector> make_detector(detect::DetectorOptions options);

  const Settings* settings_;
  const Roster* roster_;
  Aggregator aggregator_;
  Detection detection_;
};

}  // namespace tallycast::service
