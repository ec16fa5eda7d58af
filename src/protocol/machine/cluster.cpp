#include "tallycast/cluster.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <unistd.h>

#include <algorithm>
#include <cmath>
#include <set>
#include <span>

#include "protocol/machine/places.hpp"
#include "protocol/wire/frame.hpp"
#include "protocol/wire/layout.hpp"
#include "protocol/wire/messages.hpp"

namespace tallycast {
namespace {

using namespace std::chrono_literals;

void require_range(std::string_view what, std::uint64_t value, std::uint64_t least, std::uint64_t most) {
  if (value < least || value > most) {
    throw Error(fmt::format("{} must be from {} to {}, not {}", what, least, most, value));
  }
}

void require_range(std::string_view what, Duration value, Duration least, Duration most) {
  if (value < least || value > most) {
    const auto ms = [](Duration duration) { return std::chrono::duration<double, std::milli>(duration).count(); };
    throw Error(fmt::format("{} must be from {} to {} ms, not {}", what, ms(least), ms(most), ms(value)));
  }
}

void validate_name(std::string_view text) {
  constexpr std::size_t kLongest = 63;
  const auto is_letter = [](char c) { return (c >= 'a' && c <= 'z') || (c >= 'A' && c <= 'Z'); };
  const auto fits = [&](char c) { return is_letter(c) || (c >= '0' && c <= '9') || c == '.' || c == '_' || c == '-'; };
  if (!text.empty() && (text.size() > kLongest || !is_letter(text.front()) || !std::ranges::all_of(text, fits))) {
    throw Error(fmt::format(
        "the name {:?} must start with a letter, and have up to 63 letters, digits, '.', '_' and '-'", text));
  }
}

void validate_reach(const std::set<std::string>& addresses) {
  const auto is_loopback = [](const std::string& address) { return address.starts_with("127."); };
  const auto near = std::ranges::find_if(addresses, is_loopback);
  // What is no address at all gets an error of its own.
  const auto is_remote = [&](const std::string& address) {
    return !is_loopback(address) && address.find_first_not_of("0123456789.:") == std::string::npos;
  };
  if (const auto far = std::ranges::find_if(addresses, is_remote); near != addresses.end() && far != addresses.end()) {
    throw Error(fmt::format("{} is a loopback address, which the node at {} cannot reach; give its host's own address",
                            *near, *far));
  }
}

void validate_roster(const Cluster& cluster) {
  std::set<std::string_view> names;
  for (const Role role : kAllRoles) {
    for (const NodeSpec& node : cluster.nodes(role)) {
      if (role != Role::kReplica && (node.retired || !node.name.empty())) {
        throw Error(fmt::format("the {} at {} has a name or is retired, which is for replicas only", name_of(role),
                                node.address));
      }
      validate_name(node.name);
      if (!node.name.empty() && !node.retired && !names.insert(node.name).second) {
        throw Error(fmt::format("two replicas have the name {}", node.name));
      }
    }
  }
  if (std::ranges::all_of(cluster.replicas, &NodeSpec::retired)) {
    throw Error("a cluster needs a replica that is not retired");
  }
}

void validate_places(const Cluster& cluster) {
  for (const PathSpec& path : cluster.paths) {
    require_range("a path's round trip", path.round_trip, 0ms, 20s);
  }
  for (const Role role : kAllRoles) {
    for (const NodeSpec& node : cluster.nodes(role)) {
      validate_name(node.region);
      validate_name(node.site);
      if (node.leaf && cluster.leaves.at(*node.leaf).region != node.region) {
        throw Error(fmt::format("the {} at {} names leaf {}, which is in another region", name_of(role), node.address,
                                *node.leaf));
      }
    }
  }
  const Places checked(cluster);
}

void validate_tuning(const Tuning& tuning) {
  constexpr std::uint64_t kMostMemory = std::uint64_t{1} << 34U;
  require_range("the tick", tuning.tick, 1ms, 100ms);
  require_range("the freshness bound", tuning.freshness_bound, 1ms, 10s);
  require_range("the switch's batch", tuning.switch_batch, 0ms, 5ms);
  require_range("the registers", tuning.registers, kMinRegisters, kMaxRegisters);
  require_range("the switch's threads", tuning.switch_threads, 0, 64);
  require_range("datagram_bytes", tuning.datagram_bytes, kMinDatagramBytes, kMaxDatagram);
  require_range("the trunk's bytes", tuning.trunk_bytes, kMaxDatagram, 65'000);
  require_range("a replica's retained bytes", tuning.replica_retain_bytes, kMinRetainBytes, kMostMemory);
  require_range("a witness's retained bytes", tuning.witness_retain_bytes, kMinRetainBytes, kMostMemory);
  require_range("a witness's log bytes", tuning.witness_log_bytes, 4096, kMostMemory);
  require_range("the start of the counters", tuning.counters_start, 0, std::uint64_t{1} << 47U);
  if (std::isnan(tuning.max_silent_share) || tuning.max_silent_share < 0 || tuning.max_silent_share > 1) {
    throw Error("the share of silent publishers must be from 0 to 1");
  }
}

void validate_shards(const Cluster& cluster) {
  require_range("the number of shards", cluster.shards, 1, kMaxShards);
  const std::size_t listed = cluster.only_shard ? 1 : cluster.shards;
  if (cluster.witnesses.size() != kWitnesses * listed) {
    throw Error(fmt::format("the number of witnesses must be {}, which is {} for each shard, not {}",
                            kWitnesses * listed, kWitnesses, cluster.witnesses.size()));
  }
  require_range("the number of aggregators", cluster.aggregators.size(), 0, kMaxAggregators);
  require_range("the registers, which the shards share,", cluster.tuning.registers, kMinRegisters * listed,
                kMaxRegisters);
  if (std::ranges::max(cluster.variables, {}, &VariableSpec::topics).topics < cluster.shards) {
    throw Error(fmt::format("{0} shards need a variable with at least {0} topics", cluster.shards));
  }
}

}  // namespace

void validate_variables(const std::vector<VariableSpec>& variables) {
  require_range("the number of variables", variables.size(), 1, kMaxVariables);
  std::set<std::string> names;
  std::uint64_t keys = 0;
  for (const VariableSpec& variable : variables) {
    if (variable.name.empty() || !names.insert(variable.name).second) {
      throw Error(fmt::format("the variable name \"{}\" is empty or used twice", variable.name));
    }
    require_range("the keys of " + variable.name, variable.keys, 1, kMaxKeys);
    require_range("the topics of " + variable.name, variable.topics, 1, variable.keys);
    keys += variable.keys;
  }
  require_range("the keys of all variables together", keys, 1, kMaxKeys);
}

const std::vector<NodeSpec>& Cluster::nodes(Role role) const& {
  const std::array lists{&switches, &leaves, &witnesses, &replicas, &aggregators};
  return *lists.at(raw(role));
}

Topic Cluster::topic_of(std::string_view variable, Key of_key) const {
  const Layout layout(variables);
  const std::uint32_t index = layout.variable_named(variable);
  require_range("a key", raw(of_key), 0, variables[index].keys - 1);
  return layout.topic_of(index, of_key);
}

std::uint8_t Cluster::shard_of(std::string_view variable, Key of_key) const {
  const std::uint32_t index = Layout(variables).variable_named(variable);
  require_range("a key", raw(of_key), 0, variables[index].keys - 1);
  std::uint8_t shard = 0;
  while (raw(of_key) >= part_of(variables[index], shard, shards).keys.end) {
    ++shard;
  }
  return shard;
}

void Cluster::validate() const {
  require_range("the number of switches", switches.size(), 1, kMaxSwitches);
  require_range("the number of leaves", leaves.size(), 0, kMaxLeaves);
  require_range("the number of replicas", replicas.size(), 1, kMaxReplicas);
  if (key == ClusterKey{}) {
    throw Error("the cluster has no key");
  }
  std::set<std::string> addresses;
  for (const Role role : kAllRoles) {
    for (const NodeSpec& node : nodes(role)) {
      if (!node.address.empty() && !addresses.insert(node.address).second) {
        throw Error(fmt::format("two nodes have the address {}", node.address));
      }
      if (!node.serves_peers && role != Role::kReplica) {
        throw Error(fmt::format("the {} at {} has serves_peers = false, which only a replica may have", name_of(role),
                                node.address));
      }
      if (node.takes == Takes::kSums && (role != Role::kReplica || aggregators.empty())) {
        throw Error(fmt::format("the {} at {} takes sums, which only a replica of a cluster with aggregators can",
                                name_of(role), node.address));
      }
      if (node.leaf && *node.leaf >= leaves.size()) {
        throw Error(
            fmt::format("the {} at {} names leaf {}, which does not exist", name_of(role), node.address, *node.leaf));
      }
      if (role == Role::kLeaf && node.leaf && leaves[*node.leaf].leaf) {
        throw Error(fmt::format("the leaf at {} names leaf {}, which itself names one; there are at most two tiers",
                                node.address, *node.leaf));
      }
    }
  }
  validate_name(name);
  validate_reach(addresses);
  validate_roster(*this);
  validate_places(*this);
  validate_variables(variables);
  validate_tuning(tuning);
  require_range("with datagrams of this size, the number of replicas", replicas.size(), 1,
                max_body(tuning) - Progress::kOverhead);
  validate_shards(*this);
}

bool extends(const std::vector<NodeSpec>& next, const std::vector<NodeSpec>& replicas) {
  const auto same_node = [](const NodeSpec& before, NodeSpec after) {
    after.name = before.name;
    after.retired = before.retired;
    return before == after;
  };
  return std::ranges::mismatch(replicas, next, same_node).in1 == replicas.end();
}

ClusterKey make_cluster_key() {
  ClusterKey key{};
  // Nonces come from these too. A generator in this process could be copied along with it.
  if (getentropy(key.data(), key.size()) != 0) {
    throw Error("the system has no source of random bytes");
  }
  return key;
}

std::string make_cluster_name() {
  const ClusterKey random = make_cluster_key();
  return fmt::format("cluster-{:02x}", fmt::join(std::span(random).first(8), ""));
}

}  // namespace tallycast
