#include "detector/api/variables_api.hpp"

#include <algorithm>

#include "detector/api/apply_api.hpp"
#include "detector/api/counts_request.hpp"
#include "detector/config/json.hpp"
#include "detector/http/http_client.hpp"
#include "detector/prefixes/change_file.hpp"
#include "detector/prefixes/text.hpp"
#include "migrations/bans/old_orders.hpp"
#include "protocol/wire/growth.hpp"
#include "protocol/wire/layout.hpp"
#include "runtime/api/catalog.hpp"
#include "runtime/api/control_register.hpp"

namespace tallycast::detector {
namespace {

constexpr const char* kRoomPath = "/v1/peer/variables/room";
constexpr const char* kFollowPath = "/v1/peer/variables/follow";
/// A node that is down has no say.
constexpr Duration kPeerLimit = std::chrono::seconds(1);

Duration limit_for(const Node& node) { return kVariablesLimit + register_of(node, 0).travel(); }

void refresh(Node& node) {
  if (!node.refresh_variables(limit_for(node))) {
    throw HttpError(http_status::kUnavailable, "two witnesses must answer to say which variables there are");
  }
}

HttpResponse list_of(const Node& node) {
  Json list = Json::array();
  for (const auto& [name, keys, topics, schema] : node.variables()) {
    list.push_back({{"name", name}, {"keys", keys}, {"topics", topics}, {"schema", schema}});
  }
  return HttpResponse::json({{"variables", std::move(list)}});
}

std::vector<NodeName> callable(const Cluster& cluster, std::initializer_list<Role> roles) {
  std::vector<NodeName> nodes = names_of(cluster);
  std::erase_if(
      nodes, [&](NodeName node) { return std::ranges::count(roles, node.role) == 0 || node.in(cluster).http.empty(); });
  return nodes;
}

/// Throws Error if a node objects to these variables.
void require_room(const Cluster& cluster, bool detects, const std::vector<VariableSpec>& variables) {
  // Only the replicas know of keys that prefixes have added while the list was out of reach. A shard's log of
  // changes has no room for so many.
  constexpr std::uint32_t kMostUnlistedKeys = 1U << 23U;
  std::uint64_t most_keys = 0;
  for (const VariableSpec& one : variables) {
    most_keys += one.name == kTrafficVariable ? room_for(one.keys + kMostUnlistedKeys) : one.keys;
  }
  const bool needs_replicas = detects && most_keys > kMaxKeys;
  const std::vector<NodeName> nodes = callable(cluster, {Role::kWitness, Role::kReplica});
  const auto answers =
      Client(cluster).ask_all(nodes, {kRoomPath, {}, Method::kPost, catalog_of(variables), kPeerLimit});
  for (std::size_t i = 0; i < nodes.size(); ++i) {
    if (answers[i].status == http_status::kConflict) {
      throw Error(answers[i].error());
    }
    if (needs_replicas && nodes[i].role == Role::kReplica && !answers[i].body.value("ready", false)) {
      throw Error(
          fmt::format("so near the limit of {} keys, every replica must say how many its prefixes have, and {} "
                      "is not ready",
                      kMaxKeys, nodes[i].to_string()));
    }
  }
}

/// Nothing if the node has it already.
std::optional<std::vector<VariableSpec>> list_with(const Node& node, const VariableSpec& variable) {
  std::vector<VariableSpec> all = followed_variables(node);
  const auto old = std::ranges::find(all, variable.name, &VariableSpec::name);
  if (old == all.end()) {
    all.push_back(variable);
  } else if (std::exchange(old->keys, variable.keys) >= variable.keys) {
    return std::nullopt;
  }
  validate_variables(all);
  return all;
}

HttpResponse declare(Node& node, const Cluster& cluster, bool detects, const VariableSpec& variable) try {
  if (detects) {
    refuse_detectors_variable(variable.name);
  }
  const bool is_current = follow_variables(node, kVariablesLimit);
  const auto grown = is_current ? list_with(node, variable) : std::nullopt;
  if (grown) {
    require_room(cluster, detects, *grown);
  }
  if (!is_current || !node.declare(variable, limit_for(node))) {
    return HttpResponse::error(http_status::kTimedOut, "two witnesses did not answer; it is safe to ask again");
  }
  // Until a replica has read the change, nothing would show that two disks have lost it.
  if (grown) {
    std::ignore =
        Client(cluster).ask_all(callable(cluster, {Role::kReplica}), {kFollowPath, {}, Method::kPost, "", kPeerLimit});
  }
  return list_of(node);
} catch (const Error& error) {
  return HttpResponse::error(http_status::kConflict, error.what());
}

}  // namespace

void add_variable_routes(HttpRoutes& routes, const Settings& settings, const Roster& roster, NodeName self,
                         Node& node) {
  routes[kRoomPath] = refusing_errors([&node](const Request& request) {
    // The list lacks the keys that prefixes have added while its shard was down.
    std::vector<VariableSpec> all = variables_in(request.body);
    const std::vector<VariableSpec> own = node.variables();
    for (std::size_t index = 0; index < std::min(all.size(), own.size()); ++index) {
      all[index].keys = std::max(all[index].keys, own[index].name == all[index].name ? own[index].keys : 0);
    }
    validate_variables(all);
    require_room_here(node, all);
    return HttpResponse::json({{"ready", node.status().ready}});
  });
  if (self.role != Role::kReplica && (self.role != Role::kWitness || self.id >= kWitnesses)) {
    return;
  }
  routes[kFollowPath] = refusing_errors(
      [&node](const Request&) { return HttpResponse::json({{"followed", follow_variables(node, kPeerLimit)}}); });
  routes[kVariablesPath].handle = [&node](const Request& request) {
    request.allow_only({});
    refresh(node);
    return list_of(node);
  };
  routes[kDeclarePath] = {Method::kPost, [&node, &roster, detects = settings.detects()](const Request& request) {
                            return declare(node, roster.get()->cluster, detects, parse_declaration(request));
                          }};
}

void refuse_detectors_variable(std::string_view name) {
  if (name == kTrafficVariable || name == kClaimsVariable || name == kOldVariable) {
    throw Error(
        fmt::format("{:?} is the detector's, which names its keys by prefix, and grows as those are added", name));
  }
}

Variable variable_with(Replica& replica, std::string_view name, std::span<const Key> keys) {
  const auto size = [&] {
    const std::vector<VariableSpec> known = replica.variables();
    const auto found = std::ranges::find(known, name, &VariableSpec::name);
    return found == known.end() ? 0 : found->keys;
  };
  const std::uint32_t highest = keys.empty() ? 0 : raw(std::ranges::max(keys));
  if (highest < size()) {
    return replica.variable(name);
  }
  take_followed_variables(replica);
  if (highest >= size()) {
    refresh(replica);
  }
  if (highest >= size()) {
    throw HttpError(http_status::kNotFound,
                    size() == 0 ? fmt::format("there is no variable {}", quote(name))
                                : fmt::format("key {} is out of range: the variable has {} keys", highest, size()));
  }
  return replica.variable(name);
}

}  // namespace tallycast::detector
