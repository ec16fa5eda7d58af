// The register's callers against real witness machines, while the simulator harms them.
#include <deque>

#include "protocol/control/proposer.hpp"
#include "protocol/control/register.hpp"
#include "sim/script.hpp"
#include "sim/world/lost_site.hpp"

namespace tallycast::sim {
namespace {

using Outcome = Proposer::Result::Outcome;

/// What callers have been told of one cell. Every change has a value of its own, and follows a version that its caller
/// was told. So the calls are linearizable if each version has one value, proposed for it, and none is given late.
class CellRecord {
 public:
  [[nodiscard]] std::uint64_t latest() const { return told_.rbegin()->first; }
  void on_proposed(const Proposer::Change& change) { proposed_[change.value.id()] = change.version + 1; }
  void on_result(const Proposer::Result& result, std::uint64_t latest_before,
                 const std::optional<Proposer::Change>& change) {
    const ValueId value = result.value.id();
    if (result.version < latest_before) {
      throw Violation("register", "version {} is given after version {}", result.version, latest_before);
    }
    if (told_.try_emplace(result.version, value).first->second != value || proposed_[value] != result.version) {
      throw Violation("register", "version {} has a second value, or one not proposed for it", result.version);
    }
    const bool is_own = change && value == change->value.id();
    if ((result.outcome == Outcome::kChanged) != is_own || (change && result.version == change->version)) {
      throw Violation("register", "a change has the wrong outcome at version {}", result.version);
    }
  }

 private:
  std::map<std::uint64_t, ValueId> told_{{0, {}}};
  std::map<ValueId, std::uint64_t> proposed_;
};

/// Makes one call at a time, from a replica's address.
class Caller final : public Network {
 public:
  Caller(World& world, NodeId node, ClusterId history, std::map<std::string, CellRecord>& records)
      : world_(&world), records_(&records), context_(world.plan.cluster, node, *this, world.dice.seed()) {
    context_.cluster_id = history;
    context_.marks.on_registered({.id = history});
  }
  [[nodiscard]] const ReplicaMark& mark() const { return context_.marks.mark(); }

  /// Gives up the call under way, as when its time is over. With no `bytes` it only reads.
  void call(const std::string& name, std::size_t bytes = 0) {
    if (is_busy()) {
      proposer_.end(call_);
    }
    change_.reset();
    if (bytes > 0) {
      Buffer value(bytes);
      std::ranges::generate(value, [this] { return static_cast<std::uint8_t>(world_->dice.bits()); });
      change_ = {context_.cluster_id, cached[name].version, CellValue(std::move(value))};
      (*records_)[name].on_proposed(*change_);
    }
    name_ = name;
    latest_before_ = (*records_)[name].latest();
    call_ = proposer_.call(name, cached[name].value, change_);
    poll();
  }
  /// Only its mark is left.
  void restart() {
    proposer_ = Proposer(context_);
    cached.clear();
    call_ = 0;
  }
  [[nodiscard]] bool is_busy() const { return call_ != 0; }
  void receive(const Packet& packet) {
    proposer_.receive(packet.from, packet.bytes, world_->now());
    poll();
  }

  std::map<std::string, Proposer::Result> cached;

 private:
  void send(NodeId to, Bytes datagram) override { world_->send(context_.self, to, datagram); }
  void multicast(Fanout /*fanout*/) override {}

  void poll() {
    const Time due = is_busy() ? proposer_.poll(world_->now()) : kNever;
    if (is_busy() && proposer_.is_done(call_)) {
      cached[name_] = proposer_.end(std::exchange(call_, 0)).value();
      (*records_)[name_].on_result(cached[name_], latest_before_, change_);
    } else if (due != kNever && (due < due_ || due_ <= world_->now())) {
      world_->scheduler.at(due_ = due, [this] { poll(); });
    }
  }

