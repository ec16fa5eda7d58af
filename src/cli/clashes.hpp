// Ports and folders that a cluster file gives out twice, so that whichever node starts second would exit.
#pragma once

#include "detector/config/settings.hpp"

namespace tallycast::cli {

/// Throws Error, naming both users. Nodes do not ask this, since one that starts alone does no harm.
void refuse_clashes(const detector::Settings& settings);

}  // namespace tallycast::cli
