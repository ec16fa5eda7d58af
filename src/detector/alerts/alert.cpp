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
