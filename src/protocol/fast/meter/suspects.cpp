#include "protocol/fast/meter/suspects.hpp"

#include <array>
#include <functional>
#include <numeric>

namespace tallycast::rates {
namespace {

constexpr std::size_t kIngressesShown = 5;
/// A region with less of the traffic than this is no way in.
constexpr float kLeastOfRegion = 0.02F;
/// As a share of the limit.
constexpr float kFaded = 1.0F / 64;
/// Entries that are further apart than this are not of one flood.
constexpr Duration kLongestGap = std::chrono::seconds(5);

}  // namespace

bool Suspect::fade(Duration window, unsigned fewest, Time now) {
  gained = records > gained.first ? std::pair(records, now) : gained;
  const bool awaits_more = fewest > 0 && now <= gained.second + interval + kLongestGap;
  if (now >= next_fade) {
    next_fade = now + (std::max(window, interval) * 5 / 2);
    level /= 2;
    squares /= 4;
    for (float& share : by_ingress) {
      share /= 2;
    }
    if (records >= fewest || !awaits_more) {
      records = gained.first = 0;
      slow_level /= 2;
      slow_squares /= 4;
    }
  }
  // Under a long window, even a flood gives little in one round.
  return slow_level < kFaded && !awaits_more;
}

std::uint8_t Suspect::comparable_entries() const {
  return std::max(rates::comparable_entries(level, squares), rates::comparable_entries(slow_level, slow_squares));
}

std::vector<IngressShare> Suspect::top_ingresses() const {
  const double total = std::accumulate(by_ingress.begin(), by_ingress.end(), 0.0);
  std::vector<IngressShare> top;
  top.reserve(kIngressesShown + 1);
  float least = 0;
  for (std::size_t replica = 0; replica < by_ingress.size(); ++replica) {
    if (by_ingress[replica] <= least) {
      continue;
    }
    const IngressShare next{static_cast<std::uint16_t>(replica), by_ingress[replica] / total};
    top.insert(std::ranges::upper_bound(top, next.share, std::greater<>(), &IngressShare::share), next);
    if (top.size() > kIngressesShown) {
      top.pop_back();
      least = by_ingress[top.back().replica];
    }
  }
  return top;
}

std::uint64_t Suspect::regions(const RegionMap& map) const {
  if (map.size() == 1) {
    return 0;
  }
  std::array<float, kMaxRegions> by_region{};
  for (std::size_t replica = 0; replica < by_ingress.size(); ++replica) {
    by_region.at(map.home_of(replica)) += by_ingress[replica];
  }
  const float least = kLeastOfRegion * std::accumulate(by_region.begin(), by_region.end(), 0.0F);
  std::uint64_t bits = 0;
  for (std::size_t region = 0; region < map.size(); ++region) {
    bits |= static_cast<std::uint64_t>(by_region.at(region) > least) << region;
  }
  return bits;
}

}  // namespace tallycast::rates
