// The process that ExaBGP runs, to take the actors' commands from their pipe.
#pragma once

#include <filesystem>

namespace tallycast::act {

/// Passes commands from the named pipe to standard output, and reads ExaBGP's answers on standard input, until that
/// closes. It has the pipe open only while a BGP session is up, which is how actors know, and withdraws its routes when
/// none is. Throws Error if it cannot open the pipe.
void run_exabgp_bridge(const std::filesystem::path& pipe);

}  // namespace tallycast::act
