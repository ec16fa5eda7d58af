// Which configuration a restored cluster runs by.
#pragma once

#include "detector/config/settings.hpp"
#include "runtime/disk/backup.hpp"

namespace tallycast::cli {

struct Settlement {
  Cluster cluster;
  /// Null unless the restore needs a revision of its own.
  std::shared_ptr<const service::Revision> made;

  /// Has the command's files follow that, as `apply` would.
  void note_in(const service::Settings& files) const;
};

/// Gives the backup the latest of its own revision, the witnesses' and the command's files, with the nodes where those
/// files have moved them. It changes no node. Throws Error.
Settlement settle_revision(const service::Settings& files, Backup& backup);

}  // namespace tallycast::cli
