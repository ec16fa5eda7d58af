// The HTTP calls by which commands change the prefixes, and nodes pass them on.
#pragma once

#include <span>
#include <string>

#include "detector/service/http_client.hpp"
#include "detector/service/prefix_map.hpp"
#include "detector/service/roster.hpp"

namespace tallycast::service {

/// Whoever can retire prefixes can hide any flood, so this call needs the cluster key, and not just the token.
inline constexpr const char* kPrefixesPath = "/v1/peer/prefixes";

/// The calls that give a node's prefix changes to others. The map and the node must outlive the routes.
void add_prefix_routes(Routes& routes, const PrefixMap& map, const Node& node);
/// For kPrefixesPath, at a replica.
Route prefix_change_route(PrefixMap& map, PrefixMap::Check check);

/// The replicas and aggregators, which follow the prefix changes.
std::vector<NodeName> followers_of(const Cluster& cluster);

/// The cache for a node to start from: its own, or with an empty folder, that of a node that is running.
std::string starting_prefixes(const Cluster& cluster, NodeName self);
/// The newest cache among the nodes' folders on this host. Empty if there is none.
std::string local_prefixes(const Cluster& cluster);
/// For commands: the prefixes as a running node has them, or else as the files on this host do.
PrefixMap::Table known_prefixes(const Settings& settings);

/// An aggregator meters all keys, and reaches only its own shard's witnesses. It reads another shard's prefix changes
/// through a node that reaches those. No swap is ever answered.
class RelayedRegister final : public ControlRegister {
 public:
  /// `roster` must outlive it.
  RelayedRegister(const Roster& roster, std::uint8_t shard) : roster_(&roster), shard_(shard) {}

  std::optional<Cell> read(std::string_view name, const Cell& cached, Duration limit) override;
  Swap swap(std::string_view /*name*/, const Cell& /*expected*/, std::string /*value*/, Duration /*limit*/) override {
    return {};
  }

 private:
  const Roster* roster_;
  std::uint8_t shard_;
  /// Each failure moves on to the next node.
  std::atomic<std::size_t> failures_ = 0;
};

}  // namespace tallycast::service
