#include "bench/judge/truth.hpp"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <deque>
#include <ranges>

#include "bench/workload/parallel.hpp"

namespace tallycast::bench {
namespace {

constexpr double kWarm = 0.1;
constexpr double kHot = 2;
/// For all threads' own copies of the totals.
constexpr std::size_t kScratchBytes = std::size_t{2} << 30U;

using BytesByKey = absl::flat_hash_map<Key, std::uint64_t>;

std::uint32_t window_ticks(const Scenario& scenario) {
  return std::clamp(static_cast<std::uint32_t>(scenario.detect.window / kTick), 1U, scenario.ticks());
}

/// The bytes that make the threshold over window_ticks().
double threshold_bytes(const Scenario& scenario) {
  return gbps_to_bytes_per_s(scenario.detect.threshold_gbps) * to_seconds(kTick) * window_ticks(scenario);
}

/// The keys whose rate matters: victims, flagged keys, and those hot in the first window.
std::vector<bool> keys_to_follow(const Brief& brief, const RunEvidence& evidence) {
  const Scenario& scenario = brief.scenario;
  std::vector<bool> follow(scenario.cluster.prefixes);
  Traffic traffic(scenario);
  BytesByKey bytes;
  for (std::uint32_t tick = 0; tick < window_ticks(scenario); ++tick) {
    for (std::uint16_t replica = 0; replica < scenario.cluster.replicas; ++replica) {
      for (const Entry& entry : traffic.draw(replica, tick)) {
        bytes[entry.key] += entry.counts.bytes;
      }
    }
  }
  for (const auto& [key, sum] : bytes) {
    follow[raw(key)] = static_cast<double>(sum) > kHot * threshold_bytes(scenario);
  }
  std::ranges::for_each(brief.attacks, [&](const Attack& attack) { follow.at(raw(attack.key)) = true; });
  for (const LifeEvidence& life : evidence.lives) {
    std::ranges::for_each(life.flags, [&](const Flag& flag) { follow.at(raw(flag.key)) = true; });
  }
  return follow;
}

/// One thread's part: a range of ticks, of all replicas.
class Replay {
 public:
  Replay(const Brief& brief, const Coverages& coverages, const std::vector<bool>& follow, Truth& truth)
      : brief_(&brief),
        coverages_(&coverages),
        follow_(&follow),
        truth_(&truth),
        traffic_(brief.scenario),
        shard_keys_(brief.scenario.cluster) {}

  void run(std::uint32_t first, std::uint32_t end) {
    const Scenario& scenario = brief_->scenario;
    const std::uint32_t window = window_ticks(scenario);
    totals.resize(scenario.cluster.prefixes);
    for (std::uint32_t tick = first - std::min(first, window - 1); tick < end; ++tick) {
      recent_.emplace_back();
      for (std::uint16_t replica = 0; replica < scenario.cluster.replicas; ++replica) {
        replay(replica, tick, tick >= first);
      }
      if (recent_.size() == window) {
        close_window(threshold_bytes(scenario));
      }
    }
  }

  std::vector<Counts> totals;
  absl::flat_hash_set<Key> warm;
  /// For each key, the windows in which it was hot.
  absl::flat_hash_map<Key, std::uint32_t> hot_windows;

 private:
  /// The coverages of the life that was fed a tick, by shard, and in which feed. None if the replica was down.
  [[nodiscard]] std::pair<std::span<const Coverage>, std::uint32_t> feed_of(std::uint16_t replica,
                                                                            std::uint32_t tick) const {
    const std::size_t shards = brief_->scenario.cluster.shards;
    for (std::span rest(coverages_->of(replica)); !rest.empty(); rest = rest.subspan(shards)) {
      const std::vector<Feed>& feeds = rest.front().life->feeds;
      if (feeds.front().ticks <= tick && tick < feeds.back().ticks) {
        return {rest.first(shards), std::ranges::upper_bound(feeds, tick, {}, &Feed::ticks) - feeds.begin()};
      }
    }
    return {};
  }

  void replay(std::uint16_t replica, std::uint32_t tick, bool own_tick) {
    const std::span<const Entry> entries = traffic_.draw(replica, tick);
    const auto [shards, feed] = feed_of(replica, tick);
    const std::span<const Entry> fed = entries.first(own_tick && !shards.empty() ? entries.size() : 0);
    for (const Entry& entry : fed) {
      if (feed <= shards[shard_keys_.of(entry.key)].whole) {
        totals[raw(entry.key)] += entry.counts;
      }
    }
    for (const Entry& entry : fed) {
      if (truth_->reads.was_read(entry.key)) {
        truth_->reads.add(entry.key, entry.counts.bytes, shards[shard_keys_.of(entry.key)].steps[feed]);
      }
    }
    for (const Entry& entry : entries) {
      if ((*follow_)[raw(entry.key)]) {
        recent_.back()[entry.key] += entry.counts.bytes;
        in_window_[entry.key] += entry.counts.bytes;
      }
    }
  }

  void close_window(double threshold) {
    for (const auto& [key, bytes] : in_window_) {
      if (static_cast<double>(bytes) > kWarm * threshold) {
        warm.insert(key);
      }
      if (static_cast<double>(bytes) > kHot * threshold) {
        ++hot_windows[key];
      }
    }
    for (const auto& [key, bytes] : recent_.front()) {
      in_window_[key] -= bytes;
      if (in_window_[key] == 0) {
        in_window_.erase(key);
      }
    }
    recent_.pop_front();
  }

