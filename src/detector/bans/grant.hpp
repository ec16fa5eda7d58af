// An actor's leave to start bans. It has no I/O and no clock. model/grants.pml checks its rules.
#pragma once

#include <chrono>
#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "tallycast/types.hpp"

namespace tallycast::detector {

/// An actor that is cut off holds the same bytes whether or not a host has been unbanned, so it must ban nobody anew.
/// Every answer brings the orders of whoever gave it. A grant is therefore only a recent answer, from the witnesses or
/// from most actors, and those who give it keep nothing.
class Grant {
 public:
  /// Long enough for one call to the witnesses to time out, and for the next to succeed.
  static constexpr Duration kLength = std::chrono::seconds(3);

  /// Call these once the answer's orders are on the board. `asked` is when this life sent the question, since the
  /// answer may have waited through a pause of any length.
  void note_witnesses(Time asked);
  void note_actor(std::uint16_t actor, Time asked);

  /// `self` counts as one of the `actors` that have answered.
  [[nodiscard]] bool holds(const std::vector<std::uint16_t>& actors, std::uint16_t self, Time now) const;

 private:
  std::optional<Time> witnesses_;
  std::map<std::uint16_t, Time> actors_;
};

}  // namespace tallycast::detector
