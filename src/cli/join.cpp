#include "cli/join.hpp"

#include <fmt/format.h>

#include "cli/deployment.hpp"
#include "cli/output.hpp"
#include "detector/api/join_api.hpp"
#include "detector/reports/agreement.hpp"
#include "detector/revisions/calls.hpp"
#include "detector/revisions/copies.hpp"
#include "runtime/config/cluster_file.hpp"
#include "runtime/config/cluster_file_section.hpp"
#include "runtime/config/host_port.hpp"

namespace tallycast::cli {
namespace {

namespace fs = std::filesystem;
using detector::NodeName;
using detector::Revision;

constexpr auto kCallLimit = std::chrono::seconds(10);

/// A call is signed for one id, and an address does not show which.
Revision borrow_from(const ClusterKey& key, const std::string& address) {
  const std::optional<HostPort> place = HostPort::split(address);
  if (!place) {
    throw Error(fmt::format("{:?} is not a host and a port", address));
  }
  Cluster cluster{.key = key};
  cluster.witnesses.assign(kWitnesses * kMaxShards,
                           {.http = fmt::format("{}:{}", place->resolved().host, place->port)});
  const detector::Client client(cluster);
  detector::HttpAnswer answer;
  for (const NodeName witness : detector::names_of(cluster, Role::kWitness)) {
    answer = client.ask(witness, {.path = "/v1/status"});
    if (answer.ok()) {
      return detector::borrow_revision(client, {&witness, 1}, {}, kCallLimit);
    }
    if (!answer.is_stranger) {
      break;
    }
  }
  throw Error(answer.error());
}

/// The latest revision that any of these witnesses has.
Revision first_revision(const ClusterKey& key, std::span<const std::string> addresses) {
  Revision latest;
  std::vector<std::string> causes;
  for (const std::string& address : addresses) {
    try {
      latest = latest.merged(borrow_from(key, address));
    } catch (const Error& error) {
      causes.emplace_back(error.what());
    }
  }
  if (causes.size() == addresses.size()) {
    throw Error(fmt::format("no witness answers: {}", fmt::join(causes, "; ")));
  }
  return latest.is_applied() ? latest : throw Error("the witnesses have no applied files. Run `tallycast apply` first");
}

/// The revision in force, its cluster, and a node that runs by it.
struct Informant {
  Revision revision;
  Cluster cluster;
  NodeName node;
};

/// A witness's own copy may lag, so every node is asked.
Informant find_source(const fs::path& file, const ClusterKey& key, Revision revision) {
  while (true) {
    KeyFiles unused;
    Section top = Section::parse(file, revision.cluster());
    Cluster cluster = read_cluster(top, unused);
    cluster.key = key;
    const detector::Client client(cluster);
    const std::vector<NodeName> nodes = detector::names_of(cluster);
    const std::vector<detector::HttpAnswer> answers = client.ask_all(nodes, {.path = "/v1/status"});
    const auto best = std::ranges::max_element(answers, {}, detector::revision_of);
    const NodeName node = nodes[best - answers.begin()];
    if (Revision later = detector::borrow_revision(client, {&node, 1}, revision, kCallLimit); !revision.covers(later)) {
      revision = std::move(later);
      continue;
    }
    if (detector::revision_of(*best) != revision.id() ||
        std::ranges::count_if(answers, &detector::HttpAnswer::ok) < 2) {
      throw Error("too few nodes answer to tell which revision is the latest; see `tallycast status`");
    }
    return {std::move(revision), std::move(cluster), node};
  }
}

/// A text from the network must not choose where the command writes.
fs::path file_beside(Section section, std::string_view key) {
  std::string name;
  section.require(key, name);
  if (name.find('/') != std::string::npos) {
    section.fail(key, "is not beside the cluster file, so copy the files by hand");
  }
  fs::path file;
  section.read(key, file);
  return file;
}

}  // namespace

int join(const JoinOptions& options) {
  const fs::path key_file = absolute(options.key_file);
  const fs::path file = key_file.parent_path() / kClusterFileName;
  if (exists(file)) {
    throw Error(fmt::format("{} exists. Remove it, if you mean to replace the files there", file.string()));
  }
  const ClusterKey key = load_key(key_file);
  const auto [revision, cluster, node] = find_source(file, key, first_revision(key, options.witnesses));
  Section top = Section::parse(file, revision.cluster());
  if (const fs::path named = file_beside(top, "key_file"); named != key_file) {
    throw Error(fmt::format("the cluster's key file is called {}; rename it", named.filename().string()));
  }
  if (top.has("other_key_file")) {
    throw Error("the applied cluster file names a second key. Run `tallycast apply` with one that does not");
  }
  const Section service = top.table("service");
  const fs::path token_file = service.has("token_file") ? file_beside(service, "token_file") : "";
  const fs::path prefix_file = file_beside(service, "prefix_file");
  const fs::path rules_file = file_beside(service, "rules_file");
  const detector::HostFiles files = detector::HostFiles::fetch(detector::Client(cluster), node);
  if (cluster.name != files.cluster_name) {
    throw Error("the cluster has been resharded or renumbered since the last change. Run `tallycast apply` first");
  }
  if (!token_file.empty()) {
    replace_file(token_file, files.token + "\n", Readers::kOwnerOnly);
    copy_access(key_file, token_file);
  }
  replace_file(prefix_file, files.prefixes.pack());
  replace_file(rules_file, revision.rules());
  detector::FolderNote{revision}.write({.file = file, .cluster = cluster});
  // Last, so that a command that is cut short can be run again.
  replace_file(file, revision.cluster());
  tell("Wrote {} and the files beside it, as of revision {}.\n", file.string(), revision.id().number);
  return 0;
}

}  // namespace tallycast::cli
