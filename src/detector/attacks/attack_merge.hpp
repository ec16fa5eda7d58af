// Finds which of the actors' entries tell of the same attack.
#pragma once

#include <vector>

#include "detector/config/json.hpp"

namespace tallycast::detector {

struct MergedAttack {
  Json record;
  /// The entries that it rests on, in order of their starts.
  std::vector<Json> reports;
  /// Other attacks say all about it, so that no list shows it.
  bool is_explained = false;
};

/// Makes one list, newest first, of several actors' entries. Those of one subject whose times overlap are of the same
/// attack, unless most actors saw the first of them end in between.
std::vector<MergedAttack> merge_attacks(std::vector<Json> entries);

}  // namespace tallycast::detector
