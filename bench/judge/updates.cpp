// Times the updates, and counts the work that was done in time.
#include <fmt/core.h>

#include <algorithm>
#include <map>

#include "bench/judge/judge.hpp"

namespace tallycast::bench {
namespace {

/// Times, each with the moment of the run that it began at.
class Latencies {
 public:
  void add(Duration begin, Duration end) {
    begins_.push_back(begin);
    ms_.push_back(to_ms(end - begin));
  }

  /// Sets the figure `name`_p99_ms, and says when the slowest hundredth began.
  void report_tail(std::string_view name, Report& report) const {
    const std::optional<double> p99 = at(0.99);
    report.set(fmt::format("{}_p99_ms", name), p99);
    std::vector<Duration> slow;
    for (std::size_t i = 0; i < ms_.size(); ++i) {
      if (ms_[i] >= *p99) {
        slow.push_back(begins_[i]);
      }
    }
    if (p99) {
      report.details.push_back(fmt::format("{} ms: p90 {:.2f}, p99.9 {:.2f}, worst {:.2f}. Slowest 1%: {}", name,
                                           *at(0.9), *at(0.999), *at(1), when(slow)));
    }
  }

  [[nodiscard]] std::optional<double> at(double share) const {
    std::vector<double> values = ms_;
    return percentile(values, share);
  }

 private:
  std::vector<Duration> begins_;
  std::vector<double> ms_;
};

/// When each of the ticks in a feed was scheduled. A feed that is late holds several.
std::vector<Duration> schedule_of(const LifeEvidence& life, std::size_t position) {
  const Feed& feed = life.feeds[position];
  std::vector<Duration> ticks;
  for (std::uint32_t tick = life.feeds[position - 1].ticks; feed.added && tick < feed.ticks; ++tick) {
    ticks.push_back(((tick + 1) * kTick) + (feed.due % kTick));
  }
  return feed.added && ticks.empty() ? std::vector{feed.due} : ticks;
}

/// The updates that were published after one feed and before the next.
struct Batch {
  /// The feeds after `before` up to `feed` had no update with entries until now.
  std::uint32_t before = 0;
  std::uint32_t feed = 0;
  /// The last one's position.
  std::size_t last = 0;
};

std::vector<Batch> batches_of(const LifeEvidence& life) {
  std::vector<Batch> batches{{}};
  for (std::size_t i = 0; i < life.updates.size(); ++i) {
    if (life.entries_before(i + 1) > life.entries_before(i)) {
      if (const std::uint32_t feed = life.updates[i].feed; feed != batches.back().feed) {
        batches.push_back({batches.back().feed, feed});
      }
      batches.back().last = i;
    }
  }
  return batches;
}

/// Adds the time from each of the batch's ticks until `end`, which was taken at the node `at`.
void time_ticks(const Timeline& timeline, const LifeEvidence& life, const Batch& batch, Duration end, NodeId at,
                Latencies& to) {
  for (std::uint32_t feed = batch.before + 1; feed <= batch.feed && end != kNever; ++feed) {
    for (const Duration due : schedule_of(life, feed)) {
      if (!timeline.down(life.node, due, end) && !timeline.down(at, due, end)) {
        to.add(due, end);
      }
    }
  }
}

/// The entries that a subscriber's vector stands for. A life that has a successor there is complete.
std::uint64_t entries_within(std::span<const UpdateId> positions, const Coverages& coverages) {
  std::uint64_t entries = 0;
  std::map<std::uint16_t, UpdateId> latest;
  for (const UpdateId& position : positions) {
    UpdateId& known = latest.try_emplace(position.publisher, position).first->second;
    known = known.life < position.life ? position : known;
  }
  for (const auto& [publisher, position] : latest) {
    for (const Coverage& it : coverages.of(publisher)) {
      const std::uint64_t applied = std::max(position.number + 1, it.life->first_number) - it.life->first_number;
      if (it.life->life <= position.life) {
        entries += it.life->entries_before(it.life->life < position.life ? it.updates : std::min(applied, it.updates));
      }
    }
  }
  return entries;
}

}  // namespace

void Judge::time_updates(Report& report) const {
  Latencies apply;
  Latencies ack;
  Latencies tick;
  std::map<const LifeEvidence*, std::vector<Batch>> batches;
  for (const LifeEvidence& life : evidence_.lives) {
    batches[&life] = batches_of(life);
    for (const Batch& batch : std::span(batches[&life]).subspan(1)) {
      time_ticks(timeline_, life, batch, life.updates[batch.last].saved, life.node, ack);
    }
    for (std::uint32_t feed = 1; feed < life.feeds.size(); ++feed) {
      time_ticks(timeline_, life, {feed - 1, feed}, life.feeds[feed].now, life.node, tick);
    }
  }
  for (const LifeEvidence& life : evidence_.lives) {
    for (const Applied& sample : life.samples) {
      if (const auto [from, position] = coverages_.find(sample.update); from != nullptr) {
        const std::vector<Batch>& own = batches[from->life];
        if (const auto batch = std::ranges::lower_bound(own.begin() + 1, own.end(), position, {}, &Batch::last);
            batch != own.end()) {
          time_ticks(timeline_, *from->life, *batch, sample.at, life.node, apply);
        }
      }
    }
  }
  report.set("apply_p50_ms", apply.at(0.5));
  report.set("ack_p50_ms", ack.at(0.5));
  apply.report_tail("apply", report);
  ack.report_tail("ack", report);
  tick.report_tail("tick_late", report);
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
      entries.push_back(static_cast<double>(entries_within(life.timely_positions, coverages_)));
    }
  }
  const double seconds = to_seconds(scenario.length);
  if (const std::optional<double> least = percentile(entries, 0)) {
    report.set("entries_per_s", *least / seconds);
  }
  report.set("deliveries_per_s", static_cast<double>(deliveries) / seconds);
}

}  // namespace tallycast::bench
