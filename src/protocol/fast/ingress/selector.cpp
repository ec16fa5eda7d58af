#include "protocol/fast/ingress/selector.hpp"

#include "protocol/wire/instructions.hpp"

namespace tallycast {
namespace {

/// Halves the range of the answer at each pass, and each pass takes many weights at once.
TALLYCAST_CLONES std::int32_t bisect(std::span<const std::int32_t> weights, std::size_t nth) {
  std::int32_t least = INT32_MAX;
  std::int32_t most = 0;
  for (const std::int32_t weight : weights) {
    least = std::min(least, weight);
    most = std::max(most, weight);
  }
  while (least < most) {
    const std::int32_t middle = least + ((most - least) / 2);
    std::uint32_t above = 0;
    // The nearest weights on both sides. Going on from those saves most of the passes.
    std::int32_t under = 0;
    std::int32_t over = INT32_MAX;
    for (const std::int32_t weight : weights) {
      const std::int32_t is_above = weight > middle ? -1 : 0;
      above -= static_cast<std::uint32_t>(is_above);
      under = std::max(under, weight & ~is_above);
      over = std::min(over, weight | (INT32_MAX & ~is_above));
    }
    least = above > nth ? over : least;
    most = above > nth ? most : under;
  }
  return least;
}

}  // namespace

std::int32_t Selector::nth_largest(std::span<const std::int32_t> weights, std::size_t nth) {
  return bisect(weights, nth);
}

}  // namespace tallycast
