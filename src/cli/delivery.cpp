#include "cli/delivery.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "cli/output.hpp"
#include "runtime/config/host_port.hpp"
#include "runtime/net/port_probe.hpp"

namespace tallycast::cli {
namespace {

using namespace std::chrono_literals;
using detector::NodeName;
using detector::Revision;
using detector::Settings;

/// A node with a full routing table and a busy host needs seconds to take new rules.
constexpr Duration kTakeLimit = 30s;
constexpr Duration kSurveyLimit = 2s;
constexpr const char* kTheWitnesses = "the witnesses' register";

/// The replicas of a library's cluster may serve no HTTP, and take no token then.
std::vector<NodeName> servers_of(const Cluster& cluster) {
  std::vector<NodeName> nodes = detector::names_of(cluster);
  std::erase_if(nodes, [&](NodeName node) { return node.in(cluster).http.empty(); });
  return nodes;
}

/// Returns those that may still run without it. One that is stopping takes the revocations, though it refuses the rest.
std::vector<NodeName> give_to_retired(const detector::Client& client, std::span<const NodeName> nodes,
                                      const Revision& revision) {
  const std::vector<detector::HttpAnswer> answers = detector::give_revision(client, nodes, revision, kSurveyLimit);
  std::vector<NodeName> silent;
  for (std::size_t i = 0; i < nodes.size(); ++i) {
    if (answers[i].status == 0 && !is_stopped(nodes[i].in(client.cluster()))) {
      silent.push_back(nodes[i]);
    }
  }
  return silent;
}

bool save(const detector::Client& client, std::vector<NodeName> nodes, const Revision& revision) {
  std::erase_if(nodes, std::not_fn(detector::reads_witnesses));
  nodes.resize(std::min(nodes.size(), kWitnesses));
  return std::ranges::any_of(detector::give_revision(client, nodes, revision, kTakeLimit, {.saves = true}),
                             [](const detector::HttpAnswer& answer) { return answer.body.value("saved", false); });
}

void note(const Settings& files, const Revision& revision, const std::set<std::string>& owed) try {
  detector::FolderNote{revision, owed}.write(files);
} catch (const Error& error) {
  warn("Warning: the next `apply` from this folder may need --overwrite: {}\n", error.what());
}

}  // namespace

std::vector<NodeName> retired_servers_of(const Cluster& cluster) {
  std::vector<NodeName> nodes;
  for (std::size_t id = 0; id < cluster.replicas.size(); ++id) {
    if (cluster.replicas[id].retired && !cluster.replicas[id].http.empty()) {
      nodes.push_back({Role::kReplica, static_cast<std::uint16_t>(id)});
    }
  }
  return nodes;
}

bool is_stopped(const NodeSpec& node) {
  return PortProbe(HostPort::parse(node.http).socket_address(), SOCK_STREAM).outcome(1s) == ECONNREFUSED;
}

RunningState RunningState::of(const Settings& files) {
  const Revision noted = detector::FolderNote::read(files).revision;
  const std::vector<NodeName> all = servers_of(files.cluster);
  const auto loans = detector::ask_for_loans(detector::Client(files.cluster), all, {noted.variant()}, kSurveyLimit);
  RunningState survey;
  for (std::size_t i = 0; i < all.size(); ++i) {
    if (const std::optional<detector::Loan>& loan = loans[i]) {
      survey.nodes.push_back(all[i]);
      if (auto next = advanced(survey.revision, loan->revision ? *loan->revision : noted, files.cluster)) {
        survey.revision = *std::move(next);
      }
      survey.known.insert(loan->known.begin(), loan->known.end());
      survey.nonces.insert(survey.nonces.end(), loan->nonce.empty() ? 0 : 1, loan->nonce);
    }
  }
  return survey;
}

RevisionDelivery RevisionDelivery::make(const Settings& files, const RunningState& survey, const Revision& revision,
                                        Options options) {
  const detector::Client client(files.cluster);
  RevisionDelivery delivery{.missing = servers_of(files.cluster)};
  std::set<std::string> owed = detector::FolderNote::read(files).owed;
  std::vector<NodeName> retired = retired_servers_of(files.cluster);
  if (options.revokes) {
    std::ranges::transform(retired, std::inserter(owed, owed.end()), &NodeName::to_string);
    owed.insert(kTheWitnesses);
    std::ranges::transform(delivery.missing, std::inserter(owed, owed.end()), &NodeName::to_string);
  }
  // First, in case the command is killed.
  note(files, revision, owed);
  delivery.answers = detector::give_revision(client, survey.nodes, revision, kTakeLimit,
                                             {options.vouches ? survey.nonces : std::vector<std::string>()});
  for (std::size_t i = 0; i < survey.nodes.size(); ++i) {
    if (delivery.answers[i].ok()) {
      std::erase(delivery.missing, survey.nodes[i]);
    }
  }
  if (owed.empty()) {
    return delivery;
  }
  std::set<std::string> left;
  std::vector<std::string> names;
  std::erase_if(retired, [&](NodeName node) { return !owed.contains(node.to_string()); });
  retired = give_to_retired(client, retired, revision);
  std::vector<NodeName> unreached = delivery.missing;
  unreached.insert(unreached.end(), retired.begin(), retired.end());
  for (const NodeName node : unreached) {
    if (owed.contains(node.to_string())) {
      left.insert(node.to_string());
      names.push_back(node.in_full(files.cluster));
    }
  }
  // A node that starts again with an old folder has only the witnesses to tell it.
  if (owed.contains(kTheWitnesses) && !options.is_saved && !save(client, survey.nodes, revision)) {
    left.insert(kTheWitnesses);
    names.emplace_back(kTheWitnesses);
  }
  note(files, revision, left);
  if (!left.empty()) {
    delivery.failure = fmt::format(
        "a revocation has not reached {}, so the token may still work somewhere. Run this again once they answer{}",
        fmt::join(names, ", "),
        retired.empty() ? "" : ". If a retired replica is gone for good, delete the `http` line of its table instead");
  }
  return delivery;
}

}  // namespace tallycast::cli
