// The unit of a meter's input.
#pragma once

#include <cstdint>

#include "tallycast/types.hpp"

namespace tallycast::rates {

/// When and where the traffic of one block of entries passed, on this node's clock.
struct Piece {
  /// The part of the tick's span that no other tick of its publisher has. Only that part of its counts enters a rate.
  Time begin;
  Time end;
  /// The whole tick's length.
  Duration span{};
  /// The most packets that one sample stands for.
  std::uint32_t sampling = 1;
  std::uint16_t publisher = 0;
  /// The tick was held up while other ingresses ran on. Its traffic may have moved to them at any time in the span.
  bool stalled_alone = false;
};

}  // namespace tallycast::rates
