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
  /// Takes one update in `gap`, on average. A witness has one for each of two threads.
  /// At a witness, two threads each change one for every update.
  struct alignas(64) Draw {
    Random random;
    std::uint32_t gap = 1;
    std::uint32_t countdown = 0;

    bool takes_next();
  };

  Record& record_;
  bool takes_sums_;
  std::uint64_t deliveries_ = 0;
  Draw samples_;
  Draw sightings_;
};

}  // namespace tallycast::bench
