// The evidence of a flawless run, for tests that spoil one thing and look at the verdict.
#pragma once

#include <gtest/gtest.h>

#include <map>

#include "bench/judge/judge.hpp"
#include "unit/bench/small_scenario.hpp"

namespace tallycast::bench {

using std::chrono_literals::operator""ms;

inline constexpr std::size_t kFlood = 0;
inline constexpr std::size_t kCrowd = 1;

class JudgeTest : public testing::Test {
 protected:
  JudgeTest() {
    brief.scenario = small_scenario();
    brief.scenario.floods = {{.at = 500ms, .length = 100ms, .ingresses = 4, .times_threshold = 2},
                             {.at = 550ms, .length = 300ms, .ingresses = 2, .times_threshold = 0.85}};
    perform();
  }

  /// Every tick is two updates, applied after 1 ms and saved after 3. The flood is flagged after 15 ms.
  void perform() {
    Traffic traffic(brief.scenario);
    brief.attacks = plan_attacks(brief.scenario, traffic);
    brief.probes = choose_probes(brief.scenario, traffic);
    evidence.lives.assign(4, {});
    bodies.assign(4, {});
    for (std::uint16_t replica = 0; replica < 4; ++replica) {
      LifeEvidence& life = evidence.lives[replica];
      life.node = {Role::kReplica, replica};
      life.streams.assign(brief.scenario.cluster.shards, {.life = Life{7}, .first_number = 1});
      life.drained = true;
      life.feeds = {{}};
      life.flags = {{brief.attacks[kFlood].key, 515ms}};
      life.reads = {{.due = 705ms, .asked = 705ms, .answered = 705ms, .answer = Answer::kFresh, .age = 20ms}};
      for (std::uint32_t tick = 0; tick < brief.scenario.ticks(); ++tick) {
        publish(life, tick, traffic);
      }
    }
  }

  void publish(LifeEvidence& life, std::uint32_t tick, Traffic& traffic) {
    const Duration now = (tick + 1) * kTick;
    std::map<Key, Counts> counts;
    for (const Entry& entry : traffic.draw(life.node.id, tick)) {
      counts[entry.key] += entry.counts;
    }
    for (const Attack& attack : brief.attacks) {
      counts[attack.key] += attack.enters_by(life.node.id) ? attack.between(now - kTick, now) : Counts{};
    }
    std::erase_if(counts, [](const auto& it) { return it.second == Counts{}; });
    life.feeds.push_back({now, now, tick + 1, 0b11});
    const auto middle = counts.lower_bound(Key{5000});
    for (const std::map<Key, Counts>& body : {std::map(counts.begin(), middle), std::map(middle, counts.end())}) {
      const std::uint8_t shard = ShardKeys(brief.scenario.cluster).of(body.begin()->first);
      Stream& stream = life.streams[shard];
      const std::size_t before = stream.updates.size();
      const bool complete = before % 2 == 1 || life.streams.size() == 2;
      stream.updates.push_back({stream.entries_before(before) + body.size(), tick + 1, complete, now + 3ms});
      life.samples.push_back({{life.node.id, stream.life, before + 1, shard}, now + 1ms});
      bodies[life.node.id].push_back(body);
    }
  }

  /// The totals of a subscriber that applied the first `updates` of every publisher.
  [[nodiscard]] std::vector<Counts> totals(std::size_t updates = 200) const {
    std::vector<Counts> sums(brief.scenario.cluster.prefixes);
    for (const auto& publisher : bodies) {
      for (const auto& body : std::span(publisher).first(std::min(updates, publisher.size()))) {
        for (const auto& [key, counts] : body) {
          sums[raw(key)] += counts;
        }
      }
    }
    return sums;
  }

  [[nodiscard]] Report verdict() const {
    const Judge judge(brief, evidence);
    const std::vector<Counts> held = totals(SIZE_MAX);
    Comparison comparison{.answered = true};
    for (std::uint32_t key = 0; key < held.size(); ++key) {
      comparison.check(Key{key}, held[key], judge.totals()[key]);
    }
    return judge.report({&comparison, 1});
  }

  /// Replica 3 dies having published 61 updates, which ends in the middle of a tick, and had 50 saved.
  void kill_a_publisher(std::uint64_t claimed, std::size_t applied) {
    LifeEvidence& life = evidence.lives[3];
    life.died = 315ms;
    life.drained = false;
    life.streams[0].updates.resize(61);
    life.feeds.resize(32);
    std::ranges::for_each(std::span(life.streams[0].updates).subspan(50),
                          [](Published& update) { update.saved = kNever; });
    evidence.spells = {{life.node, life.died}};
    evidence.lives[0].positions = {{3, Life{7}, claimed}};
    for (const auto& body : std::span(bodies[3]).first(61).subspan(40)) {
      std::ranges::for_each(body,
                            [&](const auto& it) { life.streams[0].last_entries.push_back({it.first, it.second}); });
    }
    bodies[3].resize(applied);
  }

  void fault(Role role, std::uint16_t id, Duration begin, Duration healed, Duration served, Harm harm = Harm::kKill) {
    evidence.spells.push_back({{role, id}, begin, healed, harm == Harm::kDeafen, harm == Harm::kKill});
    LifeEvidence& life = role == Role::kReplica ? evidence.lives[id] : evidence.lives.emplace_back();
    life.node = {role, id};
    life.served.push_back(served);
  }

  /// Replica 1's read, of `key`, answered with the first `ticks` of every publisher.
  Read& read_with(Key key, std::size_t ticks) {
    Read& read = evidence.lives[1].reads.back();
    read.key = key;
    read.bytes = totals(2 * ticks)[raw(key)].bytes;
    return read;
  }

  void delay_saving(Duration more) {
    for (LifeEvidence& life : evidence.lives) {
      std::ranges::for_each(life.streams[0].updates, [&](Published& update) { update.saved += more; });
    }
  }

  Brief brief;
  RunEvidence evidence;
  /// What the subscribers merged, by publisher.
  std::vector<std::vector<std::map<Key, Counts>>> bodies;
};

}  // namespace tallycast::bench
