#include "detector/node/reloader.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "detector/config/host_rules.hpp"
#include "detector/config/log.hpp"
#include "detector/revisions/copies.hpp"
#include "detector/revisions/node_change.hpp"

namespace tallycast::detector {

Reloader::Reloader(const Settings& settings, NodeName name, Roster& roster, RevisionKeeper& revisions,
                   NodeService& node)
    : started_(&settings),
      name_(name),
      roster_(&roster),
      revisions_(&revisions.follower()),
      node_(&node),
      revision_(revisions_->latest()),
      may_be_guest_(settings.is_guest || !settings.applied),
      settings_(std::make_shared<const Settings>(settings)) {
  revisions_->list(settings.accepted_tokens(), settings.is_guest);
}

void Reloader::reload() {
  try {
    revisions_->take(revision_beside(Settings::load(started_->file)));
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch): the next step reads the files again, and says why.
  }
  const std::scoped_lock alone(reloading_);
  bring_in_line(Fit::kWhole);
  if (const std::vector<std::string> left = undone(); !left.empty()) {
    throw Error(fmt::to_string(fmt::join(left, " ")));
  }
}

void Reloader::take(const Shared& revision) {
  const std::scoped_lock alone(reloading_);
  revision_ = revision;
  bring_in_line(Fit::kAny);
  log(name_, fmt::format("took revision {}{}", revision->id().number, undone().empty() ? "" : ", but not in full"));
}

Settings Reloader::settings_at(const Shared& revision, std::string& trouble) const {
  const std::shared_ptr<const Settings> last = settings();
  const auto by = [&](const Settings& files) {
    Settings next = files.with(revision);
    std::ignore = name_.in(next.cluster);
    return next;
  };
  try {
    Settings next = by(Settings::load(started_->file));
    // The file then gives only an actor's paths.
    if (next.applied && !HostRules::is_readable(next)) {
      next.host.rules = last->host.rules;
    }
    return next;
  } catch (const Error& error) {
    trouble = error.what();
    return by(*last);
  }
}

void Reloader::bring_in_line(Fit fit) {
  std::vector<std::string> problems;
  bool has_failed = false;
  const auto attempt = [&](std::string_view failure, const auto& step) {
    try {
      step();
    } catch (const Error& error) {
      problems.push_back(fmt::format("{}. Fix this and reload: {}", failure, error.what()));
      has_failed = true;
    }
  };
  // New tokens and rules may be urgent, so each step is taken whatever is wrong with the ones before.
  Settings next = *settings();
  std::string trouble;
  attempt("The applied files cannot be used", [&] { next = settings_at(revision_, trouble); });
  if (!trouble.empty()) {
    problems.push_back(
        fmt::format("The node could not restart from its files as they are now. Fix this and reload: {}", trouble));
  }
  const bool is_elsewhere = name_.in(next.cluster).address != name_.in(started_->cluster).address;
  may_be_guest_ = may_be_guest_ && !revisions_->tokens().is_open() && (!next.applied || next.is_guest || is_elsewhere);
  if (may_be_guest_ && next.applied) {
    next = as_guest(std::move(next), started_->cluster);
  }
  revisions_->list(next.accepted_tokens(), next.is_guest);
  attempt("The list of nodes cannot be used", [&] {
    const auto known = roster_->get();
    auto [cluster, needs_restart] = NodeChange::of(name_, *started_, known->cluster, next);
    if (!needs_restart.empty()) {
      problems.push_back(fmt::format("These have changed, and a reload cannot apply them: {}. Restart the node.",
                                     fmt::join(needs_restart, ", ")));
    }
    change_nodes(known->cluster, std::move(cluster));
  });
  attempt("The last reload failed, so the earlier rules still apply",
          [&] { node_->reload(next, next.applied ? Fit::kAny : fit); });
  const std::scoped_lock lock(mutex_);
  settings_ = std::make_shared<const Settings>(std::move(next));
  problems_ = std::move(problems);
  has_failed_ = has_failed;
}

void Reloader::change_nodes(const Cluster& running, Cluster next) {
  if (std::ranges::any_of(kAllRoles, [&](Role role) { return next.nodes(role) != running.nodes(role); })) {
    node_->node().set_addresses(next);
    node_->node().set_replicas(next.replicas);
    roster_->set(std::move(next));
  }
}

std::vector<std::string> Reloader::try_out(const Shared& revision) const {
  std::string trouble;
  const Settings next = settings_at(revision, trouble);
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
  // The others would refuse its last counts, or call it where it does not listen.
  const NodeSpec& running = name_.in(known->cluster);
  if (const NodeSpec& meant = name_.in(next.cluster); meant.address != running.address || meant.http != running.http) {
    throw Error("it runs, and would get another address. Stop it first");
  }
  const NodeChange change = NodeChange::of(name_, *started_, known->cluster, next);
  node_->try_out(next.with(change.cluster));
  return change.needs_restart;
}

std::vector<std::string> Reloader::undone() const {
  std::unique_lock lock(mutex_);
  std::vector<std::string> problems = problems_;
  lock.unlock();
  if (const std::vector<std::string> names = revisions_->tokens().refused(); !names.empty()) {
    problems.push_back(
        fmt::format("Its cluster file lists tokens that were revoked, and they stay so: {}. Remove them, and add new "
                    "ones if need be.",
                    fmt::join(names, ", ")));
  }
  return problems;
}

std::vector<std::string> Reloader::problems() const {
  std::vector<std::string> problems = undone();
  const Shared latest = revisions_->latest();
  if (settings()->is_guest) {
    problems.push_back(
        fmt::format("Revision {} has it on another host, so it takes no token until a restore or an "
                    "apply moves it here.",
                    latest->id().number));
  }
  for (const RevisionMark& lost : latest->parts().lost) {
    problems.push_back(
        fmt::format("Revision {} ({}) was made apart from revision {} ({}), and has lost to it. Only its "
                    "revocations hold. Run tallycast apply with the files that you want.",
                    lost.id.number, lost.digest, latest->id().number, latest->mark().digest));
  }
  return problems;
}

bool Reloader::follows_revision() const {
  const std::scoped_lock lock(mutex_);
  return !has_failed_;
}

std::shared_ptr<const Settings> Reloader::settings() const {
  const std::scoped_lock lock(mutex_);
  return settings_;
}

Json Reloader::standing() const {
  return {{"tokens", digest_of(revisions_->tokens().accepted())},
          {"takes_tokens", revisions_->tokens().is_open()},
          {"revision_generation", revisions_->latest()->id().generation}};
}

}  // namespace tallycast::detector
