#include "protocol/shards/whole_watch.hpp"

#include <algorithm>
#include <ranges>
#include <utility>

namespace tallycast {
namespace {

/// As far back as Watch::recall promises to reach.
constexpr std::size_t kMostRecalled = 32'768;

}  // namespace

void WholeWatch::on_applied(std::uint8_t shard) {
  order_.push_front(shard);
  if (order_.size() > kMostRecalled) {
    order_.pop_back();
  }
}

void WholeWatch::set_step(Counts step) {
  for (Watch* const part : parts_) {
    if (part != nullptr) {
      part->set_step(step);
    }
  }
}

void WholeWatch::tell_owner(Key key, void (Watch::*tell)(Key)) {
  if (raw(key) < map_->whole().variables()[variable_].keys) {
    const std::uint8_t shard = map_->shard_of(variable_, key);
    if (Watch* const part = parts_[shard]) {
      (part->*tell)(map_->local_key(shard, variable_, key));
    }
  }
}

void WholeWatch::recall(std::span<const Key> keys, std::size_t updates,
                        const std::function<void(std::size_t distance, const Entry&)>& take) const {
  std::vector<std::pair<std::size_t, Entry>> found;
  for (std::uint8_t shard = 0; shard < map_->shards(); ++shard) {
    const KeyRange range = map_->keys_of(shard, variable_);
    std::vector<Key> local;
    for (const Key key : keys) {
      if (raw(key) >= range.begin && raw(key) < range.end) {
        local.push_back(map_->local_key(shard, variable_, key));
      }
    }
    if (local.empty() || parts_[shard] == nullptr) {
      continue;
    }
    std::vector<std::size_t> distances;
    std::size_t distance = 0;
    for (const std::uint8_t of : order_ | std::views::take(updates)) {
      if (of == shard) {
        distances.push_back(distance);
      }
      ++distance;
    }
    parts_[shard]->recall(local, distances.size(), [&](std::size_t in_shard, const Entry& entry) {
      found.emplace_back(distances[in_shard], Entry{map_->whole_key(shard, variable_, entry.key), entry.counts});
    });
  }
  std::ranges::stable_sort(found, std::greater{}, &std::pair<std::size_t, Entry>::first);
  for (const auto& [distance, entry] : found) {
    take(distance, entry);
  }
}

}  // namespace tallycast
