// The keys of an [[exporter]] that say how its router measures.
#pragma once

#include <span>

#include "detector/inputs/measuring.hpp"
#include "runtime/config/cluster_file_section.hpp"

namespace tallycast::detector {

/// Takes each key from the first of these tables that has it, and passes over it in the others. The first is the
/// router's own, and the rest hold what it shares. Throws Error for a key that is missing or makes no sense.
Measuring read_measuring(std::span<Section> tables);

}  // namespace tallycast::detector
