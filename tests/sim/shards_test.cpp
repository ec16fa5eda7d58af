// Several shards in simulated time. The other seeded runs cover what happens within one shard, so this world has only
// the faults that tell shards apart: lost datagrams, and whole shards that are cut off.
#include <gtest/gtest.h>

#include <forward_list>
#include <map>
#include <memory>

#include "fuzz/core_cluster.hpp"
#include "protocol/exact/serving/sums_machine.hpp"
#include "protocol/exact/shards/sharded_totals.hpp"
#include "protocol/fast/ingress/division.hpp"
#include "protocol/fast/signal/view.hpp"
#include "protocol/nodes/aggregator_machine.hpp"

namespace tallycast {
namespace {

using namespace std::chrono_literals;

constexpr Duration kStep = 500us;
constexpr std::uint32_t kKeys = 97;
constexpr std::size_t kReplicas = 3;

/// One node, with a context and a machine for each of its shards.
class Member {
 public:
  Member(const Cluster& cluster, Role role, std::size_t id, std::uint32_t seed)
      : place(place_of(cluster, role, id)), wire(view_of_shard(cluster, 0), place.node) {
    for (const std::uint8_t shard : place.shards) {
      contexts.emplace_back(view_of_shard(cluster, shard), place.node, wire, Seed{seed, raw(place.node), shard});
    }
  }
  /// Keeps something that the machine is made of.
  template <typename Part>
  Part& make(auto&&... arguments) {
    const auto part = std::make_shared<Part>(std::forward<decltype(arguments)>(arguments)...);
    parts_.push_front(part);
    return *part;
  }

  Place place;
  rig::Peer wire;
  std::deque<Context> contexts;
  Machine* machine = nullptr;
  SumsMachine* sums = nullptr;
  /// At a replica that takes sums.
  ShardedTotals* keeper = nullptr;

 private:
  /// The last made is first, and so is destroyed first.
  std::forward_list<std::shared_ptr<void>> parts_;
};

class ShardedWorld final : private Observer {
 public:
  ShardedWorld(std::uint32_t seed, double loss) : random_(seed), loss_(loss) {
    cluster_.shards = static_cast<std::uint8_t>(2 + random_.below(3));
    cluster_.variables[0].topics = static_cast<std::uint32_t>(cluster_.shards + random_.below(5));
    cluster_.switches.resize(2);
    cluster_.leaves.resize(random_.below(2));
    cluster_.witnesses.resize(kWitnesses * cluster_.shards);
    cluster_.aggregators.resize(1);
    cluster_.replicas[0].takes = Takes::kSums;
    cluster_.identity = "1-shards";
    cluster_.validate();
    for (const Role role : kAllRoles) {
      for (std::size_t id = 0; id < cluster_.nodes(role).size(); ++id) {
        build(members_.emplace_back(cluster_, role, id, seed));
      }
    }
  }

  [[nodiscard]] std::uint8_t shards() const { return cluster_.shards; }

  /// With `busy`, the replicas add, publish and read at random, and each answer is checked.
  void run(Duration span, bool busy) {
    for (const Time end = now_ + span; now_ < end && !testing::Test::HasFailure(); now_ += kStep) {
      if (busy) {
        const std::size_t index = random_.below(kReplicas);
        count(*replicas_[index]);
        read(*totals_[index]);
      }
      if (now_ >= tick_due_) {
        std::ranges::for_each(replicas_, [this](ShardedReplica* replica) { replica->expect_tick(now_); });
        tick_due_ = now_ + cluster_.tuning.tick;
      }
      for (Member& member : members_) {
        member.machine->poll(now_);
        if (member.sums != nullptr) {
          member.sums->poll(now_);
        }
        if (member.keeper != nullptr) {
          member.keeper->poll(now_);
        }
        for (const rig::Datagram& datagram : member.wire.take()) {
          carry(member, datagram);
        }
      }
    }
  }

  void expect_every_replica_exact() {
    for (ShardedReplica* const replica : replicas_) {
      EXPECT_TRUE(replica->drained());
    }
    for (ShardedTotals* const replica : totals_) {
      for (std::uint32_t key = 0; key < kKeys; ++key) {
        Counts total;
        ShardSet shards;
        ASSERT_TRUE(replica->read_own(0, std::array{Key{key}}, {&total, 1}, shards));
        ASSERT_EQ(total, (Counts{taken_[key], taken_[key]}));
      }
    }
  }

