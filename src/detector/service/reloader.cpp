#include "detector/service/reloader.hpp"

#include <fmt/format.h>

namespace tallycast::service {

Reloader::Reloader(const Settings& settings, NodeName name, Roster& roster, NodeService& node)
    : settings_(&settings), name_(name), roster_(&roster), node_(&node), started_with_(settings, name) {}

void Reloader::reload() {
  const std::scoped_lock alone(reloading_);
  std::vector<std::string> problems;
  try {
    if (const std::vector<std::string> changed = reload_cluster_file(); !changed.empty()) {
      problems.push_back(fmt::format("These have changed, and a reload cannot apply them: {}. Restart the node.",
                                     fmt::join(changed, ", ")));
    }
  } catch (const Error& error) {
    problems.push_back(fmt::format("The node could not restart from its files as they are now. Fix this and reload: {}",
                                   error.what()));
  }
  // New rules may be urgent, so they apply whatever is wrong with the cluster file.
  try {
    node_->reload();
  } catch (const Error& error) {
    problems.push_back(
        fmt::format("The last reload failed, so the earlier rules still apply. Fix this and reload: {}", error.what()));
  }
  const std::scoped_lock lock(mutex_);
  problems_ = problems;
  if (!problems.empty()) {
    throw Error(fmt::to_string(fmt::join(problems, " ")));
  }
}

std::vector<std::string> Reloader::reload_cluster_file() {
  const Settings now = Settings::load(settings_->file);
  std::vector<std::string> changed = started_with_.differences({now, name_});
  Cluster running = roster_->get()->cluster;
  if (!extends(now.cluster.replicas, running.replicas)) {
    changed.emplace_back("replica");
  } else if (now.cluster.replicas != running.replicas) {
    running.replicas = now.cluster.replicas;
    node_->node().set_replicas(running.replicas);
    roster_->set(std::move(running));
  }
  return changed;
}

std::vector<std::string> Reloader::problems() const {
  const std::scoped_lock lock(mutex_);
  return problems_;
}

}  // namespace tallycast::service
