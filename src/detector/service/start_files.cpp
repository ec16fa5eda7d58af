#include "detector/service/start_files.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "runtime/cluster_file.hpp"
#include "runtime/cluster_file_section.hpp"

namespace tallycast::service {

StartFiles::StartFiles(const Settings& settings, NodeName node) {
  Section top = Section::parse(settings.file);
  parts_ = top.canonical();
  for (const char* const apart : {"application", "founded", "input", "key_file", "other_key_file", "replica"}) {
    parts_.erase(apart);
  }
  const std::vector<Section> inputs = top.tables("input");
  for (std::size_t i = 0; node.role == Role::kReplica && i < std::min(inputs.size(), settings.inputs.size()); ++i) {
    if (std::ranges::binary_search(settings.inputs[i].replicas, node.id)) {
      std::map<std::string, std::string> fields = inputs[i].canonical();
      fields.erase("replicas");
      for (const auto& [key, value] : fields) {
        parts_["input"] += fmt::format("{}={}\n", key, value);
      }
    }
  }
  const Cluster& cluster = settings.cluster;
  parts_["the cluster key"] = to_hex(cluster.key) + to_hex(cluster.other_key.value_or(ClusterKey{}));
  // Otherwise the token follows the key.
  if (top.table("service").has("token_file")) {
    parts_["the API token"] = settings.token;
  }
}

std::vector<std::string> StartFiles::differences(const StartFiles& other) const {
  std::vector<std::pair<std::string, std::string>> unequal;
  std::ranges::set_symmetric_difference(parts_, other.parts_, std::back_inserter(unequal));
  std::set<std::string> names;
  for (const auto& [name, text] : unequal) {
    names.insert(name);
  }
  return {names.begin(), names.end()};
}

}  // namespace tallycast::service
