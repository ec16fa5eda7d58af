// Runs in which two witnesses outlive the third.
#pragma once

#include "sim/world/simulation.hpp"

namespace tallycast::sim {

/// Whether both other witnesses of its shard run, and have outlived this one.
bool is_outlived(const Simulation& simulation, NodeId witness);

/// Loses a witness, demands that the other two seal and then come through restarts with any disk, and brings it back.
/// One that `is_sick` runs on with a hung or full disk, or behind one cut link. Throws Violation.
void outlive_a_witness(Simulation& simulation, bool is_sick = false);

/// For this long, and among other faults, witnesses are cut off in turn and fenced at once. So restarts and returns
/// meet every step of a sealing. Only safety is owed until everything heals.
void race_seals(Simulation& simulation, Duration length);

/// Both, in any order.
void run_with_lost_sites(Simulation& simulation);

}  // namespace tallycast::sim
