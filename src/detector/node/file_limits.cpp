#include "detector/node/file_limits.hpp"

#include <algorithm>
#include <ranges>

#include "runtime/api/catalog.hpp"

namespace tallycast::service {

void FileLimits::reload() {
  const std::scoped_lock lock(mutex_);
  limits_ = detect::read_limits(settings_->file, settings_->cluster);
  apply();
}

void FileLimits::apply() {
  known_ = node_->variables();
  const detect::KnownRules loaded = detect::known_rules(limits_, known_);
  use_(loaded);
  problems_ = loaded.problems;
}

void FileLimits::poll() try {
  const std::vector<VariableSpec> followed = followed_variables(*node_);
  const std::scoped_lock lock(mutex_);
  // An aggregator's stored list may be from before a restore.
  const bool keeps_places = std::ranges::equal(known_, followed | std::views::take(known_.size()), {},
                                               &VariableSpec::name, &VariableSpec::name);
  const bool is_due = problems_.empty() ? !keeps_places : followed != known_;
  if (is_due) {
    take_followed_variables(*node_);
    apply();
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
