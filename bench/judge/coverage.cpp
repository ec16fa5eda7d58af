#include "bench/judge/coverage.hpp"

#include <fmt/core.h>

#include <algorithm>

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

/// The updates that share a feed make one cut. A cut is known to be complete once another follows it.
void time_the_cuts(Coverage& coverage) {
  const LifeEvidence& life = *coverage.life;
  coverage.saved.assign(life.feeds.size(), kNever);
  std::uint32_t before = 0;
  std::uint32_t current = 0;
  Duration saved = kNever;
  const auto close_cut = [&] {
    for (; before < current; ++before) {
      coverage.saved[before + 1] = saved;
    }
  };
  for (const Published& update : life.updates) {
    if (update.entries > 0) {
      if (update.feed != current) {
        close_cut();
      }
      current = update.feed;
      saved = update.saved;
    }
    const auto cut = std::span(life.feeds).subspan(before + 1, update.entries > 0 ? current - before : 0);
    const auto oldest = std::ranges::find(cut, true, &Feed::added);
    coverage.due.push_back(oldest != cut.end() ? oldest->due : kNever);
  }
  if (life.drained) {
    close_cut();
  }
}

void include_updates(Coverage& coverage, std::size_t count) {
  for (const Published& update : std::span(coverage.life->updates).first(count)) {
    if (update.entries > 0) {
      if (update.feed != coverage.partial) {
        coverage.whole = std::exchange(coverage.partial, update.feed);
        coverage.ranges.clear();
      }
      coverage.ranges.emplace_back(update.first, update.last);
      coverage.entries += update.entries;
    }
  }
  std::ranges::sort(coverage.ranges);
}

std::size_t updates_that_count(const LifeEvidence& life, const Positions& furthest) {
  const auto unsaved = std::ranges::find(life.updates, kNever, &Published::saved);
  const auto found = furthest.find({life.node.id, life.life});
  const bool seen = found != furthest.end() && found->second >= life.first_number;
  const std::size_t applied = seen ? found->second - life.first_number + 1 : 0;
  return std::clamp(applied, static_cast<std::size_t>(unsaved - life.updates.begin()), life.updates.size());
}

}  // namespace

std::uint32_t Coverage::last_feed(Key key) const {
  const auto range = std::ranges::lower_bound(ranges, key, {}, &std::pair<Key, Key>::second);
  return range != ranges.end() && range->first <= key ? partial : whole;
}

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
    time_the_cuts(coverage);
    include_updates(coverage, updates_that_count(life, furthest));
    if (life.died == kNever && !timeline.faulted_for_good(life.node) && !timeline.ends_in_outage()) {
      coverage.whole = coverage.partial = static_cast<std::uint32_t>(life.feeds.size() - 1);
      if (!life.drained) {
        undrained.push_back(life.node.id);
      }
    }
  }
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
