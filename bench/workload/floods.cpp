#include "bench/workload/floods.hpp"

#include <fmt/core.h>

#include <algorithm>

namespace tallycast::bench {
namespace {

constexpr std::uint64_t kFloodPacketBytes = 500;
constexpr double kNeverFlagged = 0.9;
/// Keeps 4 x 0.225 on the right side of 0.9.
constexpr double kRounding = 1e-9;
/// A prefix is cold if no ranking gives it this much of the threshold.
constexpr double kColdShare = 0.002;

/// `count` keys in a random order, cold ones first.
std::vector<Key> pick_victims(const Scenario& scenario, const Traffic& traffic, std::size_t count, std::uint64_t salt) {
  const std::uint32_t keys = scenario.cluster.prefixes;
  const std::vector<bool> popular = traffic.popular(kColdShare * scenario.detect.threshold_gbps, scenario.ticks());
  std::vector<Key> victims;
  for (const bool wanted : {false, true}) {
    for (std::uint32_t i = 0; i < keys && victims.size() < count; ++i) {
      if (const std::uint32_t key = shuffled(i, keys, salt); popular[key] == wanted) {
        victims.push_back(Key{key});
      }
    }
  }
  return victims;
}

}  // namespace

bool Attack::enters_by(std::uint16_t replica) const { return is_drawn(replica, ingresses, pool, replicas, salt); }

Counts Attack::between(Duration from, Duration to) const {
  const auto bytes_by = [this](Duration time) {
    return static_cast<std::uint64_t>(bytes_per_s * to_seconds(std::clamp(time, begin, end) - begin));
  };
  const auto packets_in = [](std::uint64_t bytes) { return (bytes + kFloodPacketBytes - 1) / kFloodPacketBytes; };
  const std::uint64_t before = bytes_by(from);
  const std::uint64_t after = bytes_by(to);
  return {after - before, packets_in(after) - packets_in(before)};
}

Duration Attack::earliest_flag(const Detection& detect) const {
  const double bytes = kNeverFlagged * gbps_to_bytes_per_s(detect.threshold_gbps) * to_seconds(detect.window);
  return begin + from_seconds(std::min(bytes / (bytes_per_s * ingresses), kMaxSeconds));
}

bool Attack::must_be_flagged() const {
  return strength + kRounding >= (end - begin >= std::chrono::milliseconds(30) ? 1.15 : 2);
}

bool Attack::must_not_be_flagged() const { return strength - kRounding <= kNeverFlagged; }

std::vector<Duration> repeats(Duration at, std::optional<Duration> every, Duration length, Duration run) {
  std::vector<Duration> starts;
  for (; at < run && at + length <= run; at += every.value_or(run)) {
    starts.push_back(at);
  }
  return starts;
}

std::vector<Attack> plan_attacks(const Scenario& scenario, const Traffic& traffic) {
  Random random(scenario.seed, Purpose::kFloods);
  std::vector<Attack> attacks;
  for (const FloodSpec& flood : scenario.floods) {
    const double rate = gbps_to_bytes_per_s(scenario.detect.threshold_gbps) * flood.times_threshold;
    const Pool pool = pool_of(scenario, flood.regions);
    const double filled = std::min(1.0, to_seconds(flood.length) / to_seconds(scenario.detect.window));
    for (const Duration begin : repeats(flood.at, flood.every, flood.length, scenario.length)) {
      if (attacks.size() + flood.prefixes > scenario.cluster.prefixes) {
        throw Error(fmt::format("the floods need new prefixes each time, and more than the {} of cluster.prefixes",
                                scenario.cluster.prefixes));
      }
      attacks.insert(attacks.end(), flood.prefixes,
                     {.begin = begin,
                      .end = begin + flood.length,
                      .ingresses = flood.ingresses,
                      .replicas = scenario.cluster.replicas,
                      .salt = random(),
                      .bytes_per_s = rate / flood.ingresses,
                      .strength = flood.times_threshold * filled,
                      .pool = pool});
    }
  }
  std::ranges::stable_sort(attacks, {}, &Attack::begin);
  const std::vector<Key> victims = pick_victims(scenario, traffic, attacks.size(), random());
  for (std::size_t i = 0; i < attacks.size(); ++i) {
    attacks[i].key = victims[i];
  }
  return attacks;
}

}  // namespace tallycast::bench
