// tallycast backup
#pragma once

#include <filesystem>
#include <string>

#include "runtime/disk/backup.hpp"

namespace tallycast::cli {

int backup(const std::filesystem::path& cluster_file, const std::filesystem::path& file);

/// A cut of each history that the shard's witnesses hold, or else the replicas, and prints from which node it is.
/// Empty if no node that can be reached has the totals. Throws Error if one may have them, and they cannot be taken.
std::vector<Cut> take_every_history(const Cluster& cluster, std::uint8_t shard);

/// As "2027-01-08T09:30:00Z": the time before which the backup has all that was saved.
std::string time_of(const Backup& backup);

}  // namespace tallycast::cli
