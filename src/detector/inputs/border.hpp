// Which of a router's measurements are of packets that enter the network there. It has no I/O and no clock.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <optional>
#include <set>
#include <string>

#include "detector/inputs/measurement.hpp"
#include "detector/inputs/measuring.hpp"
#include "detector/inputs/pulse.hpp"

namespace tallycast::detector {

/// The declaration alone decides what counts. What the measurements show against it is only reported, and keeps those
/// in doubt from proving a ban.
class Border {
 public:
  enum class Share : std::uint8_t { kNone, kHalf, kAll };
  struct Verdict {
    Share share = Share::kNone;
    bool proves = true;
  };

  Verdict judge(const Passage& passage, const Measuring& declared, Time now);
  /// How the router has lately contradicted its declaration, as the rest of a sentence that begins with its name.
  [[nodiscard]] std::optional<std::string> contradiction(const Measuring& declared, Time now) const;
  /// Whether none of the traffic of some border port counts.
  [[nodiscard]] bool counts_nothing(const Measuring& declared) const;

 private:
  /// A run of measurements of which none counts.
  class Drought {
   public:
    void note(bool counts, Time now);
    /// Far longer than those that have lately ended.
    [[nodiscard]] bool is_long() const;

   private:
    std::uint64_t length_ = 0;
    Period lasted_;
    RecentMost<std::uint64_t> usual_;
  };

  Verdict judge_at_border(const Passage& passage, Samples samples, Time now);
  /// Whether some packets may have one sample that counts half, and another that counts all or nothing.
  [[nodiscard]] bool is_mixed(MeasuredWay unclear, Time now) const {
    return (unclear == MeasuredWay::kTurn ? arrival_with_no_output_ : shown_).at(now);
  }

  // These are all of packets that came by border ports.
  Lately other_way_;
  Lately shown_;
  Lately arrival_with_no_output_;
  Lately mixed_;
  absl::flat_hash_map<std::uint32_t, Drought> by_port_;

  /// Of a router that is said to measure twice: while all are shown to be arrivals, and departures.
  Drought only_arrivals_;
  Drought only_departures_;

  Drought of_border_;
  /// Some ports that were named during that.
  std::set<std::uint32_t> other_ports_;
};

}  // namespace tallycast::detector