  World* world_;
  std::map<std::string, CellRecord>* records_;
  Context context_;
  Proposer proposer_{context_};
  Proposer::CallId call_ = 0;
  std::string name_;
  std::optional<Proposer::Change> change_;
  std::uint64_t latest_before_ = 0;
  Time due_;
};

class RegisterScript : public Script {
 public:
  explicit RegisterScript(std::uint64_t seed, std::size_t replicas = 3) : Script(plan_of(seed, replicas)) {
    fabric.takes = [this](const Packet& packet) {
      history_ = packet.frame().kind() == Kind::kProgress ? packet.frame().cluster() : history_;
      pages += packet.frame().kind() == Kind::kValuePage ? 1 : 0;
      requests += packet.frame().kind() == Kind::kCellRequest ? 1 : 0;
      const bool is_overheard = Proposer::overhears(packet.bytes) && role_of(packet.to) == Role::kReplica;
      if (is_for_proposer(packet.bytes) || (is_overheard && !callers.empty())) {
        callers.at(index_of(packet.to)).receive(packet);
      }
      return is_for_proposer(packet.bytes);
    };
    run_for(10ms);
    for (const NodeId replica : hosts.nodes(Role::kReplica)) {
      callers.emplace_back(world, replica, history_, records);
    }
  }

  /// Whether the call ends in time.
  bool call(std::size_t caller, std::size_t bytes = 0, Duration limit = 500ms) {
    callers[caller].call("a", bytes);
    return run_until([&] { return !callers[caller].is_busy(); }, limit);
  }
  /// Each replica remembers what the caller at its address has been told, as if the two were one process.
  void pass_marks_on() {
    for (const NodeId replica : hosts.nodes(Role::kReplica)) {
      if (const ReplicaMark& mark = callers.at(index_of(replica)).mark(); hosts.process(replica).running()) {
        hosts.replica(replica).marks().on_votes(mark.history, mark.votes);
      }
    }
  }
  /// The first two witnesses start again with these folders.
  void replace_folders(const std::array<Medium, 2>& folders) {
    pass_marks_on();
    for (const NodeId witness : {kW0, kW1}) {
      hosts.kill(witness);
      hosts.folder(witness) = folders.at(index_of(witness));
      hosts.start(witness);
    }
  }
  /// Keeps callers from these witnesses, in place of the last ones.
  void hide(const std::set<NodeId>& witnesses) {
    fabric.lift_all();
    fabric.drop(of_kind({Kind::kCellRequest}) & from({kR0, kR1, kR2}) & to(witnesses));
  }

  std::map<std::string, CellRecord> records;
  std::deque<Caller> callers;
  std::size_t pages = 0;
  std::size_t requests = 0;

 private:
  static Plan plan_of(std::uint64_t seed, std::size_t replicas) {
    Plan plan = small_plan(replicas);
    plan.seed = seed;
    plan.cluster.tuning.witness_log_bytes = 65'536;
    return plan;
  }

