// A key, or a group's sum, that is being followed exactly.
#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "detector/detect/alert.hpp"
#include "detector/detect/timeline.hpp"

namespace tallycast::detect {

class alignas(64) Track {
 public:
  /// `rule` must outlive its use here.
  Track(std::optional<Key> key, const Rule& rule, Duration window);

  void set_rule(const Rule& rule, Duration window);

  /// Starts fetching what add() will touch for an update like this.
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

  /// Looks at the windows that have changed, and returns the fullest. `ingress` sent the last entry, if one caused
  /// this.
  Peak evaluate(const Grid& grid, std::optional<std::uint16_t> ingress);
  /// Starts a new period, and returns the fullest window of the one that ended. Call evaluate() first.
  Peak end_period();

  /// The share of the limit in the fullest window that a late update can still change.
  [[nodiscard]] float level() const;
  /// It has been under the sieve's leak for as long as a ring lasts.
  [[nodiscard]] bool cold(float leak) const;
  /// The recent traffic amounts to at least this many entries of equal size.
  [[nodiscard]] bool rests_on(unsigned samples) const;
  [[nodiscard]] std::vector<IngressShare> top_ingresses() const;

  [[nodiscard]] std::optional<Key> key() const { return key_; }
  [[nodiscard]] const Rule& rule() const { return *rule_; }

  /// While there is an alert, add() asks for no evaluations.
  struct Raised {
    Alert alert;
    /// How long fresh totals have shown it under the limit.
    Duration quiet{};
  };
  [[nodiscard]] Raised* raised() const { return raised_.get(); }
  void raise(Raised raised);
  Alert clear();

  /// Periods are this many slots long.
  static constexpr int kPeriodSlots = 50;

 private:
  static constexpr std::size_t kPeriodsKept = Timeline::kSlots / kPeriodSlots + 1;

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
  std::uint16_t uncredited_ingress_ = 0;
  float uncredited_ = 0;
  Timeline timeline_;

  std::vector<float> by_ingress_;
  Peak period_peak_;
  std::array<float, kPeriodsKept> earlier_peaks_{};
  std::size_t periods_ = 0;
  std::optional<Key> key_;
  const Rule* rule_ = nullptr;
  std::unique_ptr<Raised> raised_;
};

}  // namespace tallycast::detect
