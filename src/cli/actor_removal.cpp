#include "cli/actor_removal.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <chrono>
#include <memory>

#include "detector/api/apply_api.hpp"
#include "detector/config/distance.hpp"
#include "detector/config/rules_file.hpp"
#include "runtime/config/cluster_file.hpp"

namespace tallycast::cli {
namespace {

constexpr Duration kActorAnswers = std::chrono::seconds(5);

/// Files that differ too much from the running ones are refused for that, elsewhere.
detector::Settings settings_under(const detector::Settings& files, const detector::Revision& before) try {
  return files.with(
      std::make_shared<const detector::Revision>(detector::RevisionId{.number = 1}, before.cluster(), ""));
} catch (const Error&) {
  return files;
}

/// None if the rules only watch, or are not known.
std::vector<std::uint16_t> actors_of(const detector::Settings& settings, std::string_view rules) try {
  const detector::ActionConfig actions =
      detector::RulesFile::parse(settings, rules, detector::RulesFile::Origin::kApplied).actions;
  return actions.watch_only() ? std::vector<std::uint16_t>() : actions.actors_in(settings.cluster);
} catch (const Error&) {
  return {};
}

/// Nodes take another map only as they restart, and the default actors follow from the map. An unban waits for every
/// actor, so all nodes must agree on who those are meanwhile.
void require_same_actors(const detector::Settings& files, const Cluster& running,
                         const std::vector<std::uint16_t>& actors) {
  Cluster meanwhile = files.cluster;
  for (const Role role : {Role::kWitness, Role::kReplica}) {
    std::vector<NodeSpec>& nodes = nodes_of(meanwhile, role);
    for (std::size_t id = 0; id < nodes.size(); ++id) {
      const bool is_new = id >= running.nodes(role).size();
      nodes[id].region = is_new ? nodes[id].region : running.nodes(role)[id].region;
      nodes[id].retired = nodes[id].retired || (is_new && !detector::has_region(running, nodes[id].region));
    }
  }
  const auto origin = detector::RulesFile::Origin::kApplied;
  if (!actors.empty() &&
      detector::RulesFile::parse(files, files.as_revision().rules(), origin).actions.actors_in(meanwhile) != actors) {
    throw Error(
        fmt::format("with these regions, nodes would choose other actors as they restart. Name them under "
                    "[actions] in {}, as in `actors = [{}]`",
                    files.rules_file.string(), fmt::join(actors, ", ")));
  }
}

}  // namespace

ActorRemoval::ActorRemoval(const detector::Settings& files, const detector::Revision& before,
                           std::span<const std::string> down) {
  if (before.rules().empty()) {
    return;
  }
  const detector::Settings old = settings_under(files, before);
  cluster_ = old.cluster;
  std::vector<std::uint16_t> actors = actors_of(old, before.rules());
  const std::vector<std::uint16_t> staying = actors_of(files, files.as_revision().rules());
  require_same_actors(files, cluster_, staying);
  for (const std::string& name : down) {
    std::erase(actors, detector::NodeName::find(cluster_, Role::kReplica, name).id);
  }
  std::vector<detector::NodeName> asked;
  for (const std::uint16_t id : actors) {
    const detector::NodeName actor{Role::kReplica, id};
    if (std::ranges::count(staying, id) == 0) {
      asked.push_back(leaving_.emplace_back(actor));
    } else if (actor.in(cluster_).http != actor.in(files.cluster).http && !is_stopped(actor.in(cluster_))) {
      asked.push_back(actor);
    }
  }
  const std::vector<detector::HttpAnswer> answers =
      detector::Client(cluster_).ask_all(asked, {.path = "/v1/status", .timeout = kActorAnswers});
  for (std::size_t i = 0; i < asked.size(); ++i) {
    if (!answers[i].ok()) {
      throw Error(fmt::format(
          "{} is an actor that does not answer, and your routers could keep its bans after every unban. Bring it "
          "back first. Or, once its host is down or you have shut its BGP sessions, add --actor-is-down {}",
          asked[i].in_full(cluster_), asked[i].id));
    }
  }
}

std::string ActorRemoval::failure(const detector::Settings& files, const detector::Revision& revision) const {
  if (leaving_.empty()) {
    return "";
  }
  const std::vector<detector::HttpAnswer> answers =
      detector::give_revision(detector::Client(cluster_), leaving_, revision, kActorAnswers);
  std::vector<detector::NodeName> unconfirmed;
  for (std::size_t i = 0; i < leaving_.size(); ++i) {
    const detector::NodeName actor = leaving_[i];
    // A retired replica stops when it has the revision.
    const bool is_retired = actor.id >= files.cluster.replicas.size() || actor.in(files.cluster).retired;
    if (is_retired ? answers[i].status == 0 && !is_stopped(actor.in(cluster_))
                   : !answers[i].ok() || !answers[i].body.value("in_force", true)) {
      unconfirmed.push_back(actor);
    }
  }
  return unconfirmed.empty() ? ""
                             : fmt::format(
                                   "{} may still announce bans as an actor, and unbans no longer wait for it. "
                                   "Shut its BGP sessions until it runs by this revision",
                                   detector::list(unconfirmed, cluster_));
}

detector::Revision own_texts(const Cluster& cluster, const RunningState& survey) {
  // A node with a full routing table and a busy host is slow to answer.
  constexpr Duration kLimit = std::chrono::seconds(30);
  const auto best =
      std::ranges::max_element(survey.nodes, {}, [](detector::NodeName it) { return it.role == Role::kReplica; });
  const detector::Json own =
      best == survey.nodes.end()
          ? detector::Json::object()
          : detector::Client(cluster).ask(*best, {.path = detector::apply_calls::kOwnTexts, .timeout = kLimit}).body;
  return {{}, own.value("cluster", ""), own.value("rules", "")};
}

}  // namespace tallycast::cli
