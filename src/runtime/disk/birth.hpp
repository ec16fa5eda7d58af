// The file by which a witness's folder shows that it is a copy. docs/internals/wire.md has its text.
#pragma once

#include <cstdint>
#include <filesystem>

namespace tallycast {

/// It records its own inode and birth time, and those of the last log. No copy of a file keeps them. A witness makes
/// the file anew at each checkpoint and clean stop, so a copy does not fit even if it is written over the folder.
inline constexpr const char* kBirthFile = "birth";

enum class Provenance : std::uint8_t {
  /// Its files are the ones that its witness wrote, or it has none.
  kOwn,
  /// It may be older than what its witness has acknowledged.
  kCopy,
};

/// Changes nothing. A folder from before disk version 9, or whose checkpoint a command installed, has no record and
/// passes for the witness's own.
Provenance provenance_of(const std::filesystem::path& folder);

/// Durably records the files that the folder has now as its own. These two throw Error.
void record_birth(const std::filesystem::path& folder);
/// For a folder that a command has built, and that is yet to be carried to its host. It passes for the witness's own
/// wherever it is opened, until the first checkpoint there.
void leave_unborn(const std::filesystem::path& folder);

/// Without them only inodes are compared, and a copy may happen to get the same.
bool has_birth_times(const std::filesystem::path& folder);

}  // namespace tallycast
