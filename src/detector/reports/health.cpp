#include "detector/reports/health.hpp"

#include <absl/strings/match.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <functional>
#include <map>
#include <set>

#include "detector/config/distance.hpp"
#include "detector/config/roster.hpp"
#include "detector/reports/agreement.hpp"
#include "detector/reports/node_report.hpp"
#include "detector/reports/police_report.hpp"
#include "detector/reports/region_survey.hpp"
#include "protocol/base/silence.hpp"

namespace tallycast::detector {
namespace {

using Problems = std::vector<std::string>;
using NodeGroup = std::vector<NodeName>;

/// `out` of `all` nodes are known not to be ready. `saves` says that the nodes which saving needs are known to be.
std::string consequence(Role role, std::size_t out, std::size_t all, bool saves, bool is_outlived) {
  switch (role) {
    case Role::kLeaf:
      return out < all ? "Traffic takes another path."
                       : "With none left, the switches feed every replica, which may be more than they can carry.";
    case Role::kSwitch:
      return out < all ? "Traffic takes another path."
                       : "With none left, nothing new is saved, answers are stale and counts carry forward.";
    case Role::kWitness:
      if (out > 1) {
        return "Nothing is saved and answers are stale until all three run.";
      }
      if (is_outlived) {
        return "The other two have outlived it: either may restart, but saving needs both. If its host or disk is "
               "lost, an empty data folder will do.";
      }
      return fmt::format(
          "{} no other witness until it is back. If its host or disk is lost, an empty data folder will do.",
          saves ? "Updates are still saved, but restart" : "Restart");
    case Role::kAggregator:
      return out < all ? "The others send the rates."
                       : fmt::format("With none left, no flood is flagged.{}", saves ? " Counts are still saved." : "");
    case Role::kReplica:
      break;
  }
  return "Traffic that arrives there is not counted meanwhile. The totals that were saved are safe.";
}

/// Zero if it is not known. The releases 0.5 do not state theirs.
unsigned wire_of(const Json& status) {
  return status.value("wire", status.value("version", "").starts_with("0.5.") ? 4U : 0U);
}

std::string_view state_of(const HttpAnswer& answer) {
  if (!answer.ok()) {
    return answer.status == 0 && !answer.is_stranger ? "down" : "refusing";
  }
  if (answer.body.value("failed", false)) {
    return "failed";
  }
  return answer.body.value("ready", false) ? "ready" : "starting";
}

/// Keeps the figures of the node whose samples take longest to prove a flood.
void note_sampling(const Json& metrics, Json& slowest) {
  const auto proof_ms = metrics.value("detector_proof_ms", std::uint64_t{0});
  if (proof_ms > 0 && (slowest.is_null() || proof_ms > slowest.at("proof_ms"))) {
    slowest = {{"one_in", metrics.value("detector_sampling", std::uint64_t{1})}, {"proof_ms", proof_ms}};
  }
}

/// Sorts the nodes by what is wrong with them, so that one cause gives one line however many nodes share it.
class Complaints {
 public:
  Complaints(const Cluster& cluster, std::span<const std::string> inputs, const RegionSurvey& regions)
      : cluster_(&cluster), regions_(&regions), inputs_(inputs), own_(ClusterDigests::of(cluster)) {}

