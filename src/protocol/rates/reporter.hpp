// Turns what the meter's tracks show into reports.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "protocol/rates/listing.hpp"
#include "protocol/rates/table.hpp"
#include "protocol/rates/track.hpp"

namespace tallycast::rates {

/// Every track is evaluated once in each round.
inline constexpr Duration kRound = std::chrono::milliseconds(50);

class Reporter {
 public:
  Reporter(std::function<Freshness()> freshness, RateMeterOptions options)
      : freshness_(std::move(freshness)), options_(std::move(options)), listing_(options_.reserved_tracks) {}

  void set_table(const Table& table);
  /// Notes what an update says of its publisher's cut and sampling.
  void note(const AppliedUpdate& update, Time now) {
    if (update.cut != Shortfall{} || update.sampling > 1) [[unlikely]] {
      note_strain(update, now);
    }
  }
  /// Updates have gone unseen, so the time before now proves no calm.
  void restart(Time now) { listing_.restart(now + longest_window_); }

  /// `ingress` sent the last entry, if one caused this. True if the track is over its limit.
  bool evaluate(Track& track, const Grid& grid, std::optional<std::uint16_t> ingress, Time now);
  /// Reports what has risen through its limit since the last call.
  void flush(Time now) {
    if (!risen_.empty()) [[unlikely]] {
      report_risen(now);
    }
  }

  void note_pressure(float pressure) { listing_.note({.pressure = pressure}); }

  void begin_round(Time now);
  /// Reports the list, if it is due.
  void end_round(Time now);
  void report_survey(RateSurvey survey, Time now);

 private:
  struct Cut {
    float share = 0;
    Time stated = kLongAgo;
  };

  void note_strain(const AppliedUpdate& update, Time now);
  void report_risen(Time now);
  /// Asks for the freshness at most once for each instant.
  RateReport blank_report(Time now);

  std::function<Freshness()> freshness_;
  RateMeterOptions options_;
  RateReport blank_;
  Time blank_made_ = kLongAgo;
  unsigned min_samples_ = 1;
  Duration longest_window_{};
  std::vector<RatePeak> risen_;
  Listing listing_;
  /// By publisher.
  std::vector<Cut> cuts_;
  float shortfall_ = 0;
  Time round_began_ = kLongAgo;
  /// Whether the totals had any proof when the round began, and the latest time that they were proved for.
  bool is_proved_ = false;
  Time current_to_ = kLongAgo;
  Time last_list_ = kLongAgo;
};

}  // namespace tallycast::rates
