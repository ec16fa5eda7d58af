#include "protocol/fast/ingress/sieve.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <cstring>

#include "protocol/fast/ingress/selector.hpp"
#include "protocol/wire/instructions.hpp"

namespace tallycast {
namespace {

/// They take 256 KiB, which leaves room in a core's own cache for the adds.
constexpr std::size_t kMostBuckets = std::size_t{1} << 16U;
/// Any level is right, and one that is a little off only keeps more or fewer of the light keys. So this many buckets
/// stand for all.
constexpr std::size_t kSampled = 4096;
constexpr std::size_t kOpenedAtOnce = 256;

std::size_t buckets_for(std::size_t adds) { return std::clamp(std::bit_ceil(adds), kSampled, kMostBuckets); }

TALLYCAST_CLONES void add_up(const AddWords& adds, const KeyLimits& limits, Sieve::Buckets buckets) {
  std::array<Entry, kOpenedAtOnce> entries;
  std::array<float, kOpenedAtOnce> weights;
  for (std::size_t at = 0; at < adds.size(); at += kOpenedAtOnce) {
    const std::span words = adds.all().subspan(at, std::min(kOpenedAtOnce, adds.size() - at));
    adds.open(words, entries.data());
    limits.weigh(std::span(entries).first(words.size()), weights.data());
#pragma GCC unroll 4
    for (std::size_t nth = 0; nth < words.size(); ++nth) {
      buckets.of(entries[nth].key) += weights[nth];
    }
  }
}

}  // namespace

void Sieve::make_room(std::size_t adds) {
  buckets_.resize(std::max(buckets_.size(), buckets_for(adds)));
  sample_.resize(kSampled);
}

Sieve::Buckets Sieve::begin(std::size_t adds) {
  make_room(adds);
  const std::span weights = std::span(buckets_).first(buckets_for(adds));
  std::ranges::fill(weights, 0);
  return {weights, static_cast<std::uint32_t>(salts_()), 32U - std::countr_zero(weights.size())};
}

Sieve::Buckets Sieve::weigh(const AddWords& adds, const KeyLimits& limits, const Terms& terms) {
  Buckets buckets = begin(adds.size());
  add_up(adds, limits, buckets);
  set_level(buckets, terms);
  return buckets;
}

void Sieve::set_level(Buckets& buckets, const Terms& terms) {
  const std::size_t parts = buckets.weights.size() / kSampled;
  const std::span part = buckets.weights.first(kSampled);
  std::memcpy(sample_.data(), part.data(), part.size_bytes());
  const auto heavy =
      static_cast<std::size_t>(std::ranges::count_if(part, [&terms](float weight) { return weight > terms.heavy; }));
  const std::size_t kept = std::min({heavy + (terms.most_light / parts), terms.most / parts, kSampled - 1});
  const auto level = std::bit_cast<float>(Selector::nth_largest(sample_, kept));
  // The floods of a carpet may all weigh the same, and must not then all be left out.
  buckets.level = level > terms.heavy ? std::nextafter(level, 0.0F) : level;
}

}  // namespace tallycast
