// The copies of a revision on disk: one in each node's folder, and one beside the files that it was made from.
#pragma once

#include <filesystem>
#include <set>
#include <string>
#include <string_view>

#include "detector/config/settings.hpp"
#include "detector/revisions/follower.hpp"

namespace tallycast::detector {

/// Of another cluster's it takes only the revocations. Throws Error if it cannot be read.
KeptRevision kept_in(const std::filesystem::path& folder, const Cluster& cluster);
/// The content of the file kAppliedName.
std::string stored_form(const KeptRevision& kept, std::string_view cluster_name);

/// The file `cluster.toml.applied`.
struct FolderNote {
  /// The last that was made from the folder's files, or that they were written from.
  Revision revision;
  /// Those that had not confirmed a revocation when the last command ended.
  std::set<std::string> owed;
  /// Releases up to 0.9.2 noted only these two of their revision.
  RevisionId id;
  std::string digest;

  /// One that is missing or damaged is empty.
  static FolderNote read(const Settings& files);
  /// Throws Error.
  void write(const Settings& files) const;
};

/// What the comments of `tokens remove` in these files revoke.
Grants removals_in(const Settings& files);

/// What a host's files add to a node's revision: their revocations, and the note's texts if the files are still those.
Revision revision_beside(const Settings& files);

}  // namespace tallycast::detector
