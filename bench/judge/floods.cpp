// Judges the flags.
#include <absl/container/flat_hash_map.h>
#include <fmt/core.h>

#include <algorithm>
#include <map>
#include <ranges>
#include <set>

#include "bench/judge/judge.hpp"
#include "bench/judge/reach.hpp"

namespace tallycast::bench {
namespace {

/// A flag that is later than this is a miss.
constexpr Duration kLatestFlag = std::chrono::seconds(1);
/// A weakness must show within this time.
constexpr Duration kLatestAdmission = std::chrono::seconds(2);

/// For each subscriber, when it first flagged each key.
using FirstFlags = std::map<std::uint16_t, absl::flat_hash_map<Key, Duration>>;

FirstFlags first_flags(const Scenario& scenario, const RunEvidence& evidence) {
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

/// What a flag may spend on the way, if nothing is slow.
Duration travel(const Scenario& scenario) {
  return longest_hop(scenario) + scenario.network.delay + scenario.network.jitter;
}

/// How long after its last packet a flood can still rightly be flagged.
Duration afterglow(const Scenario& scenario) { return scenario.detect.window + travel(scenario); }

struct Owed {
  std::uint16_t replica = 0;
  /// kNever if it missed the flood.
  Duration flagged{};
  /// As Reach::light_to.
  Duration light{};
};

/// Judges the floods one by one, and keeps their times.
class FloodJudge {
 public:
  FloodJudge(const Scenario& scenario, const RunEvidence& evidence, const Timeline& timeline)
      : scenario_(&scenario),
        timeline_(&timeline),
        atlas_(scenario),
        travel_(travel(scenario)),
        first_(first_flags(scenario, evidence)) {
    for (const LifeEvidence& life : evidence.lives) {
      for (const Admission& admission : life.admissions) {
        admitted_[life.node].emplace(admission.at, admission.sure_bits_per_s);
      }
    }
  }

  void judge(const Attack& attack) {
    const Reach reach(attack, *scenario_, atlas_, *timeline_);
    const std::size_t shard = ShardKeys(scenario_->cluster).of(attack.key);
    const bool is_excused = reach.is_muted() || timeline_->blind(shard, attack.begin - kGrace, attack.end);
    const std::vector<Owed> owed = is_excused ? std::vector<Owed>() : owed_flags(attack, reach);
    if (owed.empty()) {
      excuses_.push_back(attack.begin);
      return;
    }
    ++judged_;
    const Owed slowest = std::ranges::max(owed, {}, &Owed::flagged);
    const auto describe = [&](const Owed& it) {
      return fmt::format("key {} from {:.4f} s, at replica {}", raw(attack.key), to_seconds(attack.begin), it.replica);
    };
    const Duration latest = attack.begin + scenario_->detect.window + travel_ + kLatestFlag;
    if (slowest.flagged > latest) {
      missed.push_back(describe(slowest) +
                       (slowest.flagged != kNever ? fmt::format(", until {:.4f} s", to_seconds(slowest.flagged)) : ""));
    }
    const auto silent = std::ranges::find_if(
        owed, [&](const Owed& it) { return it.flagged > latest && !has_admitted(it.replica, attack); });
    if (silent != owed.end()) {
      unreported_.push_back(describe(*silent) + describe_silence(silent->replica, attack.begin));
    }
    if (slowest.flagged != kNever) {
      times_.push_back(to_ms(slowest.flagged - attack.begin));
      by_time_.emplace(times_.back(), fmt::format("{:.1f} ms for {}", times_.back(), describe(slowest)));
      time_on_map(attack, owed, reach.only_region());
      time_spread(attack, owed);
      ++times_last_[slowest.replica];
    }
  }

  void add_to(Report& report) {
    report.count("floods_judged", judged_);
    report.count("floods_excused", excuses_.size());
    if (!excuses_.empty()) {
      report.details.push_back("excused floods: " + when(excuses_));
    }
    for (const auto& [name, share] : {std::pair("p50", 0.5), std::pair("p99", 0.99), std::pair("worst", 1.0)}) {
      report.set(fmt::format("flag_{}_ms", name), percentile(times_, share));
      report.set(fmt::format("flag_over_light_{}_ms", name), percentile(over_light_, share));
    }
    report.set("flag_in_region_p99_ms", percentile(in_region_, 0.99));
    report.count("unreported_misses", unreported_.size());
    report.explain("missed with no weakness shown", unreported_);
    std::vector<std::string> slow;
    std::ranges::copy(std::views::values(by_time_), std::back_inserter(slow));
    report.explain("slowest flags", slow);
    explain_spread(report);
  }

  /// One line for each.
  std::vector<std::string> missed;

 private:
  /// Of the subscribers that take the key and were up until they flagged it. If none was, then of those that had been
  /// working for a while, since slow totals excuse no flood.
  [[nodiscard]] std::vector<Owed> owed_flags(const Attack& attack, const Reach& reach) const {
    std::vector<Owed> of_the_up;
    std::vector<Owed> of_the_working;
    for (const auto& [replica, flags] : first_) {
      const std::optional<Duration> light = reach.light_to(replica);
      if (!light || !detects_key(*scenario_, replica, attack.key)) {
        continue;
      }
      const auto found = flags.find(attack.key);
      const Owed owed{replica, found != flags.end() ? found->second : kNever, *light};
      const NodeId node{Role::kReplica, replica};
      const Duration until = std::min(owed.flagged, attack.end + kGrace + travel_);
      if (!timeline_->down(node, attack.begin, until)) {
        of_the_up.push_back(owed);
      } else if (!timeline_->stopped(node, attack.begin - kGrace, until)) {
        of_the_working.push_back(owed);
      }
    }
    return of_the_up.empty() ? of_the_working : of_the_up;
  }

  void time_on_map(const Attack& attack, const std::vector<Owed>& owed, std::optional<std::uint8_t> region) {
    Duration over_light = Duration::min();
    Duration in_region = Duration::min();
    for (const auto& [replica, flagged, light] : owed) {
      over_light = std::max(over_light, flagged - light);
      in_region = atlas_.place({Role::kReplica, replica}).region == region ? std::max(in_region, flagged) : in_region;
    }
    over_light_.push_back(to_ms(over_light - attack.begin));
    if (in_region != Duration::min()) {
      in_region_.push_back(to_ms(in_region - attack.begin));
    }
  }

  void time_spread(const Attack& attack, const std::vector<Owed>& owed) {
    std::vector<double> times;
    std::ranges::transform(owed, std::back_inserter(times),
                           [&](const Owed& it) { return to_ms(it.flagged - attack.begin); });
    for (auto& [share, reached] : spread_) {
      reached.push_back(*percentile(times, share));
    }
  }

  /// When each share of the subscribers had flagged a flood, and whether the same ones are always last.
  void explain_spread(Report& report) {
    if (times_.empty()) {
      return;
    }
    for (auto& [share, reached] : spread_) {
      report.details.push_back(fmt::format("flagged by {} of the subscribers: p50 {:.2f} ms, p99 {:.2f} ms",
                                           share > 0 ? fmt::format("{:.0f}%", share * 100) : "the first",
                                           *percentile(reached, 0.5), *percentile(reached, 0.99)));
    }
    const auto often = std::ranges::max_element(times_last_, {}, [](const auto& it) { return it.second; });
    report.details.push_back(
        fmt::format("last to flag: {} different subscribers, and most often replica {}, for {} floods",
                    times_last_.size(), often->first, often->second));
  }

  /// A weakness is no excuse while the node still promises to flag a flood of this size.
  [[nodiscard]] bool has_admitted(std::uint16_t replica, const Attack& attack) const {
    const auto times = admitted_.find({Role::kReplica, replica});
    if (times == admitted_.end()) {
      return false;
    }
    const double bits_per_s = attack.strength * 8 * gbps_to_bytes_per_s(scenario_->detect.threshold_gbps);
    return std::any_of(times->second.lower_bound(attack.begin),
                       times->second.upper_bound(attack.begin + travel_ + kLatestAdmission),
                       [&](const auto& admission) { return admission.second > bits_per_s; });
  }

  [[nodiscard]] std::string describe_silence(std::uint16_t replica, Duration at) const {
    const auto times = admitted_.find({Role::kReplica, replica});
    if (times == admitted_.end()) {
      return "";
    }
    const auto next = times->second.lower_bound(at);
    return (next != times->second.begin()
                ? fmt::format(", which showed one at {:.2f} s", to_seconds(std::prev(next)->first))
                : "") +
           (next != times->second.end() ? fmt::format(", and the next at {:.2f} s", to_seconds(next->first)) : "");
  }

  const Scenario* scenario_;
  const Timeline* timeline_;
  Atlas atlas_;
  Duration travel_;
  FirstFlags first_;
  /// The sure rates that came with each node's weaknesses, by time.
  std::map<NodeId, std::multimap<Duration, double>> admitted_;
  std::size_t judged_ = 0;
  std::vector<Duration> excuses_;
  std::vector<std::string> unreported_;
  std::vector<double> times_;
  std::vector<double> over_light_;
  std::vector<double> in_region_;
  std::map<double, std::vector<double>> spread_{{0, {}}, {0.5, {}}, {0.9, {}}, {1, {}}};
  std::map<std::uint16_t, std::size_t> times_last_;
  std::multimap<double, std::string, std::greater<>> by_time_;
};

/// One line for each cause that nodes showed during the traffic.
std::vector<std::string> weaknesses(const Scenario& scenario, const RunEvidence& evidence) {
  std::map<std::string, std::pair<std::set<NodeId>, std::vector<Duration>>> causes;
  for (const LifeEvidence& life : evidence.lives) {
    for (const auto& [at, cause, sure] : life.admissions) {
      if (at >= Duration{} && at <= scenario.length) {
        causes[cause.data()].first.insert(life.node);
        causes[cause.data()].second.push_back(at);
      }
    }
  }
  std::vector<std::string> lines;
  lines.reserve(causes.size());
  for (const auto& [cause, seen] : causes) {
    lines.push_back(fmt::format("{} at {} nodes, {}", cause, seen.first.size(), when(seen.second)));
  }
  return lines;
}

/// One line for each hot key that some life did not flag in time, though nothing hid the key from it for a while.
std::vector<std::string> missed_hot_keys(const Scenario& scenario, const RunEvidence& evidence,
                                         const Timeline& timeline, const Truth& truth) {
  std::map<Key, NodeId> missed;
  const Duration glow = afterglow(scenario);
  for (const LifeEvidence& life : evidence.lives) {
    if (life.node.role != Role::kReplica || truth.hot.empty()) {
      continue;
    }
    const auto seen_for = [&](Duration length) {
      return timeline.first_clear_view(life.node, std::max(life.born, Duration{}), glow + length);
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
std::vector<std::string> false_flags(const Brief& brief, const RunEvidence& evidence, const Truth& truth) {
  absl::flat_hash_map<Key, const Attack*> attacks;
  for (const Attack& attack : brief.attacks) {
    attacks[attack.key] = &attack;
  }
  const Duration glow = afterglow(brief.scenario);
  absl::flat_hash_set<Key> reported;
  std::vector<std::string> lines;
  for (const LifeEvidence& life : evidence.lives) {
    absl::flat_hash_set<Key> flagged;
    for (const auto& [key, at] : life.flags) {
      const Attack* attack = attacks[key];
      const Duration allowed = glow + (flagged.insert(key).second ? kLatestFlag : kGrace);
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
  FloodJudge floods(scenario, evidence_, timeline_);
  for (const Attack& attack : brief_.attacks) {
    if (attack.must_be_flagged() && !truth_.warm.contains(attack.key)) {
      floods.judge(attack);
    }
  }
  report.count("hot_prefixes", truth_.hot.size());
  std::ranges::move(missed_hot_keys(scenario, evidence_, timeline_, truth_), std::back_inserter(floods.missed));
  const std::vector<std::string> wrongly = false_flags(brief_, evidence_, truth_);
  report.count("missed_floods", floods.missed.size());
  report.count("false_flags", wrongly.size());
  report.explain("missed", floods.missed);
  report.explain("false flag", wrongly);
  floods.add_to(report);
  report.explain("weakness", weaknesses(scenario, evidence_));
}

}  // namespace tallycast::bench
