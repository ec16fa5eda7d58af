#include "detector/alerts/alert.hpp"

#include <algorithm>
#include <functional>

namespace tallycast::detector {

void IngressLoads::add(std::uint16_t replica, double load) {
  const auto place = std::ranges::lower_bound(loads_, replica, {}, &IngressShare::replica);
  (place != loads_.end() && place->replica == replica ? place : loads_.insert(place, {replica}))->share += load;
  total_ += load;
}

void IngressLoads::add(const IngressLoads& other) {
  for (const auto& [replica, load] : other.loads_) {
    add(replica, load);
  }
}

void IngressLoads::add(std::span<const IngressShare> shares, double load) {
  const double total = total_ + load;
  loads_.reserve(shares.size());
  for (const auto& [replica, share] : shares) {
    add(replica, share * load);
  }
  total_ = total;
}

double IngressLoads::share_of(std::span<const std::uint16_t> replicas) const {
  double sum = 0;
  for (const auto& [replica, load] : loads_) {
    sum += std::ranges::binary_search(replicas, replica) ? load : 0;
  }
  return total_ > 0 ? sum / total_ : 0;
}

double IngressLoads::unnamed() const {
  double sum = 0;
  std::ranges::for_each(loads_, [&sum](const IngressShare& one) { sum += one.share; });
  return total_ > 0 ? 1 - (sum / total_) : 1;
}

std::vector<IngressShare> IngressLoads::shares() const {
  constexpr std::size_t kMostShown = 5;
  std::vector<IngressShare> largest(total_ > 0 ? std::min(loads_.size(), kMostShown) : 0);
  std::ranges::partial_sort_copy(loads_, largest, std::greater(), &IngressShare::share, &IngressShare::share);
  for (IngressShare& ingress : largest) {
    ingress.share /= total_;
  }
  return largest;
}

}  // namespace tallycast::detector