  void add(NodeName node, const HttpAnswer& answer) {
    const std::string_view state = state_of(answer);
    const Json& status = answer.body;
    const Place place{node.role, node.shard_in(*cluster_)};
    if (state != "refusing") {
      (state == "ready" ? ready_ : out_).insert(place);
    }
    if (state == "down") {
      down_[place].push_back(node);
    } else if (answer.is_stranger) {
      note(node,
           "What answers at its address has another cluster key, or is another node. Give every host the same files.");
    } else if (state == "refusing") {
      note(node, fmt::format("The call was refused ({}).{}", answer.error(),
                             answer.status == http_status::kUnauthorized
                                 ? " Check your API token, and run `tallycast apply` if it is new."
                                 : ""));
    } else if (status.contains("problems") && !status["problems"].empty()) {
      for (const Json& problem : status["problems"]) {
        note(node, problem.get<std::string>());
      }
    } else if (state == "starting" && (node.role == Role::kSwitch || node.role == Role::kLeaf)) {
      note(node, "Not caught up yet, so it takes no token. It needs two witnesses, and TCP to one of them.");
    } else if (state == "starting") {
      note(node, "Not caught up yet. If this lasts, check that UDP passes between it and the other nodes.");
    } else if (!status.value("current", status.value("fresh", true))) {
      note(node, "Totals are stale. If this lasts, check the switches, the witnesses and the round trips to them.");
    }
    compare_files(node, status);
    if (status.contains("version")) {
      releases_[status.value("version", "")].push_back(node);
      wires_.insert(wire_of(status));
    }
    if (state == "ready" && status.contains("prefix_changes")) {
      prefix_changes_[status["prefix_changes"].get<std::size_t>()][status.value("prefix_digest", "")].push_back(node);
    }
  }

  [[nodiscard]] Problems problems() const {
    const Cluster& cluster = *cluster_;
    Problems problems = regions_->problems();
    for (auto [place, nodes] : down_) {
      if (std::erase_if(nodes, std::bind_front(&RegionSurvey::explains_silence, regions_)); nodes.empty()) {
        continue;
      }
      const auto [role, shard] = place;
      const std::size_t all = cluster.nodes(role).size() / (shard ? cluster.shards : 1);
      problems.push_back(fmt::format("{}: No answer. {}{} To start it: tallycast {} --cluster FILE --id {}",
                                     list(nodes, cluster),
                                     consequence(role, out_.count(place), all, saves(shard), is_outlived(shard)),
                                     shard ? " Other shards are not affected." : "", name_of(role), nodes.front().id));
    }
    for (const auto& [text, nodes] : notes_) {
      if (!is_explained(text)) {
        problems.push_back(fmt::format("{}: {}", list(nodes, cluster), text));
      }
    }
    // Releases that work together are no problem.
    if (!notes_.empty() && releases_.size() > 1 && (wires_.size() > 1 || wires_.contains(0))) {
      for (const auto& [release, nodes] : releases_) {
        problems.push_back(fmt::format(
            "{}: Release {} runs here, and another elsewhere. They may not understand each other: finish the upgrade.",
            list(nodes, cluster), release));
      }
    }
    add_prefix_problems(problems);
    return problems;
  }

 private:
  /// A role and a shard.
  using Place = std::pair<Role, std::optional<std::size_t>>;

  [[nodiscard]] bool saves(std::optional<std::size_t> shard) const {
    return ready_.count({Role::kWitness, shard}) >= 2 && ready_.contains({Role::kSwitch, {}});
  }

  /// Whether both survivors say so of the shard's third witness.
  [[nodiscard]] bool is_outlived(std::optional<std::size_t> shard) const {
    std::ptrdiff_t survivors = 0;
    for (const auto& [text, nodes] : notes_) {
      const auto is_of_shard = [&](NodeName node) { return node.shard_in(*cluster_) == shard; };
      survivors += absl::StrContains(text, "have outlived it") ? std::ranges::count_if(nodes, is_of_shard) : 0;
    }
    return survivors >= 2;
  }

  void compare_files(NodeName node, const Json& status) {
    if (status.value("variables", own_.variables) != own_.variables) {
      note_other_file(node, "variables, topics or prefixes", "restart it");
    } else if (status.value("nodes", own_.nodes) != own_.nodes) {
      note_other_file(node, "nodes", "run tallycast reload");
    } else {
      const Loaded loaded{.inputs = node.role == Role::kReplica && node.id < inputs_.size() ? inputs_[node.id] : ""};
      if (const std::string others = other_settings(status, to_json(own_, loaded)); !others.empty()) {
        note(node, fmt::format("It runs with other {} than this cluster file has. {}.", others, kRemedy));
      }
    }
  }

