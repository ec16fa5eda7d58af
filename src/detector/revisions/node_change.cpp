#include "detector/revisions/node_change.hpp"

#include <algorithm>
#include <tuple>

#include "detector/config/distance.hpp"
#include "detector/config/roster.hpp"
#include "runtime/config/cluster_file.hpp"

namespace tallycast::detector {
namespace {

std::vector<std::string> captures_of(NodeName node, const Settings& settings) {
  std::vector<std::string> texts;
  for (const InputSpec& input : settings.inputs) {
    if (node.role == Role::kReplica && !input.pcap.empty() && std::ranges::count(input.replicas, node.id) != 0) {
      texts.push_back(input.text);
    }
  }
  return texts;
}

/// Field by field, so that what waits for a restart holds nothing else back.
void take_replicas(Cluster& running, const std::vector<NodeSpec>& wanted) {
  for (std::size_t id = 0; id < wanted.size(); ++id) {
    // It learns of a new region only at a restart, and so of a replica there and of those that follow it.
    if (id == running.replicas.size() && !has_region(running, wanted[id].region)) {
      break;
    }
    if (id == running.replicas.size()) {
      NodeSpec& added = running.replicas.emplace_back(wanted[id]);
      added.leaf = added.leaf < running.leaves.size() ? added.leaf : std::nullopt;
      added.takes = running.aggregators.empty() ? Takes::kUpdates : added.takes;
    }
    running.replicas[id].name = wanted[id].name;
    running.replicas[id].retired = wanted[id].retired;
  }
}

}  // namespace

NodeChange NodeChange::of(NodeName node, const Settings& started, Cluster running, const Settings& next) {
  std::vector<std::string> left;
  const auto compare = [&left](std::string_view name, const auto& one, const auto& other) {
    if (one != other) {
      left.emplace_back(name);
    }
  };
  const Cluster& wanted = next.cluster;
  take_replicas(running, wanted.replicas);
  for (const Role role : kAllRoles) {
    std::vector<NodeSpec>& nodes = nodes_of(running, role);
    std::vector<NodeSpec> meant = wanted.nodes(role);
    for (std::size_t id = 0; id < std::min(nodes.size(), meant.size()); ++id) {
      if (role != node.role || id != node.id) {
        nodes[id].address = meant[id].address;
        nodes[id].http = meant[id].http;
        // Where another node keeps its files is nothing to this one.
        meant[id].data_dir = nodes[id].data_dir;
      }
    }
    compare(name_of(role), nodes, meant);
  }
  running.validate();
  const ClusterDigests before = ClusterDigests::of(running);
  const ClusterDigests after = ClusterDigests::of(wanted);
  compare("paths", running.paths, wanted.paths);
  compare("name", running.name, wanted.name);
  compare("variables or shards", before.variables, after.variables);
  compare("tuning", before.settings.at("tuning"), after.settings.at("tuning"));
  compare("the cluster key", before.settings.at("keys"), after.settings.at("keys"));
  compare("service", std::tie(started.prefix_file, started.changes_file, started.rules_file),
          std::tie(next.prefix_file, next.changes_file, next.rules_file));
  compare("captures", captures_of(node, started), captures_of(node, next));
  return {std::move(running), std::move(left)};
}

}  // namespace tallycast::detector