  const Brief* brief_;
  const Coverages* coverages_;
  const std::vector<bool>* follow_;
  Truth* truth_;
  Traffic traffic_;
  ShardKeys shard_keys_;
  std::deque<BytesByKey> recent_;
  BytesByKey in_window_;
};

void add_floods(const Brief& brief, const Coverage& coverage, Truth& truth) {
  const std::vector<Feed>& feeds = coverage.life->feeds;
  const ShardKeys shard_keys(brief.scenario.cluster);
  for (const Attack& attack : brief.attacks) {
    if (!attack.enters_by(coverage.life->node.id) || shard_keys.of(attack.key) != coverage.shard) {
      continue;
    }
    truth.totals[raw(attack.key)] += attack.between(feeds.front().now, feeds[coverage.whole].now);
    if (truth.reads.was_read(attack.key)) {
      for (auto feed = std::ranges::upper_bound(feeds.begin() + 1, feeds.end(), attack.begin, {}, &Feed::now);
           feed != feeds.end() && feed[-1].now < attack.end; ++feed) {
        truth.reads.add(attack.key, attack.between(feed[-1].now, feed->now).bytes,
                        coverage.steps[feed - feeds.begin()]);
      }
    }
  }
}

/// Only the publisher knows which part of its last feeds it sent, but that part cannot exceed what it was given.
bool was_given_the_rest(const Brief& brief, const Coverage& coverage, Traffic& traffic) {
  const LifeEvidence& life = *coverage.life;
  const Feed& from = life.feeds[coverage.whole];
  const Feed& to = life.feeds[coverage.stream->updates[coverage.updates - 1].feed];
  absl::flat_hash_map<Key, Counts> unexplained;
  for (const Entry& entry : coverage.beyond) {
    unexplained[entry.key] += entry.counts;
  }
  const auto explain = [&](const Entry& given) {
    if (const auto found = unexplained.find(given.key); found != unexplained.end()) {
      found->second.bytes -= std::min(found->second.bytes, given.counts.bytes);
      found->second.packets -= std::min(found->second.packets, given.counts.packets);
    }
  };
  for (std::uint32_t tick = from.ticks; tick < to.ticks; ++tick) {
    std::ranges::for_each(traffic.draw(life.node.id, tick), explain);
  }
  for (const Attack& attack : brief.attacks) {
    explain({attack.key, attack.enters_by(life.node.id) ? attack.between(from.now, to.now) : Counts{}});
  }
  return std::ranges::all_of(unexplained, [](const auto& it) { return it.second == Counts{}; });
}

void merge(const std::vector<Replay>& parts, std::uint32_t windows, Truth& truth) {
  absl::flat_hash_map<Key, std::uint32_t> hot_windows;
  for (const Replay& part : parts) {
    for (std::size_t key = 0; key < part.totals.size(); ++key) {
      truth.totals[key] += part.totals[key];
    }
    truth.warm.insert(part.warm.begin(), part.warm.end());
    for (const auto& [key, count] : part.hot_windows) {
      hot_windows[key] += count;
      if (hot_windows[key] == windows) {
        truth.hot.push_back(key);
      }
    }
  }
  std::ranges::sort(truth.hot);
}

}  // namespace

ProbeKeys choose_probes(const Scenario& scenario, const Traffic& traffic) {
  constexpr std::uint32_t kShared = 2;
  const std::uint32_t middle = scenario.ticks() / 2;
  ProbeKeys probes{};
  for (std::uint32_t i = 0; i < kProbes; ++i) {
    const auto replica = static_cast<std::uint16_t>(std::size_t{i} * scenario.cluster.replicas / kProbes);
    probes.at(i) =
        i < kShared ? traffic.shared_key(i % scenario.cluster.prefixes, middle) : traffic.own_key(replica, 0, middle);
  }
  return probes;
}

Truth find_truth(const Brief& brief, const RunEvidence& evidence, const Coverages& coverages) {
  const Scenario& scenario = brief.scenario;
  Truth truth{.totals = std::vector<Counts>(scenario.cluster.prefixes), .reads = ReadBounds(brief, evidence)};
  const std::vector<bool> follow = keys_to_follow(brief, evidence);
  const std::size_t ticks = scenario.ticks();
  const std::size_t threads = std::min({usable_cores(), ticks, kScratchBytes / sizeof(Counts) / truth.totals.size()});
  std::vector<Replay> parts(threads, Replay(brief, coverages, follow, truth));
  in_parallel(threads, threads,
              [&](std::size_t part) { parts[part].run(ticks * part / threads, ticks * (part + 1) / threads); });
  merge(parts, scenario.ticks() - window_ticks(scenario) + 1, truth);
  Traffic traffic(scenario);
  for (const Coverage& coverage : std::views::join(coverages.all())) {
    add_floods(brief, coverage, truth);
    if (!coverage.beyond.empty() && !was_given_the_rest(brief, coverage, traffic)) {
      truth.problems.push_back(name_of(coverage.life->node) + " published counts that it was never given");
    }
    for (const Entry& entry : coverage.beyond) {
      truth.totals.at(raw(entry.key)) += entry.counts;
    }
  }
  truth.reads.finish();
  return truth;
}

}  // namespace tallycast::bench
