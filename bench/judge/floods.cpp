// Judges the flags.
#include <absl/container/flat_hash_map.h>
#include <fmt/core.h>

#include <algorithm>
#include <map>

#include "bench/judge/judge.hpp"

namespace tallycast::bench {
namespace {

/// How long after an outage floods are still excused, and how long a subscriber must stay up to owe a flag.
constexpr Duration kGrace = std::chrono::milliseconds(200);
/// A flag that is later than this is a miss.
constexpr Duration kLatestFlag = std::chrono::seconds(1);

/// For each subscriber, when it first flagged each key.
using FirstFlags = std::map<std::uint16_t, absl::flat_hash_map<Key, Duration>>;

FirstFlags first_flags(const Scenario& scenario, const Evidence& evidence) {
  FirstFlags first;
  for (const LifeEvidence& life : evidence.lives) {
    if (life.node.role == Role::kReplica && subscription_of(scenario.cluster, life.node.id) != Subscription::kNone) {
      auto& flags = first[life.node.id];
      for (const Flag& flag : life.flags) {
        flags.emplace(flag.key, flag.at);
      }
    }
  }
  return first;
}

/// How long after its last packet a flood can still rightly be flagged, if nothing is slow.
Duration afterglow(const Scenario& scenario) {
  return scenario.detect.window + (2 * (scenario.network.delay + scenario.network.jitter));
}

// A fault that strikes an ingress after a whole window of the flood has been sent excuses nothing.
bool excused(const Attack& attack, const Scenario& scenario, const Timeline& timeline) {
  const Duration sent_by = std::min(attack.end, attack.begin + scenario.detect.window + (3 * kTick));
  unsigned left = 0;
  for (std::uint16_t replica = 0; replica < attack.replicas; ++replica) {
    if (attack.enters_by(replica) && !timeline.muted({Role::kReplica, replica}, attack.begin, sent_by)) {
      ++left;
    }
  }
  return timeline.blind(ShardKeys(scenario.cluster).of(attack.key), attack.begin - kGrace, attack.end) ||
         attack.strength * left <= attack.ingresses;
}

struct Slowest {
  std::uint16_t replica = 0;
  /// kNever if it missed the flood.
  Duration flagged{};
};

/// Among the subscribers that take the key and were up until they flagged it. If none was, then among those that had
/// been working for a while, since slow totals excuse no flood. Empty if there was none of those either.
std::optional<Slowest> slowest_flag(const Attack& attack, const Scenario& scenario, const FirstFlags& first,
                                    const Timeline& timeline) {
  const Duration owed_by = attack.end + kGrace + (2 * (scenario.network.delay + scenario.network.jitter));
  std::optional<Slowest> of_the_up;
  std::optional<Slowest> of_the_working;
  for (const auto& [replica, flags] : first) {
    const auto found = flags.find(attack.key);
    const Duration flagged = found != flags.end() ? found->second : kNever;
    const NodeId node{Role::kReplica, replica};
    const Duration until = std::min(flagged, owed_by);
    const bool up = !timeline.down(node, attack.begin, until);
    std::optional<Slowest>& slowest = up ? of_the_up : of_the_working;
    if (detects_key(scenario, replica, attack.key) && (!slowest || flagged > slowest->flagged) &&
        (up || !timeline.stopped(node, attack.begin - kGrace, until))) {
      slowest = {replica, flagged};
    }
  }
  return of_the_up ? of_the_up : of_the_working;
}

/// One line for each hot key that some life did not flag in time, though nothing hid the key from it for a while.
std::vector<std::string> missed_hot_keys(const Scenario& scenario, const Evidence& evidence, const Timeline& timeline,
                                         const Truth& truth) {
  std::map<Key, NodeId> missed;
  for (const LifeEvidence& life : evidence.lives) {
    if (life.node.role != Role::kReplica || truth.hot.empty()) {
      continue;
    }
    const auto seen_for = [&](Duration length) {
      return timeline.first_clear_view(life.node, std::max(life.born, Duration{}), afterglow(scenario) + length);
    };
    const bool owes_flags = seen_for(kGrace) <= std::min(life.died, scenario.length);
    const Duration latest = seen_for(kLatestFlag);
    for (const Key key : truth.hot) {
      const auto flag = std::ranges::find(life.flags, key, &Flag::key);
      if (detects_key(scenario, life.node.id, key) && (flag != life.flags.end() ? flag->at > latest : owes_flags)) {
        missed.emplace(key, life.node);
      }
    }
  }
  std::vector<std::string> lines;
  lines.reserve(missed.size());
  for (const auto& [key, node] : missed) {
    lines.push_back(fmt::format("key {}, always above twice the threshold, at {}", raw(key), name_of(node)));
  }
  return lines;
}

/// One line for each key that was flagged with no cause: never flooded enough, not yet, or no longer. Every flag
/// is judged, since a right one excuses no other.
std::vector<std::string> false_flags(const Brief& brief, const Evidence& evidence, const Truth& truth) {
  absl::flat_hash_map<Key, const Attack*> attacks;
  for (const Attack& attack : brief.attacks) {
    attacks[attack.key] = &attack;
  }
  absl::flat_hash_set<Key> reported;
  std::vector<std::string> lines;
  for (const LifeEvidence& life : evidence.lives) {
    absl::flat_hash_set<Key> flagged;
    for (const auto& [key, at] : life.flags) {
      const Attack* attack = attacks[key];
      const Duration allowed = afterglow(brief.scenario) + (flagged.insert(key).second ? kLatestFlag : kGrace);
      const Duration latest = at + brief.clock_error;
      const bool has_cause = (truth.warm.contains(key) && latest >= Duration{}) ||
                             (attack != nullptr && !attack->must_not_be_flagged() &&
                              latest >= attack->earliest_flag(brief.scenario.detect) && at <= attack->end + allowed);
      if (!has_cause && reported.insert(key).second) {
        lines.push_back(fmt::format("key {} at {} at {:.4f} s", raw(key), name_of(life.node), to_seconds(at)));
        if (attack != nullptr) {
          lines.back() += fmt::format(", with a strength of {:.2f} from {:.4f} to {:.4f} s", attack->strength,
                                      to_seconds(attack->begin), to_seconds(attack->end));
        }
      }
    }
  }
  return lines;
}

}  // namespace

void Judge::judge_floods(Report& report) const {
  const Scenario& scenario = brief_.scenario;
  const FirstFlags first = first_flags(scenario, evidence_);
  std::vector<std::string> missed;
  std::vector<double> times;
  std::multimap<double, std::string, std::greater<>> by_time;
  std::size_t judged = 0;
  std::vector<Duration> excuses;
  for (const Attack& attack : brief_.attacks) {
    if (!attack.must_be_flagged() || truth_.warm.contains(attack.key)) {
      continue;
    }
    const auto slowest =
        excused(attack, scenario, timeline_) ? std::nullopt : slowest_flag(attack, scenario, first, timeline_);
    if (!slowest) {
      excuses.push_back(attack.begin);
      continue;
    }
    ++judged;
    const std::string what =
        fmt::format("key {} from {:.4f} s, at replica {}", raw(attack.key), to_seconds(attack.begin), slowest->replica);
    if (slowest->flagged > attack.begin + afterglow(scenario) + kLatestFlag) {
      missed.push_back(
          slowest->flagged == kNever ? what : fmt::format("{}, until {:.4f} s", what, to_seconds(slowest->flagged)));
    }
    if (slowest->flagged != kNever) {
      times.push_back(to_ms(slowest->flagged - attack.begin));
      by_time.emplace(times.back(), fmt::format("{:.1f} ms for {}", times.back(), what));
    }
  }
  report.count("floods_judged", judged);
  report.count("floods_excused", excuses.size());
  if (!excuses.empty()) {
    report.details.push_back("excused floods: " + when(excuses));
  }
  report.count("hot_prefixes", truth_.hot.size());
  report.set("flag_p50_ms", percentile(times, 0.5));
  report.set("flag_p99_ms", percentile(times, 0.99));
  report.set("flag_worst_ms", percentile(times, 1));

  std::ranges::move(missed_hot_keys(scenario, evidence_, timeline_, truth_), std::back_inserter(missed));
  const std::vector<std::string> wrongly = false_flags(brief_, evidence_, truth_);
  report.count("missed_floods", missed.size());
  report.count("false_flags", wrongly.size());
  report.explain("missed", missed);
  report.explain("false flag", wrongly);
  std::vector<std::string> slow;
  std::ranges::transform(by_time, std::back_inserter(slow), [](const auto& it) { return it.second; });
  report.explain("slowest flags", slow);
}

}  // namespace tallycast::bench
