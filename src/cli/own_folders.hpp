// Finding out, before a witness restarts, that it would refuse its folder.
#pragma once

#include "tallycast/cluster.hpp"

namespace tallycast::cli {

/// Throws Error if a witness's folder on this host does not fit the cluster. It changes nothing, and takes no lock.
void require_own_folders(const Cluster& cluster);

}  // namespace tallycast::cli
