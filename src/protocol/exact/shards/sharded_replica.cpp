#include "protocol/exact/shards/sharded_replica.hpp"

#include <algorithm>
#include <set>
#include <utility>

#include "protocol/base/invariant.hpp"

namespace tallycast {
namespace {

const NodeSpec& spec_of(const Context& context) { return context.cluster.replicas.at(index_of(context.self)); }

std::size_t count_topics(const ShardMap& map, std::uint8_t shard) {
  std::size_t topics = 0;
  for (const VariableSpec& variable : map.whole().variables()) {
    topics += part_of(variable, shard, map.shards()).topics;
  }
  return topics;
}

}  // namespace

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
  std::set founded(own.begin(), own.end());
  std::erase_if(founded, [&](Topic topic) { return map.part(shard).is_catch_all(topic); });
  return founded.size() == count_topics(map, shard) && !founded.empty() ? std::nullopt : Topics(std::move(own));
}

ShardedReplica::Shard::Shard(ShardedReplica& whole, Context& context, const Topics& topics, Time now)
    : part(whole.view_, context.shard()),
      keeps_totals(spec_of(context).takes == Takes::kSums ||
                   topics_in(whole.map(), context.shard(), topics) != std::vector<Topic>{}),
      machine(context, part, topics_in(whole.map(), context.shard(), topics), whole.takes_updates_ ? nullptr : &board,
              now) {}

ShardedReplica::ShardedReplica(std::span<Context* const> contexts, Observer& host, const Topics& topics, Time now)
    : host_(&host),
      takes_updates_(takes_updates(spec_of(*contexts.front()), topics)),
      variables_(static_cast<std::uint32_t>(contexts.front()->cluster.variables.size())),
      view_(contexts.front()->cluster, host) {
  for (Context* const context : contexts) {
    ReplicaMachine& machine = shards_.emplace_back(*this, *context, topics, now).machine;
    Multiplexer::add(machine);
    for (std::uint32_t variable = 0; variable < variables_ && machine.subscriber() != nullptr; ++variable) {
      view_.attach(context->shard(), variable, machine.subscriber()->follower().ledger.totals[variable]);
    }
  }
}

void ShardedReplica::grow(std::uint32_t variable, std::uint32_t keys) {
  const bool is_new = variable == variables_;
  for (std::uint8_t index = 0; index < map().shards(); ++index) {
    const KeyRange range = map().keys_of(index, variable);
    const std::uint32_t own = std::clamp(keys, range.begin, range.end) - range.begin;
    shard(index).publisher().grow(variable, own);
    if (Subscriber* const subscriber = shard(index).subscriber()) {
      Totals& totals = subscriber->follower().ledger.totals_of(variable);
      totals.show(own);
      if (is_new) {
        view_.attach(index, variable, totals);
      }
    }
  }
  variables_ += is_new ? 1 : 0;
}

void ShardedReplica::connect(const std::function<void()>& wake_keeper, const std::function<void()>& wake_publisher) {
  for (Shard& shard : shards_) {
    shard.board.wake_keeper = wake_keeper;
    shard.board.wake_publisher = wake_publisher;
  }
}

void ShardedReplica::begin_tick(Time due, Time now, std::size_t spared) {
  calls_.run();
  tell_publishers([&](Publisher& publisher) { publisher.begin_tick(due, now, spared); });
}

void ShardedReplica::end_tick(Time now) {
  tell_publishers([&](Publisher& publisher) { publisher.end_tick(now); });
}

void ShardedReplica::take_expected_tick(Time now) {
  if (const Time due = std::exchange(tick_due_, kNever); due != kNever) {
    begin_tick(due, now);
    host_->on_tick(due, now);
    end_tick(now);
  }
}

void ShardedReplica::publish_early(Time now) {
  if (!superseded()) {
    calls_.run();
    tell_publishers([now](Publisher& publisher) { publisher.publish_early(now); });
  }
}

void ShardedReplica::poll_ticks(Time now) {
  if (!superseded()) {
    take_expected_tick(now);
    tell_publishers([&](Publisher& publisher) { publisher.send_new(now); });
  }
  end_turn(now);
}

Time ShardedReplica::poll(Time now) {
  // A run that has been taken over in one shard must not go on in the others, where it would report calls as refused.
  if (superseded()) {
    tell_publishers(&Publisher::stop);
  } else {
    take_expected_tick(now);
  }
  if (takes_updates_) {
    publish_early(now);
  }
  const Time next = Multiplexer::poll(now);
  end_turn(now);
  return next;
}

void ShardedReplica::end_turn(Time now) {
  for (Shard& shard : shards_) {
    const Publisher& publisher = shard.machine.publisher();
    shard.is_accepting.store(publisher.accepting(now), std::memory_order_relaxed);
    if (!publisher.has_calls()) {
      shard.published.store(shard.given, std::memory_order_release);
    }
    shard.is_idle.store(publisher.is_idle(now), std::memory_order_relaxed);
    shard.had_life = publisher.life() != Life{};
    may_flag_ = may_flag_ || shard.machine.caught_up();
  }
  may_flag_ = (may_flag_ || only_publishes_somewhere()) && !superseded();
  host_->on_turn(now);
}

NodeStatus ShardedReplica::status(Time now) const {
  NodeStatus status = Multiplexer::status(now);
  status.ready = status.ready && std::ranges::all_of(shards_, &Shard::had_life);
  return status;
}

bool ShardedReplica::only_publishes_somewhere() {
  return std::ranges::any_of(
      shards_, [](Shard& shard) { return !shard.keeps_totals && shard.machine.publisher().life() != Life{}; });
}

void ShardedReplica::deal(Give give, std::uint32_t variable, std::span<const Entry> entries) {
  if (shards_.size() == 1) {
    (shard(0).publisher().*give)(variable, entries);
    return;
  }
  for (const Entry& entry : entries) {
    const std::uint8_t own = map().shard_of(variable, entry.key);
    shards_[own].dealt.push_back({map().local_key(own, variable, entry.key), entry.counts});
  }
  for (Shard& own : shards_) {
    (own.machine.publisher().*give)(variable, own.dealt);
    own.dealt.clear();
  }
}

std::optional<std::uint64_t> ShardedReplica::publish(std::uint8_t shard, std::uint32_t variable,
                                                     std::span<const Entry> entries) {
  if (!accepts(shard)) {
    return std::nullopt;
  }
  std::vector<Entry> local(entries.begin(), entries.end());
  for (Entry& entry : local) {
    TALLYCAST_ASSERT(map().shard_of(variable, entry.key) == shard);
    entry.key = map().local_key(shard, variable, entry.key);
  }
  Shard& own = shards_[shard];
  calls_.leave([&own, variable, call = own.next_call, local = std::move(local)] {
    const std::uint64_t number = own.machine.publisher().add_call(variable, local);
    TALLYCAST_ASSERT(number == call);
    own.given += local.size() + kEntriesForCall;
  });
  own.called += entries.size() + kEntriesForCall;
  return own.next_call++;
}

std::size_t ShardedReplica::backlog() {
  std::size_t backlog = 0;
  tell_publishers([&](const Publisher& publisher) { backlog += publisher.backlog(); });
  return backlog;
}

}  // namespace tallycast
