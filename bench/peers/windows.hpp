// The summers' meter.
#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "bench/judge/evidence.hpp"
#include "protocol/base/pages.hpp"
#include "protocol/wire/entries.hpp"

namespace tallycast::peers {

/// Keeps each key's bytes in the last few sliding windows, in one cache line. It is as little as a user could write:
/// it has one limit, takes a tick's traffic for even, and trusts every publisher's clock to the nanosecond.
class Windows {
 public:
  Windows(const bench::Detection& detect, std::uint32_t keys);

  /// Adds entries whose traffic passed during `passed`, and appends the keys that are now over the limit.
  void add(const Columns& entries, bench::Interval passed, std::vector<Key>& over);

 private:
  static constexpr std::uint32_t kLanes = 15;
  using Lanes = std::array<float, kLanes>;

  /// Window n ends at n steps, and has lane n modulo kLanes.
  struct alignas(64) Cell {
    Lanes bytes;
    /// What `newest_` was when it was last written.
    std::uint32_t newest;
  };

  void advance(std::uint32_t newest);

  Duration window_;
  Duration step_;
  float limit_;
  Pages<Cell> cells_;
  /// The latest window that any traffic has reached.
  std::uint32_t newest_ = 0;
  /// For a cell that was last written this many windows ago: 1 for the lanes that still have the same window, else 0.
  std::array<Lanes, kLanes + 1> kept_{};
};

}  // namespace tallycast::peers
