// Traffic over time, in bounded memory. It has no I/O and no clock.
#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <vector>

#include "detector/proof/evidence.hpp"

namespace tallycast::detector {

/// Its steps are equally long, and double in length whenever there would be too many.
class RateCurve {
 public:
  static constexpr std::int64_t kMostSteps = 64;
  static constexpr Duration kShortestStep = std::chrono::milliseconds(100);

  /// Spreads the traffic evenly over its span.
  void add(const Span& span);
  /// No step falls under zero.
  void subtract(const RateCurve& other);

  /// The steps that overlap these times.
  [[nodiscard]] RateCurve between(Time from, Time to) const;
  /// With steps so long that the chance of sampling does not shape it, and without seams.
  [[nodiscard]] RateCurve smoothed() const;
  [[nodiscard]] std::vector<Span> steps() const;
  [[nodiscard]] Duration step() const { return length_; }
  [[nodiscard]] bool empty() const { return steps_.empty(); }
  [[nodiscard]] SampledLoad total() const;
  /// For each unit. The peak is over steps of any length, less what the chance of sampling could explain.
  [[nodiscard]] Rate highest_step(double deviations = 0) const;
  [[nodiscard]] Rate peak() const;
  /// The steps in which the traffic gets furthest ahead of the limit, if it ever passes that.
  [[nodiscard]] std::optional<Span> flood(const Rate& limit) const;

  /// The steps that begin by `until`, and lie between two that are over the limit. They are chosen by their neighbours,
  /// so the chance of sampling does not favour high ones.
  [[nodiscard]] std::vector<Span> inner_steps(const Rate& limit, Time until) const;

 private:
  struct Step {
    SampledLoad load;
    /// So much of it is from the starts of long spans, and may have passed later.
    SampledLoad early;

    Step& operator+=(const Step& other);
  };

  void spread(Time begin, Time end, const Step& traffic);
  /// A span begins early enough for any error of its exporter's clock, so the records of one flow overlap. This takes
  /// the starts of long spans out of each rise that is too short for such spans to show.
  [[nodiscard]] RateCurve without_seams() const;
  [[nodiscard]] std::int64_t number_of(Time time) const { return time.time_since_epoch() / length_; }
  [[nodiscard]] std::int64_t last() const { return first_ + std::ssize(steps_) - 1; }
  void cover(Time time);
  void halve();

  Duration length_ = kShortestStep;
  /// The number of the first step. Step n begins at n times the length.
  std::int64_t first_ = 0;
  std::vector<Step> steps_;
  /// The longest start that is in a Step::early.
  Duration seam_{};
};

}  // namespace tallycast::detector
