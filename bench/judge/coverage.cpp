#include "bench/judge/coverage.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <map>
#include <numeric>
#include <ranges>
#include <set>

namespace tallycast::bench {
namespace {

using Positions = std::map<std::tuple<std::uint16_t, std::uint8_t, Life>, std::uint64_t>;

Positions furthest_positions(const RunEvidence& evidence) {
  Positions furthest;
  for (const LifeEvidence& life : evidence.lives) {
    for (const UpdateId& position : life.positions) {
      std::uint64_t& number = furthest[{position.publisher, position.shard, position.life}];
      number = std::max(number, position.number);
    }
  }
  return furthest;
}

/// Up to the last update that left nothing behind, the generator says what the updates held.
void include_updates(Coverage& coverage) {
  const Stream& stream = *coverage.stream;
  std::size_t complete = coverage.updates;
  while (complete > 0 && !stream.updates[complete - 1].complete) {
    --complete;
  }
  coverage.whole = complete > 0 ? stream.updates[complete - 1].feed : 0;
  const std::uint64_t unlisted = stream.entries_before(stream.updates.size()) - stream.last_entries.size();
  // A process that no fault was to kill keeps no such list.
  coverage.is_upper_bound =
      stream.entries_before(complete) < std::min(unlisted, stream.entries_before(coverage.updates));
  if (coverage.is_upper_bound) {
    coverage.whole = stream.updates[coverage.updates - 1].feed;
  } else if (stream.entries_before(complete) >= unlisted) {
    coverage.beyond = std::span(stream.last_entries)
                          .first(stream.entries_before(coverage.updates) - unlisted)
                          .subspan(stream.entries_before(complete) - unlisted);
  }
}

void time_feeds(Coverage& coverage) {
  const LifeEvidence& life = *coverage.life;
  const Stream& stream = *coverage.stream;
  for (std::size_t i = 0; i < stream.updates.size(); ++i) {
    const Published& update = stream.updates[i];
    while (update.complete && coverage.steps.size() <= update.feed) {
      coverage.steps.push_back({life.feeds[coverage.steps.size()].now, coverage.stamped[i], update.saved});
    }
  }
  while (coverage.steps.size() < life.feeds.size()) {
    coverage.steps.push_back({life.feeds[coverage.steps.size()].now, kNever, kNever});
  }
}

std::size_t updates_that_count(const Coverage& coverage, const Positions& furthest) {
  const Stream& stream = *coverage.stream;
  const auto unsaved = std::ranges::find(stream.updates, kNever, &Published::saved);
  const auto found = furthest.find({coverage.life->node.id, coverage.shard, stream.life});
  const bool seen = found != furthest.end() && found->second >= stream.first_number;
  const std::size_t applied = seen ? found->second - stream.first_number + 1 : 0;
  return std::clamp(applied, static_cast<std::size_t>(unsaved - stream.updates.begin()), stream.updates.size());
}

}  // namespace

Coverages::Coverages(const Scenario& scenario, const RunEvidence& evidence, const Timeline& timeline)
    : by_replica_(scenario.cluster.replicas) {
  const Positions furthest = furthest_positions(evidence);
  for (const LifeEvidence& life : evidence.lives) {
    for (std::size_t shard = 0; !life.feeds.empty() && shard < life.streams.size(); ++shard) {
      by_replica_.at(life.node.id).push_back({&life, &life.streams[shard], static_cast<std::uint8_t>(shard)});
    }
  }
  std::set<std::uint16_t> undrained;
  for (Coverage& coverage : std::views::join(by_replica_)) {
    const LifeEvidence& life = *coverage.life;
    coverage.updates = updates_that_count(coverage, furthest);
    std::ranges::transform(coverage.stream->updates, std::back_inserter(coverage.stamped), &Published::saved);
    if (life.died != kNever || timeline.faulted_for_good(life.node) || timeline.ends_in_outage(coverage.shard)) {
      include_updates(coverage);
      continue;
    }
    coverage.whole = static_cast<std::uint32_t>(life.feeds.size() - 1);
    if (!life.drained && !timeline.ends_in_any_outage()) {
      undrained.insert(life.node.id);
    }
  }
  time_steps(evidence);
  if (!undrained.empty()) {
    problems_.push_back(fmt::format("{} replicas did not get all of their counts saved, such as replica {}",
                                    undrained.size(), *undrained.begin()));
  }
  for (const auto& [stream, number] : furthest) {
    const auto& [publisher, shard, life] = stream;
    for (const Coverage& it : of(publisher)) {
      if (it.shard == shard && it.stream->life == life &&
          number >= it.stream->first_number + it.stream->updates.size()) {
        problems_.push_back(fmt::format("update {} of replica {} was applied but never published", number, publisher));
      }
    }
  }
}

// Where nothing is lost or reordered, an update has been stamped once another node has applied it or a later one.
void Coverages::time_steps(const RunEvidence& evidence) {
  for (const LifeEvidence& life : evidence.lives) {
    for (const auto& [update, applied] :
         std::views::join(std::array{std::span(life.sightings), std::span(life.samples)})) {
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
    const std::uint64_t position = update.number - coverage.stream->first_number;
    if (coverage.shard == update.shard && coverage.stream->life == update.life &&
        position < coverage.stream->updates.size()) {
      return {&coverage, position};
    }
  }
  return {nullptr, 0};
}

}  // namespace tallycast::bench
