// The HTTP calls by which commands change the prefixes, and nodes pass them on.
#pragma once

#include <span>
#include <string>

#include "detector/config/roster.hpp"
#include "detector/http/http_client.hpp"
#include "detector/prefix_map/prefix_map.hpp"

namespace tallycast::detector {

/// Whoever can retire prefixes can hide any flood, so this call needs the cluster key, and not just the token.
inline constexpr const char* kPrefixesPath = "/v1/peer/prefixes";

/// The calls that give a node's prefix changes to others. The map must outlive the routes.
void add_prefix_routes(HttpRoutes& routes, const PrefixMap& map);
/// A version as calls carry it, and the inverse.
std::string text_of_version(const PrefixMap::Version& version);
PrefixMap::Version version_in(std::string_view text);
/// For kPrefixesPath, at a replica. Unless the query's `base` is the present version, it answers 409 with that.
HttpRoute prefix_change_route(PrefixMap& map, PrefixMap::Check check);

/// The bytes for which a string of Base64 stands. Empty for any other value.
std::string unescaped(const Json& text);

/// The replicas and aggregators, which follow the prefix changes.
std::vector<NodeName> followers_of(const Cluster& cluster);
/// Returns those that still lack some of so many changes of prefixes when the time is up.
std::vector<NodeName> await_followers(const Settings& settings, std::vector<NodeName> behind, std::size_t changes);

/// The cache of a running node that has at least so many changes, or an empty text.
std::string lent_prefixes(const Cluster& cluster, NodeName self, std::size_t least_changes);

/// The cache for a node to start from: its own, and what a running node has beyond that.
std::string starting_prefixes(const Cluster& cluster, NodeName self);
/// The newest cache among the nodes' folders on this host. Empty if there is none.
std::string local_prefixes(const Cluster& cluster);
/// For commands: the prefixes as a running node has them, or else as the files on this host do.
PrefixMap::Table known_prefixes(const Settings& settings);

}  // namespace tallycast::detector