  ClusterId history_{};
};

Match accepts() {
  return [](const Packet& packet) {
    return packet.frame().kind() == Kind::kCellRequest &&
           parse<CellRequest>(packet.frame().body()).value().step == CellRequest::Step::kAccept;
  };
}

/// Without these, a witness copies cells only when it starts.
Match announcements() {
  return [](const Packet& packet) {
    return packet.frame().kind() == Kind::kCellReply && parse<CellReply>(packet.frame().body()).value().token == 0;
  };
}

void keep_calling(RegisterScript& sim, Caller& caller, Time end) {
  sim.pass_marks_on();
  Dice& dice = sim.world.dice;
  if (!caller.is_busy() || dice.chance(0.02)) {
    const std::string name = dice.pick({"a", "a", "b"});
    caller.call(name, dice.pick<std::size_t>({0, 0, 8, 8, 5000}));
  }
  if (const Time next = sim.world.now() + dice.between(0ms, 8ms); next < end) {
    sim.world.scheduler.at(next, [&sim, &caller, end] { keep_calling(sim, caller, end); });
  }
}

class RegisterRules : public testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(, RegisterRules, testing::Range(1, 4));

// The caller is as far from the witnesses as Singapore is from Virginia, California and the Netherlands.
TEST_P(RegisterRules, ACallFromAnotherContinentTakesOnlyItsRoundTrips) {
  RegisterScript sim(GetParam());
  sim.fabric.set_path(kR0, {.round_trip = 140ms});
  sim.fabric.set_path(kW0, {.round_trip = 96ms});
  sim.fabric.set_path(kW1, {.round_trip = 33ms});
  sim.fabric.set_path(kW2, {.round_trip = 33ms});
  sim.run_for(1s);
  ASSERT_TRUE(sim.call(0, 0, 200ms));
  const std::size_t requests = sim.requests;
  // It prepares and proposes, and in between the witnesses fetch the value.
  ASSERT_TRUE(sim.call(0, 100, 4 * 180ms));
  EXPECT_EQ(sim.callers[0].cached["a"].outcome, Outcome::kChanged);
  EXPECT_LE(sim.requests - requests, 6 * kWitnesses);
}

TEST_P(RegisterRules, CallsAreLinearizableUnderEveryFault) {
  constexpr int kSeeds = 50;
  std::uint64_t changes = 0;
  for (int seed = GetParam() * kSeeds; seed < (GetParam() + 1) * kSeeds; ++seed) {
    SCOPED_TRACE(seed);
    RegisterScript sim(seed);
    for (Caller& caller : sim.callers) {
      keep_calling(sim, caller, sim.world.now() + 1200ms);
    }
    Chaos chaos(sim);
    for (int round = 0; round < 4; ++round) {
      chaos.run(200ms);
      sim.heal();
      sim.run_for(40ms);
      const NodeId witness = witness_id(sim.world.dice.below(kWitnesses));
      sim.restart(witness, sim.world.dice.pick({Fate::kKept, Fate::kOld, Fate::kEmpty, Fate::kCorrupt}));
    }
    sim.await_recovery();
    EXPECT_TRUE(sim.call(0, 0, 2s) && sim.call(1, 8, 2s));
    changes += sim.records["a"].latest();
  }
  EXPECT_GT(changes, 20U * kSeeds);
}

TEST_P(RegisterRules, CallsAreLinearizableThroughLostSites) {
  constexpr int kSeeds = 20;
  for (int seed = GetParam() * kSeeds; seed < (GetParam() + 1) * kSeeds; ++seed) {
    SCOPED_TRACE(seed);
    RegisterScript sim(seed);
    for (Caller& caller : sim.callers) {
      keep_calling(sim, caller, sim.world.now() + 1500ms);
    }
    seed % 4 == 0 ? outlive_a_witness(sim) : race_seals(sim, 1500ms);
    sim.await_recovery();
    sim.run_for(500ms);
    EXPECT_TRUE(sim.call(0, 0, 2s) && sim.call(1, 8, 2s));
  }
}

/// Witness 1 cannot fetch a change that only the other two have, until witness 0 has lost it.
void lose_change_before_seal(std::uint64_t seed, Kind withheld, Fate fate) {
  RegisterScript sim(seed);
  sim.hosts.back_up(kW0);
  sim.hide({kW1});
  sim.fabric.drop(announcements());
  ASSERT_TRUE(sim.call(0, 5000));
  sim.hosts.kill(kW2);
  sim.hide({});
  sim.fabric.drop(announcements());
  const Fabric::RuleId rule = sim.fabric.drop(of_kind({withheld}) & to({kW1}));
  sim.run_for(3s);
  sim.restart(kW0, fate);
  sim.fabric.lift(rule);
  EXPECT_FALSE(sim.call(1, 0, 2s));
  sim.heal();
  EXPECT_TRUE(sim.call(1, 0, 2s));
}

TEST_P(RegisterRules, ASealWaitsForTheCells) { lose_change_before_seal(GetParam(), Kind::kValuePage, Fate::kEmpty); }

TEST_P(RegisterRules, ASealTakesNoCellsFromAnOldDisk) {
  lose_change_before_seal(GetParam(), Kind::kCellReply, Fate::kOld);
}

TEST_P(RegisterRules, AnEmptyDiskCopiesTheCellsBeforeItVotes) {
  RegisterScript sim(GetParam());
  sim.hide({kW2});
  sim.fabric.drop(announcements());
  ASSERT_TRUE(sim.call(0, 8));
  sim.run_for(2 * ValueExchange::kKept);
  sim.hide({kW1});
  sim.fabric.drop(announcements());
  const Fabric::RuleId pages = sim.fabric.drop(of_kind({Kind::kValuePage}));
  sim.restart(kW0, Fate::kEmpty);
  EXPECT_FALSE(sim.call(1));
  sim.fabric.lift(pages);
  EXPECT_TRUE(sim.call(1));
}

TEST_P(RegisterRules, AChangeIsDoneOnlyOnTwoDisks) {
  RegisterScript sim(GetParam());
  for (const NodeId witness : {kW0, kW1, kW2}) {
    sim.stall(witness, 1h);
  }
  // A crash may leave a write that was under way, so the change must wait behind another.
  sim.publish(kR1);
  EXPECT_FALSE(sim.call(0, 8, 100ms));
  for (const NodeId witness : {kW0, kW1, kW2}) {
    sim.hosts.back_up(witness);
    sim.hosts.kill(witness);
  }
  sim.heal();
  EXPECT_TRUE(sim.call(1, 0, 2s));
}

TEST_P(RegisterRules, ARestartVoidsTheBallotsUnderWay) {
  RegisterScript sim(GetParam());
  sim.hide({kW2});
  sim.fabric.drop(announcements());
  const Fabric::RuleId first = sim.fabric.drop(accepts() & from({kR0}));
  ASSERT_FALSE(sim.call(0, 8, 5ms));
  // Witness 1 promises the second ballot, and forgets that. Only witness 0 has accepted it.
  sim.fabric.drop(accepts() & from({kR1}) & to({kW1}));
  ASSERT_FALSE(sim.call(1, 8, 100ms));
  sim.hosts.back_up(kW0);
  sim.fabric.drop(accepts() & from({kR1}));
  sim.restart(kW0, Fate::kEmpty);
  sim.restart(kW1, Fate::kKept);
  sim.fabric.lift(first);
  ASSERT_TRUE(sim.run_until([&] { return !sim.callers[0].is_busy(); }, 1s));
  sim.restart(kW0, Fate::kOld);
  EXPECT_TRUE(sim.call(2));
}

TEST_P(RegisterRules, ACopyIsNoVote) {
  RegisterScript sim(GetParam());
  sim.fabric.drop(announcements());
  sim.fabric.drop(accepts() & from({kR0}) & ~to({kW0}));
  ASSERT_FALSE(sim.call(0, 8, 10ms));
  sim.fabric.drop(of_kind({Kind::kCellRequest}) & from({kR0}));
  sim.fabric.drop(of_kind({Kind::kCellRequest}) & from({kR1}) & to({kW0}));
  sim.fabric.drop(accepts() & from({kR1}) & to({kW2}));
  ASSERT_FALSE(sim.call(1, 8, 100ms));
  sim.fabric.drop(of_kind({Kind::kCellRequest}) & from({kR1}));
  // While the disk with the higher ballot is away, witness 1 copies the lower one from witness 0.
  sim.hosts.back_up(kW1);
  sim.restart(kW1, Fate::kEmpty);
  ASSERT_TRUE(sim.call(2));
  sim.restart(kW1, Fate::kOld);
  sim.fabric.drop(of_kind({Kind::kCellRequest}) & from({kR2}) & to({kW2}));
  EXPECT_TRUE(sim.call(2));
}

TEST_P(RegisterRules, TwoLostDisksLeaveEveryChangeOrNoAnswer) {
  enum class Holder : std::uint8_t { kThirdDisk, kWriter, kNobody };
  for (const bool are_empty : {false, true}) {
    for (const Holder holder : {Holder::kThirdDisk, Holder::kWriter, Holder::kNobody}) {
      RegisterScript sim(GetParam());
      const std::array old{sim.hosts.process(kW0).medium, sim.hosts.process(kW1).medium};
      ASSERT_TRUE(sim.call(2, 8) && sim.call(0));
      sim.hide({kW2});
      if (holder != Holder::kThirdDisk) {
        sim.fabric.drop(announcements() & to({kW2}));
      }
      ASSERT_TRUE(sim.call(0, 5000));
      sim.run_for(20ms);
      if (holder != Holder::kWriter) {
        sim.callers[0].restart();
      }
      sim.replace_folders(are_empty ? std::array<Medium, 2>{} : old);
      EXPECT_EQ(sim.call(1, 0, 2s), holder != Holder::kNobody);
      EXPECT_EQ(sim.hosts.process(kW0).status().needs_operator, holder == Holder::kNobody);
    }
  }
}

TEST_P(RegisterRules, LateAnswersOfLostDisksFinishNoCall) {
  for (const bool are_empty : {false, true}) {
    RegisterScript sim(GetParam());
    ASSERT_TRUE(sim.call(0, 8));
    sim.run_for(50ms);
    const std::array old{sim.hosts.process(kW0).medium, sim.hosts.process(kW1).medium};
    sim.hide({kW2});
    sim.fabric.drop(announcements() & to({kW2}));
    const Match second_version = [](const Packet& packet) {
      return packet.frame().kind() == Kind::kCellReply &&
             parse<CellReply>(packet.frame().body()).value().accepted.version == 2;
    };
    const Fabric::RuleId answers = sim.fabric.hold(second_version & to({kR0}));
    ASSERT_FALSE(sim.call(0, 8, 100ms));
    sim.fabric.drop(of_kind({Kind::kCellRequest}) & from({kR0}));
    sim.replace_folders(are_empty ? std::array<Medium, 2>{} : old);
    ASSERT_TRUE(sim.call(1, 0, 2s));
    ASSERT_EQ(sim.callers[1].cached["a"].version, 1U);
    sim.fabric.lift(answers);
    sim.run_for(50ms);
    EXPECT_TRUE(sim.callers[0].is_busy());
    ASSERT_TRUE(sim.call(1, 8));
    sim.fabric.lift_all();
    EXPECT_TRUE(sim.run_until([&] { return !sim.callers[0].is_busy(); }, 2s));
  }
}

TEST_P(RegisterRules, EachReplicaGivesBackItsOwnCells) {
  RegisterScript sim(GetParam());
  sim.hosts.kill(kW2);
  sim.callers[1].call("b", 8);
  ASSERT_TRUE(sim.call(0, 8) && sim.run_until([&] { return !sim.callers[1].is_busy(); }, 1s));
  const Fabric::RuleId pages = sim.fabric.drop(of_kind({Kind::kValuePage}) & from({kR1}));
  sim.replace_folders({});
  sim.hosts.start(kW2);
  EXPECT_FALSE(sim.call(2, 0, 2s));
  sim.fabric.lift(pages);
  EXPECT_TRUE(sim.call(2, 0, 2s) && sim.call(2, 8));
  sim.callers[2].call("b");
  EXPECT_TRUE(sim.run_until([&] { return !sim.callers[2].is_busy(); }, 1s));
}

TEST_P(RegisterRules, AChangeComesBackThoughItsFenceWasLostWithTwoDisks) {
  RegisterScript sim(GetParam());
  sim.hosts.kill(kW2);
  ASSERT_TRUE(sim.run_until([&] { return is_outlived(sim, kW2); }, 3s) && sim.call(0, 8));
  // Otherwise a replica that compares vectors with witness 2 would tell it of the fence.
  sim.fabric.drop(of_kind({Kind::kVectorRequest}) & from({kR0, kR1, kR2}));
  sim.replace_folders({});
  sim.hosts.start(kW2);
  sim.await_recovery();
  EXPECT_TRUE(sim.call(1, 0, 2s) && sim.call(1, 8));
}

TEST_P(RegisterRules, VotesThatChangedNothingMayBeLost) {
  RegisterScript sim(GetParam());
  ASSERT_TRUE(sim.call(0, 8));
  sim.restart(kW0, Fate::kEmpty);
  sim.hosts.kill(kW2);
  ASSERT_TRUE(sim.call(0));
  sim.pass_marks_on();
  for (const NodeId witness : {kW0, kW1}) {
    sim.hosts.kill(witness);
    sim.hosts.folder(witness) = {};
  }
  sim.heal();
  EXPECT_TRUE(sim.call(1, 0, 2s));
}

TEST(RegisterCost, AnUnchangedCellTakesOneRoundTripAndNoDisk) {
  RegisterScript sim(1);
  ASSERT_TRUE(sim.call(0, 100'000) && sim.call(1));
  sim.run_for(50ms);
  for (const NodeId witness : {kW0, kW1, kW2}) {
    sim.stall(witness, 10ms);
  }
  sim.pages = sim.requests = 0;
  EXPECT_TRUE(sim.call(1, 0, 2ms));
  sim.run_for(5s);
  EXPECT_EQ(sim.requests, kWitnesses);
  EXPECT_EQ(sim.pages, 0U);
}

TEST(RegisterCost, TheLargestValueCrossesTheLongestLink) {
  RegisterScript sim(1);
  sim.fabric.set_path(kR0, {.round_trip = 500ms});
  sim.fabric.set_path(kR1, {.round_trip = 500ms});
  sim.fabric.weather = {.loss = 0.02};
  EXPECT_TRUE(sim.call(0, kMaxCellBytes, 20s));
  EXPECT_TRUE(sim.call(1, 0, 20s));
}

TEST(RegisterCost, FortyCallersThatRaceForOneCellAllGetTheirTurn) {
  RegisterScript sim(1, 40);
  const auto have_all_changed = [&] {
    for (Caller& caller : sim.callers) {
      if (!caller.is_busy() && caller.cached["a"].outcome != Outcome::kChanged) {
        caller.call("a", 8);
      }
    }
    return std::ranges::none_of(sim.callers, &Caller::is_busy);
  };
  EXPECT_TRUE(sim.run_until(have_all_changed, 2s));
}

}  // namespace
}  // namespace tallycast::sim
