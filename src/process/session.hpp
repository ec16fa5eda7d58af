// Giving a benchmark's processes their share of the machine.
#pragma once

#include <cstddef>

namespace tallycast::process {

/// Returns in a child process that leads a new session. The caller's process passes SIGINT and SIGTERM on to it, and
/// ends as it does. Call it before any thread starts.
void continue_in_own_session();

/// With autogroups, Linux gives a whole session the weight of one task, so any kernel thread can keep the nodes on its
/// core waiting. If they outnumber the cores, this asks for the weight of two tasks a core. It does nothing without the
/// privilege, or in a process that does not lead its session. Returns the nice value that the session got, or 0.
long weigh_session(std::size_t nodes, std::size_t cores);

}  // namespace tallycast::process
