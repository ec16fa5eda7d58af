// A flood's rate from its start to its end, in bounded memory.
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "detector/config/json.hpp"
#include "detector/packets/sampler.hpp"
#include "tallycast/rates.hpp"

namespace tallycast::service {

/// Its steps are equally long, and double in length whenever there would be too many.
class RateCurve {
 public:
  static constexpr std::int64_t kMostSteps = 64;

  /// From packets in order of time, each of which stands for the traffic since the one before.
  static RateCurve of(std::span<const ingest::Sample> packets);

  /// Steps become as long as its span, since shorter ones would show detail that is not known.
  void add(const DatedSum& sum);
  /// The field "rates" of an attack, which is null if nothing has been added. The last two steps of a flood that goes
  /// on may yet grow, and are left out, but for the first.
  [[nodiscard]] Json to_json(bool goes_on) const;

 private:
  struct Step {
    double bits = 0;
    double packets = 0;
  };

  [[nodiscard]] std::int64_t number_of(Time time) const { return time.time_since_epoch() / length_; }
  [[nodiscard]] std::int64_t last() const { return first_ + std::ssize(steps_) - 1; }
  void spread(const DatedSum& sum);
  void cover(Time time);
  void halve();

  std::int64_t most_steps_ = kMostSteps;
  Duration length_ = std::chrono::milliseconds(100);
  /// The number of the first step. Step n begins at n times the length.
  std::int64_t first_ = 0;
  std::vector<Step> steps_;
};

/// How many packets a field "rates" accounts for.
double packets_in(const Json& rates);

}  // namespace tallycast::service
