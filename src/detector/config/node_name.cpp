#include "detector/config/node_name.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "detector/prefixes/text.hpp"
#include "runtime/config/cluster_file.hpp"

namespace tallycast::detector {
namespace {

[[noreturn]] void no_such_node(const Cluster& cluster, Role role, std::string_view text) {
  throw Error(fmt::format("there is no {} {}: the cluster file has {} of that role, numbered from 0", name_of(role),
                          text, cluster.nodes(role).size()));
}

}  // namespace

NodeName NodeName::find(const Cluster& cluster, Role role, std::string_view text) {
  const std::vector<NodeSpec>& nodes = cluster.nodes(role);
  const std::optional<unsigned> number = parse_number(text);
  // A retired replica's name may be in use again.
  const auto named = std::ranges::max_element(
      nodes, {}, [&](const NodeSpec& node) { return std::pair(node.name == text, !node.retired); });
  if (number ? *number >= nodes.size() : text.empty() || named == nodes.end() || named->name != text) {
    no_such_node(cluster, role, number ? std::string(text) : quote(text));
  }
  return {role, static_cast<std::uint16_t>(number.value_or(named - nodes.begin()))};
}

std::string NodeName::to_string() const { return fmt::format("{} {}", name_of(role), id); }

std::optional<std::size_t> NodeName::shard_in(const Cluster& cluster) const {
  return cluster.shards > 1 && is_sharded(role) ? std::optional(id / (cluster.nodes(role).size() / cluster.shards))
                                                : std::nullopt;
}

std::string NodeName::in_full(const Cluster& cluster) const {
  if (const std::optional<std::size_t> shard = shard_in(cluster)) {
    return fmt::format("{} (shard {})", to_string(), *shard);
  }
  const bool has_name = id < cluster.nodes(role).size() && !in(cluster).name.empty();
  return has_name ? fmt::format("{} ({})", to_string(), in(cluster).name) : to_string();
}

const NodeSpec& NodeName::in(const Cluster& cluster) const {
  if (id >= cluster.nodes(role).size()) {
    no_such_node(cluster, role, std::to_string(id));
  }
  return cluster.nodes(role)[id];
}

std::vector<NodeName> names_of(const Cluster& cluster, Role role) {
  std::vector<NodeName> names;
  for (std::size_t id = 0; id < cluster.nodes(role).size(); ++id) {
    if (!cluster.nodes(role)[id].retired) {
      names.push_back({role, static_cast<std::uint16_t>(id)});
    }
  }
  return names;
}

std::vector<NodeName> names_of(const Cluster& cluster) {
  std::vector<NodeName> names;
  for (const Role role : kAllRoles) {
    std::ranges::copy(names_of(cluster, role), std::back_inserter(names));
  }
  return names;
}

std::string list(std::span<const NodeName> nodes, const Cluster& cluster) {
  constexpr std::size_t kNamed = 4;
  std::vector<std::string> names;
  for (const NodeName node : nodes.first(std::min(kNamed, nodes.size()))) {
    names.push_back(node.in_full(cluster));
  }
  const std::string rest = nodes.size() > kNamed ? fmt::format(" and {} more", nodes.size() - kNamed) : "";
  return fmt::format("{}{}", fmt::join(names, ", "), rest);
}

}  // namespace tallycast::detector
