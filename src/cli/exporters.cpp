#include "cli/exporters.hpp"

#include <vector>

#include "cli/text_output.hpp"
#include "detector/config/node_name.hpp"

namespace tallycast::cli {

using detector::Json;
using detector::NodeName;

std::string render_exporters(const Json& nodes, const Cluster& cluster) {
  const auto replica = [&](const Json& id) {
    return id.is_null() ? "unknown" : NodeName{Role::kReplica, id}.in_full(cluster);
  };
  std::vector<std::vector<std::string>> rows{{"EXPORTER", "FROM", "HEARD BY", "OWNER"}};
  for (const Json& node : nodes) {
    for (const Json& exporter : node.value("exporters", Json::array())) {
      const bool is_declared = !exporter.value("name", Json()).is_null();
      rows.push_back({exporter.at(is_declared ? "name" : "agent"), exporter.at("from"), replica(node.at("id")),
                      is_declared ? replica(exporter.at("owner")) : "not declared"});
    }
  }
  return rows.size() == 1 ? "" : table("<<<<", rows) + "\n";
}

}  // namespace tallycast::cli
