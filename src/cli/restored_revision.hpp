// Which configuration a restored cluster runs by.
#pragma once

#include "detector/config/settings.hpp"
#include "runtime/disk/backup.hpp"

namespace tallycast::cli {

/// Gives the backup the latest of its own revision, the witnesses' and the command's files, with the nodes where those
/// files have moved them. Returns the cluster that is to be restored. It changes no node. Throws Error.
Cluster settle_revision(const service::Settings& files, Backup& backup);

}  // namespace tallycast::cli
