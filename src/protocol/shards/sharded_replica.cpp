#include "protocol/shards/sharded_replica.hpp"

#include <algorithm>
#include <memory>
#include <utility>

#include "protocol/sums/standing.hpp"

namespace tallycast {
namespace {

using Topics = std::optional<std::vector<Topic>>;

Topics topics_in(const ShardMap& map, std::uint8_t shard, const Topics& topics) {
  if (!topics) {
    return std::nullopt;
  }
  std::vector<Topic> own;
  for (const Topic topic : *topics) {
    if (const std::optional<Topic> local = map.local_topic(shard, topic)) {
      own.push_back(*local);
    }
  }
  return own;
}

void scatter(std::span<const Counts> part, std::span<const std::size_t> places, std::span<Counts> totals) {
  for (std::size_t index = 0; index < places.size(); ++index) {
    totals[places[index]] = part[index];
  }
}

}  // namespace

Freshness WholeAnswer::freshness(const Cluster& cluster, Time now) const {
  std::optional<Freshness> whole;
  for (const Part& part : parts) {
    add_freshness(whole, freshness_of(cluster, part.standing, part.current, now), part.shard, cluster);
  }
  return whole.value_or(Freshness{});
}

ShardedReplica::ShardedReplica(std::span<Context* const> contexts, Observer& host, const Topics& topics, Time now)
    : host_(&host),
      cluster_(&contexts.front()->cluster),
      takes_sums_(contexts.front()->cluster.replicas.at(index_of(contexts.front()->self)).takes == Takes::kSums),
      view_(contexts.front()->cluster, host) {
  for (Context* const context : contexts) {
    const std::uint8_t shard = context->shard();
    ReplicaMachine& machine =
        machines_.emplace_back(*context, parts_.emplace_back(view_, shard), topics_in(map(), shard, topics), now);
    Multiplexer::add(machine);
    if (machine.subscriber() != nullptr) {
      view_.attach(shard, machine.subscriber()->follower().ledger);
    }
    if (machine.subscriber() != nullptr || machine.sums() != nullptr) {
      followed_.push_back(shard);
    }
  }
}

void ShardedReplica::tick(Time now) {
  if (const Time due = std::exchange(tick_due_, kNever); due != kNever) {
    tell_publishers([&](Publisher& publisher) { publisher.begin_tick(due, now); });
    host_->on_tick(due, now);
    tell_publishers([&](Publisher& publisher) { publisher.end_tick(now); });
  }
}

void ShardedReplica::poll_ticks(bool runs_timers, Time now) {
  if (!superseded()) {
    tick(now);
    for (ReplicaMachine& machine : machines_) {
      if (runs_timers) {
        machine.poll_publisher(now);
      } else {
        machine.publisher().send_new(now);
      }
    }
  }
  host_->on_turn(now);
}

Time ShardedReplica::poll(Time now) {
  // A run that has been taken over in one shard must not go on in the others, where it would report calls as refused.
  Time next = kNever;
  if (!superseded()) {
    tick(now);
    next = Multiplexer::poll(now);
  }
  const auto is_registered = [](ReplicaMachine& machine) { return machine.publisher().life() != Life{}; };
  may_flag_ = !superseded() &&
              (may_flag_ || (followed_.empty() ? std::ranges::any_of(machines_, is_registered) : caught_up_in_part()));
  host_->on_turn(now);
  return next;
}

void ShardedReplica::add(std::uint32_t variable, std::span<const Entry> entries) {
  if (machines_.size() == 1) {
    machines_[0].publisher().add(variable, entries);
    return;
  }
  for (const Entry& entry : entries) {
    const std::uint8_t shard = map().shard_of(variable, entry.key);
    machines_[shard].publisher().add(variable, {map().local_key(shard, variable, entry.key), entry.counts});
  }
}

void ShardedReplica::lend(std::uint32_t variable, std::span<const Entry> entries) {
  machines_.size() == 1 ? machines_[0].publisher().lend(variable, entries) : add(variable, entries);
}

std::optional<std::vector<ShardedReplica::Share>> ShardedReplica::publish(std::uint32_t variable,
                                                                          std::span<const Entry> entries, Time now) {
  std::vector<Share> shares(machines_.size());
  for (const Entry& entry : entries) {
    const std::uint8_t shard = map().shard_of(variable, entry.key);
    shares[shard].shard = shard;
    shares[shard].entries.push_back(entry);
  }
  std::erase_if(shares, [](const Share& share) { return share.entries.empty(); });
  const auto accepts = [&](const Share& share) { return machines_[share.shard].publisher().accepting(now); };
  if (shares.empty() ? !accepts({}) : !std::ranges::all_of(shares, accepts)) {
    return std::nullopt;
  }
  std::vector<Entry> local;
  for (Share& share : shares) {
    local = share.entries;
    for (Entry& entry : local) {
      entry.key = map().local_key(share.shard, variable, entry.key);
    }
    share.call = machines_[share.shard].publisher().add_call(variable, local);
  }
  return shares;
}

bool ShardedReplica::drained() {
  return std::ranges::all_of(machines_, [](ReplicaMachine& machine) { return machine.publisher().drained(); });
}

std::size_t ShardedReplica::backlog() {
  std::size_t backlog = 0;
  tell_publishers([&](const Publisher& publisher) { backlog += publisher.backlog(); });
  return backlog;
}

bool ShardedReplica::holds_nothing() {
  return std::ranges::all_of(machines_, [](ReplicaMachine& machine) { return machine.publisher().holds_nothing(); });
}

bool ShardedReplica::polls_lightly() {
  return takes_sums_ &&
         std::ranges::all_of(machines_, [](ReplicaMachine& machine) { return machine.sums()->polls_lightly(); });
}

bool ShardedReplica::superseded() {
  return std::ranges::any_of(machines_, [](ReplicaMachine& machine) { return machine.publisher().superseded(); });
}

bool ShardedReplica::subscribed(std::uint32_t variable, Key key) const {
  const std::uint8_t shard = map().shard_of(variable, key);
  return machines_[shard].subscribed(map().part(shard).topic_of(variable, map().local_key(shard, variable, key)));
}

bool ShardedReplica::caught_up() const {
  return !followed_.empty() &&
         std::ranges::all_of(followed_, [this](std::uint8_t shard) { return machines_[shard].caught_up(); });
}

bool ShardedReplica::caught_up_in_part() const { return std::ranges::any_of(machines_, &ReplicaMachine::caught_up); }

Freshness ShardedReplica::freshness(const ShardSet& shards, Time now) const {
  std::optional<Freshness> whole;
  for (const std::uint8_t shard : followed_) {
    if (shards.test(shard)) {
      add_freshness(whole, machines_[shard].caught_up() ? machines_[shard].freshness(now) : Freshness{}, shard,
                    *cluster_);
    }
  }
  return whole.value_or(Freshness{});
}

std::vector<UpdateId> ShardedReplica::positions() const {
  std::vector<UpdateId> positions;
  for (const std::uint8_t shard : followed_) {
    for (const UpdateId& id : machines_[shard].positions()) {
      positions.push_back({id.publisher, id.life, id.number, shard});
    }
  }
  std::ranges::sort(positions);
  return positions;
}

std::optional<std::vector<ShardedReplica::Query>> ShardedReplica::plan_read(std::uint32_t variable,
                                                                            std::span<const Key> keys) const {
  std::vector<Query> queries(machines_.size());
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
  const auto can_answer = [this](const Query& query) { return machines_[query.shard].caught_up(); };
  if (queries.empty() || !std::ranges::all_of(queries, can_answer)) {
    return std::nullopt;
  }
  return queries;
}

bool ShardedReplica::read_own(std::uint32_t variable, std::span<const Key> keys, std::span<Counts> totals,
                              ShardSet& shards) {
  const std::optional<std::vector<Query>> queries = plan_read(variable, keys);
  if (!queries) {
    return false;
  }
  for (const Query& query : *queries) {
    const std::optional<std::vector<Counts>> part = machines_[query.shard].read_own(variable, query.keys);
    if (!part) {
      return false;
    }
    scatter(*part, query.places, totals);
    shards.set(query.shard);
  }
  return true;
}

Time ShardedReplica::read_sums(std::uint32_t variable, std::span<const Key> keys, bool may_wait,
                               std::function<void(std::optional<WholeAnswer>)> done, Time now) {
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
        gathering->whole->parts.push_back({shard, std::move(answer->standing), answer->current});
      } else {
        gathering->whole.reset();
      }
      if (--gathering->left == 0) {
        gathering->done(std::move(gathering->whole));
      }
    };
    SumsTaker& sums = *machines_[query.shard].sums();
    if (may_wait) {
      overdue = std::min(overdue, sums.read(variable, query.keys, std::move(take), now));
    } else {
      take(sums.read_without_waiting(variable, query.keys));
    }
  }
  return overdue;
}

void ShardedReplica::refuse_reads() {
  for (ReplicaMachine& machine : machines_) {
    if (SumsTaker* const sums = machine.sums()) {
      sums->refuse_reads();
    }
  }
}

}  // namespace tallycast
