// An operator's folder, and the revision that it goes with.
#pragma once

#include <filesystem>
#include <span>

#include "detector/config/settings.hpp"

namespace tallycast::cli {

/// Whether applying these files would undo nothing of that revision which their editor has not seen.
bool is_based_on(const detector::Settings& files, const detector::Revision& revision);

/// The parts of the revision that these files make after `present` and the folder's own. It revokes what `tokens
/// remove` has noted in them.
detector::Revision::Parts revision_from(const detector::Settings& files, const detector::Revision& present);

/// All that are stored in these data folders, merged.
detector::Revision stored_revision(const Cluster& cluster, std::span<const std::filesystem::path> folders);

/// For a command that makes new files from these, in a stopped cluster. Unless they are based on the revision, they get
/// its texts, with their own keys, paths and captures, and the old ones are kept. Returns whether they have changed.
bool bring_up_to_date(const std::filesystem::path& cluster_file, const detector::Revision& revision);

}  // namespace tallycast::cli
