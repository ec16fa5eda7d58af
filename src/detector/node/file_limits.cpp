#include "detector/node/file_limits.hpp"

namespace tallycast::service {

void FileLimits::reload() {
  const std::scoped_lock lock(mutex_);
  known_ = node_->variables();
  const detect::KnownRules loaded = detect::load_file_rules(settings_->file, settings_->cluster, known_);
  use_(loaded.rules);
  problems_ = loaded.problems;
}

void FileLimits::poll() try {
  std::unique_lock lock(mutex_);
  if (problems_.empty()) {
    return;
  }
  const std::vector<VariableSpec> before = known_;
  lock.unlock();
  if (node_->refresh_variables(std::chrono::seconds(2)) && node_->variables() != before) {
    reload();
  }
} catch (const Error& error) {
  const std::scoped_lock lock(mutex_);
  problems_ = {error.what()};
}

NodeStatus FileLimits::status() const {
  NodeStatus status = node_->status();
  const std::scoped_lock lock(mutex_);
  status.problems.insert(status.problems.end(), problems_.begin(), problems_.end());
  return status;
}

}  // namespace tallycast::service
