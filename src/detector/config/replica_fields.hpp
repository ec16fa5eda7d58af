// Lists of replicas in the cluster file and the rules file.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "detector/config/node_name.hpp"
#include "runtime/config/cluster_file_section.hpp"

namespace tallycast::detector {

/// Reads a list of ids, or a list of names. Leaves `ids` alone if the key is absent.
inline void read_replicas(Section& section, const std::string& key, const Cluster& cluster,
                          std::vector<std::uint32_t>& ids) {
  if (!section.has(key) || section.canonical().at(key).find('"') == std::string::npos) {
    section.read(key, ids);
    return;
  }
  std::vector<std::string> names;
  section.read(key, names);
  ids.clear();
  for (const std::string& name : names) {
    try {
      ids.push_back(NodeName::find(cluster, Role::kReplica, name).id);
    } catch (const Error& error) {
      section.fail(key, error.what());
    }
  }
}

}  // namespace tallycast::detector
