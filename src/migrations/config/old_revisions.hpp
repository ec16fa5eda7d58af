// Revisions and records of tokens as releases up to 0.9.2 stored them.
#pragma once

#include <filesystem>

#include "detector/config/json.hpp"
#include "detector/config/revision.hpp"

namespace tallycast::detector {

/// Of the record in a node's folder.
inline constexpr const char* kOldTokensName = "tokens";

/// Completes one of format 1 or 2, whose JSON is `rest`. Its texts lose the line that named the revision, and gain the
/// addresses that a restore kept beside them.
void migrate_revision(Revision::Parts& parts, const Json& rest);

struct OldTokens {
  Grants known;
  Grants revoked;

  /// Empty if the folder has no sound record.
  static OldTokens read(const std::filesystem::path& folder);
};

}  // namespace tallycast::detector
