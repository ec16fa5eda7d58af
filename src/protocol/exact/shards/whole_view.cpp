#include "protocol/exact/shards/whole_view.hpp"

#include <algorithm>

#include "protocol/base/silence.hpp"

namespace tallycast {
namespace {

void unite(std::vector<std::uint16_t>& sorted, const std::vector<std::uint16_t>& other) {
  std::vector<std::uint16_t> both;
  std::ranges::set_union(sorted, other, std::back_inserter(both));
  sorted = std::move(both);
}

}  // namespace

WholeView::WholeView(const Cluster& cluster, Observer& observer)
    : map_(cluster), observer_(&observer), watches_(kMaxVariables) {}

void WholeView::attach(std::uint8_t shard, std::uint32_t variable, Totals& totals) {
  watches_[variable] = &totals;
  if (map_.shards() > 1) {
    while (joined_.size() <= variable) {
      joined_.emplace_back(map_, joined_.size());
    }
    joined_[variable].attach(shard, totals);
    watches_[variable] = &joined_[variable];
  }
}

template <typename Update>
Update WholeView::Part::translate(Update update) {
  const ShardMap& map = view_->map_;
  entries_.clear();
  for (const Entry& entry : update.entries) {
    entries_.push_back({map.whole_key(shard_, update.variable, entry.key), entry.counts});
  }
  update.entries = entries_;
  update.id.shard = shard_;
  update.topic = map.whole_topic(shard_, update.topic);
  return update;
}

void WholeView::Part::on_published(const PublishedUpdate& update) {
  view_->observer_->on_published(view_->map_.shards() == 1 ? update : translate(update));
}

void WholeView::Part::on_saved(const Ack& ack, Time now) {
  Ack whole = ack;
  whole.update.shard = shard_;
  whole.topic = view_->map_.whole_topic(shard_, ack.topic);
  view_->observer_->on_saved(whole, now);
}

void WholeView::Part::on_applied(const AppliedUpdate& update, Time now) {
  if (view_->map_.shards() == 1) {
    view_->observer_->on_applied(update, now);
  } else {
    view_->observer_->on_applied(translate(update), now);
  }
}

void add_freshness(std::optional<Freshness>& whole, const Freshness& part, std::uint8_t shard, const Cluster& cluster) {
  const bool was_fresh = whole && whole->fresh;
  if (!whole) {
    whole = part;
  } else {
    whole->age = whole->age && part.age ? std::max(whole->age, part.age) : std::nullopt;
    unite(whole->silent_publishers, part.silent_publishers);
    unite(whole->holding_publishers, part.holding_publishers);
    whole->fresh = whole->fresh && part.fresh && has_enough_publishers(cluster, *whole);
  }
  if (cluster.shards == 1) {
    return;
  }
  whole->shard_ages.push_back({shard, part.age});
  // A shard that is fresh alone can add one missing publisher too many.
  if (!part.fresh || (was_fresh && !whole->fresh)) {
    whole->stale_shards.insert(std::ranges::lower_bound(whole->stale_shards, shard), shard);
  }
}

}  // namespace tallycast
