// One router that sends to two replicas, in simulated time.
#include "detector/node/ownership.hpp"

#include <gtest/gtest.h>

#include <limits>
#include <random>

#include "../control/memory_register.hpp"

namespace tallycast::service {
namespace {

using namespace std::chrono_literals;
using ingest::Address;
using ingest::ExporterGate;
using ingest::ExporterName;
using Link = MemoryRegister::Link;
using State = ExporterGate::State;

constexpr Address kAgent = Address::ipv4(0xC6336401);
constexpr ExporterName kRouter{kAgent, Address::ipv4(1)};
constexpr ExporterName kOtherAddress{kAgent, Address::ipv4(2)};

/// Each sample has a key of its own, so the totals show how often it has counted.
class Collector final : public Ownership::Host {
 public:
  Collector(std::uint16_t id, MemoryRegister& cells, std::vector<int>& totals)
      : id_(id), cells_(&cells), totals_(&totals) {}

  void start(Time now) {
    gates_.clear();
    runs_.clear();
    ownership.emplace(id_, *cells_, *this, kept, now);
  }

  /// The next datagram seems to begin a run.
  void forget_runs() { runs_.clear(); }

  /// As `take`, for one that seems to begin a run while its own goes on.
  void take_stray(Key key, Time sent, Time now) {
    boot += 1ms;
    take(key, sent, now);
    boot -= 1ms;
  }

  /// The datagram that the router sent at `sent`.
  void take(Key key, Time sent, Time now) {
    const std::uint32_t sub_agent = raw(key) % sub_agents;
    const bool has_restarted = raw(key) >= restarts_at;
    const Time began = has_restarted ? sent - (50ms * (raw(key) - restarts_at + 1)) : boot;
    const ingest::DatagramMark mark{.sub_agent = sub_agent,
                                    .sequence = ((raw(key) - (has_restarted ? restarts_at : 0)) / sub_agents) + 1,
                                    .uptime_ms = static_cast<std::uint32_t>(has_uptime ? (sent - began) / 1ms : 0),
                                    .hash = packing + raw(key) + 1};
    ExporterGate& gate = gates_.try_emplace(name, State::kWaiting, now).first->second;
    const auto [run, is_new] = runs_.emplace(sub_agent, began);
    gate.note_port(port, now);
    if (gate.hear(mark, now, {&*run, is_new, !has_uptime, has_uptime ? std::optional(began) : std::nullopt})) {
      gate.doubt(now);
    }
    if (gate.lags()) {
      return;
    }
    if (gate.passes()) {
      ++totals_->at(raw(key));
    } else {
      gate.set_aside(key, {1, 1});
    }
  }

  void poll(Time now) {
    if (gates_.contains(name) && gates_.at(name).state() == State::kWaiting) {
      ownership->settle(owner_cell_of(kAgent), now);
    }
    while (ownership->next().second <= now) {
      ownership->settle(ownership->next().first, now);
    }
  }

  [[nodiscard]] bool finds_owner_lacking(Time now) const {
    return owner_lacks_some(*this, ownership->records(owner_cell_of(kAgent)).at(0), name.sender,
                            gates_.at(name).heard(), now);
  }

  [[nodiscard]] bool reports_loss() const { return gates_.at(name).heard().left_out.has_value(); }

  HeardExporters heard(std::size_t cell) override {
    HeardExporters heard;
    for (const auto& [exporter, gate] : gates_) {
      heard[exporter] = gate.heard();
    }
    return cell == owner_cell_of(kAgent) ? heard : HeardExporters();
  }
  void open(const ExporterName& exporter, Time asked, const ExporterGate::Handover& handover) override {
    count(gates_.try_emplace(exporter, State::kOpen, asked).first->second.open(asked, unix_ms(asked), handover));
  }
  ExporterGate::Handover release(const ExporterName& exporter, Time asked,
                                 const ExporterGate::Handover& handover) override {
    ExporterGate& gate = gates_.try_emplace(exporter, State::kOpen, asked).first->second;
    const auto [aside, next] = gate.release(asked, unix_ms(asked), handover);
    count(aside);
    return next;
  }
  void shut(const ExporterName& exporter) override {
    if (gates_.contains(exporter)) {
      gates_.at(exporter).shut();
    }
  }
  void keep(const OwnerRecords& owned) override { kept = decode_owners(encode(owned)); }
  [[nodiscard]] bool is_retired(std::uint16_t replica) const override { return retired == replica; }
  [[nodiscard]] std::int64_t unix_ms(Time time) const override { return time.time_since_epoch() / 1ms; }

