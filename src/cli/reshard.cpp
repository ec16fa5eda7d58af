#include "cli/reshard.hpp"

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>
#include <toml++/toml.h>

#include <deque>
#include <map>
#include <sstream>

#include "cli/copy_totals.hpp"
#include "detector/service/settings.hpp"
#include "runtime/cluster_file.hpp"
#include "runtime/folder.hpp"
#include "runtime/host_port.hpp"

namespace tallycast::cli {
namespace {

namespace fs = std::filesystem;

/// Edits a cluster file as a document, so that it keeps the sections and the relative paths that a Cluster does not.
class ClusterDocument {
 public:
  ClusterDocument(const fs::path& file, const Cluster& cluster) : root_(toml::parse(read_text_file(file))) {
    for (const Role role : kAllRoles) {
      for (const NodeSpec& node : cluster.nodes(role)) {
        note_port(node.address);
        note_port(node.http);
      }
    }
  }

  void set_shards(std::int64_t before, std::int64_t shards) {
    root_.insert_or_assign("shards", shards);
    for (toml::node& node : *root_["variable"].as_array()) {
      toml::table& variable = *node.as_table();
      // Topics that were there only to give each shard one follow the number of shards.
      if (variable["name"] == service::kTrafficVariable && variable["topics"].value_or(1) <= std::max(before, shards)) {
        variable.insert_or_assign("topics", shards);
      }
    }
    if (toml::array* const aggregators = root_["aggregator"].as_array()) {
      resize(*aggregators, aggregators->size() / before * shards);
    }
    toml::array& witnesses = *root_["witness"].as_array();
    resize(witnesses, kWitnesses * shards);
    for (std::size_t id = 0; id < witnesses.size(); ++id) {
      toml::table& witness = *witnesses[id].as_table();
      const fs::path old = fs::path(witness["data_dir"].value_or(std::string())) / "";
      const fs::path folder = old.parent_path().parent_path() / fmt::format("witness-{}-of-{}", id, witnesses.size());
      witness.insert_or_assign("data_dir", folder.string());
    }
  }

  [[nodiscard]] std::string text() const {
    std::ostringstream out;
    out << toml::toml_formatter(root_, toml::format_flags::allow_unicode_strings) << '\n';
    return out.str();
  }

 private:
  void note_port(const std::string& address) {
    if (const std::optional<HostPort> parts = HostPort::split(address)) {
      last_port_[parts->host] = std::max<unsigned>(last_port_[parts->host], parts->port);
    }
  }

  /// New nodes are dealt to the hosts of the old ones in turn, each on the next port there.
  void resize(toml::array& nodes, std::size_t count) {
    const std::size_t before = nodes.size();
    nodes.truncate(count);
    while (nodes.size() < count) {
      toml::table node = *nodes[nodes.size() % before].as_table();
      const unsigned port = ++last_port_[HostPort::parse(node["address"].value_or(std::string())).host];
      for (const char* const key : {"address", "http"}) {
        if (const std::optional<HostPort> old = HostPort::split(node[key].value_or(std::string()))) {
          node.insert_or_assign(key, fmt::format("{}:{}", old->host, port));
        }
      }
      nodes.push_back(std::move(node));
    }
  }

  toml::table root_;
  std::map<std::string, unsigned> last_port_;
};

fs::path folder_of(const NodeSpec& witness, const ReshardOptions& options) {
  const fs::path folder = (witness.data_dir / "").parent_path();
  return options.folders.empty() ? folder : options.folders / folder.filename();
}

/// Opening a folder writes to it, so the work is done on copies. `locks` keep the old witnesses from starting
/// meanwhile.
Cluster with_copied_folders(Cluster cluster, const ReshardOptions& options, const fs::path& scratch,
                            std::deque<Folder>& locks) {
  for (NodeSpec& witness : cluster.witnesses) {
    const fs::path folder = folder_of(witness, options);
    if (!exists(folder / "checkpoint")) {
      throw Error(
          fmt::format("{} is not the folder of a witness that has run. If the witnesses are on other hosts, "
                      "stop them, copy their folders into one, and name that with --folders",
                      folder.string()));
    }
    witness.data_dir = scratch / fmt::format("old-{}", locks.size());
    locks.emplace_back(folder);
    fs::copy(folder, witness.data_dir, fs::copy_options::recursive);
  }
  return cluster;
}

}  // namespace

int reshard(const fs::path& cluster_file, const ReshardOptions& options) {
  const Cluster old = load_cluster(cluster_file);
  if (old.shards == options.shards) {
    throw Error(fmt::format("the cluster already has that number of shards, {}", old.shards));
  }
  ClusterDocument document(cluster_file, old);
  document.set_shards(old.shards, options.shards);
  const fs::path draft = cluster_file.string() + ".resharded";
  const fs::path scratch = folder_of(old.witnesses.front(), options).parent_path() / "resharding";
  const absl::Cleanup tidy = [&] {
    std::error_code ignored;
    fs::remove(draft, ignored);
  };
  replace_file(draft, document.text());
  const Cluster next = load_cluster(draft);
  Cluster building = next;
  for (NodeSpec& witness : building.witnesses) {
    const fs::path folder = folder_of(witness, options);
    if (exists(folder)) {
      throw Error(fmt::format("{} is left from before; move it away first", folder.string()));
    }
    witness.data_dir = scratch / folder.filename();
  }
  if (std::error_code cause; !fs::create_directory(scratch, cause)) {
    throw Error(fmt::format("cannot make {}: {}", scratch.string(),
                            cause ? cause.message() + "; see --folders" : "it is left from before; remove it"));
  }
  const absl::Cleanup remove_scratch = [&] {
    std::error_code ignored;
    fs::remove_all(scratch, ignored);
  };
  std::deque<Folder> locks;
  const std::uint64_t keys = copy_totals(with_copied_folders(old, options, scratch, locks), building);

  for (std::size_t id = 0; id < next.witnesses.size(); ++id) {
    const fs::path folder = folder_of(next.witnesses[id], options);
    fs::rename(building.witnesses[id].data_dir, folder);
    Folder(folder).sync_ancestors();
  }
  const fs::path kept = cluster_file.string() + ".before-reshard";
  replace_file(kept, read_text_file(cluster_file));
  fs::rename(draft, cluster_file);
  fmt::print(
      "Moved the totals of {} keys into {} shards. The old folders are untouched, and their cluster file is {}.\n",
      keys, next.shards, kept.string());
  if (!options.folders.empty()) {
    fmt::print("Copy {} to every host, and each new folder to its witness, before you start any node:\n",
               cluster_file.string());
    for (const NodeSpec& witness : next.witnesses) {
      fmt::print("  {} to {}:{}\n", folder_of(witness, options).string(), HostPort::parse(witness.address).host,
                 witness.data_dir.string());
    }
  }
  return 0;
}

}  // namespace tallycast::cli