  /// Its witnesses neither send nor receive.
  std::optional<std::uint8_t> cut_shard;
  /// Of the calls that needed the shard that is cut off, and of the others.
  struct Calls {
    unsigned all = 0;
    unsigned refused = 0;
    unsigned stale = 0;
  } needing, elsewhere;

 private:
  void build(Member& member) {
    Context& first = member.contexts.front();
    const Role role = role_of(first.self);
    if (role == Role::kWitness) {
      member.sums = &member.make<SumsMachine>(
          member.make<Context>(first.cluster, first.self, member.wire, Seed{first.shard(), raw(first.self), 2, 3}));
      member.machine =
          &member.make<WitnessMachine>(first, member.make<rig::InstantDisk>(), Founding::kSeen, now_, member.sums);
    } else if (role == Role::kAggregator) {
      member.machine = &member.make<AggregatorMachine>(first);
    } else if (role == Role::kReplica) {
      Observer& host = *this;
      std::vector<Context*> contexts;
      std::ranges::transform(member.contexts, std::back_inserter(contexts), [](Context& one) { return &one; });
      member.machine = replicas_.emplace_back(&member.make<ShardedReplica>(contexts, host, std::nullopt, now_));
      const bool takes_sums = replicas_.back()->board(0) != nullptr;
      for (Context*& context : takes_sums ? contexts : std::span<Context*>()) {
        context = &member.make<Context>(context->cluster, first.self, member.wire, Seed{2, context->shard()});
      }
      totals_.push_back(&member.make<ShardedTotals>(*replicas_.back(), contexts, host, std::nullopt));
      member.keeper = takes_sums ? totals_.back() : nullptr;
    } else {
      auto& all = member.make<Multiplexer>();
      for (Context& context : member.contexts) {
        all.add(member.make<SwitchMachine>(context, now_));
      }
      member.machine = &all;
    }
  }

  void carry(const Member& from, const rig::Datagram& datagram) {
    const std::uint8_t shard = Frame::shard_of(datagram.bytes);
    const bool is_cut =
        shard == cut_shard && (is_sharded(role_of(from.place.node)) || is_sharded(role_of(datagram.to)));
    if (is_cut || std::bernoulli_distribution(loss_)(random_.engine)) {
      return;
    }
    for (const Member& to : members_) {
      if (to.place.node == datagram.to && std::ranges::count(to.place.shards, shard) > 0) {
        const bool is_keepers = to.keeper != nullptr && !is_for_fast_thread(datagram.bytes, true);
        Machine* const machine = is_keepers ? to.keeper : to.machine;
        split_trunk(datagram.bytes, [&](Bytes frame) { machine->receive(from.place.node, frame, now_); });
      }
    }
  }

  [[nodiscard]] Calls& calls_for(std::span<const Key> keys) {
    const auto is_cut = [&](Key key) { return replicas_[0]->map().shard_of(0, key) == cut_shard; };
    return std::ranges::any_of(keys, is_cut) ? needing : elsewhere;
  }
  std::array<Key, 2> draw_keys() {
    return {static_cast<Key>(random_.below(kKeys)), static_cast<Key>(random_.below(kKeys))};
  }

  void count(ShardedReplica& replica) {
    const Key added = draw_keys()[0];
    replica.add(0, {added, {1, 1}});
    ++taken_[raw(added)];
    const std::array keys = draw_keys();
    Calls& calls = calls_for(keys);
    ++calls.all;
    bool is_refused = false;
    for (const Key key : keys) {
      const bool is_taken =
          replica.publish(replica.map().shard_of(0, key), 0, std::array{Entry{key, {1, 1}}}).has_value();
      taken_[raw(key)] += is_taken ? 1 : 0;
      is_refused = is_refused || !is_taken;
    }
    calls.refused += is_refused ? 1 : 0;
  }

