#include "cli/ingress.hpp"

#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "cli/cluster_edit.hpp"
#include "cli/folder_revision.hpp"
#include "cli/output.hpp"
#include "cli/running.hpp"
#include "detector/config/rules_file.hpp"
#include "runtime/config/cluster_file.hpp"
#include "runtime/config/cluster_file_section.hpp"
#include "runtime/config/host_port.hpp"

namespace tallycast::cli {
namespace {

using detector::NodeName;
using detector::Settings;

/// `text` must have exactly these replicas.
void commit(const ClusterEdit& edit, const std::string& text, std::vector<NodeSpec> replicas) {
  Cluster meant = edit.settings().cluster;
  meant.replicas = std::move(replicas);
  meant.validate();
  edit.commit(text, [&](const Settings& next) { return next.cluster.replicas == meant.replicas; });
}

/// In an outdated file, an id or a name may be that of another replica, and no node would follow the edit.
void require_current(const Settings& files) {
  const Settings running = running_settings(files);
  if (running.applied && !is_based_on(files, *running.applied) &&
      !std::ranges::equal(running.cluster.replicas,
                          files.cluster.replicas | std::views::take(running.cluster.replicas.size()), {},
                          &NodeSpec::name, &NodeSpec::name)) {
    throw Error(
        fmt::format("nothing was changed, because {} is older than revision {}, which has other replicas. Use the "
                    "folder that was last applied, or fetch one with `tallycast join`",
                    files.file.string(), running.applied->id().number));
  }
}

std::string address_for(const Cluster& cluster, const std::string& host) {
  const std::optional<HostPort> asked = HostPort::split(host, kFirstPort);
  if (!asked) {
    throw Error(fmt::format("{:?} is not a host, or a host and a port", host));
  }
  HostPort place = asked->resolved();
  const auto address = [&] { return fmt::format("{}:{}", place.host, place.port); };
  const auto is_there = [&](const NodeSpec& node) { return node.address == address() || node.http == address(); };
  while (asked->host == host && std::ranges::any_of(kAllRoles, [&](Role role) {
           return std::ranges::any_of(cluster.nodes(role), is_there);
         })) {
    ++place.port;
  }
  return address();
}

/// `text` with a line after the header of one replica's table.
std::string with_line(const std::string& text, std::size_t replica, const std::string& line) {
  std::vector<std::string> lines = absl::StrSplit(text, '\n');
  std::size_t seen = 0;
  for (std::string& one : lines) {
    if (absl::StrReplaceAll(one, {{" ", ""}, {"\t", ""}}).starts_with("[[replica]]") && seen++ == replica) {
      one += "\n" + line;
    }
  }
  return absl::StrJoin(lines, "\n");
}

}  // namespace

NodeName add_ingress(const std::filesystem::path& file, const std::string& name, const std::string& host,
                     const std::string& region, const std::string& site) {
  const ClusterEdit edit(file);
  require_current(edit.settings());
  const Cluster& cluster = edit.settings().cluster;
  const NodeName added{Role::kReplica, static_cast<std::uint16_t>(cluster.replicas.size())};
  NodeSpec node{.address = address_for(cluster, host),
                .takes = usual_intake(cluster),
                .name = name,
                .region = region,
                .site = site};
  std::string text = fmt::format("{}\n[[replica]]\nname = {}\naddress = {}\n", edit.text(), toml_string(name),
                                 toml_string(node.address));
  if (region.empty() && !cluster.switches.front().region.empty()) {
    throw Error("this cluster has regions; say with --region which is the new replica's");
  }
  text += region.empty() ? "" : fmt::format("region = {}\n", toml_string(region));
  text += site.empty() ? "" : fmt::format("site = {}\n", toml_string(site));
  // A program that embeds the library serves no HTTP.
  if (edit.settings().detects()) {
    node.http = node.address;
    text += fmt::format("http = {}\n", toml_string(node.http));
  }
  // Its folder goes beside the witnesses', and moves with the cluster's if theirs do.
  node.data_dir =
      (cluster.witnesses.front().data_dir / "").parent_path().parent_path() / fmt::format("replica-{}", added.id);
  text += fmt::format("data_dir = {}\n{}",
                      toml_string(as_named_in(edit.settings().file.parent_path(), node.data_dir).string()),
                      node.takes == Takes::kSums ? "takes = \"sums\"\n" : "");
  std::vector<NodeSpec> replicas = cluster.replicas;
  replicas.push_back(node);
  commit(edit, text, replicas);
  tell("{} is replica {}, at {}. {}\n", name, added.id, node.address,
       edit.settings().detects()
           ? fmt::format("Start it there with:\n  tallycast replica --cluster {} --id {}", file.string(), added.id)
           : "Start your program there with that id.");
  return added;
}

NodeName retire_ingress(const std::filesystem::path& file, const std::string& replica) {
  const ClusterEdit edit(file);
  require_current(edit.settings());
  const Cluster& cluster = edit.settings().cluster;
  const NodeName node = NodeName::find(cluster, Role::kReplica, replica);
  if (edit.settings().detects()) {
    const detector::ActionConfig actions = detector::RulesFile::load(edit.settings()).actions;
    if (!actions.watch_only() && std::ranges::count(actions.actors_in(cluster), node.id) > 0) {
      throw Error(fmt::format("{} is an actor. First name other `actors` in {}, and run tallycast reload",
                              node.in_full(cluster), edit.settings().rules_file.string()));
    }
  }
  if (!node.in(cluster).retired) {
    std::vector<NodeSpec> replicas = cluster.replicas;
    replicas[node.id].retired = true;
    commit(edit, with_line(edit.text(), node.id, "retired = true"), replicas);
  }
  tell("{} is retired. {}, and its counts stay in the totals.\n", node.in_full(cluster),
       edit.settings().detects() ? "It stops when it reloads" : "Stop its program");
  for (const detector::InputSpec& input : edit.settings().inputs) {
    const auto is_gone = [&](std::uint32_t id) { return id == node.id || cluster.replicas[id].retired; };
    if (input.pcap.empty() && std::ranges::all_of(input.replicas, is_gone)) {
      tell("Nobody is left to read the input {}. Give it another replica, or remove its [[input]].\n",
           input.listener ? input.listener->listen : input.interface);
    }
  }
  return node;
}

}  // namespace tallycast::cli
