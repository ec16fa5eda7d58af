#include "cli/local_plan.hpp"

#include <fmt/format.h>
#include <toml++/toml.h>

#include <algorithm>
#include <fstream>
#include <iostream>
#include <span>
#include <sstream>
#include <utility>

#include "cli/difference.hpp"
#include "cli/folder_revision.hpp"
#include "cli/output.hpp"
#include "cli/stopped.hpp"
#include "detector/config/node_name.hpp"
#include "detector/inputs/source.hpp"
#include "detector/prefixes/prefix_file.hpp"
#include "detector/revisions/copies.hpp"
#include "runtime/config/cluster_file.hpp"
#include "runtime/config/cluster_file_section.hpp"
#include "runtime/config/host_port.hpp"
#include "runtime/config/sizing.hpp"
#include "runtime/disk/folder.hpp"
#include "runtime/disk/founding.hpp"

namespace tallycast::cli {
namespace {

constexpr std::size_t kKibibyte = 1024;
constexpr std::size_t kMebibyte = kKibibyte * kKibibyte;
constexpr std::string_view kStartFileName = "pcap-start";

/// A node's socket should hold five ticks from every replica, and the kernel charges about 2 KiB for a datagram.
void advise_on_kernel_limits(const Cluster& cluster) {
  std::size_t limit = 0;
  std::ifstream("/proc/sys/net/core/rmem_max") >> limit;
  const std::size_t wanted = cluster.replicas.size() * 10 * kKibibyte;
  if (limit > 0 && limit < wanted) {
    std::cerr << fmt::format(
        "Warning: net.core.rmem_max is {}, which is small for {} replicas: bursts will be lost and then repaired. "
        "Raise it with: sudo sysctl -w net.core.rmem_max={}\n",
        limit, cluster.replicas.size(), std::max(wanted, 8 * kMebibyte));
  }
}

Cluster resumed_cluster(const detector::Settings& old, const detector::PrefixList& prefixes,
                        const DeploymentOptions& options) {
  DeploymentOptions asked = options;
  const detector::PrefixTable table =
      old.table_of(prefixes, options.prefixes.empty() ? old.prefix_file : options.prefixes);
  const std::uint32_t spare_keys = table.spare_keys();
  asked.spare_keys = spare_keys;
  asked.shards = old.cluster.shards;
  if (options.shards.value_or(old.cluster.shards) != old.cluster.shards) {
    throw Error(fmt::format("the cluster in {} has {} shards; `tallycast reshard` changes that", options.dir.string(),
                            old.cluster.shards));
  }
  if (options.spare_keys.value_or(spare_keys) != spare_keys ||
      (options.topics && new_cluster(prefixes, asked).variables.front().topics != old.traffic().topics)) {
    throw Error(
        fmt::format("--topics and --spare-keys cannot change under the totals saved in {}; use another --dir, or "
                    "`tallycast prefixes renumber` for more spare keys",
                    options.dir.string()));
  }
  Cluster cluster = old.cluster;
  cluster.tuning.registers = options.registers.value_or(cluster.tuning.registers);
  return cluster;
}

/// With no wish, the first `kept` replicas take what they did, and the others join them if that is updates alone.
/// Returns whether any has changed.
bool choose_intakes(Cluster& cluster, const std::optional<std::string>& wish, std::size_t kept) {
  if (wish == "sums" && cluster.aggregators.empty()) {
    throw Error("--takes sums needs aggregators; add --aggregators 3");
  }
  const std::span replicas(cluster.replicas);
  const std::span old = replicas.first(wish ? 0 : std::min(kept, replicas.size()));
  const bool only_updates = !old.empty() && std::ranges::find(old, Takes::kSums, &NodeSpec::takes) == old.end();
  const Takes takes = wish == "updates" || only_updates ? Takes::kUpdates : usual_intake(cluster);
  bool changed = false;
  for (NodeSpec& replica : replicas.subspan(old.size())) {
    changed |= std::exchange(replica.takes, takes) != takes;
  }
  return changed;
}

void place_nodes(Cluster& cluster, const std::filesystem::path& dir, process::Ports& ports) {
  for (const detector::NodeName name : detector::names_of(cluster)) {
    NodeSpec& node = nodes_of(cluster, name.role)[name.id];
    const bool has_own_http = !node.http.empty() && node.http != node.address;
    if (node.address.empty() || !ports.claim(HostPort::parse(node.address).port)) {
      node.address = ports.take_address();
    }
    node.http = has_own_http ? node.http : node.address;
    node.data_dir = node.data_dir.empty() ? fmt::format("{}-{}", name_of(name.role), name.id)
                                          : as_named_in(dir, node.data_dir).string();
  }
}

/// Two processes must not share a data folder, and a node that was restarted by hand outlives `up`.
void refuse_running_nodes(const detector::Settings& old) {
  for (const detector::NodeName name : detector::names_of(old.cluster)) {
    if (!name.in(old.cluster).address.starts_with("127.0.0.1:")) {
      throw Error(fmt::format("{} describes other machines; `up` needs a folder of its own", old.file.string()));
    }
  }
  refuse_answering_nodes(old);
  for (const NodeSpec& witness : old.cluster.witnesses) {
    if (exists(witness.data_dir)) {
      const Folder unused(witness.data_dir);
    }
  }
}

detector::Revision last_applied(const detector::Settings& old) {
  std::vector<std::filesystem::path> folders;
  for (const detector::NodeName name : detector::names_of(old.cluster)) {
    folders.push_back(name.in(old.cluster).data_dir);
  }
  return stored_revision(old.cluster, folders)
      .merged(detector::FolderNote::read(old).revision)
      .merged(detector::revision_beside(old));
}

/// Once there is a revision, only a later one changes anything. The nodes find it in the note beside their files.
void note_revision(const detector::Settings& files, const detector::Revision& last) {
  detector::FolderNote note = detector::FolderNote::read(files);
  note.revision = last;
  if (last.is_applied() && !(difference(last.cluster(), files.host.cluster).empty() &&
                             difference(last.rules(), files.host.rules.value_or("")).empty())) {
    note.revision = detector::Revision(revision_from(files, last));
    warn("These files become revision {}.\n", note.revision.id().number);
  }
  if (!note.revision.bytes().empty()) {
    note.write(files);
  }
}

/// The sections of an earlier cluster file that its user wrote.
std::string kept_sections(const std::filesystem::path& file) {
  toml::table old = toml::parse(read_text_file(file));
  toml::table kept;
  for (const char* const key : {"application", "exporter", "exporter_defaults"}) {
    if (const toml::node* const section = old.get(key)) {
      kept.insert(key, *section);
    }
  }
  toml::array inputs;
  if (const toml::array* const all = old["input"].as_array()) {
    for (const toml::node& input : *all) {
      if (input.at_path("start_file") != kStartFileName) {
        inputs.push_back(input);
      }
    }
  }
  if (!inputs.empty()) {
    kept.insert("input", std::move(inputs));
  }
  std::ostringstream text;
  text << '\n' << kept << '\n';
  return kept.empty() ? "" : text.str();
}

std::string input_section(const std::filesystem::path& pcap) {
  if (pcap.empty()) {
    return {};
  }
  // A bad file is refused now, not by every replica after `ready`.
  detector::open_replay({.file = pcap});
  return fmt::format("\n[[input]]\npcap = {}\nstart_file = {}\n", toml_string(absolute(pcap).string()),
                     toml_string(kStartFileName));
}

}  // namespace

detector::Settings lay_out(const LocalPlan& plan, process::Ports& ports) {
  const DeploymentOptions& options = plan.deployment;
  const std::filesystem::path file = options.dir / kClusterFileName;
  // Other commands replace the cluster file too.
  const Folder lock(options.dir);
  std::optional<detector::Settings> old;
  detector::Revision applied;
  if (exists(file)) {
    old = detector::Settings::load(file);
    refuse_running_nodes(*old);
    applied = last_applied(*old);
    bring_up_to_date(file, applied);
    old = detector::Settings::load(file);
  } else if (options.prefixes.empty() || !plan.replicas) {
    throw Error("a new cluster needs --replicas and --prefixes");
  }
  const std::string inputs = (old ? kept_sections(file) : "") + input_section(plan.pcap);
  const detector::PrefixList prefixes =
      detector::read_prefix_file(options.prefixes.empty() ? old->prefix_file : options.prefixes);
  Cluster cluster = old ? resumed_cluster(*old, prefixes, options) : new_cluster(prefixes, options);
  cluster.switches.resize(plan.switches.value_or(old ? cluster.switches.size() : kDefaultSwitches));
  cluster.leaves.resize(plan.leaves.value_or(cluster.leaves.size()));
  cluster.witnesses.resize(kWitnesses * cluster.shards);
  const std::size_t kept = cluster.replicas.size();
  cluster.replicas.resize(plan.replicas.value_or(kept));
  const std::size_t aggregators =
      plan.aggregators.value_or(old ? cluster.aggregators.size() : default_aggregators(cluster.replicas.size()));
  const bool changes_kind = (aggregators == 0) != cluster.aggregators.empty();
  cluster.aggregators.resize(aggregators);
  const bool changes_intake = choose_intakes(cluster, plan.takes, changes_kind ? 0 : kept);
  place_nodes(cluster, options.dir, ports);
  if (changes_kind || changes_intake || cluster.replicas.size() != kept) {
    size_retention(cluster);
  }
  if (old) {
    rewrite_deployment(*old, cluster, prefixes, options, inputs);
  } else {
    write_deployment(cluster, prefixes, options, inputs);
  }
  lock.sync();
  std::filesystem::remove(options.dir / kStartFileName);
  advise_on_kernel_limits(cluster);
  detector::Settings settings = detector::Settings::load(file);
  if (settings.cluster.identity.empty()) {
    found(settings.cluster);
    write_identity(file, settings.cluster.identity);
  }
  note_revision(detector::Settings::load(file), applied);
  return settings;
}

}  // namespace tallycast::cli
