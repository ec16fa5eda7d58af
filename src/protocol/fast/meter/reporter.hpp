// Makes a meter's reports: rises at once, and lists at a steady pace.
#pragma once

#include <algorithm>
#include <vector>

#include "protocol/fast/meter/doubts.hpp"
#include "protocol/fast/meter/listing.hpp"
#include "protocol/fast/meter/reception.hpp"
#include "protocol/fast/rates/table.hpp"

namespace tallycast::rates {

class Reporter {
 public:
  /// The options, and the listing of each sector, must outlive it.
  explicit Reporter(const RateMeterOptions& options) : options_(&options) {}
  void add_listing(Listing& listing) { listings_.push_back(&listing); }
  [[nodiscard]] std::size_t listed() const;

  /// The table must outlive its use.
  void set_table(const Table& table);
  void set_tuning(const Tuning& tuning) {
    freshness_bound_ = tuning.freshness_bound;
    tick_ = tuning.tick;
  }
  /// Notes where the signal has waited for a core.
  void note_waits(const Signal& signal, const SignalArrival& arrival);
  /// Notes how new a piece of so many entries is, and how it was sampled.
  void note(const Piece& piece, std::size_t entries) {
    newest_ = std::max(newest_, piece.end);
    if (piece.sampling > 1 && entries > 0) [[unlikely]] {
      note_samples(piece);
    }
  }

  /// Empties `risen`, and keeps its memory.
  void report_risen(std::vector<RatePeak>& risen, Time now);
  /// Returns the share of a limit that a rate may lack.
  float begin_round(Reception::Review review, Time now);
  /// Reports the list, if it is due.
  void end_round(Time now);
  void report_survey(RateSurvey survey, Time now);
  void report_present(PresentRates present, Time now);

 private:
  void note_samples(const Piece& piece);
  [[nodiscard]] RateReport blank_report(Time now) const;
  void send(RateReport& report, Time now) const;

  const RateMeterOptions* options_;
  /// A report has the worst of them all, so what holds for the whole meter is noted only in the first.
  std::vector<Listing*> listings_;
  const KeyNames* names_ = nullptr;
  RateReport blank_;
  Duration freshness_bound_{};
  Duration tick_{};
  /// As in SignalHealth.
  Trouble tick_delay_;
  Trouble backlog_;
  Time newest_ = kLongAgo;
  /// The most packets that a sample has stood for lately, when such a one last came, and until when that is stated.
  std::uint32_t sampling_ = 1;
  Time sampled_at_ = kLongAgo;
  Time sampling_stands_ = kLongAgo;
  /// The most bytes of a sample lately, and when such a one last came.
  std::uint32_t largest_sample_ = 0;
  Time largest_at_ = kLongAgo;
  /// These two are of the present round.
  Time round_began_ = kLongAgo;
  Reception::Review review_;
  Doubts doubts_;
  Time last_list_ = kLongAgo;
};

}  // namespace tallycast::rates
