#include "detector/node/file_limits.hpp"

#include <algorithm>
#include <ranges>

#include "runtime/api/catalog.hpp"

namespace tallycast::service {

void FileLimits::reload() {
  const std::scoped_lock lock(mutex_);
  known_ = node_->variables();
  const detect::KnownRules loaded = detect::load_file_rules(settings_->file, settings_->cluster, known_);
  use_(loaded.rules);
  problems_ = loaded.problems;
}

void FileLimits::poll() try {
  const std::vector<VariableSpec> followed = followed_variables(*node_);
  std::unique_lock lock(mutex_);
  // An aggregator's stored list may be from before a restore.
  const bool keeps_places = std::ranges::equal(known_, followed | std::views::take(known_.size()), {},
                                               &VariableSpec::name, &VariableSpec::name);
  const bool is_due = problems_.empty() ? !keeps_places : followed != known_;
  lock.unlock();
  if (is_due) {
    take_followed_variables(*node_);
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
