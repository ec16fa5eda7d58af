// What a running cluster goes by. A host's own files may lack nodes, or have them where they no longer are.
#pragma once

#include <cstdint>
#include <set>
#include <string>

#include "detector/config/settings.hpp"

namespace tallycast::cli {

/// A replica in the region that answers this host first. If there are no regions, or none answers, it is one that the
/// cluster lacks.
detector::NodeName nearest_replica(const Cluster& cluster);
/// Those in which a replica answers this host promptly.
std::set<std::string> reachable_regions(const Cluster& cluster);

/// Which nodes are asked for their revision. If none of the few answers promptly, all are asked.
enum class Lenders : std::uint8_t { kFew, kAll };

/// What a node with these files would run by, with the files' own token. If no node has a revision that fits them, it
/// is the files.
detector::Settings running_settings(const detector::Settings& files, Lenders lenders = Lenders::kFew);

}  // namespace tallycast::cli
