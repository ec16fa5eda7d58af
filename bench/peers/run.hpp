// One scenario over one broker.
#pragma once

#include <filesystem>
#include <optional>

#include "bench/judge/report.hpp"
#include "servers.hpp"

namespace tallycast::peers {

/// The figures have the names and meanings of `tallycast bench`'s, with the servers as the switches.
/// A broker that falls behind or drops a replica gets a report with problems. Throws Error if the run cannot be made.
bench::Report run_scenario(const std::filesystem::path& file, std::optional<double> seconds, const Setup& setup);

}  // namespace tallycast::peers
