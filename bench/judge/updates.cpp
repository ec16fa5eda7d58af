// Times the updates, and counts the work that was done in time.
#include <fmt/core.h>

#include <algorithm>
#include <map>
#include <ranges>

#include "bench/judge/batches.hpp"
#include "bench/judge/judge.hpp"
#include "bench/judge/latencies.hpp"

namespace tallycast::bench {
namespace {

/// When each of the ticks in a feed was scheduled. A feed that is late holds several.
std::vector<Duration> schedule_of(const LifeEvidence& life, std::size_t position) {
  const Feed& feed = life.feeds[position];
  std::vector<Duration> ticks;
  for (std::uint32_t tick = life.feeds[position - 1].ticks; tick < feed.ticks; ++tick) {
    ticks.push_back(feed.end_of(tick));
  }
  return ticks.empty() ? std::vector{feed.due} : ticks;
}

/// Adds the time from each of a feed's ticks until `end`, which was taken at the node `at`.
void time_ticks(const Timeline& timeline, const LifeEvidence& life, std::uint32_t feed, Duration end, NodeId at,
                Latencies& to) {
  for (const Duration due : schedule_of(life, feed)) {
    if (end != kNever && !timeline.down(life.node, due, end) && !timeline.down(at, due, end)) {
      to.add(due, end);
    }
  }
}

/// The batch's feeds that had counts for its shard.
auto feeds_in(const Batch& batch, const Coverage& coverage) {
  return std::views::iota(batch.before + 1, batch.feed + 1) | std::views::filter([&coverage](std::uint32_t feed) {
           return coverage.life->feeds[feed].had_counts_for(coverage.shard);
         });
}

/// The entries of one stream that a subscriber's vector stands for. It has them all if it has a later life's.
std::uint64_t entries_within(const std::multimap<std::uint16_t, UpdateId>& positions, const Coverage& coverage) {
  const Stream& stream = *coverage.stream;
  std::uint64_t applied = 0;
  for (auto [at, end] = positions.equal_range(coverage.life->node.id); at != end; ++at) {
    const UpdateId& position = at->second;
    if (position.shard == coverage.shard && position.life >= stream.life) {
      const std::uint64_t next = std::max(position.number + 1, stream.first_number);
      applied = std::max(applied, position.life > stream.life ? coverage.updates : next - stream.first_number);
    }
  }
  return stream.entries_before(std::min(applied, coverage.updates));
}

std::uint64_t timely_entries(const LifeEvidence& subscriber, const Coverages& coverages) {
  std::multimap<std::uint16_t, UpdateId> positions;
  for (const UpdateId& position : subscriber.timely_positions) {
    positions.emplace(position.publisher, position);
  }
  std::uint64_t entries = 0;
  for (const Coverage& coverage : std::views::join(coverages.all())) {
    entries += entries_within(positions, coverage);
  }
  return entries;
}

/// The entries whose publishers had their acknowledgments by `limit`.
std::uint64_t saved_entries(const Coverages& coverages, Duration limit) {
  std::uint64_t entries = 0;
  for (const Coverage& coverage : std::views::join(coverages.all())) {
    const std::vector<Published>& updates = coverage.stream->updates;
    entries += coverage.stream->entries_before(std::ranges::upper_bound(updates, limit, {}, &Published::saved) -
                                               updates.begin());
  }
  return entries;
}

}  // namespace

void Judge::time_publishers(Report& report) const {
  // For each feed with counts, when the last of its shards acknowledged it.
  std::map<const LifeEvidence*, std::map<std::uint32_t, Duration>> acknowledged;
  for (const Coverage& coverage : std::views::join(coverages_.all())) {
    std::map<std::uint32_t, Duration>& times = acknowledged[coverage.life];
    for (const Batch& batch : batches_of(*coverage.stream)) {
      for (const std::uint32_t feed : feeds_in(batch, coverage)) {
        times[feed] = std::max(times[feed], coverage.stream->updates[batch.last].saved);
      }
    }
  }
  Latencies ack;
  Latencies tick;
  for (const auto& [life, times] : acknowledged) {
    for (const auto& [feed, saved] : times) {
      time_ticks(timeline_, *life, feed, saved, life->node, ack);
      time_ticks(timeline_, *life, feed, life->feeds[feed].now, life->node, tick);
    }
  }
  report.set("ack_p50_ms", ack.at(0.5));
  ack.report_tail("ack", report);
  tick.report_tail("tick_late", report);
}

void Judge::time_arrivals(Report& report) const {
  std::map<const Coverage*, std::vector<Batch>> batches;
  for (const Coverage& coverage : std::views::join(coverages_.all())) {
    batches[&coverage] = batches_of(*coverage.stream);
  }
  Latencies apply;
  for (const LifeEvidence& life : evidence_.lives) {
    for (const Applied& sample : life.samples) {
      const auto [from, position] = coverages_.find(sample.update);
      const std::vector<Batch>& own = batches[from];
      if (const auto batch = std::ranges::lower_bound(own, position, {}, &Batch::last);
          batch != own.end() && batch->last == position) {
        for (const std::uint32_t feed : feeds_in(*batch, *from)) {
          time_ticks(timeline_, *from->life, feed, sample.at, life.node, apply);
        }
      }
    }
  }
  report.set("apply_p50_ms", apply.at(0.5));
  apply.report_tail("apply", report);
}

void Judge::count_work(Report& report) const {
  const Scenario& scenario = brief_.scenario;
  std::uint64_t deliveries = 0;
  std::vector<double> entries;
  for (const LifeEvidence& life : evidence_.lives) {
    if (life.node.role != Role::kReplica) {
      continue;
    }
    deliveries += life.deliveries;
    if (subscription_of(scenario.cluster, life.node.id) == Subscription::kAll && life.died == kNever &&
        !timeline_.down(life.node, scenario.length, scenario.length + kLatestWork)) {
      entries.push_back(static_cast<double>(timely_entries(life, coverages_)));
    }
  }
  const double seconds = to_seconds(scenario.length);
  if (const std::optional<double> least = percentile(entries, 0)) {
    report.set("entries_per_s", *least / seconds);
  }
  report.set("saved_entries_per_s",
             static_cast<double>(saved_entries(coverages_, scenario.length + kLatestWork)) / seconds);
  report.set("deliveries_per_s", static_cast<double>(deliveries) / seconds);
}

}  // namespace tallycast::bench
