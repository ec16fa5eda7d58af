// Everything about a run that each host works out alike from the scenario and the options.
#pragma once

#include <cstddef>
#include <filesystem>
#include <string>
#include <vector>

#include "bench/judge/evidence.hpp"
#include "bench/run/hosts.hpp"
#include "bench/run/options.hpp"
#include "process/ports.hpp"

namespace tallycast::bench {

/// Applies the options' overrides, chooses the number of leaves, and plans the floods and faults. Throws Error.
Brief make_brief(Scenario scenario, const Options& options);

/// The options that change what is measured, as they would be typed. Empty if there are none.
std::string describe_overrides(const Options& options);

/// Switches, witnesses and aggregators are dealt in turn over their hosts, and so are leaves, and replicas.
std::size_t host_of(NodeId node, const Scenario& scenario, const Options& options);

/// The nodes of this host.
std::vector<NodeId> own_nodes(const Scenario& scenario, const Options& options);

/// A node's data, as a name in the run's folder.
std::string folder_name(NodeId node);

/// Writes the cluster file, and returns it as the nodes will read it. Throws Error for a bad `--set`.
Cluster write_cluster(const Scenario& scenario, const Options& options, const Hosts& hosts, process::Ports& ports,
                      const std::filesystem::path& file);

}  // namespace tallycast::bench
