// The aggregator of a cluster whose replicas embed the library.
#pragma once

#include "detector/node/file_limits.hpp"
#include "detector/node/node_service.hpp"
#include "tallycast/aggregator.hpp"

namespace tallycast::detector {

/// Meters each variable for which the cluster file has a [[limit]].
class LibraryAggregator final : public NodeService {
 public:
  /// The settings must outlive it.
  LibraryAggregator(const Settings& settings, std::uint16_t id)
      : aggregator_(settings.cluster, id), limits_(settings, aggregator_) {}

  void start() override { aggregator_.start(); }
  Node& node() override { return aggregator_; }
  [[nodiscard]] NodeReport report() const override { return limits_.report(aggregator_.status()); }
  void poll() override { limits_.poll(); }
  void reload(const Settings& /*next*/, Fit /*fit*/) override { limits_.reload(); }

 private:
  Aggregator aggregator_;
  FileLimits limits_;
};

}  // namespace tallycast::detector