  /// How the router looks from here.
  ExporterName name = kRouter;
  bool hears = true;
  std::uint64_t port = 1;
  Time boot{100s};
  bool has_uptime = true;
  std::uint32_t sub_agents = 1;
  /// The first datagram of a run that begins its numbers anew.
  std::uint32_t restarts_at = std::numeric_limits<std::uint32_t>::max();
  /// This datagram does not come in its turn.
  std::optional<Key> delayed;
  /// By how many datagrams its way is slower.
  std::uint32_t lag = 0;
  /// The same at two replicas if they get the same bytes.
  std::uint64_t packing = 0;
  std::optional<std::uint16_t> retired;
  OwnerRecords kept;
  /// Empty while it is dead.
  std::optional<Ownership> ownership;

 private:
  void count(const ExporterGate::Aside& aside) {
    for (const auto& [key, counts] : aside) {
      totals_->at(raw(key)) += static_cast<int>(counts.packets);
    }
  }

  std::uint16_t id_;
  MemoryRegister* cells_;
  std::vector<int>* totals_;
  ingest::ExporterGates gates_;
  std::set<std::pair<std::uint32_t, Time>> runs_;
};

class SharedExporter : public testing::Test {
 protected:
  static constexpr Duration kGap = 50ms;

  SharedExporter() {
    first.start(now);
    second.start(now);
  }

  void run(Duration length) {
    for (const Time end = now + length; now < end;) {
      now += kGap;
      totals.push_back(0);
      for (Collector* const at : collectors) {
        const Key key{next() - 1 - at->lag};
        if (at->ownership && at->hears && next() > at->lag && key != at->delayed) {
          at->take(key, now - (at->lag * kGap), now);
        }
      }
      for (Collector* const at : collectors) {
        if (at->ownership) {
          at->poll(now);
        }
      }
    }
  }

  [[nodiscard]] std::uint32_t next() const { return static_cast<std::uint32_t>(totals.size()); }
  /// Until the owner has released it.
  void move(Collector& from, std::uint16_t to) {
    ASSERT_TRUE(order_move(cells, kRouter, to, Move::kAsk));
    from.ownership->settle(owner_cell_of(kAgent), now);
    ASSERT_TRUE(from.kept.empty());
  }
  /// A datagram that others overtake on the way to both, and when it was sent.
  std::pair<Key, Time> delay_one() {
    const std::pair late{Key{next()}, now + kGap};
    first.delayed = second.delayed = late.first;
    run(200ms);
    return late;
  }
  /// Each of the datagrams has counted once, but for those that are still on their way.
  void expect_exact() {
    EXPECT_EQ(std::count(totals.begin(), totals.end() - second.lag, 1), next() - second.lag);
    EXPECT_FALSE(second.reports_loss());
  }

  /// For how long its samples have counted so many times.
  [[nodiscard]] Duration counted(int times) const { return std::ranges::count(totals, times) * kGap; }
  void TearDown() override { EXPECT_EQ(counted(2), expected_twice); }

