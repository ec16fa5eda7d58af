// Records when a node's totals change.
#pragma once

#include <cstdint>

#include "bench/node/record.hpp"
#include "bench/workload/random.hpp"
#include "tallycast/observer.hpp"

namespace tallycast::bench {

class Arrivals final : public Observer {
 public:
  Arrivals(const Scenario& scenario, Record& record);

  /// Times some of the updates that enter the totals.
  void sample(const UpdateId& id);
  void on_applied(const AppliedUpdate& update, Time now) override;
  void on_snapshot(Time now) override;
  void on_rollup(const AppliedRollup& rollup, Time now) override;
  [[nodiscard]] bool works_with_sums() const override { return true; }
  [[nodiscard]] bool is_prompt() const override { return true; }

 private:
  Record& record_;
  Random random_;
  /// On average one update in this many is timed.
  std::uint32_t sample_gap_;
  std::uint32_t until_sample_ = 0;
  std::uint64_t deliveries_ = 0;
};

}  // namespace tallycast::bench
