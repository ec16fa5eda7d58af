// tallycast backup
#pragma once

#include <filesystem>
#include <string>

#include "runtime/disk/backup.hpp"

namespace tallycast::cli {

int backup(const std::filesystem::path& cluster_file, const std::filesystem::path& file);

/// Takes each shard from a witness, or else from another running node, and prints from which. Throws Error.
Backup take_backup(const Cluster& cluster);

/// As "2027-01-08T09:30:00Z": the time before which the backup has all that was saved.
std::string time_of(const Backup& backup);

}  // namespace tallycast::cli