  void add_prefix_problems(Problems& problems) const {
    for (const auto& [count, by_digest] : prefix_changes_) {
      const std::size_t most = prefix_changes_.rbegin()->first;
      for (const auto& [digest, nodes] : by_digest) {
        if (count < most) {
          problems.push_back(
              fmt::format("{}: {} of {} prefix changes loaded. If that lasts, check the way to the witnesses.",
                          list(nodes, *cluster_), count, most));
        } else if (by_digest.size() > 1) {
          problems.push_back(
              fmt::format("{}: Other nodes have loaded other prefix changes. Restart any that the witnesses refuse.",
                          list(nodes, *cluster_)));
        }
      }
    }
  }

  /// Nodes complain of one that does not answer. That is news only when it runs, and all have the same cluster file.
  [[nodiscard]] bool is_explained(const std::string& text) const {
    if (files_differ_ && absl::StrContains(text, "UDP")) {
      return true;
    }
    return std::ranges::any_of(down_, [&](const auto& down) {
      return std::ranges::any_of(down.second, [&](NodeName node) {
        return absl::StartsWithIgnoreCase(text, node.to_string() + " does not answer");
      });
    });
  }

  void note(NodeName node, const std::string& text) {
    if (!regions_->explains(node, text)) {
      notes_[text].push_back(node);
    }
  }

  void note_other_file(NodeName node, std::string_view what, std::string_view remedy) {
    note(node,
         fmt::format("Its cluster file has other {} than this one. Give it the same file, and {}.", what, remedy));
    files_differ_ = true;
  }

