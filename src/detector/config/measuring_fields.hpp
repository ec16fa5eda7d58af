// The keys of an [[exporter]] that say how its router measures.
#pragma once

#include <span>

#include "detector/inputs/measuring.hpp"
#include "runtime/config/cluster_file_section.hpp"

namespace tallycast::detector {

/// The first of these tables that has the key, or else the first of all. It passes over the key in the others. The
/// first is the router's own, and the rest hold what it shares.
Section& table_with(std::span<Section> tables, std::string_view key);

/// Takes each key from table_with(). Throws Error for a key that is missing or makes no sense.
Measuring read_measuring(std::span<Section> tables);

}  // namespace tallycast::detector
