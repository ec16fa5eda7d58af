#include "detector/config/roster.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "detector/prefixes/text.hpp"
#include "runtime/config/cluster_file.hpp"

namespace tallycast::detector {

std::string short_digest(std::string_view text) {
  constexpr std::size_t kDigits = 12;
  return sha256_hex({std::as_bytes(std::span(text))}).substr(0, kDigits);
}

ClusterDigests ClusterDigests::of(const Cluster& cluster) {
  std::string variables = fmt::format("{} shards\n", cluster.shards);
  if (cluster.tuning.counters_start != 0) {
    variables += fmt::format("counters from {}\n", cluster.tuning.counters_start);
  }
  for (const VariableSpec& variable : cluster.variables) {
    variables += fmt::format("{:?} {} {} {:?}\n", variable.name, variable.keys, variable.topics, variable.schema);
  }
  std::string nodes;
  std::string addresses;
  std::string places;
  for (const PathSpec& path : cluster.paths) {
    places += fmt::format("{} {}\n", fmt::join(path.between, " "), path.round_trip.count());
  }
  for (const Role role : kAllRoles) {
    for (const NodeSpec& node : cluster.nodes(role)) {
      nodes += fmt::format("{} {} {}\n", name_of(role), node.name, node.retired);
      addresses += fmt::format("{} {} {} {}\n", node.address, raw(node.takes), node.serves_peers,
                               node.leaf ? *node.leaf + 1 : 0);
      places += fmt::format("{} {}\n", node.region, node.site);
    }
  }
  const std::string keys = to_hex(cluster.key) + to_hex(cluster.other_key.value_or(ClusterKey{}));
  return {short_digest(variables),
          short_digest(nodes),
          {{"addresses", short_digest(addresses)},
           {"regions", short_digest(places)},
           {"tuning", short_digest(cluster_text({.tuning = cluster.tuning}, {}))},
           {"keys", short_digest(keys)}}};
}

std::shared_ptr<const Roster::State> Roster::get() const {
  const std::scoped_lock lock(mutex_);
  return state_;
}

void Roster::set(Cluster cluster) {
  State next{.digests = ClusterDigests::of(cluster)};
  next.names = Names::of(cluster);
  next.cluster = std::move(cluster);
  const std::scoped_lock lock(mutex_);
  state_ = std::make_shared<const State>(std::move(next));
}

}  // namespace tallycast::detector
