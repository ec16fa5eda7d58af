#include "detector/node/reloader.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "detector/config/log.hpp"
#include "detector/node/apply/node_change.hpp"

namespace tallycast::service {

Reloader::Reloader(const Settings& settings, Shared revision, NodeName name, Roster& roster, NodeService& node)
    : started_(&settings),
      name_(name),
      roster_(&roster),
      node_(&node),
      tokens_(settings.accepted_tokens()),
      revision_(std::move(revision)),
      settings_(settings) {}

void Reloader::reload() {
  const std::scoped_lock alone(reloading_);
  bring_in_line(Fit::kWhole);
  if (const std::vector<std::string> left = problems(); !left.empty()) {
    throw Error(fmt::to_string(fmt::join(left, " ")));
  }
}

void Reloader::take(const Shared& revision) {
  const std::scoped_lock alone(reloading_);
  revision_ = revision;
  bring_in_line(Fit::kAny);
  log(name_, fmt::format("took revision {}{}", revision->id().number, problems().empty() ? "" : ", but not in full"));
}

void Reloader::bring_in_line(Fit fit) {
  std::vector<std::string> problems;
  const auto attempt = [&problems](std::string_view failure, const auto& step) {
    try {
      step();
      return true;
    } catch (const Error& error) {
      problems.push_back(fmt::format("{}. Fix this and reload: {}", failure, error.what()));
      return false;
    }
  };
  const auto use = [this](const Settings& files) {
    Settings next = files.at(revision_);
    std::ignore = name_.in(next.cluster);
    settings_ = std::move(next);
    tokens_.set(settings_.accepted_tokens());
  };
  // New rules may be urgent, so each step is taken whatever is wrong with the ones before.
  if (!attempt("The node could not restart from its files as they are now",
               [&] { use(Settings::load(started_->file)); })) {
    attempt("The applied files cannot be used", [&] { use(settings_); });
  }
  attempt("The list of nodes cannot be used", [&] {
    const auto known = roster_->get();
    auto [cluster, needs_restart] = NodeChange::of(name_, *started_, known->cluster, settings_);
    if (!needs_restart.empty()) {
      problems.push_back(fmt::format("These have changed, and a reload cannot apply them: {}. Restart the node.",
                                     fmt::join(needs_restart, ", ")));
    }
    change_nodes(known->cluster, std::move(cluster));
  });
  attempt("The last reload failed, so the earlier rules still apply",
          [&] { node_->reload(settings_, settings_.applied ? Fit::kAny : fit); });
  const std::scoped_lock lock(mutex_);
  problems_ = std::move(problems);
}

void Reloader::change_nodes(const Cluster& running, Cluster next) {
  if (std::ranges::any_of(kAllRoles, [&](Role role) { return next.nodes(role) != running.nodes(role); })) {
    node_->node().set_addresses(next);
    node_->node().set_replicas(next.replicas);
    roster_->set(std::move(next));
  }
}

std::vector<std::string> Reloader::try_out(const Shared& revision) const {
  const Settings next = Settings::load(started_->file).with(revision);
  const auto known = roster_->get();
  for (const Role role : kAllRoles) {
    if (next.cluster.nodes(role).size() < known->cluster.nodes(role).size()) {
      throw Error(fmt::format("the cluster file lacks {} {}. A node's id is its place, so no table may be deleted",
                              name_of(role), next.cluster.nodes(role).size()));
    }
  }
  if (name_.role == Role::kWitness && !next.cluster.identity.empty() &&
      next.identity_in_text != next.cluster.identity) {
    throw Error(fmt::format("the cluster file must have the line that `found` added at its top: identity = {:?}",
                            next.cluster.identity));
  }
  // The others would refuse its last counts.
  if (name_.in(next.cluster).address != name_.in(known->cluster).address) {
    throw Error("it runs, and would get another address. Stop it first");
  }
  node_->try_out(next);
  return NodeChange::of(name_, *started_, known->cluster, next).needs_restart;
}

std::vector<std::string> Reloader::problems() const {
  const std::scoped_lock lock(mutex_);
  return problems_;
}

}  // namespace tallycast::service
