#include "cli/join.hpp"

#include <fmt/format.h>

#include "cli/deployment.hpp"
#include "detector/node/apply/follower.hpp"
#include "detector/node/apply/join_api.hpp"
#include "runtime/config/cluster_file.hpp"
#include "runtime/config/cluster_file_section.hpp"
#include "runtime/config/host_port.hpp"

namespace tallycast::cli {
namespace {

namespace fs = std::filesystem;
using service::NodeName;

/// Sets `cluster`'s witnesses so that one can be called, and returns it. A call is signed for one id, and an address
/// does not show which.
NodeName find_witness(Cluster& cluster, std::span<const std::string> addresses) {
  std::vector<std::string> causes;
  for (const std::string& text : addresses) {
    const std::optional<HostPort> place = HostPort::split(text);
    if (!place) {
      throw Error(fmt::format("{:?} is not a host and a port", text));
    }
    cluster.witnesses.assign(kWitnesses * kMaxShards,
                             {.http = fmt::format("{}:{}", place->resolved().host, place->port)});
    service::Answer answer;
    for (const NodeName witness : service::names_of(cluster, Role::kWitness)) {
      answer = service::Client(cluster).ask(witness, {.path = "/v1/status"});
      if (answer.ok()) {
        return witness;
      }
      if (!answer.is_stranger) {
        break;
      }
    }
    causes.push_back(answer.error());
  }
  throw Error(fmt::format("no witness answers: {}", fmt::join(causes, "; ")));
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
  Cluster cluster{.key = load_key(key_file)};
  const NodeName witness = find_witness(cluster, options.witnesses);
  const service::Client client(cluster);
  const service::Revision revision = service::borrow_revision(client, {&witness, 1}, {}, std::chrono::seconds(10));
  if (revision.id().number == 0) {
    throw Error(fmt::format("{} has no applied files. Run `tallycast apply` first", witness.to_string()));
  }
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
  const service::HostFiles files = service::HostFiles::fetch(client, witness);
  if (KeyFiles unused; read_cluster(top, unused).name != files.cluster_name) {
    throw Error("the cluster has been resharded or renumbered since the last change. Run `tallycast apply` first");
  }
  if (!token_file.empty()) {
    replace_file(token_file, files.token + "\n", Readers::kOwnerOnly);
    copy_access(key_file, token_file);
  }
  replace_file(prefix_file, files.prefixes.pack());
  replace_file(rules_file, revision.rules());
  service::FolderNote{.base = revision.digest()}.write(file);
  // Last, so that a command that is cut short can be run again.
  replace_file(file, revision.cluster());
  fmt::print("Wrote {} and the files beside it, as of revision {}.\n", file.string(), revision.id().number);
  return 0;
}

}  // namespace tallycast::cli
