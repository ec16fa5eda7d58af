#include "bench/judge/timeline.hpp"

#include <algorithm>
#include <ranges>
#include <set>

namespace tallycast::bench {
namespace {

bool overlaps(const std::vector<Interval>& intervals, Duration begin, Duration end) {
  return std::ranges::any_of(intervals, [&](const Interval& it) { return it.begin <= end && begin < it.end; });
}

bool overlaps(const std::map<NodeId, std::vector<Interval>>& intervals, NodeId node, Duration begin, Duration end) {
  const auto found = intervals.find(node);
  return found != intervals.end() && overlaps(found->second, begin, end);
}

/// The intervals of the chosen nodes.
std::vector<Interval> among(const std::map<NodeId, std::vector<Interval>>& intervals, const auto& is_chosen) {
  std::vector<Interval> chosen;
  for (const auto& [node, own] : intervals) {
    if (is_chosen(node)) {
      chosen.insert(chosen.end(), own.begin(), own.end());
    }
  }
  return chosen;
}

}  // namespace

std::vector<Interval> together(std::span<const Interval> intervals, std::size_t too_many) {
  std::vector<std::pair<Duration, int>> changes;
  for (const Interval& interval : intervals) {
    changes.insert(changes.end(), {{interval.begin, 1}, {interval.end, -1}});
  }
  std::ranges::sort(changes);
  std::vector<Interval> found;
  int within = 0;
  for (std::size_t i = 0; i + 1 < changes.size(); ++i) {
    within += changes[i].second;
    if (within >= static_cast<int>(too_many) && changes[i].first != kNever) {
      found.push_back({changes[i].first, changes[i + 1].first});
    }
  }
  return found;
}

Timeline::Timeline(const Brief& brief, const RunEvidence& evidence) : blind_(brief.scenario.cluster.shards) {
  const Atlas atlas(brief.scenario);
  std::ranges::copy_if(nodes_of(brief.scenario.cluster), std::inserter(stranded_, stranded_.end()),
                       [&](NodeId node) { return atlas.is_stranded(node); });
  Served served;
  for (const LifeEvidence& life : evidence.lives) {
    served[life.node].insert(life.served.begin(), life.served.end());
  }
  add_spells(evidence, served);
  for (const Fault& fault : brief.faults) {
    if (fault.harm == Harm::kThrottle || fault.harm == Harm::kCut || fault.harm == Harm::kLengthen) {
      disturbed_.push_back({fault.begin, fault.end.value_or(kNever)});
    }
    if (fault.harm == Harm::kCut) {
      add_cut(fault, served);
    }
    if (fault.end && (fault.harm == Harm::kThrottle || fault.harm == Harm::kPause)) {
      reliefs_.push_back(*fault.end);
    }
  }
  const ClusterShape& cluster = brief.scenario.cluster;
  for (std::size_t shard = 0; shard < cluster.shards; ++shard) {
    add_outages(shard, Role::kSwitch, cluster.switches);
    add_outages(shard, Role::kWitness, kWitnesses - 1);
    if (cluster.has_aggregators()) {
      add_outages(shard, Role::kAggregator, cluster.aggregators.value_or(0));
    }
  }
}

void Timeline::add_cut(const Fault& cut, Served& served) {
  cuts_.push_back({cut.begin, cut.end.value_or(kNever)});
  if (!cut.end) {
    return;
  }
  reliefs_.push_back(*cut.end);
  for (const NodeId node : cut.nodes) {
    const auto first = served[node].lower_bound(*cut.end);
    const Duration up = first != served[node].end() ? *first : kNever;
    // One that is struck meanwhile is timed from the end of that fault.
    if (!overlaps(faulted_, node, *cut.end, up) && !stranded_.contains(node)) {
      catch_ups_.push_back({node, *cut.end, up == kNever ? kNever : up - *cut.end});
    }
  }
}

void Timeline::add_spells(const RunEvidence& evidence, Served& served) {
  std::vector<Spell> spells = evidence.spells;
  std::ranges::sort(spells, {}, [](const Spell& spell) { return std::pair(spell.node, spell.begin); });
  // A node that is struck again before it has served is still starting when that fault ends.
  bool starting = false;
  for (std::size_t i = 0; i < spells.size(); ++i) {
    const auto& [node, begin, healed, only_deaf, killed] = spells[i];
    const auto first = served[node].lower_bound(healed);
    const Duration next = i + 1 < spells.size() && spells[i + 1].node == node ? spells[i + 1].begin : kNever;
    const Duration up = std::min(next, first != served[node].end() ? *first : kNever);
    starting |= killed;
    faulted_[node].push_back({begin, healed});
    stopped_[node].push_back({begin, starting ? up : healed});
    if (!only_deaf || starting) {
      muted_[node].push_back(stopped_[node].back());
    }
    down_[node].push_back({begin, up});
    disturbed_.push_back({begin, up});
    if (healed != kNever) {
      catch_ups_.push_back({node, healed, up == kNever ? kNever : up - healed});
    }
    starting &= next != kNever && up == next;
  }
}

void Timeline::add_outages(std::size_t shard, Role role, std::size_t too_many) {
  const auto is_chosen = [&](NodeId node) {
    return node.role == role && (role != Role::kWitness || node.id / kWitnesses == shard);
  };
  const std::vector<Interval> outages = together(among(faulted_, is_chosen), too_many);
  std::ranges::transform(outages, std::back_inserter(reliefs_), &Interval::end);
  std::erase(reliefs_, kNever);
  if (role != Role::kWitness) {
    std::ranges::copy(together(among(stopped_, is_chosen), too_many), std::back_inserter(blind_[shard]));
  }
  if (!outages.empty() && outages.back().end == kNever && role != Role::kAggregator) {
    ends_in_outage_.set(shard);
  }
}

bool Timeline::down(NodeId node, Duration begin, Duration end) const { return overlaps(down_, node, begin, end); }

bool Timeline::stopped(NodeId node, Duration begin, Duration end) const { return overlaps(stopped_, node, begin, end); }

bool Timeline::muted(NodeId node, Duration begin, Duration end) const { return overlaps(muted_, node, begin, end); }

bool Timeline::faulted_for_good(NodeId node) const {
  const auto found = faulted_.find(node);
  return stranded_.contains(node) || (found != faulted_.end() && found->second.back().end == kNever);
}

bool Timeline::blind(std::size_t shard, Duration begin, Duration end) const {
  return overlaps(blind_[shard], begin, end);
}

Duration Timeline::first_clear_view(NodeId subscriber, Duration from, Duration length) const {
  std::vector<Interval> hindrances = down_.contains(subscriber) ? down_.at(subscriber) : std::vector<Interval>();
  std::ranges::copy(std::views::join(blind_), std::back_inserter(hindrances));
  std::ranges::copy(cuts_, std::back_inserter(hindrances));
  for (const auto& [node, intervals] : muted_) {
    if (node.role == Role::kReplica) {
      std::ranges::copy(intervals, std::back_inserter(hindrances));
    }
  }
  std::ranges::sort(hindrances, {}, &Interval::begin);
  for (const Interval& interval : hindrances) {
    from = interval.begin - length < from ? std::max(from, interval.end) : from;
  }
  return from == kNever ? kNever : from + length;
}

bool Timeline::calm(Duration begin, Duration end) const { return !overlaps(disturbed_, begin, end); }

}  // namespace tallycast::bench
