// The aggregator of a cluster whose replicas embed the library.
#pragma once

#include <map>
#include <memory>

#include "detector/node/file_limits.hpp"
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
  [[nodiscard]] NodeReport report() const override { return {limits_.status()}; }
  void poll() override { limits_.poll(); }
  void reload(const Settings& /*next*/, Fit /*fit*/) override { limits_.reload(); }

 private:
  void meter(const detect::FileRules& all);
  Aggregator aggregator_;
  /// By variable.
  std::map<std::uint32_t, std::unique_ptr<RateMeter>> meters_;
  FileLimits limits_;
};

}  // namespace tallycast::service
