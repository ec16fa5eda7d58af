// Copies of the witnesses' folders that an operator has gathered in one folder.
#pragma once

#include <filesystem>

#include "tallycast/cluster.hpp"

namespace tallycast::cli {

/// The copy has its folder's name, and lies in `gathered`, or in a folder there that is named by its host's address.
std::filesystem::path copy_in(const std::filesystem::path& gathered, const NodeSpec& witness);
/// Throws Error if that would be another witness's copy too.
void require_own_copy(const std::filesystem::path& gathered, const NodeSpec& witness, const Cluster& cluster);

}  // namespace tallycast::cli
