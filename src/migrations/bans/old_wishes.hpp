// Reads the bans of floods as releases up to 0.9.2 kept them: as wishes, which named a victim and left its route to the
// rules.
#pragma once

#include <set>
#include <vector>

#include "detector/bans/lease.hpp"
#include "detector/proof/ban_rules.hpp"

namespace tallycast::detector {

struct OldWish {
  /// Its target is the victim, or with a handling that diverts what was announced. Its issuer tells it from the
  /// victim's other wishes.
  Lease lease;
  bool is_on = false;
  FilterTimes filters;
  /// For a sum: the prefixes that its group had.
  std::set<Prefix> members;
  /// The parts that changes of the rules had freed of every ban, and of those that drop.
  std::set<Prefix> unbanned;
  std::set<Prefix> undropped;

  /// As Leases::shift.
  void shift(Duration offset);
};

/// `wishes` are in the order of their file. Each lease ends when its wish would have.
std::vector<Lease> leases_for(const std::vector<OldWish>& wishes, const MeasureChoice& judge, Time now);

}  // namespace tallycast::detector
