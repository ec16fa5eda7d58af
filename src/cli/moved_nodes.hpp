// Which revision a restored cluster runs by, and where its nodes are.
#pragma once

#include "detector/config/settings.hpp"
#include "runtime/disk/backup.hpp"

namespace tallycast::cli {

struct Settlement {
  Cluster cluster;
  detector::Revision revision;
};

/// Merges the running nodes' revisions and the folder's into the backup's. If the files have moved nodes, the backup
/// gets a further revision with those addresses, and nothing else of the files. It changes no node. Throws Error.
Settlement settle_revision(const detector::Settings& files, Backup& backup);

/// Notes that revision beside the files, unless they are too old to be applied after it.
void note_settlement(const detector::Settings& files, const Settlement& settled);

}  // namespace tallycast::cli
