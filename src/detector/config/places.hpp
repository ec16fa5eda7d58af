// Where nodes listen, and moving them in the text of a cluster file.
#pragma once

#include <map>
#include <string>

#include "detector/config/node_name.hpp"

namespace tallycast::detector {

struct NodePlace {
  std::string address;
  std::string http;

  static NodePlace of(const NodeSpec& node) { return {node.address, node.http}; }
  friend bool operator==(const NodePlace&, const NodePlace&) = default;
};

using NodePlaces = std::map<NodeName, NodePlace>;

/// The text loses its comments if this changes it. Throws Error if it is not TOML.
std::string with_places(std::string cluster_text, const NodePlaces& places);

}  // namespace tallycast::detector
