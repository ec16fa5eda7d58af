#include "protocol/rates/track.hpp"

#include <algorithm>
#include <limits>
#include <numeric>
#include <utility>

namespace tallycast::rates {
namespace {

constexpr float kSuspectLevel = 0.25F;
/// Keeps a key that sits at its limit from being evaluated at every entry. The end of the period catches the rest.
constexpr float kLeastHeadroom = 1.0F / 256;
/// The first period may be short.
constexpr std::size_t kPeriodsInCrowd = 2;
constexpr std::size_t kIngressesShown = 5;

}  // namespace

Track::Track(Subject subject, const Profile& profile, bool in_crowd) : in_crowd_(in_crowd), subject_(subject) {
  set_profile(profile);
}

void Track::set_profile(const Profile& profile) {
  limit_ = profile.limit;
  scale_ = profile.scale;
  window_ = static_cast<std::uint8_t>(profile.window);
  reset_headroom();
}

void Track::add_evidence(const Piece& piece, Time end, Amount amount) {
  if (!samples_) {
    samples_ = std::make_unique<Samples>(Samples{Evidence(limit_.window), Evidence(limit_.window)});
  }
  samples_->strong.add(piece, end, amount);
  samples_->weak.add(piece, end, amount);
  if (piece.sampling > 1) {
    samples_->last_period = periods_;
    samples_->warmth = std::min(samples_->warmth + scale_.share(amount), float{Evidence::kWindowsKept} / 3);
  }
}

std::optional<RatePeak> Track::evaluate(const Grid& grid, std::optional<std::uint16_t> ingress, float shortfall,
                                        Time now) {
  const Peak fullest = timeline_.take_peak(grid.slots_in_window(), scale_);
  period_peak_ = std::max(period_peak_, fullest.share);
  in_crowd_ = in_crowd_ && periods_ < kPeriodsInCrowd;
  if (!suspect_ && !in_crowd_ && level() >= kSuspectLevel) {
    suspect_ = true;
    if (ingress) {
      credit(*ingress, last_share_);
    }
  }
  settle_credit();
  std::optional<RatePeak> peak = describe(fullest, grid, shortfall, now);
  if (!ingress && over_until_ < now && !(peak && peak->last_over)) {
    over_until_.reset();
  }
  reset_headroom();
  return peak;
}

std::optional<RatePeak> Track::describe(const Peak& fullest, const Grid& grid, float shortfall, Time now) {
  const bool may_be_over = resting_ || fullest.share + shortfall > 1;
  if (fullest.share <= kRateFloor && !may_be_over && !is_busiest_) {
    return std::nullopt;
  }
  const Rate rate = rate_of(fullest.amount, limit_.window);
  RatePeak peak{.subject = subject_,
                .limit = limit_,
                .rate = rate,
                .proven = rate,
                .at = std::min(grid.end_of(fullest.slot), now),
                .last_over = may_be_over ? std::optional(now) : std::nullopt,
                .samples = comparable_entries()};
  if (samples_) {
    weigh_samples(peak, now);
  }
  return is_busiest_ || peak.last_over || exceeds(peak.proven, limit_.rate * kRateFloor) ? std::optional(peak)
                                                                                         : std::nullopt;
}

void Track::weigh_samples(RatePeak& peak, Time now) {
  const auto lower = [](const Rate& a, const Rate& b) {
    return Rate{std::min(a.bits_per_s, b.bits_per_s), std::min(a.packets_per_s, b.packets_per_s)};
  };
  const Estimate strong = samples_->strong.estimate(kStrongProof);
  peak.proven = lower(peak.rate, strong.proven);
  peak.rate = lower(peak.rate, strong.mean);
  const bool is_proved = exceeds(peak.proven, limit_.rate);
  if (is_proved || (peak.last_over && exceeds(samples_->weak.estimate(kWeakProof).proven, limit_.rate))) {
    peak.last_over = now;
    samples_->weak.clear();
  } else {
    peak.last_over.reset();
  }
}

void Track::set_over(Time now) {
  over_until_ = now + limit_.window;
  if (samples_) {
    samples_->strong.clear();
  }
  reset_headroom();
}

void Track::settle_credit() {
  if (suspect_) {
    credit(0, 0);
  }
}

void Track::end_period(const Grid& grid, float leak) {
  earlier_peaks_[periods_++ % kPeriodsKept] = std::exchange(period_peak_, 0);
  sum_ /= 2;
  sum_of_squares_ /= 4;
  for (float& share : by_ingress_) {
    share /= 2;
  }
  if (level() < kSuspectLevel) {
    suspect_ = false;
    by_ingress_ = std::vector<float>();
  }
  if (samples_) {
    const float leaked = leak * kPeriodSlots / static_cast<float>(grid.slots_in_window());
    samples_->warmth = std::max(samples_->warmth - leaked, 0.0F);
    // The evidence must stay for as long as a sample is in the ring, where it could pass for exact counts.
    if (samples_->warmth == 0 &&
        (periods_ - samples_->last_period > kPeriodsKept || (level() < leak && !is_busiest_))) {
      samples_.reset();
    }
  }
  reset_headroom();
}

void Track::reset_headroom() {
  headroom_ = is_over() ? std::numeric_limits<float>::infinity()
                        : std::max((suspect_ || in_crowd_ ? 1 : kSuspectLevel) - level(), kLeastHeadroom);
}

float Track::level() const { return std::max(period_peak_, std::ranges::max(earlier_peaks_)); }

bool Track::cold(float leak) const { return periods_ >= kPeriodsKept && level() < leak && !samples_ && !is_busiest_; }

// Kish's effective sample size. Half a sample is allowed for the decay between entries.
std::uint8_t Track::comparable_entries() const {
  const float entries = sum_of_squares_ > 0 ? (sum_ * sum_ / sum_of_squares_) + 0.5F : 1;
  return static_cast<std::uint8_t>(entries < kMaxMinSamples ? std::max(entries, 1.0F) : kMaxMinSamples);
}

std::vector<IngressShare> Track::top_ingresses() const {
  const double total = std::accumulate(by_ingress_.begin(), by_ingress_.end(), 0.0);
  std::vector<IngressShare> top;
  top.reserve(kIngressesShown + 1);
  float least = 0;
  for (std::size_t replica = 0; replica < by_ingress_.size(); ++replica) {
    if (by_ingress_[replica] <= least) {
      continue;
    }
    const IngressShare next{static_cast<std::uint16_t>(replica), by_ingress_[replica] / total};
    top.insert(std::ranges::upper_bound(top, next.share, std::greater<>(), &IngressShare::share), next);
    if (top.size() > kIngressesShown) {
      top.pop_back();
      least = by_ingress_[top.back().replica];
    }
  }
  return top;
}

}  // namespace tallycast::rates
