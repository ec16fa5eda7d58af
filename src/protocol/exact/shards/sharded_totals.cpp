#include "protocol/exact/shards/sharded_totals.hpp"

#include <algorithm>
#include <memory>
#include <utility>

#include "protocol/exact/sums/standing.hpp"

namespace tallycast {
namespace {

void scatter(std::span<const Counts> part, std::span<const std::size_t> places, std::span<Counts> totals) {
  for (std::size_t index = 0; index < places.size(); ++index) {
    totals[places[index]] = part[index];
  }
}

Freshness judged(Freshness freshness, Duration bound, const Cluster& cluster) {
  freshness.fresh = freshness.age && *freshness.age <= bound && has_enough_publishers(cluster, freshness);
  return freshness;
}

}  // namespace

Freshness WholeAnswer::freshness(const Cluster& cluster, Duration bound, Time now) const {
  std::optional<Freshness> whole;
  for (const Part& part : parts) {
    add_freshness(whole, judged(freshness_of(cluster, part.standing, part.current, part.listed, now), bound, cluster),
                  part.shard, cluster);
  }
  return whole.value_or(Freshness{});
}

ShardedTotals::ShardedTotals(ShardedReplica& replica, std::span<Context* const> contexts, Observer& host,
                             const Topics& topics)
    : host_(&host),
      map_(&replica.map()),
      cluster_(&contexts.front()->cluster),
      takes_sums_(cluster_->replicas.at(index_of(contexts.front()->self)).takes == Takes::kSums) {
  for (Context* const context : contexts) {
    const std::uint8_t shard = context->shard();
    ReplicaMachine& machine = replica.shard(shard);
    shards_.push_back(&machine);
    if (Board* const board = replica.board(shard)) {
      add(keepers_.emplace_back(*context, *board, host, topics_in(map(), shard, topics), machine.marks().mark()));
      shards_.back() = &keepers_.back();
    }
    if (takes_sums_ || machine.subscriber() != nullptr) {
      followed_.push_back(shard);
    }
  }
}

Time ShardedTotals::poll(Time now) {
  const Time next = Multiplexer::poll(now);
  host_->on_turn(now);
  return next;
}

bool ShardedTotals::subscribed(std::uint32_t variable, Key key) const {
  const std::uint8_t shard = map().shard_of(variable, key);
  return shards_[shard]->subscribed(map().part(shard).topic_of(variable, map().local_key(shard, variable, key)));
}

bool ShardedTotals::caught_up() const {
  return !followed_.empty() &&
         std::ranges::all_of(followed_, [this](std::uint8_t shard) { return shards_[shard]->caught_up(); });
}

bool ShardedTotals::caught_up_in_part() const { return std::ranges::any_of(shards_, &OwnTotals::caught_up); }

Duration ShardedTotals::bound_of(std::optional<Duration> max_age) const {
  if (max_age && *max_age <= Duration{}) {
    throw Error("the most age of a read must be above zero");
  }
  return max_age.value_or(cluster_->tuning.freshness_bound);
}

Freshness ShardedTotals::freshness(const ShardSet& shards, Duration bound, Time now) const {
  std::optional<Freshness> whole;
  for (const std::uint8_t shard : followed_) {
    if (shards.test(shard)) {
      add_freshness(
          whole, shards_[shard]->caught_up() ? judged(shards_[shard]->freshness(now), bound, *cluster_) : Freshness{},
          shard, *cluster_);
    }
  }
  return whole.value_or(Freshness{});
}

std::vector<UpdateId> ShardedTotals::positions() const {
  std::vector<UpdateId> positions;
  for (const std::uint8_t shard : followed_) {
    for (const UpdateId& id : shards_[shard]->positions()) {
      positions.push_back({id.publisher, id.life, id.number, shard});
    }
  }
  std::ranges::sort(positions);
  return positions;
}

std::optional<std::vector<ShardedTotals::Query>> ShardedTotals::plan_read(std::uint32_t variable,
                                                                          std::span<const Key> keys) const {
  std::vector<Query> queries(shards_.size());
  for (std::uint8_t shard = 0; shard < map().shards(); ++shard) {
    queries[shard].shard = shard;
  }
  for (std::size_t place = 0; place < keys.size(); ++place) {
    Query& query = queries[map().shard_of(variable, keys[place])];
    query.keys.push_back(map().local_key(query.shard, variable, keys[place]));
    query.places.push_back(place);
  }
  std::erase_if(queries, [&](const Query& query) {
    const KeyRange range = map().keys_of(query.shard, variable);
    return keys.empty() ? range.begin == range.end || std::ranges::count(followed_, query.shard) == 0
                        : query.keys.empty();
  });
  const auto can_answer = [this](const Query& query) { return shards_[query.shard]->caught_up(); };
  if (queries.empty() || !std::ranges::all_of(queries, can_answer)) {
    return std::nullopt;
  }
  return queries;
}

bool ShardedTotals::read_own(std::uint32_t variable, std::span<const Key> keys, std::span<Counts> totals,
                             ShardSet& shards, bool is_in_order) {
  const std::optional<std::vector<Query>> queries = plan_read(variable, keys);
  if (!queries) {
    return false;
  }
  for (const Query& query : *queries) {
    const std::optional<std::vector<Counts>> part =
        is_in_order ? keepers_[query.shard].sums()->show_in_order(variable, query.keys)
                    : shards_[query.shard]->read_own(variable, query.keys);
    if (!part) {
      return false;
    }
    scatter(*part, query.places, totals);
    shards.set(query.shard);
  }
  return true;
}

std::span<const Key> ShardedTotals::prepare_read(std::uint32_t variable, std::span<const Key> keys) {
  for (; takes_sums_ && !keys.empty(); keys = keys.subspan(1)) {
    const std::uint8_t shard = map().shard_of(variable, keys.front());
    if (keepers_[shard].sums()->fold_for(variable, map().local_key(shard, variable, keys.front()))) {
      return keys;
    }
  }
  return {};
}

std::vector<AnswerOrder> ShardedTotals::orders() {
  std::vector<AnswerOrder> orders;
  orders.reserve(keepers_.size());
  for (KeeperMachine& keeper : keepers_) {
    orders.push_back(keeper.sums()->order());
  }
  return orders;
}

bool ShardedTotals::is_after(std::span<const AnswerOrder> orders, const ShardSet& shards) {
  return std::ranges::all_of(followed_, [&](std::uint8_t shard) {
    return !shards.test(shard) || keepers_[shard].sums()->is_after(orders[shard]);
  });
}

Time ShardedTotals::read_shard(std::uint8_t shard, std::uint32_t variable, std::span<const Key> keys, bool may_wait,
                               Reads::Done done, Time now) {
  SumsTaker& sums = *keepers_[shard].sums();
  if (may_wait) {
    return sums.read(variable, keys, std::move(done), now);
  }
  done(sums.read_without_waiting(variable, keys));
  return kNever;
}

Time ShardedTotals::read_sums(std::uint32_t variable, std::span<const Key> keys, bool may_wait,
                              std::function<void(std::optional<WholeAnswer>)> done, Time now) {
  if (shards_.size() == 1 && caught_up()) {
    auto take = [done = std::move(done)](std::optional<Answer> answer) {
      std::optional<WholeAnswer> whole;
      if (answer) {
        whole = {.totals = std::move(answer->totals)};
        whole->parts.push_back({0, std::move(answer->standing), answer->current, answer->listed});
      }
      done(std::move(whole));
    };
    return read_shard(0, variable, keys, may_wait, std::move(take), now);
  }
  std::optional<std::vector<Query>> queries = plan_read(variable, keys);
  if (!queries) {
    done(std::nullopt);
    return kNever;
  }
  struct Gathering {
    std::optional<WholeAnswer> whole;
    std::size_t left = 0;
    std::function<void(std::optional<WholeAnswer>)> done;
  };
  const auto gathering = std::make_shared<Gathering>(
      Gathering{WholeAnswer{.totals = std::vector<Counts>(keys.size())}, queries->size(), std::move(done)});
  Time overdue = kNever;
  for (Query& query : *queries) {
    auto take = [gathering, shard = query.shard, places = std::move(query.places)](std::optional<Answer> answer) {
      if (answer && gathering->whole) {
        scatter(answer->totals, places, gathering->whole->totals);
        gathering->whole->parts.push_back({shard, std::move(answer->standing), answer->current, answer->listed});
      } else {
        gathering->whole.reset();
      }
      if (--gathering->left == 0) {
        gathering->done(std::move(gathering->whole));
      }
    };
    overdue = std::min(overdue, read_shard(query.shard, variable, query.keys, may_wait, std::move(take), now));
  }
  return overdue;
}

void ShardedTotals::refuse_reads() {
  for (KeeperMachine& keeper : keepers_) {
    if (SumsTaker* const sums = keeper.sums()) {
      sums->refuse_reads();
    }
  }
}

}  // namespace tallycast
