// Making sure that a cluster does not run, before its files or folders are changed.
#pragma once

#include "detector/config/node_name.hpp"
#include "detector/config/settings.hpp"

namespace tallycast::cli {

/// Throws Error, naming a node, if any answers as one of this cluster. Silence proves nothing, so the caller must
/// also hold the locks of the witnesses' own folders.
void refuse_answering_nodes(const detector::Settings& settings);

/// For nodes on other hosts. Throws Error, naming a node, unless its host says that nothing has the node's port.
/// With `assumes_stopped`, only a witness's port that is seen to be open does that.
void require_closed_ports(const detector::Settings& settings, bool assumes_stopped);

/// The first whose HTTP port is seen to be open, as it is even while the node is paused.
std::optional<detector::NodeName> first_listener(const Cluster& cluster, std::span<const detector::NodeName> nodes);
/// Whether its address is this host's, and nothing has its port.
bool is_stopped_here(const NodeSpec& node);

}  // namespace tallycast::cli
