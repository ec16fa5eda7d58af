// Ending a node whose threads may be stuck in a disk.
#pragma once

#include <functional>
#include <thread>

#include "tallycast/types.hpp"

namespace tallycast::detector {

/// Calls `give_up` unless the thread is stopped within `limit`.
[[nodiscard]] std::jthread start_watchdog(Duration limit, std::function<void()> give_up);

/// Replaces this process with a new run of its command, or else exits with 1.
[[noreturn]] void run_again();

}  // namespace tallycast::detector
