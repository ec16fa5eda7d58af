// Which of its listed hosts `init` gives each role, region by region.
#pragma once

#include "cli/placement.hpp"

namespace tallycast::cli {

/// From the options' files of hosts and paths. Throws Error, and says what is lacking, if they cannot carry the load.
Placement place_listed_hosts(const InitOptions& options, std::size_t prefixes);

/// A sentence for each region or site whose loss would stop saving or detection everywhere.
std::vector<std::string> weak_places(const Cluster& cluster);

}  // namespace tallycast::cli
