// One replica's process.
#pragma once

#include <string>
#include <string_view>

namespace tallycast::peers {

/// The run starts its own program with this argument and the path of a Board.
inline constexpr std::string_view kReplicaArgument = "--internal-replica";

/// Returns once its totals have been compared, or it has written a problem on the board.
void run_replica(const std::string& board_path);

}  // namespace tallycast::peers
