// The commands that check or change a cluster's configuration. Each returns the exit status.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "cli/apply.hpp"
#include "detector/config/node_name.hpp"
#include "detector/prefixes/prefix_table.hpp"

namespace tallycast::cli {

/// Reads every file that a node would, and starts nothing.
int check(const std::filesystem::path& cluster);

/// Has every node read its files again, and revokes the tokens that these lack. In a cluster that has a revision, it
/// first applies any change. The node `excused` need not be running.
int reload(const std::filesystem::path& cluster, std::optional<detector::NodeName> excused = {},
           const ApplyOptions& options = {});

/// Those on the command line, and those in the prefix file `list` if there is one.
detector::PrefixList named_prefixes(const std::vector<std::string>& prefixes, const std::filesystem::path& list);

/// Has a replica record the changes with the witnesses, and waits a little for the running nodes to follow.
int change_prefixes(const std::filesystem::path& cluster, detector::PrefixChange::Kind kind,
                    const detector::PrefixList& prefixes);

}  // namespace tallycast::cli
