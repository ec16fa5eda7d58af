#include "detector/service/reloader.hpp"

#include <fmt/format.h>

namespace tallycast::service {

Reloader::Reloader(const Settings& settings, NodeName name, NodeService& node)
    : settings_(&settings), name_(name), node_(&node), started_with_(settings, name) {}

void Reloader::reload() {
  const std::scoped_lock alone(reloading_);
  std::vector<std::string> problems;
  // New rules may be urgent, so they apply whatever is wrong with the cluster file.
  try {
    node_->reload();
  } catch (const Error& error) {
    problems.push_back(
        fmt::format("The last reload failed, so the earlier rules and prefixes still apply. Fix this and reload: {}",
                    error.what()));
  }
  if (std::string reason = reason_to_restart(); !reason.empty()) {
    problems.push_back(std::move(reason));
  }
  const std::scoped_lock lock(mutex_);
  problems_ = problems;
  if (!problems.empty()) {
    throw Error(fmt::to_string(fmt::join(problems, " ")));
  }
}

std::string Reloader::reason_to_restart() const {
  try {
    const std::vector<std::string> changed = started_with_.differences({Settings::load(settings_->file), name_});
    return changed.empty() ? ""
                           : fmt::format("These have changed, and a reload cannot apply them: {}. Restart the node.",
                                         fmt::join(changed, ", "));
  } catch (const Error& error) {
    return fmt::format("The node could not restart from its files as they are now. Fix this and reload: {}",
                       error.what());
  }
}

std::vector<std::string> Reloader::problems() const {
  const std::scoped_lock lock(mutex_);
  return problems_;
}

}  // namespace tallycast::service
