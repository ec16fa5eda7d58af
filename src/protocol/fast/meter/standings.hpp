// How well each region is heard, here or by other meters, and so how well the world is.
#pragma once

#include <bitset>
#include <map>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "protocol/fast/meter/reception.hpp"

namespace tallycast::rates {

/// The greatest of a region's sums are at least those of any one meter. So the meter that hears the most of a region
/// speaks for it, and the replicas that this one lacks are silent even if another hears them, unless that is on a
/// detour.
class Standings {
 public:
  /// The map must outlive it.
  explicit Standings(const RegionMap& map) : map_(&map), surveys_(map.size()) {}

  /// False for a copy. The frame was made so long ago.
  bool admit(const SumsFrame& frame, Duration age, const SignalArrival& arrival);
  /// Whether a meter has started since the last call, and so lacks the sums that were sent before.
  bool take_newcomer() { return std::exchange(has_newcomer_, false); }
  /// These two are for what an admitted frame says of a region. A meter `agrees` if it has this one's limits.
  void note(RegionId region, Reception::Review review, bool agrees, const SignalArrival& arrival);
  void note(RegionId region, RateSurvey survey, Time now);

  /// That meter's sums have come too late to count.
  void discard(const SignalArrival& arrival) { sources_[arrival.publisher].doubt(timers::kTooOld, arrival.now); }
  /// They are thinned, because another keeper may have dated them.
  void note_apart(const SignalArrival& arrival) { sources_[arrival.publisher].misdated.note(kErrorApart, arrival.now); }

  /// Their keys have other names now.
  void forget_surveys() { surveys_.assign(surveys_.size(), {}); }

  /// In each round. `own` is by region.
  Reception::Review of_world(std::span<const Reception::Review> own, Time now);
  /// Of the ingresses that spoke for their regions through other meters in the last round.
  [[nodiscard]] std::span<const Duration> clock_errors() const { return clock_errors_; }
  /// Of the latest second in each region.
  [[nodiscard]] RateSurvey survey(Time now) const;

 private:
  static constexpr std::size_t kFramesKept = 1024;

  struct Word {
    Reception::Review review;
    Time heard = kLongAgo;
    /// When it last had this meter's limits, or else was first heard.
    Time agreed = kNever;
  };
  /// Another meter.
  struct Source {
    /// Of its newest frame.
    std::uint64_t began_us = 0;
    std::uint64_t number = 0;
    Time made = kLongAgo;
    /// By number, modulo their count.
    std::bitset<kFramesKept> seen;
    /// Frames, with the older ones counting for less.
    double expected = 0;
    double lost = 0;
    Trouble late;
    Trouble gap;
    Trouble misdated;
    Time doubted_to = kLongAgo;
    std::map<RegionId, Word> words;

    /// The one way to give up some of its sums.
    void doubt(Duration size, Time now) {
      gap.note(size, now);
      doubted_to = now;
    }
  };
  struct RegionalSurvey {
    RateSurvey survey;
    Time heard = kLongAgo;
  };

  /// The word with what the way here has cost it.
  [[nodiscard]] Reception::Review as_received(const Source& source, RegionId region, Time now) const;
  [[nodiscard]] Reception::Review best_of(RegionId region, const Reception::Review& own, Time now);

  const RegionMap* map_;
  /// By aggregator.
  std::map<std::uint16_t, Source> sources_;
  /// By region.
  std::vector<RegionalSurvey> surveys_;
  std::vector<Duration> clock_errors_;
  std::optional<Time> began_;
  bool has_newcomer_ = false;
};

}  // namespace tallycast::rates
