// The aggregator of a cluster whose replicas embed the library.
#pragma once

#include <map>
#include <memory>

#include "detector/node/node_service.hpp"
#include "tallycast/aggregator.hpp"

namespace tallycast::service {

/// Meters each variable for which the cluster file has a [[limit]].
class LibraryAggregator final : public NodeService {
 public:
  /// The settings must outlive it.
  LibraryAggregator(const Settings& settings, std::uint16_t id);

  void start() override { aggregator_.start(); }
  Node& node() override { return aggregator_; }
  [[nodiscard]] NodeReport report() const override { return {aggregator_.status()}; }
  void reload(const Settings& next, Fit fit) override;

 private:
  const Settings* settings_;
  Aggregator aggregator_;
  /// By variable.
  std::map<std::uint32_t, std::unique_ptr<RateMeter>> meters_;
};

}  // namespace tallycast::service
