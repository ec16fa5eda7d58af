// Reading the folders of witnesses that do not run. Opening a folder writes to it, so that is done to copies.
#pragma once

#include <filesystem>

#include "runtime/api/recovery.hpp"
#include "runtime/disk/backup.hpp"

namespace tallycast::cli {

/// Copies a witness's files, but not the folders among them. The copy passes for its own if the folder does.
void copy_for_reading(const std::filesystem::path& folder, const std::filesystem::path& place);

/// From gathered copies or archives. Nothing in them says when they were made. These three throw Error.
Backup read_copies(const std::filesystem::path& from, Cluster cluster);
/// These two are for witnesses that are stopped on this host.
Cut read_stopped_shard(Cluster cluster, std::uint8_t shard);
WitnessStanding judge_stopped_witness(Cluster cluster, std::uint16_t witness);

}  // namespace tallycast::cli
