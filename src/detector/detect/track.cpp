#include "detector/detect/track.hpp"

#include <algorithm>
#include <limits>
#include <numeric>
#include <utility>

namespace tallycast::detect {
namespace {

constexpr float kSuspectLevel = 0.25F;
/// Keeps a key that sits at its limit from being evaluated at every entry. The end of the period catches the rest.
constexpr float kLeastHeadroom = 1.0F / 256;
constexpr std::size_t kIngressesShown = 5;

}  // namespace

Track::Track(std::optional<Key> key, const Rule& rule, Duration window) : key_(key) { set_rule(rule, window); }

void Track::set_rule(const Rule& rule, Duration window) {
  rule_ = &rule;
  scale_ = Scale(rule.limit, window);
  period_peak_.share = scale_.share(period_peak_.amount);
  headroom_ = 0;
}

Peak Track::evaluate(const Grid& grid, std::optional<std::uint16_t> ingress) {
  const Peak peak = timeline_.take_peak(grid.slots_in_window(), scale_);
  if (peak.share > period_peak_.share) {
    period_peak_ = peak;
  }
  if (!suspect_ && level() >= kSuspectLevel) {
    suspect_ = true;
    if (ingress) {
      credit(*ingress, last_share_);
    }
  }
  settle_credit();
  reset_headroom();
  return peak;
}

void Track::settle_credit() {
  if (suspect_) {
    credit(0, 0);
  }
}

Peak Track::end_period() {
  earlier_peaks_[periods_++ % kPeriodsKept] = period_peak_.share;
  sum_ /= 2;
  sum_of_squares_ /= 4;
  for (float& share : by_ingress_) {
    share /= 2;
  }
  const Peak peak = std::exchange(period_peak_, {});
  if (level() < kSuspectLevel) {
    suspect_ = false;
    by_ingress_ = std::vector<float>();
  }
  reset_headroom();
  return peak;
}

void Track::reset_headroom() {
  headroom_ = raised_ ? std::numeric_limits<float>::infinity()
                      : std::max((suspect_ ? 1 : kSuspectLevel) - level(), kLeastHeadroom);
}

float Track::level() const { return std::max(period_peak_.share, std::ranges::max(earlier_peaks_)); }

bool Track::cold(float leak) const { return !raised_ && periods_ >= kPeriodsKept && level() < leak; }

// Kish's effective sample size. Half a sample is allowed for the decay between entries.
bool Track::rests_on(unsigned samples) const {
  return samples <= 1 || sum_ * sum_ >= (static_cast<float>(samples) - 0.5F) * sum_of_squares_;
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

void Track::raise(Raised raised) {
  raised_ = std::make_unique<Raised>(std::move(raised));
  reset_headroom();
}

Alert Track::clear() {
  Alert alert = std::move(raised_->alert);
  raised_.reset();
  reset_headroom();
  return alert;
}

}  // namespace tallycast::detect
