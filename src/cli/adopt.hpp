// `tallycast adopt`: the operator's word that copied folders are the witnesses' latest.
#pragma once

#include <filesystem>

#include "cli/named_shards.hpp"

namespace tallycast::cli {

/// Has each running witness whose folder is a copy take it for its own, and start again. With no shards named, all do.
int adopt(const std::filesystem::path& cluster_file, const NamedShards& shards);

}  // namespace tallycast::cli