  void read(ShardedTotals& replica) {
    const std::array keys = draw_keys();
    Calls* const calls = &calls_for(keys);
    if (!replica.takes_sums()) {
      std::vector<Counts> totals(keys.size());
      ShardSet shards;
      totals.resize(replica.read_own(0, keys, totals, shards) ? keys.size() : 0);
      judge(keys, totals, replica.freshness(shards, replica.bound_of({}), now_), *calls);
      return;
    }
    const auto done = [this, keys, calls](const std::optional<WholeAnswer>& answer) {
      const WholeAnswer whole = answer.value_or(WholeAnswer{});
      judge(keys, whole.totals, whole.freshness(cluster_, cluster_.tuning.freshness_bound, now_), *calls);
    };
    replica.read_sums(0, keys, true, done, now_);
  }

  /// No total exceeds what was counted, and each holds what was saved before the answer's age.
  void judge(std::span<const Key> keys, std::span<const Counts> totals, const Freshness& freshness, Calls& calls) {
    calls.stale += freshness.fresh ? 0 : 1;
    for (std::size_t index = 0; index < totals.size(); ++index) {
      const std::vector<Time>& saved = saved_[raw(keys[index])];
      const auto due = std::ranges::lower_bound(saved, freshness.age ? now_ - *freshness.age : kLongAgo);
      EXPECT_GE(totals[index].packets, static_cast<std::uint64_t>(due - saved.begin()));
      EXPECT_LE(totals[index].packets, taken_[raw(keys[index])]);
    }
  }

  void on_published(const PublishedUpdate& update) override {
    unsaved_[update.id].assign(update.entries.begin(), update.entries.end());
  }
  void on_saved(const Ack& ack, Time now) override {
    for (const Entry& entry : unsaved_.at(ack.update)) {
      std::vector<Time>& saved = saved_[raw(entry.key)];
      saved.insert(saved.end(), entry.counts.packets, now);
    }
    unsaved_.erase(ack.update);
  }

  Cluster cluster_ = rig::small_cluster(kKeys, 1, kReplicas);
  rig::Random random_;
  double loss_;
  Time now_ = rig::kStart;
  Time tick_due_ = now_;
  std::deque<Member> members_;
  std::vector<ShardedReplica*> replicas_;
  std::vector<ShardedTotals*> totals_;
  /// By key: how many packets the replicas have taken, and when each was saved.
  std::array<std::uint64_t, kKeys> taken_{};
  std::array<std::vector<Time>, kKeys> saved_;
  std::map<UpdateId, std::vector<Entry>> unsaved_;
};

// A program's thread may ask between a datagram and the next poll.
TEST(Readiness, AReplicaTakesAPublishFromTheMomentThatItIsReady) {
  rig::Machines machines;
  machines.run(500, [&](std::size_t /*from*/, std::size_t /*to*/, Bytes /*datagram*/) {
    for (const ShardedReplica* const replica : machines.replicas) {
      ASSERT_TRUE(replica->accepts(0) || !replica->status(machines.now).ready);
    }
  });
  for (const ShardedReplica* const replica : machines.replicas) {
    EXPECT_TRUE(replica->status(machines.now).ready);
  }
}

class ShardSeeds : public testing::TestWithParam<std::uint32_t> {};

INSTANTIATE_TEST_SUITE_P(Runs, ShardSeeds, testing::Range(1U, 9U));

TEST_P(ShardSeeds, AShardThatIsCutOffDelaysNoOther) {
  ShardedWorld world(GetParam(), 0);
  world.run(1s, false);
  world.cut_shard = GetParam() % world.shards();
  world.run(2s, true);
  EXPECT_GT(world.elsewhere.all, 300U);
  EXPECT_EQ(world.elsewhere.refused, 0U);
  EXPECT_EQ(world.elsewhere.stale, 0U);
  EXPECT_GT(world.needing.refused, 0U);
  EXPECT_GT(world.needing.stale, 0U);
  world.cut_shard.reset();
  world.run(2s, false);
  world.expect_every_replica_exact();
}

TEST_P(ShardSeeds, TotalsStayExactWhileShardsComeAndGoUnderLoss) {
  ShardedWorld world(GetParam(), 0.05);
  for (std::uint32_t round = 0; round < 4; ++round) {
    world.cut_shard = (GetParam() + round) % world.shards();
    world.run(round == 1 ? 1500ms : 300ms, true);
  }
  world.cut_shard.reset();
  world.run(2s, false);
  world.expect_every_replica_exact();
}

}  // namespace
}  // namespace tallycast
