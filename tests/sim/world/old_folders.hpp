// Runs in which several witnesses come back on old or empty folders, as when their disks are not mounted.
#pragma once

#include "sim/world/simulation.hpp"

namespace tallycast::sim {

/// By then every replica that gets receipts has stored a mark.
inline constexpr Duration kUntilMarked = 1400ms;

Plan draw_old_folders_plan(std::uint64_t seed, std::size_t replicas);

/// Every check stays on, so the witnesses must either get all saved updates back, or give no receipt. If they wait,
/// they get their disks back, and must then go on with no command. Throws Violation.
void run_with_old_folders(Simulation& simulation);

}  // namespace tallycast::sim