  Time now{1000s};
  MemoryRegister cells;
  std::vector<int> totals;
  Duration expected_twice{};
  Collector first{1, cells, totals};
  Collector second{2, cells, totals};
  std::vector<Collector*> collectors{&first, &second};
};

TEST_F(SharedExporter, CountsOnceFromItsFirstSampleAndAcrossItsPauses) {
  for (const Duration pause : {1s, 3s, 4s, 100s}) {
    first.hears = second.hears = true;
    const Duration lost = counted(0);
    run(5s);
    EXPECT_EQ(counted(0), lost);
    EXPECT_FALSE(second.finds_owner_lacking(now));
    first.hears = second.hears = false;
    run(pause);
  }
}

TEST_F(SharedExporter, ItsCountsWaitForTheWitnessesAndThenCountOnce) {
  for (const Link link : {Link::kDown, Link::kLosesAnswersToSwaps, Link::kUp}) {
    cells.set_link(link);
    run(30s);
    EXPECT_EQ(counted(0), link == Link::kDown ? 30s : 0s);
  }
}

TEST_F(SharedExporter, StaysWithAnOwnerThatDiesAndReturnsEvenOnAnEmptyFolder) {
  run(2s);
  EXPECT_EQ(first.kept.size(), 1U);
  first.ownership.reset();
  run(20s);
  first.kept.clear();
  first.start(now);
  run(5s);
  EXPECT_EQ(counted(0), 20s);
  EXPECT_TRUE(second.kept.empty());
}

TEST_F(SharedExporter, PassesOnWhenItsOwnerStopsCleanly) {
  run(2s);
  first.ownership->begin_to_stop();
  first.ownership->settle(owner_cell_of(kAgent), now);
  first.ownership.reset();
  EXPECT_TRUE(first.kept.empty());
  run(5s);
  first.start(now);
  run(5s);
  EXPECT_EQ(counted(0), 0s);
}

TEST_F(SharedExporter, ButNotIfNobodyElseHearsIt) {
  second.hears = false;
  run(2s);
  first.ownership->begin_to_stop();
  first.ownership->settle(owner_cell_of(kAgent), now);
  EXPECT_EQ(first.kept.size(), 1U);
}

TEST_F(SharedExporter, LosesNoCountWhenItIsPointedAtAnotherReplicaAndBack) {
  for (const bool to_first : {true, false, true, false}) {
    first.hears = to_first;
    second.hears = !to_first;
    run(6s);
    EXPECT_EQ(counted(0), 0s);
    EXPECT_FALSE((to_first ? first : second).reports_loss());
  }
}

TEST_F(SharedExporter, MovesByCommandOnlyOnceItsOwnerHasStoppedCounting) {
  run(2s);
  ASSERT_TRUE(order_move(cells, kRouter, 2, Move::kAsk));
  run(5s);
  EXPECT_EQ(counted(0), 0s);
  EXPECT_EQ(second.kept.size(), 1U);

  second.ownership.reset();
  ASSERT_TRUE(order_move(cells, kRouter, 1, Move::kAsk));
  run(5s);
  EXPECT_EQ(totals.back(), 0);
  ASSERT_TRUE(order_move(cells, kRouter, 1, Move::kForce));
  run(1s);
  EXPECT_EQ(totals.back(), 1);
  second.start(now);
  run(5s);
  EXPECT_TRUE(second.kept.empty());
}

TEST_F(SharedExporter, MovesExactlyAtAnyPhaseToAndFromAReplicaThatHearsItLate) {
  second.lag = 20;
  run(3s);
  for (int move = 0; move < 20; ++move) {
    ASSERT_TRUE(order_move(cells, kRouter, 2 - (move % 2), Move::kAsk));
    run(4s + (move * kGap));
    EXPECT_EQ((move % 2 == 0 ? second : first).kept.size(), 1U);
  }
  EXPECT_EQ(counted(0), 0s);
}

class Handover : public SharedExporter, public testing::WithParamInterface<bool> {
 protected:
  Handover() { first.has_uptime = second.has_uptime = third.has_uptime = GetParam(); }

  void add_third() {
    collectors.push_back(&third);
    third.start(now);
  }

