// The little that replicas must learn of each other when only the fast lane joins them.
#pragma once

#include <algorithm>
#include <cstdint>

namespace tallycast {

/// Every Hello and Welcome has the greatest of each number that its sender has met. So a number reaches every replica
/// whose signals can meet those of its author in a meter. The lane gives them no meaning; see detector::Rivals.
struct Rumour {
  std::uint64_t revision = 0;
  std::uint32_t stand_ins = 0;
  std::uint32_t forcings = 0;

  void merge(const Rumour& other) {
    revision = std::max(revision, other.revision);
    stand_ins = std::max(stand_ins, other.stand_ins);
    forcings = std::max(forcings, other.forcings);
  }
  static void fields(auto& io, auto& m) { io(m.revision, m.stand_ins, m.forcings); }
  friend bool operator==(const Rumour&, const Rumour&) = default;
};

}  // namespace tallycast
