#include "detector/node/reloader.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "detector/config/host_rules.hpp"
#include "detector/config/log.hpp"
#include "detector/node/apply/node_change.hpp"

namespace tallycast::service {

Reloader::Reloader(const Settings& settings, NodeName name, Roster& roster, TokenKeeper& tokens, NodeService& node)
    : started_(&settings),
      name_(name),
      roster_(&roster),
      tokens_(&tokens),
      node_(&node),
      revision_(settings.applied ? settings.applied : std::make_shared<const Revision>()) {
  note_texts(settings, true);
}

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

Settings Reloader::settings_at(const Shared& revision, std::string& trouble) const {
  const std::shared_ptr<const Settings> last = settings();
  const auto by = [&](const Settings& files) {
    Settings next = files.at(revision);
    std::ignore = name_.in(next.cluster);
    return next;
  };
  try {
    Settings next = by(Settings::load(started_->file));
    // The file then gives only an actor's paths.
    if (!next.has_own_rules && !HostRules::is_readable(next)) {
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
      return true;
    } catch (const Error& error) {
      problems.push_back(fmt::format("{}. Fix this and reload: {}", failure, error.what()));
      has_failed = true;
      return false;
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
  tokens_->set(next);
  attempt("The list of nodes cannot be used", [&] {
    const auto known = roster_->get();
    auto [cluster, needs_restart] = NodeChange::of(name_, *started_, known->cluster, next);
    if (!needs_restart.empty()) {
      problems.push_back(fmt::format("These have changed, and a reload cannot apply them: {}. Restart the node.",
                                     fmt::join(needs_restart, ", ")));
    }
    change_nodes(known->cluster, std::move(cluster));
  });
  note_texts(next, attempt("The last reload failed, so the earlier rules still apply",
                           [&] { node_->reload(next, next.has_own_rules ? fit : Fit::kAny); }));
  const std::scoped_lock lock(mutex_);
  problems_ = std::move(problems);
  has_failed_ = has_failed;
}

void Reloader::note_texts(const Settings& settings, bool has_its_rules) {
  // The file that a resharding wrote is no edit.
  const bool is_edited = settings.applied && settings.has_own_cluster &&
                         top_value(settings.applied->cluster(), "name") == settings.cluster.name;
  const std::scoped_lock lock(mutex_);
  settings_ = std::make_shared<const Settings>(settings);
  own_cluster_ = settings.has_own_cluster ? settings.host.cluster : "";
  if (has_its_rules && node_->prefixes() != nullptr) {
    own_rules_ = settings.has_own_rules ? settings.host.rules.value_or("") : "";
  }
  const std::string own = own_cluster_ + own_rules_;
  standing_ = {{"revision_generation", settings.applied ? settings.applied->id().generation : 0},
               {"own_files", own.empty() ? "" : short_digest(own)},
               {"edited", is_edited || (settings.applied && !own_rules_.empty())}};
}

void Reloader::change_nodes(const Cluster& running, Cluster next) {
  if (std::ranges::any_of(kAllRoles, [&](Role role) { return next.nodes(role) != running.nodes(role); })) {
    node_->node().set_addresses(next);
    node_->node().set_replicas(next.replicas);
    roster_->set(std::move(next));
  }
}

Json Reloader::try_out(const Shared& revision) const {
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
  const Tokens::Revoked revoked = tokens_->tokens().revoked_among(next.accepted_tokens());
  return {{"needs_restart", change.needs_restart}, {"revoked", revoked.names}, {"epoch", revoked.epoch}};
}

std::vector<std::string> Reloader::problems() const {
  std::unique_lock lock(mutex_);
  std::vector<std::string> problems = problems_;
  lock.unlock();
  if (const std::vector<std::string> names = tokens_->tokens().refused(); !names.empty()) {
    problems.push_back(
        fmt::format("Its cluster file lists tokens that were revoked, and they stay so: {}. Remove them, and add new "
                    "ones if need be.",
                    fmt::join(names, ", ")));
  }
  return problems;
}

bool Reloader::follows_revision() const {
  const bool has_its_tokens = tokens_->tokens().refused().empty();
  const std::scoped_lock lock(mutex_);
  return has_its_tokens && !has_failed_ && own_cluster_.empty() && own_rules_.empty();
}

std::shared_ptr<const Settings> Reloader::settings() const {
  const std::scoped_lock lock(mutex_);
  return settings_;
}

Json Reloader::own_texts() const {
  const std::scoped_lock lock(mutex_);
  return {{"cluster", own_cluster_}, {"rules", own_rules_}};
}

Json Reloader::standing() const {
  Json fields{{"tokens", digest_of(tokens_->tokens().accepted())}};
  const std::scoped_lock lock(mutex_);
  fields.update(standing_);
  return fields;
}

}  // namespace tallycast::service
