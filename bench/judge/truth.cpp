#include "bench/judge/truth.hpp"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <atomic>
#include <deque>
#include <numeric>

#include "bench/workload/parallel.hpp"

namespace tallycast::bench {
namespace {

constexpr double kWarm = 0.1;
constexpr double kHot = 2;
/// For all threads' own copies of the totals.
constexpr std::size_t kScratchBytes = std::size_t{2} << 30U;
constexpr std::int64_t kMostSteps = 1'000'000;

using BytesByKey = absl::flat_hash_map<Key, std::uint64_t>;

std::uint32_t window_ticks(const Scenario& scenario) {
  return std::clamp(static_cast<std::uint32_t>(scenario.detect.window / kTick), 1U, scenario.ticks());
}

/// The bytes that make the threshold over window_ticks().
double threshold_bytes(const Scenario& scenario) {
  return gbps_to_bytes_per_s(scenario.detect.threshold_gbps) * to_seconds(kTick) * window_ticks(scenario);
}

/// The keys whose rate matters: probes, victims, flagged keys, and those hot in the first window.
std::vector<bool> keys_to_follow(const Brief& brief, const Evidence& evidence) {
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
  std::ranges::for_each(brief.probes, [&](Key key) { follow.at(raw(key)) = true; });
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
      : brief_(&brief), coverages_(&coverages), follow_(&follow), truth_(&truth), traffic_(brief.scenario) {}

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
  /// The life that was fed a tick, and in which feed. Null if the replica was down.
  [[nodiscard]] std::pair<const Coverage*, std::uint32_t> feed_of(std::uint16_t replica, std::uint32_t tick) const {
    for (const Coverage& coverage : coverages_->of(replica)) {
      const std::vector<Feed>& feeds = coverage.life->feeds;
      if (feeds.front().ticks <= tick && tick < feeds.back().ticks) {
        return {&coverage, std::ranges::upper_bound(feeds, tick, {}, &Feed::ticks) - feeds.begin()};
      }
    }
    return {nullptr, 0};
  }

  void replay(std::uint16_t replica, std::uint32_t tick, bool own_tick) {
    const std::span<const Entry> entries = traffic_.draw(replica, tick);
    const auto [coverage, feed] = feed_of(replica, tick);
    const bool fed = own_tick && coverage != nullptr;
    for (const Entry& entry : entries) {
      if (fed && (feed <= coverage->whole || feed <= coverage->last_feed(entry.key))) {
        totals[raw(entry.key)] += entry.counts;
      }
    }
    for (const Entry& entry : entries) {
      if ((*follow_)[raw(entry.key)]) {
        recent_.back()[entry.key] += entry.counts.bytes;
        in_window_[entry.key] += entry.counts.bytes;
        note_saved(entry, fed ? coverage->saved[feed] : kNever);
      }
    }
  }

  void note_saved(const Entry& entry, Duration saved) {
    const auto step = static_cast<std::size_t>(std::max(saved, Duration{}) / truth_->step) + 1;
    for (std::size_t probe = 0; probe < kProbes; ++probe) {
      std::vector<std::uint64_t>& steps = truth_->saved_bytes.at(probe);
      if (brief_->probes.at(probe) == entry.key && step < steps.size()) {
        std::atomic_ref(steps[step]).fetch_add(entry.counts.bytes, std::memory_order_relaxed);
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
  std::deque<BytesByKey> recent_;
  BytesByKey in_window_;
};

void add_floods(const Brief& brief, const Coverages& coverages, std::vector<Counts>& totals) {
  for (const Attack& attack : brief.attacks) {
    for (std::uint16_t replica = 0; replica < brief.scenario.cluster.replicas; ++replica) {
      if (!attack.enters_by(replica)) {
        continue;
      }
      for (const Coverage& coverage : coverages.of(replica)) {
        const std::vector<Feed>& feeds = coverage.life->feeds;
        totals[raw(attack.key)] += attack.between(feeds.front().now, feeds[coverage.last_feed(attack.key)].now);
      }
    }
  }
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
  for (std::vector<std::uint64_t>& steps : truth.saved_bytes) {
    std::partial_sum(steps.begin(), steps.end(), steps.begin());
  }
}

}  // namespace

std::uint64_t Truth::saved_by(std::size_t probe, Duration time) const {
  const std::vector<std::uint64_t>& steps = saved_bytes.at(probe);
  return steps[std::min(static_cast<std::size_t>(std::max(time, Duration{}) / step), steps.size() - 1)];
}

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

Truth find_truth(const Brief& brief, const Evidence& evidence, const Coverages& coverages) {
  const Scenario& scenario = brief.scenario;
  Truth truth;
  truth.totals.resize(scenario.cluster.prefixes);
  truth.step = std::max<Duration>(std::chrono::microseconds(100), scenario.length / kMostSteps);
  truth.saved_bytes.fill(std::vector<std::uint64_t>((scenario.length / truth.step) + 1));

  const std::vector<bool> follow = keys_to_follow(brief, evidence);
  const std::size_t ticks = scenario.ticks();
  const std::size_t threads = std::min({usable_cores(), ticks, kScratchBytes / sizeof(Counts) / truth.totals.size()});
  std::vector<Replay> parts(threads, Replay(brief, coverages, follow, truth));
  in_parallel(threads, threads,
              [&](std::size_t part) { parts[part].run(ticks * part / threads, ticks * (part + 1) / threads); });
  merge(parts, scenario.ticks() - window_ticks(scenario) + 1, truth);
  add_floods(brief, coverages, truth.totals);
  return truth;
}

}  // namespace tallycast::bench
