// Puts one attack together from the actors' reports, of which each may have only a part of it.
#pragma once

#include <span>
#include <vector>

#include "detector/attacks/attack_entry.hpp"

namespace tallycast::detector {

struct Stretch {
  WallTime from;
  WallTime to;

  /// From an entry's start, for its length.
  static Stretch of(const Json& entry);
  /// But for the little by which two actors differ.
  [[nodiscard]] bool covers(const Stretch& other) const;
};

/// A report, as far as no fuller one speaks for the same time.
struct AttackPart {
  const Json* report = nullptr;
  Stretch stretch;
  /// Of the whole attack's traffic.
  double share = 0;
};

/// The fullest report comes first, and whole. The parts do not overlap.
std::vector<AttackPart> parts_of(std::span<const Json> reports);
/// The record for callers. `reports` are in order of their starts, and not empty.
Json record_of(std::span<const Json> reports);

}  // namespace tallycast::detector