  const Cluster* cluster_;
  const RegionSurvey* regions_;
  std::span<const std::string> inputs_;
  ClusterDigests own_;
  bool files_differ_ = false;
  std::map<Place, NodeGroup> down_;
  /// Once for each node that is ready, and for each that is known not to be.
  std::multiset<Place> ready_;
  std::multiset<Place> out_;
  std::map<std::string, NodeGroup> notes_;
  std::map<std::string, NodeGroup> releases_;
  std::set<unsigned> wires_;
  /// By their number and their digest.
  std::map<std::size_t, std::map<std::string, NodeGroup>> prefix_changes_;
};

bool is_embedded(const Cluster& cluster, NodeName node) {
  return node.role == Role::kReplica && node.in(cluster).http.empty();
}

std::set<std::uint16_t> heard_replicas(std::span<const HttpAnswer> answers) {
  std::set<std::uint16_t> heard;
  for (const HttpAnswer& answer : answers) {
    heard.merge(answer.body.value("heard_replicas", std::set<std::uint16_t>()));
  }
  return heard;
}

/// Only those that a witness hears are asked, since the others' hosts may be gone. One that has been told is stopping.
NodeGroup retired_but_running(const Client& client, std::span<const HttpAnswer> answers) {
  const Cluster& cluster = client.cluster();
  NodeGroup running;
  for (const std::uint16_t id : heard_replicas(answers)) {
    if (id < cluster.replicas.size() && cluster.replicas[id].retired && !cluster.replicas[id].http.empty()) {
      const std::string nodes = ClusterDigests::of(cluster).nodes;
      if (client.ask({Role::kReplica, id}, {.path = "/v1/status"}).body.value("nodes", nodes) != nodes) {
        running.push_back({Role::kReplica, id});
      }
    }
  }
  return running;
}

/// The embedded replicas that no witness hears, if they make the answers of others stale. These cannot be asked.
std::vector<std::uint16_t> missed_replicas(const Cluster& cluster, std::span<const NodeName> nodes,
                                           std::span<const HttpAnswer> answers) {
  const std::set<std::uint16_t> heard = heard_replicas(answers);
  std::vector<std::uint16_t> silent;
  for (const NodeName node : nodes) {
    if (is_embedded(cluster, node) && !heard.contains(node.id)) {
      silent.push_back(node.id);
    }
  }
  return heard.empty() || describe_silence(cluster, silent).empty() ? std::vector<std::uint16_t>() : silent;
}

Json row_of(const Cluster& cluster, NodeName node, std::string_view state) {
  Json row{{"role", name_of(node.role)},
           {"id", node.id},
           {"name", node.in(cluster).name.empty() ? Json() : Json(node.in(cluster).name)},
           {"address", node.in(cluster).address},
           {"state", state}};
  if (!cluster.paths.empty()) {
    row["region"] = node.in(cluster).region;
  }
  return row;
}

}  // namespace

Json diagnose(const Cluster& cluster, std::span<const NodeName> nodes, std::span<const HttpAnswer> answers,
              std::span<const std::string> inputs) {
  const RegionSurvey regions(cluster, nodes, answers);
  Complaints findings(cluster, inputs, regions);
  Json rows = Json::array();
  Json sampling;
  std::array<std::size_t, 2> by_basis{};
  const std::vector<std::uint16_t> missed = missed_replicas(cluster, nodes, answers);
  bool all_ready = missed.empty();
  for (std::size_t i = 0; i < nodes.size(); ++i) {
    if (is_embedded(cluster, nodes[i]) && answers[i].status == 0) {
      rows.push_back(row_of(cluster, nodes[i], std::ranges::count(missed, nodes[i].id) == 0 ? "embedded" : "silent"));
      continue;
    }
    findings.add(nodes[i], answers[i]);
    all_ready = all_ready && state_of(answers[i]) == "ready";
    Json row = row_of(cluster, nodes[i], state_of(answers[i]));
    if (const std::optional<std::size_t> shard = nodes[i].shard_in(cluster)) {
      row["shard"] = *shard;
    }
    row.update(answers[i].body);
    note_sampling(row.value("metrics", Json::object()), sampling);
    if (row.contains("fresh") && state_of(answers[i]) == "ready") {
      ++by_basis.at(row.value("/metrics/clock_by_hosts"_json_pointer, 0U) == 0 ? 0 : 1);
    }
    if (row.value("metrics", Json::object()).value("no_birth_times", 0) > 0) {
      row["no_birth_times"] = true;
    }
    row.erase("metrics");
    row.erase("heard_replicas");
    rows.push_back(std::move(row));
  }
  Problems problems = findings.problems();
  if (!missed.empty()) {
    problems.push_back(describe_silence(cluster, missed));
  }
  const Agreement agreement = Agreement::of(cluster, nodes, answers);
  std::ranges::copy(agreement.problems, std::back_inserter(problems));
  Json health{{"all_ready", all_ready},
              {"all_agree", agreement.is_whole},
              {"problems", problems},
              {"sampling", std::move(sampling)},
              {"time_base", {{"round_trips", by_basis[0]}, {"host_clocks", by_basis[1]}}},
              {"nodes", std::move(rows)}};
  if (Json policing = take_policing(health["nodes"]); !policing.is_null()) {
    health["policing"] = std::move(policing);
  }
  if (const std::optional<Duration> age = usual_age(cluster)) {
    health.update({{"regions", regions.rows()}, {"usual_age_ms", milliseconds_json(age)}});
  }
  return health;
}

Json survey(const Client& client, std::span<const std::string> inputs) {
  const NodeGroup nodes = names_of(client.cluster());
  const std::vector<HttpAnswer> answers = client.ask_all(nodes, {.path = "/v1/status"});
  Json health = diagnose(client.cluster(), nodes, answers, inputs);
  if (const NodeGroup running = retired_but_running(client, answers); !running.empty()) {
    health["problems"].push_back(fmt::format("{}: {}", list(running, client.cluster()), kRetiredButRuns));
  }
  return health;
}

}  // namespace tallycast::detector
