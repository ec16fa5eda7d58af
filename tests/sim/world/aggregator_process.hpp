// An aggregator: its three threads, and the detector that reports rates.
#pragma once

#include "protocol/aggregator/aggregator_machine.hpp"
#include "sim/world/flags.hpp"
#include "sim/world/sums_thread.hpp"

namespace tallycast::sim {

class AggregatorProcess final : public Process, private Observer {
 public:
  AggregatorProcess(World& world, NodeId node);

  void pause(bool paused) override;
  void kill() override;
  void check_totals() override;
  void check_all_totals() override;
  [[nodiscard]] std::vector<const Metrics*> all_metrics() const override;

  SumsThread second;

 private:
  void on_applied(const AppliedUpdate& update, Time now) override;
  void on_snapshot(Time now) override;

  Flags flags_;
  std::optional<detect::Detector> detector_;
};

}  // namespace tallycast::sim
