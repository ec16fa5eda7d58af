// A key, or a group's sum, that is being followed exactly.
#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "protocol/rates/evidence.hpp"
#include "protocol/rates/table.hpp"
#include "protocol/rates/timeline.hpp"

namespace tallycast::rates {

class alignas(64) Track {
 public:
  /// A track that starts `in_crowd` notes no ingresses at first, since that would slow the flags of all.
  Track(Subject subject, const Profile& profile, bool in_crowd = false);

  /// The profile must have the same window as before.
  void set_profile(const Profile& profile);

  /// Starts fetching what add() will touch for a piece like this.
  void prefetch(const Spread& spread) const {
    __builtin_prefetch(this, 1);
    timeline_.prefetch(spread);
  }

  /// True when the entries since the last evaluation could have filled a window: call evaluate().
  bool add(const Spread& spread, Amount amount, std::uint16_t ingress) {
    timeline_.add(spread, amount);
    const float share = scale_.share(amount);
    last_share_ = share;
    sum_ += share;
    sum_of_squares_ += share * share;
    if (suspect_) {
      credit(ingress, share);
    }
    headroom_ -= share;
    return headroom_ < 0;
  }

  /// Whether entries must go to add_evidence() too, even if they are exact.
  [[nodiscard]] bool is_sampled() const { return samples_ != nullptr; }
  void add_evidence(const Piece& piece, Time end, Amount amount);

  /// Looks at the windows that have changed. `ingress` sent the last entry, if one caused this.
  /// Returns the fullest, if it is above the floor or, with `shortfall` added, may be over the limit.
  std::optional<RatePeak> evaluate(const Grid& grid, std::optional<std::uint16_t> ingress, float shortfall, Time now);
  /// Call after evaluate().
  void end_period(const Grid& grid, float leak);

  /// While it is known to be over its limit, add() asks for no evaluations.
  [[nodiscard]] bool is_over() const { return over_until_.has_value(); }
  /// It counts as over for a window from now.
  void set_over(Time now);

  /// A resting track gets no entries, and nothing rules out that it is still over its limit.
  [[nodiscard]] bool is_resting() const { return resting_; }
  void set_resting(bool resting) { resting_ = resting; }

  /// One of the busiest keys is kept and listed at any rate.
  void set_busiest(bool is_busiest) { is_busiest_ = is_busiest; }

  /// The share of the limit in the fullest window that a late tick can still change.
  [[nodiscard]] float level() const;
  /// It has been under the sieve's leak for as long as a ring lasts.
  [[nodiscard]] bool cold(float leak) const;
  [[nodiscard]] std::vector<IngressShare> top_ingresses() const;

  [[nodiscard]] Subject subject() const { return subject_; }
  [[nodiscard]] const RateLimit& limit() const { return limit_; }
  /// A position in Table::windows.
  [[nodiscard]] std::size_t window() const { return window_; }

  /// Periods are this many slots long.
  static constexpr int kPeriodSlots = 50;

 private:
  static constexpr std::size_t kPeriodsKept = Timeline::kSlots / kPeriodSlots + 1;

  /// Kept from the first entry that is an estimate from samples.
  struct Samples {
    /// Each starts anew when it has proved the rate over the limit, so that an old flood proves nothing about the
    /// present.
    Evidence strong;
    Evidence weak;
    /// A bucket with the sieve's leak, in shares of a window. It keeps the track between rare samples.
    float warmth = 0;
    std::size_t last_period = 0;
  };

  /// How many entries of equal size the recent traffic amounts to.
  [[nodiscard]] std::uint8_t comparable_entries() const;
  std::optional<RatePeak> describe(const Peak& fullest, const Grid& grid, float shortfall, Time now);
  void weigh_samples(RatePeak& peak, Time now);
  /// An ingress's cell is seldom in the cache, so each entry waits for the next while its cell is fetched.
  void credit(std::uint16_t ingress, float share) {
    if (ingress >= by_ingress_.size()) [[unlikely]] {
      by_ingress_.resize((ingress | 63U) + 1);
    }
    __builtin_prefetch(&by_ingress_[ingress], 1);
    by_ingress_[std::exchange(uncredited_ingress_, ingress)] += std::exchange(uncredited_, share);
  }
  void settle_credit();
  void reset_headroom();

  // What add() uses comes first, to share a cache line with the timeline's own fields.
  Scale scale_;
  float headroom_ = 0;
  float last_share_ = 0;
  float sum_ = 0;
  float sum_of_squares_ = 0;
  /// Near enough to the limit to be worth knowing its ingresses.
  bool suspect_ = false;
  bool in_crowd_;
  bool resting_ = false;
  bool is_busiest_ = false;
  std::uint8_t window_ = 0;
  std::uint16_t uncredited_ingress_ = 0;
  float uncredited_ = 0;
  std::unique_ptr<Samples> samples_;
  Timeline timeline_;

  std::vector<float> by_ingress_;
  float period_peak_ = 0;
  std::array<float, kPeriodsKept> earlier_peaks_{};
  std::size_t periods_ = 0;
  Subject subject_;
  RateLimit limit_;
  std::optional<Time> over_until_;
};

}  // namespace tallycast::rates
