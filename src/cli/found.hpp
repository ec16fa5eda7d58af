// The first start of a cluster that `init` wrote.
#pragma once

#include <filesystem>

namespace tallycast::cli {

/// Waits for the witnesses, and lets them begin on their empty folders. Does nothing once the tickets are used up.
int found(const std::filesystem::path& cluster);

}  // namespace tallycast::cli
