// The process that ExaBGP runs, which holds the actors' routes under a lease.
#pragma once

#include <filesystem>

namespace tallycast::detector {

/// Takes the actors' commands from the named pipe, gives ExaBGP the changes on standard output, and reads its answers
/// on standard input, until that closes. Throws Error if it cannot open the pipe.
void run_exabgp_bridge(const std::filesystem::path& pipe);

}  // namespace tallycast::detector
