// An aggregator, and the detector that reports rates.
#pragma once

#include "sim/world/flags.hpp"
#include "sim/world/process.hpp"

namespace tallycast::sim {

class AggregatorProcess final : public Process {
 public:
  AggregatorProcess(World& world, NodeId node);

  void kill() override;

 private:
  Flags flags_;
  std::optional<detector::Detector> detector_;
};

}  // namespace tallycast::sim
