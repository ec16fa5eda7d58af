#include "cli/init.hpp"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <set>

#include "cli/output.hpp"
#include "cli/region_plan.hpp"
#include "detector/config/rules_file.hpp"
#include "detector/http/certificates.hpp"
#include "detector/http/http_client.hpp"
#include "detector/prefixes/prefix_file.hpp"
#include "runtime/config/cluster_file.hpp"
#include "runtime/config/host_port.hpp"
#include "runtime/config/sizing.hpp"
#include "runtime/disk/founding.hpp"

namespace tallycast::cli {
namespace {

constexpr std::size_t kLongestName = 63;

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
  tell("Wrote {}. Copy the folder to each host, without api-token and keeping cluster.key private, then run:\n",
       (dir / kClusterFileName).string());
  std::set<std::pair<std::size_t, std::string>> witness_hosts;
  for (const detector::NodeName name : detector::names_of(cluster)) {
    const std::string& address = name.in(cluster).address;
    tell("  {:<22} tallycast {} --cluster {} --id {}\n", address, name_of(name.role), kClusterFileName, name.id);
    if (name.role == Role::kWitness) {
      witness_hosts.emplace(name.id / kWitnesses, HostPort::parse(address).host);
    }
  }
  if (cluster.identity.empty()) {
    tell("Then run here, to begin the cluster: tallycast found --cluster {}\n", (dir / kClusterFileName).string());
  }
  if (witness_hosts.size() < cluster.witnesses.size()) {
    tell("Warning: witnesses share a host, so losing that host can lose saved totals.\n");
  }
  for (const std::string& warning : weak_places(cluster)) {
    tell("Warning: {}\n", warning);
  }
}

}  // namespace

int init(const InitOptions& options) {
  const std::filesystem::path& dir = options.deployment.dir;
  if (std::filesystem::exists(dir / kClusterFileName)) {
    throw Error(fmt::format("{} exists, and a new key would cut off its nodes; edit it, or choose another --dir",
                            (dir / kClusterFileName).string()));
  }
  const detector::PrefixList prefixes = detector::read_prefix_file(options.deployment.prefixes);
  Placement placement = (options.hosts_file.empty() ? place_nodes : place_listed_hosts)(options, prefixes.size());
  DeploymentOptions deployment = options.deployment;
  deployment.shards = placement.shards;
  Cluster cluster = new_cluster(prefixes, deployment);
  std::map<std::string, unsigned> ports_used;
  for (const Role role : kAllRoles) {
    std::vector<NodeSpec>& nodes = nodes_of(cluster, role);
    for (const std::string& text : placement.hosts.at(role)) {
      // Nodes accept datagrams by source address, so a name is resolved once, here.
      const std::string host = HostPort{text.substr(text.find('=') + 1)}.resolved().host;
      NodeSpec node = placement.specs[role].empty() ? NodeSpec() : placement.specs[role].at(nodes.size());
      node.address = fmt::format("{}:{}", host, options.first_port + ports_used[host]++);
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
  placement.connect(cluster);
  size_retention(cluster);
  // Whatever the cluster file would refuse comes out before anything is written.
  cluster.validate();
  std::ignore = cluster_text(cluster, {});
  // The folder is copied to other hosts, so it must hold the rules too.
  if (!deployment.rules.empty()) {
    require_new_rules(cluster, prefixes, deployment);
    std::filesystem::create_directories(dir);
    const std::filesystem::path copy = dir / kRulesFileName;
    if (const std::string rules = read_text_file(deployment.rules); !exists(copy)) {
      replace_file(copy, rules);
    } else if (read_text_file(copy) != rules) {
      throw Error(fmt::format("{} has other rules than {}; remove it, or leave out --rules", copy.string(),
                              deployment.rules.string()));
    }
    deployment.rules.clear();
  }
  write_deployment(cluster, prefixes, deployment);
  replace_file(dir / kAuthorityFileName, detector::authority_of(cluster.key));
  const auto settings = detector::Settings::load(dir / kClusterFileName);
  // Nodes on loopback can only run here. The usual data folder is left to the service manager, which makes it.
  if (Cluster local = settings.cluster; cluster.witnesses.front().address.starts_with("127.") &&
                                        options.data_dir != InitOptions().data_dir && found(local)) {
    write_identity(settings.file, cluster.identity = local.identity);
  }
  print_next_steps(cluster, dir);
  return 0;
}

}  // namespace tallycast::cli
