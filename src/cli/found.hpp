// The commands that begin a history without a backup.
#pragma once

#include <filesystem>

namespace tallycast::cli {

/// Waits for the witnesses, has them write a new identity, and then adds that to the cluster file. It can be repeated,
/// and never begins a cluster again.
int found(const std::filesystem::path& cluster);

int accept_loss(const std::filesystem::path& cluster);

}  // namespace tallycast::cli
