// Making sure that a cluster does not run, before its files or folders are changed.
#pragma once

#include "detector/config/settings.hpp"

namespace tallycast::cli {

/// Throws Error, naming a node, if any answers as one of this cluster. Silence proves nothing, so the caller must
/// also hold the locks of the witnesses' own folders.
void refuse_answering_nodes(const service::Settings& settings);

/// For nodes on other hosts. Throws Error, naming a node, unless its host says that nothing has the node's port.
void require_closed_ports(const service::Settings& settings);

}  // namespace tallycast::cli
