// Holds a run's evidence against the truth.
#pragma once

#include <span>
#include <vector>

#include "bench/judge/coverage.hpp"
#include "bench/judge/evidence.hpp"
#include "bench/judge/report.hpp"
#include "bench/judge/timeline.hpp"
#include "bench/judge/truth.hpp"

namespace tallycast::bench {

class Judge {
 public:
  /// Draws all the traffic again, on all cores. Both arguments must outlive it.
  Judge(const Brief& brief, const RunEvidence& evidence);

  /// What every live subscriber must hold.
  [[nodiscard]] const std::vector<Counts>& totals() const { return truth_.totals; }

  /// `comparisons` has one for each live subscriber, made against totals().
  [[nodiscard]] Report report(std::span<const Comparison> comparisons) const;

 private:
  [[nodiscard]] Counts checksum_under_vector(std::uint16_t replica) const;
  void judge_totals(std::span<const Comparison> comparisons, Report& report) const;
  void judge_reads(Report& report) const;
  void judge_floods(Report& report) const;
  void time_publishers(Report& report) const;
  void time_arrivals(Report& report) const;
  void count_work(Report& report) const;
  void time_recovery(Report& report) const;
  void time_drains(Report& report) const;
  void add_costs(Report& report) const;

  const Brief& brief_;
  const RunEvidence& evidence_;
  Timeline timeline_;
  Coverages coverages_;
  Truth truth_;
};

}  // namespace tallycast::bench
