#include "detector/service/other_changes.hpp"

#include <algorithm>
#include <iterator>

#include "detector/service/http_client.hpp"

namespace tallycast::service {
namespace {

constexpr auto kPatience = std::chrono::milliseconds(500);

}  // namespace

bool some_node_has_other_changes(const Cluster& cluster, std::uint16_t self, const ingest::PrefixTable& table) {
  std::vector<NodeName> nodes = names_of(cluster, Role::kAggregator);
  std::ranges::copy_if(names_of(cluster, Role::kReplica), std::back_inserter(nodes),
                       [self](NodeName node) { return node.id != self; });
  const auto differs = [digest = table.changes_digest()](const Answer& answer) {
    return answer.body.value("prefix_changes", std::size_t{0}) > 0 && answer.body.value("prefix_digest", "") != digest;
  };
  return std::ranges::any_of(Client(cluster).ask_all(nodes, {.path = "/v1/status", .timeout = kPatience}), differs);
}

}  // namespace tallycast::service
