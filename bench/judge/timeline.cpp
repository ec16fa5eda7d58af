#include "bench/judge/timeline.hpp"

#include <algorithm>
#include <set>

namespace tallycast::bench {
namespace {

bool overlaps(const std::vector<Interval>& intervals, Duration begin, Duration end) {
  return std::ranges::any_of(intervals, [&](const Interval& it) { return it.begin <= end && begin < it.end; });
}

}  // namespace

Timeline::Timeline(const ClusterShape& cluster, const Evidence& evidence) : outages_(cluster.shards) {
  std::map<NodeId, std::set<Duration>> served;
  for (const LifeEvidence& life : evidence.lives) {
    served[life.node].insert(life.served.begin(), life.served.end());
  }
  std::vector<Spell> spells = evidence.spells;
  std::ranges::sort(spells, {}, [](const Spell& spell) { return std::pair(spell.node, spell.begin); });
  for (std::size_t i = 0; i < spells.size(); ++i) {
    const auto& [node, begin, healed, only_deaf] = spells[i];
    const auto first = served[node].lower_bound(healed);
    const Duration next = i + 1 < spells.size() && spells[i + 1].node == node ? spells[i + 1].begin : kNever;
    const Duration up = std::min(next, first != served[node].end() ? *first : kNever);
    down_[node].push_back({begin, up});
    if (!only_deaf) {
      muted_[node].push_back({begin, up});
    }
    all_down_.push_back({begin, up});
    last_healed_[node] = healed;
    if (healed != kNever) {
      catch_ups_.push_back({node, healed, up == kNever ? kNever : up - healed});
    }
  }
  std::ranges::sort(all_down_, {}, &Interval::begin);
  for (std::size_t shard = 0; shard < cluster.shards; ++shard) {
    add_outages(cluster, shard, Role::kSwitch, cluster.switches);
    add_outages(cluster, shard, Role::kWitness, kWitnesses - 1);
    if (cluster.takes_sums()) {
      add_outages(cluster, shard, Role::kAggregator, cluster.aggregators.value_or(0));
    }
  }
}

// A witness cannot recover while another is gone, so one that is gone for good can make an outage last too.
void Timeline::add_outages(const ClusterShape& cluster, std::size_t shard, Role role, std::size_t too_many) {
  std::vector<std::pair<Duration, int>> changes;
  bool some_for_good = false;
  for (const auto& [node, intervals] : down_) {
    if (node.role == role && (role == Role::kSwitch || shard_of(cluster, node) == shard)) {
      some_for_good |= faulted_for_good(node);
      for (const Interval& interval : intervals) {
        changes.insert(changes.end(), {{interval.begin, 1}, {interval.end, -1}});
      }
    }
  }
  std::ranges::sort(changes);
  int down = 0;
  for (std::size_t i = 0; i + 1 < changes.size(); ++i) {
    down += changes[i].second;
    if (down >= static_cast<int>(too_many) && changes[i].first != kNever) {
      outages_[shard].push_back({changes[i].first, changes[i + 1].first});
      ends_in_outage_.set(shard, ends_in_outage_[shard] || (some_for_good && changes[i + 1].first == kNever));
    }
  }
}

bool Timeline::down(NodeId node, Duration begin, Duration end) const {
  const auto found = down_.find(node);
  return found != down_.end() && overlaps(found->second, begin, end);
}

bool Timeline::muted(NodeId node, Duration begin, Duration end) const {
  const auto found = muted_.find(node);
  return found != muted_.end() && overlaps(found->second, begin, end);
}

bool Timeline::faulted_for_good(NodeId node) const {
  const auto found = last_healed_.find(node);
  return found != last_healed_.end() && found->second == kNever;
}

bool Timeline::outage(std::size_t shard, Duration begin, Duration end) const {
  return overlaps(outages_[shard], begin, end);
}

bool Timeline::calm(Duration begin, Duration end, Duration length) const {
  for (const Interval& interval : all_down_) {
    if (interval.begin - length >= begin) {
      break;
    }
    begin = std::max(begin, interval.end);
  }
  return end - length >= begin;
}

}  // namespace tallycast::bench
