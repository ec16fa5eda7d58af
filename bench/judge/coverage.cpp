#include "bench/judge/coverage.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <map>
#include <numeric>
#include <ranges>

namespace tallycast::bench {
namespace {

using Positions = std::map<std::pair<std::uint16_t, Life>, std::uint64_t>;

Positions furthest_positions(const Evidence& evidence) {
  Positions furthest;
  for (const LifeEvidence& life : evidence.lives) {
    for (const UpdateId& position : life.positions) {
      std::uint64_t& number = furthest[{position.publisher, position.life}];
      number = std::max(number, position.number);
    }
  }
  return furthest;
}

/// Up to the last update that left nothing behind, the generator says what the updates held.
void include_updates(Coverage& coverage) {
  const LifeEvidence& life = *coverage.life;
  std::size_t complete = coverage.updates;
  while (complete > 0 && !life.updates[complete - 1].complete) {
    --complete;
  }
  coverage.whole = complete > 0 ? life.updates[complete - 1].feed : 0;
  const std::uint64_t unlisted = life.entries_before(life.updates.size()) - life.last_entries.size();
  // Only a process that crashed has no such list, and that fails the run.
  if (life.entries_before(complete) >= unlisted) {
    coverage.beyond = std::span(life.last_entries)
                          .first(life.entries_before(coverage.updates) - unlisted)
                          .subspan(life.entries_before(complete) - unlisted);
  }
}

void time_feeds(Coverage& coverage) {
  const LifeEvidence& life = *coverage.life;
  for (std::size_t i = 0; i < life.updates.size(); ++i) {
    const Published& update = life.updates[i];
    while (update.complete && coverage.steps.size() <= update.feed) {
      coverage.steps.push_back({life.feeds[coverage.steps.size()].now, coverage.stamped[i], update.saved});
    }
  }
  while (coverage.steps.size() < life.feeds.size()) {
    coverage.steps.push_back({life.feeds[coverage.steps.size()].now, kNever, kNever});
  }
}

std::size_t updates_that_count(const LifeEvidence& life, const Positions& furthest) {
  const auto unsaved = std::ranges::find(life.updates, kNever, &Published::saved);
  const auto found = furthest.find({life.node.id, life.life});
  const bool seen = found != furthest.end() && found->second >= life.first_number;
  const std::size_t applied = seen ? found->second - life.first_number + 1 : 0;
  return std::clamp(applied, static_cast<std::size_t>(unsaved - life.updates.begin()), life.updates.size());
}

}  // namespace

Coverages::Coverages(const Scenario& scenario, const Evidence& evidence, const Timeline& timeline)
    : by_replica_(scenario.cluster.replicas) {
  const Positions furthest = furthest_positions(evidence);
  std::vector<std::uint16_t> undrained;
  for (const LifeEvidence& life : evidence.lives) {
    if (life.node.role != Role::kReplica || life.feeds.empty()) {
      continue;
    }
    Coverage& coverage = by_replica_.at(life.node.id).emplace_back();
    coverage.life = &life;
    coverage.updates = updates_that_count(life, furthest);
    std::ranges::transform(life.updates, std::back_inserter(coverage.stamped), &Published::saved);
    if (life.died == kNever && !timeline.faulted_for_good(life.node) && !timeline.ends_in_outage()) {
      coverage.whole = static_cast<std::uint32_t>(life.feeds.size() - 1);
      if (!life.drained) {
        undrained.push_back(life.node.id);
      }
    } else {
      include_updates(coverage);
    }
  }
  time_steps(evidence);
  if (!undrained.empty()) {
    problems_.push_back(fmt::format("{} replicas did not get all of their counts saved, such as replica {}",
                                    undrained.size(), undrained.front()));
  }
  for (const auto& [stream, number] : furthest) {
    const auto& [publisher, life] = stream;
    const std::vector<Coverage>& lives = by_replica_.at(publisher);
    const auto found = std::ranges::find(lives, life, [](const Coverage& it) { return it.life->life; });
    if (found != lives.end() && number >= found->life->first_number + found->life->updates.size()) {
      problems_.push_back(fmt::format("update {} of replica {} was applied but never published", number, publisher));
    }
  }
}

// Where nothing is lost or reordered, an update has been stamped once another node has applied it or a later one.
void Coverages::time_steps(const Evidence& evidence) {
  for (const LifeEvidence& life : evidence.lives) {
    for (const auto& [update, applied] : life.samples) {
      if (const auto [from, position] = find(update); from != nullptr && from->life != &life) {
        std::vector<Coverage>& lives = by_replica_[update.publisher];
        Duration& stamped = lives[from - lives.data()].stamped[position];
        stamped = std::min(stamped, applied);
      }
    }
  }
  for (Coverage& coverage : std::views::join(by_replica_)) {
    std::partial_sum(coverage.stamped.rbegin(), coverage.stamped.rend(), coverage.stamped.rbegin(), std::ranges::min);
    time_feeds(coverage);
  }
}

std::pair<const Coverage*, std::size_t> Coverages::find(const UpdateId& update) const {
  for (const Coverage& coverage : of(update.publisher)) {
    const std::uint64_t position = update.number - coverage.life->first_number;
    if (coverage.life->life == update.life && position < coverage.life->updates.size()) {
      return {&coverage, position};
    }
  }
  return {nullptr, 0};
}

}  // namespace tallycast::bench