  Collector third{3, cells, totals};
};
INSTANTIATE_TEST_SUITE_P(WithAndWithoutUptime, Handover, testing::Bool());

TEST_P(Handover, IsExactOverAPathThatIsEightSecondsSlower) {
  second.lag = 160;
  run(20s);
  move(first, 2);
  run(20s);
  expect_exact();
}

TEST_P(Handover, IsExactOverSuchAPathWhenTheOwnerAloneStopsHearing) {
  second.lag = 160;
  run(30s);
  first.hears = false;
  run(20s);
  expect_exact();
}

TEST_P(Handover, IsExactWhenTheSlowHeirGivesItBackAtOnce) {
  second.lag = 40;
  run(5s);
  move(first, 2);
  run(500ms);
  move(second, 1);
  run(5s);
  expect_exact();
}

TEST_P(Handover, CountsAnOvertakenDatagramOnceHoweverLateItIs) {
  run(2s);
  for (const Duration lateness : {100ms, 6900ms, 9000ms, 30'000ms, 59'000ms, 70'000ms, 100ms}) {
    const auto [late, sent] = delay_one();
    move(first, 2);
    run(lateness);
    first.take(late, sent, now);
    run(lateness == 9s ? 0s : 3s);
    second.take(late, sent, now);
    run(1s);
    expect_exact();
    move(second, 1);
    run(2s);
  }
}

TEST_P(Handover, CountsOneOnceThatTheHeirTakesForAnotherRun) {
  run(20s);
  const auto [late, sent] = delay_one();
  move(first, 2);
  run(9s);
  first.take(late, sent, now);
  run(3s);
  second.forget_runs();
  second.take(late, sent, now);
  second.poll(now);
  expect_exact();
}

TEST_P(Handover, CountsAnOvertakenDatagramWhoseOwnerHasStopped) {
  run(2s);
  for (const Duration lateness : {100ms, 2000ms}) {
    const auto [late, sent] = delay_one();
    move(first, 2);
    first.ownership.reset();
    // The earlier one comes before the heir has taken over.
    cells.set_link(lateness < 1s ? Link::kDown : Link::kUp);
    run(lateness);
    second.take(late, sent, now);
    cells.set_link(Link::kUp);
    run(2s);
    expect_exact();
    first.start(now);
    run(2s);
    move(second, 1);
    run(12s);
  }
}

TEST_P(Handover, CountsOneThatWasLateOnlyAtTheOwnerThoughTheHeirLags) {
  second.lag = 40;
  run(20s);
  first.delayed = Key{next()};
  run(200ms);
  move(first, 2);
  first.ownership.reset();
  run(5s);
  expect_exact();
}

TEST_P(Handover, DoesNotTakeAnEarlyStragglerForARestart) {
  run(2s);
  const Key late{next()};
  const Time sent = now + kGap;
  second.delayed = late;
  run(1s);
  move(first, 2);
  run(1s);
  second.take_stray(late, sent, now);
  run(1s);
  expect_exact();
}

TEST_P(Handover, DoublesNoneThatOnlyAnEarlierOwnerGot) {
  add_third();
  run(20s);
  second.delayed = Key{next()};
  run(200ms);
  move(first, 2);
  run(500ms);
  move(second, 3);
  run(2s);
  expect_exact();
}

TEST_P(Handover, IsExactIfAnHeirPassesItOnBeforeItKnowsThatItHasIt) {
  run(20s);
  move(first, 2);
  cells.set_link(Link::kLosesAnswersToSwaps);
  run(500ms);
  cells.set_link(Link::kUp);
  move(second, 1);
  run(2s);
  expect_exact();
}

TEST_P(Handover, IsExactIfARestartedOwnerStopsWhenItHasHeardOnlyAStraggler) {
  run(20s);
  const auto [late, sent] = delay_one();
  first.start(now);
  first.take(late, sent, now);
  first.poll(now);
  run(first.ownership->releases_from() - now);
  first.ownership->begin_to_stop();
  first.ownership->settle(owner_cell_of(kAgent), now);
  first.ownership.reset();
  run(2s);
  expect_exact();
}

TEST_P(Handover, DoublesNothingIfThatStragglerIsAllThatItHears) {
  run(20s);
  const Key late{next()};
  const Time sent = now + kGap;
  first.delayed = late;
  run(1s);
  first.hears = false;
  first.start(now);
  first.take(late, sent, now);
  run(10s);
  EXPECT_LE(counted(0), 3s);
}

TEST_P(Handover, DoublesNothingIfARestartedOwnerStillFindsTheCutBeforeItsOwn) {
  run(20s);
  move(first, 2);
  run(2s);
  second.hears = false;
  second.start(now);
  run(10s);
  EXPECT_LE(counted(0), 3s);
}

TEST_P(Handover, IsExactAfterMoreGapsThanACutLists) {
  run(20s);
  for (int datagram = 0; datagram < 2000; ++datagram) {
    // One with no flow samples comes to no gate.
    totals.insert(totals.end(), {1, 0});
    first.take(Key{next() - 1}, now, now);
    second.take(Key{next() - 1}, now, now);
  }
  move(first, 2);
  run(2s);
  expect_exact();
}

TEST_P(Handover, LosesNothingIfARestartedOwnerHasNeverHeardIt) {
  run(2s);
  first.hears = second.hears = false;
  first.start(now);
  run(20s);
  second.hears = true;
  run(5s);
  EXPECT_EQ(counted(0), 20s);
}

TEST_P(Handover, IsExactWhenEveryDatagramIsLateAtRandom) {
  std::minstd_rand random(139);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  add_third();
  run(1s);
  first.hears = second.hears = third.hears = false;
  std::multimap<Time, std::tuple<Collector*, Key, Time>> on_the_way;
  constexpr std::uint32_t kSent = 6000;
  while (next() < kSent + 1500) {
    const Time sent = now + kGap;
    const Time due = sent + (kGap * static_cast<int>(random() % 20 == 0 ? random() % 1200 : 0));
    for (Collector* const at : collectors) {
      on_the_way.emplace(due + (kGap * static_cast<int>(random() % 60)), std::tuple(at, Key{next()}, sent));
    }
    run(kGap);
    while (!on_the_way.empty() && on_the_way.begin()->first <= now) {
      const auto [at, key, when] = on_the_way.extract(on_the_way.begin()).mapped();
      at->take(key, when, now);
    }
    if (random() % 60 == 0) {
      ASSERT_TRUE(order_move(cells, kRouter, 1 + (random() % 3), Move::kAsk));
    }
  }
  EXPECT_EQ(std::count(totals.begin(), totals.begin() + kSent, 1), kSent);
}

TEST_P(Handover, IsExactIfTheSlowHeirHasHeardNothingYet) {
  second.lag = 58;
  run(kGap);
  move(first, 2);
  run(10s);
  expect_exact();
}

TEST_P(Handover, IsExactIfTheSlowHeirRestartsAsItTakesOver) {
  second.lag = 58;
  run(5s);
  move(first, 2);
  run(500ms);
  ASSERT_EQ(second.kept.size(), 1U);
  second.start(now);
  run(5s);
  expect_exact();
}

TEST_P(Handover, DoublesNothingIfTheOwnerRestartsAndHearsNoMore) {
  second.lag = 58;
  run(5s);
  first.hears = false;
  first.start(now);
  ASSERT_TRUE(order_move(cells, kRouter, 2, Move::kAsk));
  run(5s);
  EXPECT_EQ(totals.at(next() - 1 - second.lag), 1);
}

TEST_P(Handover, LosesNothingIfTheHeirRestartsPastTheCut) {
  run(5s);
  move(first, 2);
  for (const Duration owned : {2s, 12s}) {
    run(owned);
    second.start(now);
    run(kGap);
  }
  expect_exact();
}

TEST_P(Handover, IsExactIfTheHeirsFirstDatagramIsLateAtBoth) {
  second.hears = false;
  run(2s);
  const auto [late, sent] = delay_one();
  run(4s);
  first.take(late, sent, now);
  second.take(late, sent, now);
  second.hears = true;
  run(2s);
  first.hears = false;
  run(5s);
  expect_exact();
}

TEST_P(Handover, CountsADatagramThatOvertakesTheCut) {
  run(2s);
  const Key last{next()};
  second.delayed = last;
  run(kGap);
  const Time sent = now;
  move(first, 2);
  cells.set_link(Link::kDown);
  run(200ms);
  second.take(last, sent, now);
  cells.set_link(Link::kUp);
  run(2s);
  expect_exact();
}

TEST_P(Handover, IsExactAroundARestartOfTheRouter) {
  run(20s);
  first.restarts_at = second.restarts_at = next();
  run(2s);
  first.hears = false;
  run(15s);
  expect_exact();
}

TEST_P(Handover, IsExactIfTheRouterRestartsBetweenTheOwners) {
  run(20s);
  first.restarts_at = second.restarts_at = next() + 2;
  move(first, 2);
  cells.set_link(Link::kDown);
  run(1s);
  cells.set_link(Link::kUp);
  run(5s);
  expect_exact();
}

TEST_P(Handover, IsExactWithAHundredSubAgents) {
  first.sub_agents = second.sub_agents = 100;
  second.lag = 20;
  run(12s);
  move(first, 2);
  run(12s);
  expect_exact();
}

TEST_P(Handover, IsExactIfTheCutsDatagramIsLost) {
  run(2s);
  second.delayed = Key{next()};
  run(kGap);
  first.hears = false;
  run(5s);
  expect_exact();
}

TEST_P(Handover, ReportsItsLossAndDoublesNothingWithTooManySubAgents) {
  first.sub_agents = second.sub_agents = 1000;
  second.lag = 20;
  run(55s);
  move(first, 2);
  run(12s);
  EXPECT_EQ(totals.at(next() - 1 - second.lag), 1);
  EXPECT_TRUE(second.reports_loss());
}

TEST_F(SharedExporter, MovesThoughItsCellHasNoRoomForTheNumbers) {
  run(10s);
  const auto fill = [](const Cell& cell) {
    OwnerRecords records = decode_owners(cell.value);
    const std::size_t room = kMostOwnerBytes - cell.value.size() - 1000;
    records.push_back({.boots_ms = std::vector<std::int64_t>(room / 2), .owner = 3});
    return std::optional(encode(records));
  };
  ASSERT_TRUE(cells.update(owner_cell_name(owner_cell_of(kAgent)), {}, fill, 1s));
  move(first, 2);
  run(2s);
  expect_exact();
}

TEST_F(SharedExporter, ReportsItsLossAfterMoreDatagramsThanAreKept) {
  run(2s);
  move(first, 2);
  for (int datagram = 0; datagram < 20'000; ++datagram) {
    totals.push_back(0);
    second.take(Key{next() - 1}, now, now);
  }
  run(2s);
  EXPECT_GT(counted(0), 0s);
  EXPECT_TRUE(second.reports_loss());
}

TEST_F(SharedExporter, LosesNoCountWheneverItStopsSendingToItsOwnerAlone) {
  for (int turn = 0; turn < 24; ++turn) {
    first.hears = second.hears = true;
    run(1s * turn + 1s);
    (turn % 2 == 0 ? first : second).hears = false;
    run(5s);
    EXPECT_EQ(counted(0), 0s) << turn;
  }
}

TEST_F(SharedExporter, IsNotCutByItsNumbersIfEachReplicaGetsOtherDatagrams) {
  second.packing = 1'000'000;
  run(2s);
  first.hears = false;
  run(5s);
  EXPECT_GE(counted(0), 3s);
  EXPECT_LE(counted(0), 3500ms);
  EXPECT_TRUE(second.reports_loss());
}

TEST_F(SharedExporter, PassesOnWhenItsOwnerIsRetired) {
  run(2s);
  first.ownership.reset();
  second.retired = 1;
  run(1s);
  EXPECT_EQ(totals.back(), 1);
}

TEST_F(SharedExporter, APortThatItsOwnerLacksIsNoticed) {
  run(3s);
  second.port = 7;
  run(kGap);
  second.port = 1;
  run(1600ms);
  EXPECT_TRUE(second.finds_owner_lacking(now));
}

TEST_F(SharedExporter, ButNoneIsMissedBetweenRareBatches) {
  for (int step = 0; step < 1000; ++step) {
    first.hears = second.hears = step % 200 < 4;
    run(kGap);
    ASSERT_FALSE(second.finds_owner_lacking(now)) << step;
  }
}

TEST_F(SharedExporter, SoIsAnotherRouterWithBothOfItsAddresses) {
  second.boot += 1min;
  run(2s);
  EXPECT_TRUE(second.finds_owner_lacking(now));
}

TEST_F(SharedExporter, IsKnownByItsStartFromAnotherAddressUntilACommandSeparatesThem) {
  second.name = kOtherAddress;
  run(5s);
  EXPECT_EQ(counted(1), 5s);
  EXPECT_TRUE(second.finds_owner_lacking(now));
  ASSERT_TRUE(order_move(cells, kOtherAddress, 2, Move::kSeparate));
  run(5s);
  EXPECT_GE(expected_twice = counted(2), 4750ms);
}

TEST_F(SharedExporter, AnotherRouterWithItsAgentAddressHasItsOwnOwner) {
  second.name = kOtherAddress;
  second.boot += 1min;
  run(expected_twice = 5s);
}

TEST_F(SharedExporter, TwoSuchRoutersStayApartWhenTheyRestartTogether) {
  second.name = kOtherAddress;
  second.boot += 1min;
  run(5s);
  first.boot = second.boot = now;
  run(5s);
  expected_twice = 10s;
}

TEST_F(SharedExporter, CountsOnceIfItRestartsWithAnotherAddressWhileItsOwnerIsAway) {
  second.name = kOtherAddress;
  second.hears = false;
  run(5s);
  first.ownership.reset();
  first.boot = second.boot = now;
  second.hears = true;
  run(5s);
  first.start(now);
  run(5s);
  EXPECT_EQ(counted(1), 15s);
  EXPECT_TRUE(first.kept.empty());
}

TEST_F(SharedExporter, WithNoUptimeAnotherAddressIsTheSameRouterAndThatIsNoticed) {
  first.has_uptime = second.has_uptime = second.hears = false;
  second.name = kOtherAddress;
  run(10s);
  second.hears = true;
  run(5s);
  EXPECT_EQ(counted(1), 15s);
  EXPECT_TRUE(second.finds_owner_lacking(now));
}

TEST_F(SharedExporter, LosesNoCountWhenItIsRestartedToPointAtAnotherReplica) {
  for (const bool to_first : {true, false, true, false}) {
    first.boot = second.boot = now;
    first.hears = to_first;
    second.hears = !to_first;
    run(6s);
    EXPECT_EQ(counted(0), 0s);
  }
}

TEST_F(SharedExporter, NeverCountsTwiceWhateverFails) {
  std::minstd_rand random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  for (int step = 0; step < 600; ++step) {
    const std::uint16_t id = 1 + (random() % 2);
    Collector& one = id == 1 ? first : second;
    const bool is_other_dead = !(id == 1 ? second : first).ownership;
    switch (random() % 7) {
      case 0:
        cells.set_link(std::array{Link::kUp, Link::kUp, Link::kDown, Link::kLosesAnswersToSwaps}.at(random() % 4));
        break;
      case 1:
        one.hears = !one.hears;
        break;
      case 2:
        std::ignore = order_move(cells, kRouter, id, is_other_dead ? Move::kForce : Move::kAsk);
        break;
      case 3:
        if (one.ownership && random() % 2 == 0) {
          one.ownership->begin_to_stop();
          one.ownership->settle(owner_cell_of(kAgent), now);
        }
        one.ownership.reset();
        break;
      case 4:
        one.kept.clear();
        [[fallthrough]];
      default:
        one.start(now);
    }
    run(kGap * (1 + random() % 80));
  }
  cells.set_link(Link::kUp);
  for (Collector* const one : {&first, &second}) {
    one->hears = true;
    one->start(now);
  }
  run(2s);
  EXPECT_EQ(totals.back(), 1);
}

TEST(ExporterGate, MovesWhatWaitsToOtherKeysAndIgnoresAnAnswerFromBeforeItsWait) {
  ExporterGate gate(State::kWaiting, Time{5s});
  gate.set_aside(Key{1}, {100, 1});
  gate.set_aside(Key{2}, {200, 2});
  gate.move_keys([](Key key) { return key == Key{1} ? std::optional(Key{2}) : std::nullopt; });
  EXPECT_TRUE(gate.open(Time{4s}, 0, {}).empty());
  EXPECT_TRUE(gate.open(Time{6s}, 0, {}) == (ExporterGate::Aside{{Key{2}, {100, 1}}}));
}

TEST(OwnerRecords, OfVersionOneOpen) {
  const OwnerRecords records = decode_owners(
      R"({"version":1,"exporters":[{"agent":"198.51.100.1","senders":["0.0.0.1"],"boots_ms":[7],"lacks_uptime":false,)"
      R"("owner":1,"heir":null,"wanted_by":[2],"counted":[],"unheard_from_ms":9,"cut":[[3,4,5,6]]}]})");
  const OwnerRecords expected{{.agent = kAgent,
                               .senders = {kRouter.sender},
                               .boots_ms = {7},
                               .owner = 1,
                               .wanted_by = {2},
                               .handover = {.unheard_from_ms = 9, .cut = {{.mark = {3, 4, 5, 6}}}}}};
  EXPECT_TRUE(records == expected);
}

TEST(OwnerRecords, ThatAreDamagedOrNewerAreRefused) {
  for (const char* text :
       {"{", "[]", R"({"version":3,"exporters":[]})", R"({"version":1,"exporters":[{"agent":"x"}]})"}) {
    EXPECT_THROW(decode_owners(text), Error) << text;
  }
}

}  // namespace
}  // namespace tallycast::service
