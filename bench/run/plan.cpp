#include "bench/run/plan.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <numeric>

#include "bench/judge/truth.hpp"
#include "bench/node/harness.hpp"
#include "bench/workload/atlas.hpp"
#include "protocol/fast/signal/view.hpp"
#include "protocol/wire/frame.hpp"
#include "protocol/wire/sha256.hpp"
#include "runtime/config/cluster_file.hpp"
#include "runtime/config/sizing.hpp"
#include "runtime/disk/founding.hpp"

namespace tallycast::bench {
namespace {

/// The hosts that leaves are dealt over: service hosts that have nothing else to run, then those with replicas.
std::vector<std::size_t> leaf_hosts(const ClusterShape& cluster, const Options& options) {
  const std::size_t services = cluster.switches + (kWitnesses * cluster.shards) + cluster.aggregators.value_or(0);
  const std::size_t first = std::min(services, options.service_hosts);
  std::vector<std::size_t> hosts(std::max<std::size_t>(1, options.hosts.size()) - first);
  std::iota(hosts.begin(), hosts.end(), first);
  return hosts;
}

/// One for each host that needs it, if there are several. On one machine none, unless a fault asks for some.
std::uint16_t default_leaves(const Scenario& scenario, const Options& options) {
  std::size_t leaves =
      options.hosts.size() > 1 && !options.real_paths ? leaf_hosts(scenario.cluster, options).size() : 0;
  for (const FaultSpec& fault : scenario.faults) {
    leaves = fault.role == Role::kLeaf ? std::max<std::size_t>(leaves, fault.count + 1) : leaves;
  }
  return static_cast<std::uint16_t>(std::min(leaves, kMaxLeaves));
}

/// Deals a host's nodes over the leaves on that host, but for the first of several, which stands by. Empty if it has
/// none.
std::optional<std::uint16_t> local_leaf(std::size_t host, std::size_t turn, const std::vector<std::size_t>& hosts,
                                        std::size_t leaves) {
  const auto first = static_cast<std::size_t>(std::ranges::find(hosts, host) - hosts.begin());
  if (hosts.size() < 2 || first >= leaves) {
    return std::nullopt;
  }
  const std::size_t here = (leaves - first + hosts.size() - 1) / hosts.size();
  const std::size_t nth = here == 1 ? 0 : 1 + (turn % (here - 1));
  return static_cast<std::uint16_t>(first + (nth * hosts.size()));
}

/// Deals a region's replicas over its hosts that are no service hosts, and its other nodes over those that are.
std::size_t host_in_region(NodeId node, const Scenario& scenario, const Options& options) {
  const std::size_t region = place_of(scenario, node).region;
  const std::size_t hosts = options.hosts.size() / scenario.regions.size();
  const std::size_t first = region * hosts;
  std::size_t turn = 0;
  for (std::uint16_t id = 0; id < node.id; ++id) {
    turn += place_of(scenario, {node.role, id}).region == region ? 1 : 0;
  }
  if (node.role == Role::kReplica) {
    return first + options.service_hosts + (turn % (hosts - options.service_hosts));
  }
  return first + (turn % (options.service_hosts > 0 ? options.service_hosts : hosts));
}

/// Replaces one line of the file's [tuning], so that the file's own reader checks the name and the value.
void apply_setting(std::string& text, const std::string& setting) {
  const std::size_t equals = setting.find('=');
  const std::size_t section = text.find("\n[tuning]\n") + std::string_view("\n[tuning]").size();
  if (equals == std::string::npos || setting.find('\n') != std::string::npos) {
    throw Error(fmt::format("--set takes name=value, not \"{}\"", setting));
  }
  const std::size_t line = text.find(fmt::format("\n{} = ", setting.substr(0, equals)), section);
  if (line < text.find("\n[", section)) {
    text.erase(line, text.find('\n', line + 1) - line);
  }
  text.insert(section, fmt::format("\n{} = {}", setting.substr(0, equals), setting.substr(equals + 1)));
}

}  // namespace

Brief make_brief(Scenario scenario, const Options& options) {
  scenario.seed = options.seed.value_or(scenario.seed);
  scenario.length = options.seconds ? from_seconds(*options.seconds) : scenario.length;
  ClusterShape& cluster = scenario.cluster;
  cluster.switches = options.switches.value_or(cluster.switches);
  cluster.shards = options.shards.value_or(cluster.shards);
  cluster.aggregators =
      options.aggregators.value_or(cluster.aggregators.value_or(default_aggregators(cluster.replicas)));
  if (cluster.shards > cluster.prefixes) {
    throw Error(fmt::format("{0} shards need at least {0} prefixes", cluster.shards));
  }
  cluster.topics = std::max<std::uint32_t>(cluster.topics, cluster.shards);
  cluster.prefers_updates = options.takes == "updates";
  if (options.takes == "sums" && !cluster.has_aggregators()) {
    throw Error("--takes sums needs aggregators; add --aggregators 3");
  }
  if (!cluster.has_aggregators() && cluster.subscribers > kMostOwnMeters) {
    cluster.aggregators = static_cast<std::uint16_t>(default_aggregators(cluster.replicas));
    cluster.prefers_updates = cluster.meters_added = true;
  }
  cluster.rates_only = options.rates_only;
  cluster.reads = !options.no_reads;
  cluster.real_paths = options.real_paths;
  if (const std::size_t regions = scenario.regions.size();
      options.real_paths && (regions == 0 || options.hosts.size() % regions != 0 ||
                             options.hosts.size() / regions <= options.service_hosts)) {
    throw Error("--real-paths needs a map, and as many hosts for each region, of which some are no service hosts");
  }
  if (const int most = cluster.takes_sums() ? cluster.subscribers - cluster.partial_subscribers : 0;
      cluster.rates_only > most) {
    throw Error(fmt::format(
        "--rates-only can be {} at most: it needs aggregators, and subscribers that take all the sums", most));
  }
  if (options.leaves || !scenario.cluster.leaves) {
    scenario.cluster.leaves = options.leaves.value_or(default_leaves(scenario, options));
  }
  const Traffic traffic(scenario);
  return {scenario, plan_attacks(scenario, traffic), plan_faults(scenario), choose_probes(scenario, traffic)};
}

std::string describe_overrides(const Options& options) {
  std::string text = options.seed ? fmt::format(" --seed {}", *options.seed) : "";
  text += options.seconds ? fmt::format(" --seconds {}", *options.seconds) : "";
  text += options.leaves ? fmt::format(" --leaves {}", *options.leaves) : "";
  text += options.aggregators ? fmt::format(" --aggregators {}", *options.aggregators) : "";
  text += options.takes.empty() ? "" : " --takes " + options.takes;
  text += options.switches ? fmt::format(" --switches {}", *options.switches) : "";
  text += options.shards ? fmt::format(" --shards {}", *options.shards) : "";
  text += options.rates_only > 0 ? fmt::format(" --rates-only {}", options.rates_only) : "";
  text += options.no_reads ? " --no-reads" : "";
  text += options.first_tier > 0 ? fmt::format(" --first-tier {}", options.first_tier) : "";
  text += options.service_hosts > 0 ? fmt::format(" --service-hosts {}", options.service_hosts) : "";
  text += options.real_paths ? " --real-paths" : "";
  for (const std::string& setting : options.settings) {
    text += " --set " + setting;
  }
  return text.erase(0, 1);
}

std::size_t host_of(NodeId node, const Scenario& scenario, const Options& options) {
  const ClusterShape& cluster = scenario.cluster;
  const std::size_t hosts = std::max<std::size_t>(1, options.hosts.size());
  if (options.real_paths) {
    return host_in_region(node, scenario, options);
  }
  const std::size_t servers = options.service_hosts > 0 ? options.service_hosts : hosts;
  switch (node.role) {
    case Role::kSwitch:
      return node.id % servers;
    case Role::kWitness:
      return (cluster.switches + node.id) % servers;
    case Role::kAggregator:
      return (cluster.switches + (kWitnesses * cluster.shards) + node.id) % servers;
    case Role::kLeaf: {
      const std::vector<std::size_t> order = leaf_hosts(cluster, options);
      return order[node.id % order.size()];
    }
    case Role::kReplica:
      break;
  }
  // From the last host, because the first replicas are the busiest and the first hosts have the switches.
  return hosts - 1 - (node.id % (hosts - options.service_hosts));
}

std::vector<NodeId> own_nodes(const Scenario& scenario, const Options& options) {
  std::vector<NodeId> nodes = nodes_of(scenario.cluster);
  std::erase_if(nodes, [&](NodeId node) { return host_of(node, scenario, options) != options.host_index; });
  return nodes;
}

std::string folder_name(NodeId node) { return fmt::format("{}-{}", tallycast::name_of(node.role), node.id); }

Cluster write_cluster(const Scenario& scenario, const Options& options, const Hosts& hosts, process::Ports& ports,
                      const std::filesystem::path& file) {
  Cluster cluster;
  cluster.key = hosts.cluster_key();
  cluster.variables = {{std::string(kVariable), scenario.cluster.prefixes, scenario.cluster.topics, "bench"}};
  cluster.shards = static_cast<std::uint8_t>(scenario.cluster.shards);
  cluster.tuning.aligned_ticks = scenario.traffic.aligned_ticks;
  // Loopback would carry larger trunks than most networks do. `--set trunk_bytes` asks for them.
  cluster.tuning.trunk_bytes = kMaxDatagram;
  cluster.tuning.registers = scenario.cluster.registers;
  const std::vector<std::size_t> with_leaves = leaf_hosts(scenario.cluster, options);
  std::map<std::size_t, std::size_t> placed;
  for (const NodeId node : nodes_of(scenario.cluster)) {
    const std::size_t host = host_of(node, scenario, options);
    NodeSpec& spec = tallycast::nodes_of(cluster, node.role).emplace_back();
    spec.address = options.hosts.empty() ? ports.take_address() : hosts.addresses()[host].text(++placed[host]);
    if (node.role == Role::kWitness || node.role == Role::kReplica) {
      spec.data_dir = folder_name(node);
    } else if (node.role == Role::kLeaf && options.first_tier > 0 && node.id >= options.first_tier) {
      spec.leaf = node.id % options.first_tier;
    }
    if (node.role == Role::kReplica) {
      const Subscription subscription = subscription_of(scenario.cluster, node.id);
      spec.leaf = local_leaf(host, placed[host], with_leaves, *scenario.cluster.leaves);
      spec.serves_peers = subscription == Subscription::kAll;
      spec.takes =
          scenario.cluster.takes_sums() && subscription != Subscription::kNone ? Takes::kSums : Takes::kUpdates;
    }
  }
  declare_map(scenario, cluster);
  size_retention(cluster);
  cluster.validate();
  // Every host writes a file of its own, and all have the run's key.
  const std::string identity = "bench-" + to_hex(sha256(cluster.key)).substr(0, 16);
  save_cluster(cluster, file);
  const Cluster unfounded = load_cluster(file);
  for (const NodeId node : own_nodes(scenario, options)) {
    if (node.role == Role::kWitness) {
      prepare_witness(unfounded, node.id, identity);
    }
  }
  write_identity(file, identity);
  std::string text = read_text_file(file);
  for (const std::string& setting : options.settings) {
    apply_setting(text, setting);
  }
  replace_file(file, text);
  try {
    return load_cluster(file);
  } catch (const Error& error) {
    throw Error(fmt::format("{}: {}", describe_overrides(options), error.what()));
  }
}

}  // namespace tallycast::bench
