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

  /// At a witness, in place of an observer's calls.
  void on_witnessed(const UpdateId& id, bool is_summed);
  void on_applied(const AppliedUpdate& update, Time now) override;
  void on_snapshot(Time now) override;
  void on_rollup(const AppliedRollup& rollup, Time now) override;
  [[nodiscard]] bool works_with_sums() const override { return true; }
  [[nodiscard]] bool is_prompt() const override { return true; }

 private:
  /// Counts one update off, and says whether it is to be timed.
  bool is_drawn(std::uint32_t& countdown);

  Record& record_;
  bool takes_sums_;
  Random random_;
  /// On average one update in this many is timed.
  std::uint32_t sample_gap_;
  std::uint32_t until_sample_ = 0;
  std::uint32_t until_sighting_ = 0;
  std::uint64_t deliveries_ = 0;
};

}  // namespace tallycast::bench
