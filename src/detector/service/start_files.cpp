#include "detector/service/start_files.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "detector/service/roster.hpp"
#include "runtime/cluster_file.hpp"
#include "runtime/cluster_file_section.hpp"

namespace tallycast::service {
namespace {

std::vector<std::string> digests_of_inputs(Section& top, const Settings& settings) {
  std::vector<std::string> texts(settings.cluster.replicas.size());
  const std::vector<Section> inputs = top.tables("input");
  for (std::size_t i = 0; i < std::min(inputs.size(), settings.inputs.size()); ++i) {
    std::map<std::string, std::string> fields = inputs[i].canonical();
    fields.erase("replicas");
    for (const std::uint32_t id : settings.inputs[i].replicas) {
      for (const auto& [key, value] : fields) {
        texts[id] += fmt::format("{}={}\n", key, value);
      }
    }
  }
  std::ranges::transform(texts, texts.begin(), short_digest);
  return texts;
}

}  // namespace

std::vector<std::string> input_digests(const Settings& settings) {
  Section top = Section::parse(settings.file);
  return digests_of_inputs(top, settings);
}

StartFiles::StartFiles(const Settings& settings, NodeName node) {
  Section top = Section::parse(settings.file);
  parts_ = top.canonical();
  for (const char* const apart :
       {"application", "founded", "identity", "input", "key_file", "limit", "other_key_file", "replica", "version"}) {
    parts_.erase(apart);
  }
  if (node.role == Role::kReplica && node.id < settings.cluster.replicas.size()) {
    parts_["input"] = digests_of_inputs(top, settings)[node.id];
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
