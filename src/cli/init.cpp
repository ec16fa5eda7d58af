#include "cli/init.hpp"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <set>

#include "detector/config/rules_file.hpp"
#include "detector/http/http_client.hpp"
#include "detector/prefixes/prefix_file.hpp"
#include "detector/prefixes/text.hpp"
#include "runtime/config/cluster_file.hpp"
#include "runtime/config/host_port.hpp"
#include "runtime/config/sizing.hpp"
#include "runtime/disk/founding.hpp"

namespace tallycast::cli {
namespace {

constexpr std::size_t kLongestName = 63;

using Hosts = std::vector<std::string>;

Hosts named_hosts(const InitOptions& options, Role role) {
  const auto named = options.hosts_by_role.find(role);
  return named == options.hosts_by_role.end() ? Hosts() : named->second;
}

Hosts dealt(const Hosts& from, std::size_t count) {
  Hosts hosts;
  hosts.reserve(count);
  for (std::size_t i = 0; i < count; ++i) {
    hosts.push_back(from[i % from.size()]);
  }
  return hosts;
}

/// For any role but the aggregator's.
Hosts hosts_of(const InitOptions& options, Role role) {
  if (Hosts named = named_hosts(options, role); !named.empty() || role == Role::kLeaf) {
    // Three hosts serve every shard.
    return role == Role::kWitness && named.size() == kWitnesses
               ? dealt(named, kWitnesses * options.deployment.shards.value_or(1))
               : named;
  }
  if (options.hosts.empty()) {
    throw Error(fmt::format("no host is given for a {}: use --hosts, or name the hosts of every role", name_of(role)));
  }
  const std::map<Role, std::size_t> counts{{Role::kSwitch, kDefaultSwitches},
                                           {Role::kWitness, kWitnesses * options.deployment.shards.value_or(1)},
                                           {Role::kReplica, options.hosts.size()}};
  return dealt(options.hosts, counts.at(role));
}

/// The option may give a number in place of hosts.
Hosts aggregator_hosts(const InitOptions& options) {
  Hosts named = named_hosts(options, Role::kAggregator);
  const std::optional<unsigned> count = named.size() == 1 ? ingest::parse_number(named.front()) : std::nullopt;
  if (!named.empty() && !count) {
    return named;
  }
  if (count > kMaxAggregators) {
    throw Error(fmt::format("--aggregators takes hosts, or a number up to {}", kMaxAggregators));
  }
  return dealt(hosts_of(options, Role::kWitness),
               count.value_or(default_aggregators(hosts_of(options, Role::kReplica).size())));
}

/// From "NAME=HOST". A replica is otherwise named after its host, unless that is an address or has another replica.
std::string name_for(const std::string& text, const std::vector<NodeSpec>& earlier) {
  if (const std::size_t equals = text.find('='); equals != std::string::npos) {
    return text.substr(0, equals);
  }
  return text.size() <= kLongestName && absl::ascii_isalpha(text.front()) &&
                 std::ranges::find(earlier, text, &NodeSpec::name) == earlier.end()
             ? text
             : "";
}

void print_next_steps(const Cluster& cluster, const std::filesystem::path& dir) {
  fmt::print("Wrote {}. Copy the folder to each host, keeping cluster.key and api-token private, then run:\n",
             (dir / kClusterFileName).string());
  std::set<std::pair<std::size_t, std::string>> witness_hosts;
  for (const service::NodeName name : service::names_of(cluster)) {
    const std::string& address = name.in(cluster).address;
    fmt::print("  {:<22} tallycast {} --cluster {} --id {}\n", address, name_of(name.role), kClusterFileName, name.id);
    if (name.role == Role::kWitness) {
      witness_hosts.emplace(name.id / kWitnesses, HostPort::parse(address).host);
    }
  }
  if (cluster.identity.empty()) {
    fmt::print("Then run here, to begin the cluster: tallycast found --cluster {}\n",
               (dir / kClusterFileName).string());
  }
  if (witness_hosts.size() < cluster.witnesses.size()) {
    fmt::print("Warning: witnesses share a host, so losing that host can lose saved totals.\n");
  }
}

}  // namespace

int init(const InitOptions& options) {
  const std::filesystem::path& dir = options.deployment.dir;
  if (std::filesystem::exists(dir / kClusterFileName)) {
    throw Error(fmt::format("{} exists, and a new key would cut off its nodes; edit it, or choose another --dir",
                            (dir / kClusterFileName).string()));
  }
  const ingest::PrefixList prefixes = ingest::read_prefix_file(options.deployment.prefixes);
  Cluster cluster = new_cluster(prefixes, options.deployment);
  std::map<std::string, unsigned> ports_used;
  for (const Role role : kAllRoles) {
    std::vector<NodeSpec>& nodes = nodes_of(cluster, role);
    for (const std::string& text : role == Role::kAggregator ? aggregator_hosts(options) : hosts_of(options, role)) {
      // Nodes accept datagrams by source address, so a name is resolved once, here.
      const std::string host = HostPort{text.substr(text.find('=') + 1)}.resolved().host;
      NodeSpec node{.address = fmt::format("{}:{}", host, options.first_port + ports_used[host]++)};
      HostPort::parse(node.address);
      node.http = node.address;
      node.name = role == Role::kReplica ? name_for(text, nodes) : "";
      node.data_dir = options.data_dir / fmt::format("{}-{}", name_of(role), nodes.size());
      nodes.push_back(std::move(node));
    }
  }
  for (NodeSpec& replica : cluster.replicas) {
    replica.takes = usual_intake(cluster);
  }
  size_retention(cluster);
  // The folder is copied to other hosts, so it must hold the rules too.
  DeploymentOptions deployment = options.deployment;
  if (!deployment.rules.empty()) {
    require_new_rules(cluster, prefixes, deployment);
    std::filesystem::create_directories(dir);
    if (std::error_code absent; !equivalent(deployment.rules, dir / kRulesFileName, absent)) {
      std::filesystem::copy_file(deployment.rules, dir / kRulesFileName);
    }
    deployment.rules.clear();
  }
  write_deployment(cluster, prefixes, deployment);
  const auto settings = service::Settings::load(dir / kClusterFileName);
  // Nodes on loopback can only run here. The usual data folder is left to the service manager, which makes it.
  if (Cluster local = settings.cluster; cluster.witnesses.front().address.starts_with("127.") &&
                                        options.data_dir != InitOptions().data_dir && found(local)) {
    write_identity(settings.file, cluster.identity = local.identity);
  }
  print_next_steps(cluster, dir);
  return 0;
}

}  // namespace tallycast::cli
