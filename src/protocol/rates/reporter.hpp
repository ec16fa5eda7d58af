// Turns what the meter's tracks show into reports.
#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "protocol/rates/listing.hpp"
#include "protocol/rates/reception.hpp"
#include "protocol/rates/table.hpp"
#include "protocol/rates/track.hpp"
#include "protocol/wire/entries.hpp"

namespace tallycast::rates {

class Reporter {
 public:
  explicit Reporter(RateMeterOptions options) : options_(std::move(options)), listing_(options_.reserved_tracks) {}

  [[nodiscard]] RateMeterOptions& options() { return options_; }
  void set_table(const Table& table);
  void set_freshness_bound(Duration bound) { freshness_bound_ = bound; }
  /// Notes how new a piece is, and how its entries were sampled.
  void note(const Piece& piece, const Columns& entries) {
    newest_ = std::max(newest_, piece.end);
    if (piece.sampling > 1 && entries.size > 0) [[unlikely]] {
      note_samples(piece, entries);
    }
  }

  /// `ingress` sent the last entry, if one caused this. True if the track is over its limit.
  bool evaluate(Track& track, const Grid& grid, std::optional<std::uint16_t> ingress, Time now);
  /// Reports what has risen through its limit since the last call.
  void flush(Time now) {
    if (!risen_.empty()) [[unlikely]] {
      report_risen(now);
    }
  }

  void note_pressure(float pressure) { listing_.note({.pressure = pressure}); }

  void begin_round(Reception::Review review, Time now);
  /// Reports the list, if it is due.
  void end_round(Time now);
  void report_survey(RateSurvey survey, Time now);

 private:
  void note_samples(const Piece& piece, const Columns& entries);
  void report_risen(Time now);
  [[nodiscard]] RateReport blank_report(Time now) const;

  RateMeterOptions options_;
  RateReport blank_;
  Duration freshness_bound_{};
  Time newest_ = kLongAgo;
  /// The most packets that a sample has stood for lately, when such a one last came, and until when that is stated.
  std::uint32_t sampling_ = 1;
  Time sampled_at_ = kLongAgo;
  Time sampling_stands_ = kLongAgo;
  unsigned min_samples_ = 1;
  Duration longest_window_{};
  std::vector<RatePeak> risen_;
  Listing listing_;
  /// These three are of the present round. A track may be over its limit if it is within `unseen_` of it.
  Time round_began_ = kLongAgo;
  Reception::Review review_;
  float unseen_ = 0;
  Time last_list_ = kLongAgo;
};

}  // namespace tallycast::rates
