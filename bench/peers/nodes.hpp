// The processes that use a broker. Each returns once the run has asked it to compare, and throws Error if it must give
// up.
#pragma once

#include <string_view>

#include "board.hpp"

namespace tallycast::peers {

/// The run starts its own program with this argument and the path of a RunBoard.
inline constexpr std::string_view kNodeArgument = "--internal-node";

void run_replica(const bench::Scenario& scenario, RunBoard& board);
void run_summer(const bench::Scenario& scenario, RunBoard& board);

}  // namespace tallycast::peers
