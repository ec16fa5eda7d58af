#include "detector/node/file_limits.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "detector/reports/detector_report.hpp"
#include "detector/reports/outlook.hpp"
#include "runtime/api/catalog.hpp"

namespace tallycast::detector {

void FileLimits::reload() {
  const std::scoped_lock lock(mutex_);
  limits_ = read_limits(settings_->file, settings_->cluster);
  apply();
}

void FileLimits::apply() {
  known_ = node_->variables();
  const KnownRules loaded = known_rules(limits_, known_);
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

NodeReport FileLimits::report(NodeStatus own) const {
  NodeReport report{std::move(own)};
  NodeStatus& status = report.status;
  const std::vector<Weakness> of_node = status.weaknesses;
  const std::scoped_lock lock(mutex_);
  std::ranges::copy(problems_, std::back_inserter(status.problems));
  if (detectors_.all().size() == 1) {
    Detector& only = *detectors_.all().begin()->second;
    add_detector(report, only);
    assess(report, only.rules()->general().rate);
    return report;
  }
  std::map<std::pair<std::string_view, bool>, Duration> lapses;
  for (const auto& [variable, detector] : detectors_.all()) {
    NodeReport part{{.ready = status.ready, .weaknesses = of_node}};
    add_detector(part, *detector);
    std::ranges::copy(part.status.weaknesses | std::views::drop(of_node.size()), std::back_inserter(status.weaknesses));
    for (const std::string& problem : part.status.problems) {
      status.problems.push_back(fmt::format("{}: {}", known_[variable].name, problem));
    }
    for (const auto& [cause, blind, age] : part.lapses) {
      Duration& least = lapses.try_emplace({cause, blind}, age).first->second;
      least = std::min(least, age);
    }
  }
  for (const auto& [kind, age] : lapses) {
    report.lapses.push_back({kind.first, kind.second, age});
  }
  report.detects = !detectors_.all().empty();
  if (report.detects) {
    // Each variable has its own limit, so there is no one sure rate.
    assess(report, Rate{});
  }
  return report;
}

}  // namespace tallycast::detector
