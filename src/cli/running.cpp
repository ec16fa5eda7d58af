#include "cli/running.hpp"

#include <fmt/format.h>

#include <map>

#include "cli/output.hpp"
#include "detector/config/distance.hpp"
#include "detector/http/http_client.hpp"
#include "detector/revisions/calls.hpp"

namespace tallycast::cli {
namespace {

using namespace std::chrono_literals;
using detector::NodeName;

constexpr Duration kLendLimit = 2s;

constexpr NodeName kNobody{Role::kReplica, kMaxReplicas};

/// The first and the last of each region.
std::vector<NodeName> envoys_of(const Cluster& cluster) {
  std::map<std::string, std::vector<NodeName>> ends;
  for (const NodeName replica : detector::names_of(cluster, Role::kReplica)) {
    if (!replica.in(cluster).http.empty()) {
      std::vector<NodeName>& own = ends[replica.in(cluster).region];
      own.resize(std::min<std::size_t>(own.size(), 1));
      own.push_back(replica);
    }
  }
  std::vector<NodeName> envoys;
  for (const auto& [region, own] : ends) {
    envoys.insert(envoys.end(), own.begin(), own.end());
  }
  return envoys;
}

/// In the order in which they accept a connection. None in a cluster with no regions.
std::vector<NodeName> answering_envoys(const Cluster& cluster, std::size_t enough) {
  return cluster.paths.empty() ? std::vector<NodeName>()
                               : detector::Client(cluster).in_reach(envoys_of(cluster), enough);
}

std::vector<NodeName> few_that_answer(const detector::Client& client) {
  const std::vector<NodeName> few = detector::some_others(client.cluster(), nearest_replica(client.cluster()), 0);
  const std::vector<detector::HttpAnswer> answers =
      client.ask_all(few, {.path = "/readyz", .timeout = detector::kPromptAnswer});
  std::vector<NodeName> answering;
  for (std::size_t i = 0; i < few.size(); ++i) {
    if (answers[i].status != 0) {
      answering.push_back(few[i]);
    }
  }
  return answering;
}

}  // namespace

NodeName nearest_replica(const Cluster& cluster) {
  const std::vector<NodeName> first = answering_envoys(cluster, 1);
  return first.empty() ? kNobody : first.front();
}

std::set<std::string> reachable_regions(const Cluster& cluster) {
  std::set<std::string> regions;
  for (const NodeName envoy : answering_envoys(cluster, SIZE_MAX)) {
    regions.insert(envoy.in(cluster).region);
  }
  return regions;
}

detector::Settings running_settings(const detector::Settings& files, Lenders lenders) try {
  if (!files.detects()) {
    return files;
  }
  const detector::Client client(files.cluster);
  const std::vector<NodeName> few = lenders == Lenders::kFew ? few_that_answer(client) : std::vector<NodeName>();
  detector::Settings running = files.with(std::make_shared<const detector::Revision>(
      detector::borrow_revision(client, few.empty() ? detector::names_of(files.cluster) : few, {}, kLendLimit)));
  running.token = files.token;
  return running;
} catch (const Error& error) {
  warn("Warning: this goes by {}, since the applied revision does not fit it: {}\n", files.file.string(), error.what());
  return files;
}

}  // namespace tallycast::cli
