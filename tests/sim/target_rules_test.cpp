// Limits on subjects that are not keys, such as hosts. The mutants folder takes some of their rules away.
#include <map>

#include "protocol/fast/ingress/target_signaller.hpp"
#include "sim/watched.hpp"

namespace tallycast::sim {
namespace {

constexpr double kLimitPps = 100'000;
constexpr std::uint32_t kLimit = 11;
constexpr std::uint32_t kProof = 12;
constexpr std::uint32_t kFirstLight = 1000;

/// The parameter seeds the clocks and delays. With an odd one two aggregators meter, and otherwise every replica does.
class TargetRules : public testing::TestWithParam<std::uint64_t> {};

INSTANTIATE_TEST_SUITE_P(, TargetRules, testing::Values(1, 2, 3, 4));

/// Odd hosts are of IPv6.
RateTarget host(std::uint64_t number, std::uint32_t limit = kProof) {
  return number % 2 == 1 ? RateTarget{0x2001'0DB8ULL << 32U, number, limit, 128, true}
                         : RateTarget{number << 32U, 0, limit, 32};
}

std::uint64_t number_of(const RateTarget& host) { return host.is_ipv6 ? host.low : host.high >> 32U; }

/// Its packets go to the ingresses in turn.
struct Flow {
  std::uint64_t host = 0;
  double strength = 0;
  Duration length = 1h;
  std::size_t ingresses = 1;
  std::size_t first_ingress = 0;
  std::uint32_t limit = kProof;
  std::uint32_t sampling = 1;
  Time begin;
};

/// What the plan's callbacks need, and so it is made before the simulation.
struct Scene {
  struct Seen {
    std::optional<Time> flagged;
    std::optional<Time> proved;
    Time last_proved;
    /// From the alert's start until the host was last over its limit, by the latest proof.
    Duration proved_for{};
    std::size_t alerts = 0;
    bool is_active = false;
  };

  std::vector<Flow> flows;
  /// In each tick, each replica gets a packet for so many hosts that it has never seen.
  std::size_t scan = 0;
  std::uint64_t scanned = kFirstLight;
  /// By host and replica.
  std::map<std::uint64_t, std::map<std::uint16_t, Seen>> seen;
  Dice samples{7};
};

class Hosted : public Scene, public Watched {
 public:
  explicit Hosted(std::size_t replicas, std::uint64_t seed = TargetRules::GetParam())
      : Watched(plan_for(*this, replicas, seed)) {}

  Time start(Flow flow) {
    flow.begin = world.now();
    return flows.emplace_back(flow).begin;
  }

  /// The weakest flood that is promised a flag.
  void require_flags(std::uint64_t victim, std::size_t ingresses, double strength = 1.15, Duration length = 30ms) {
    start({victim, strength, length, ingresses});
    run_for(length + 20ms);
    for (const NodeId replica : hosts.nodes(Role::kReplica)) {
      if (!seen[victim][index_of(replica)].flagged) {
        throw Violation("P8", "{} does not flag host {} in time", name_of(replica), victim);
      }
    }
  }

  [[nodiscard]] bool has_alert() const {
    return std::ranges::any_of(seen, [](const auto& host) {
      return std::ranges::any_of(host.second, [](const auto& at) { return at.second.is_active; });
    });
  }
  [[nodiscard]] std::uint64_t sure_percent() const {
    return hosts.process(kR0).status().metric("detector_host_sure_percent");
  }

 private:
  static Plan plan_for(Hosted& sim, std::size_t replicas, std::uint64_t seed) {
    Plan plan = small_plan(replicas);
    plan.seed = seed;
    plan.targets = {{{{.limit = {.packets_per_s = kLimitPps}, .hold = 50ms}, kLimit, kProof}},
                    std::bind_front(&Hosted::add_traffic, &sim),
                    std::bind_front(&Hosted::note, &sim)};
    return seed % 2 == 1 ? with_sums(std::move(plan), 2) : plan;
  }

  void add_traffic(std::uint16_t replica, Period period, const Targets::Add& add) {
    for (std::size_t nth = 0; nth < scan; ++nth) {
      add(host(++scanned), {60, 1}, {period.to, period.to}, 1);
    }
    for (const Flow& flow : flows) {
      const std::size_t turn = replica - flow.first_ingress;
      const auto packets_by = [&](Time time) {
        const double all = flow.strength * kLimitPps * std::chrono::duration<double>(time - flow.begin).count();
        return (static_cast<std::uint64_t>(all) + turn) / flow.ingresses;
      };
      const Time end = std::min(period.to, flow.begin + flow.length);
      for (Time from = std::max(period.from, flow.begin); turn < flow.ingresses && from < end; from += 250us) {
        const std::uint64_t passed = packets_by(std::min(from + 250us, end)) - packets_by(from);
        std::uint64_t packets = 0;
        for (std::uint64_t nth = 0; nth < passed; ++nth) {
          packets += flow.sampling == 1 || samples.chance(1.0 / flow.sampling) ? flow.sampling : 0;
        }
        if (packets > 0) {
          add(host(flow.host, flow.limit), {60 * packets, packets}, {from, from}, flow.sampling);
        }
      }
    }
  }

  void note(Role role, std::uint16_t index, const detector::Alert& alert) {
    const std::uint64_t number = number_of(alert.target());
    if (std::ranges::none_of(flows, [&](const Flow& flow) { return flow.host == number && flow.strength > 1; }) ||
        alert.target() != host(number, kLimit)) {
      throw Violation("P8", "innocent host {} is flagged at {:.0f} pps", number, alert.rate.packets_per_s);
    }
    if (role == Role::kReplica) {
      Seen& own = seen[number][index];
      own.flagged = own.flagged.value_or(world.now());
      own.alerts += !std::exchange(own.is_active, alert.active()) ? 1 : 0;
      if (alert.proof() && alert.active()) {
        own.proved = own.proved.value_or(world.now());
        own.last_proved = world.now();
        own.proved_for = alert.proof()->last_over - alert.started;
      }
    }
  }
};

TEST_P(TargetRules, TheWeakestFloodOnAHostIsFlaggedAndItsBusyNeighboursAreNot) {
  Hosted sim(6);
  for (std::uint64_t neighbour = 100; neighbour < 120; ++neighbour) {
    sim.start({.host = neighbour, .strength = 0.9, .ingresses = 1 + (neighbour % 6)});
  }
  for (std::uint64_t victim = 1; victim <= 12; ++victim) {
    sim.require_flags(victim, 1 + (victim % 6));
    sim.run_for(sim.world.dice.between(0ms, 10ms));
  }
  EXPECT_TRUE(sim.run_until([&] { return !sim.has_alert(); }, 1s));
  EXPECT_EQ(sim.hosts.replica(kR0).flags().alerts(), 0) << "no key is flagged";
  sim.await_full_detection();
  EXPECT_EQ(sim.sure_percent(), 115);
}

TEST_P(TargetRules, TheLongWindowOfAProofHidesNothingFromAnAlert) {
  Hosted sim(6);
  sim.require_flags(1, 6, 4, 6ms);
}

TEST(Targets, AFloodOfTenPacketsATickAtEachOf120IngressesIsFlagged) {
  Hosted sim(120, 1);
  sim.start({.host = 100, .strength = 0.9, .ingresses = 120});
  sim.scan = 2000;
  sim.require_flags(1, 120);
  sim.require_flags(2, 120);
}

TEST(Targets, AThousandFloodsAreAllProvedAndEndedByListsOfUnderThreeMegabitsASecond) {
  Hosted sim(2, 1);
  std::size_t bytes = 0;
  sim.fabric.drop(to({kR0}) & of_kind({Kind::kRates, Kind::kRatesLater}) &
                  [&bytes](const Packet& packet) { return (bytes += packet.bytes.size()) == 0; });
  for (std::uint64_t victim = 1; victim <= 1000; ++victim) {
    sim.start({.host = victim, .strength = 4, .length = 3s, .first_ingress = victim % 2});
    sim.run_for(1ms);
  }
  EXPECT_LT(bytes, 2'500'000U) << "as they rise";
  sim.run_for(500ms);
  bytes = 0;
  sim.run_for(1500ms);
  EXPECT_LT(8 * bytes, 2 * 4'500'000U) << "from two meters";
  sim.run_for(3s);
  EXPECT_FALSE(sim.has_alert());
  EXPECT_EQ(std::ranges::count_if(sim.seen, [](const auto& one) { return one.second.at(0).proved.has_value(); }), 1000);
}

TEST_P(TargetRules, AScanHidesNoFloodAndIsReportedOnlyIfItCould) {
  Hosted sim(3);
  sim.scan = 5000;
  sim.run_for(400ms);
  sim.require_flags(1, 3);
  sim.expect_flags();
  EXPECT_EQ(sim.sure_percent(), 115);
  EXPECT_LE(sim.hosts.process(kR0).status().metric("detector_hosts"), 2) << "the scan takes no keys";
  sim.scan = TargetAdder::kQueue + 1;
  sim.run_for(15ms);
  sim.scan = 0;
  sim.require_cause(kR0, "host_limits");
  sim.expect_flags(Key{2});
  sim.await_full_detection();
}

TEST_P(TargetRules, AScanOfTenMillionHostsASecondHidesNoFlood) {
  Hosted sim(2);
  sim.scan = 100'000;
  sim.require_flags(1, 2);
}

TEST_P(TargetRules, TheRateThatIsCalledSureBesideThousandsOfBusyHostsIsFlagged) {
  Hosted sim(16);
  sim.world.plan.targets.traffic = [usual = sim.world.plan.targets.traffic](auto replica, Period period,
                                                                            const auto& add) {
    usual(replica, period, add);
    for (std::uint64_t nth = 0; nth < 1200; ++nth) {
      add(host(kFirstLight + nth), {900, 15}, {period.to, period.to}, 1);
    }
  };
  sim.require_cause(kR0, "host_limits");
  ASSERT_GT(sim.sure_percent(), 125);
  EXPECT_LT(sim.sure_percent(), 150);
  sim.require_flags(1, 16, static_cast<double>(sim.sure_percent()) / 100);
  EXPECT_EQ(sim.hosts.process(kR0).status().weaknesses.size(), 1) << "the limits of keys are not weakened";
}

TEST_P(TargetRules, HostsAreFlaggedThroughTheDeathOfASwitchAndOfAMeter) {
  Hosted sim(4);
  sim.start({.host = 100, .strength = 0.9, .ingresses = 4});
  sim.start({.host = 101, .strength = 1.5, .ingresses = 4});
  sim.fabric.weather = {.duplicate = 0.2, .reorder = 0.2};
  sim.hosts.kill(kS0);
  sim.require_flags(1, 4);
  for (const NodeId aggregator : sim.hosts.nodes(Role::kAggregator)) {
    sim.hosts.kill(aggregator);
    sim.require_flags(2 + index_of(aggregator), 4);
    sim.hosts.start(aggregator);
    sim.run_for(1500ms);
  }
  sim.hosts.start(kS0);
  sim.run_for(300ms);
  sim.fabric.weather.loss = 0.15;
  sim.require_flags(5, 4, 2, 200ms);
  EXPECT_EQ(sim.seen[101][0].alerts, 1) << "a flood that goes on keeps its alert";
}

TEST_P(TargetRules, ABacklogOfAHostsTrafficIsNoFlood) {
  Hosted sim(3);
  sim.start({.host = 100, .strength = 0.9, .first_ingress = 1});
  for (const Duration stall : {15ms, 120ms, 900ms}) {
    const Fabric::RuleId held = sim.fabric.hold(signals() & from({kR1}));
    sim.run_for(stall);
    sim.fabric.lift(held);
    sim.run_for(100ms);
    sim.service.doubt(kR1);
    sim.hosts.process(kR1).pause(true);
    sim.run_for(stall);
    sim.hosts.process(kR1).pause(false);
    sim.run_for(300ms);
  }
  sim.restart(kR1, Fate::kKept);
  sim.run_for(1s);
  sim.require_flags(1, 3);
}

TEST_P(TargetRules, AnIngressWithOtherLimitsOrNoneIsReported) {
  Hosted sim(3);
  for (const std::vector<TargetLimit>& limits : {std::vector<TargetLimit>{}, {{99, {{.packets_per_s = 1000}}}}}) {
    sim.hosts.replica(kR1).targets().set_limits(limits);
    sim.require_cause(kR0, "host_limits");
    sim.hosts.replica(kR1).targets().set_limits(limits_of(sim.world.plan.targets.rules, 20ms, 1s));
    sim.run_for(3s);
    sim.await_full_detection();
  }
  sim.require_flags(1, 3);
}

TEST_P(TargetRules, OnlyAHostsOwnEvidenceOfASecondsTrafficProvesABan) {
  Hosted sim(4);
  const Time begin = sim.start({.host = 1, .strength = 10, .length = 300ms, .ingresses = 4});
  sim.start({.host = 1, .strength = 0.2});
  sim.start({.host = 2, .strength = 10, .length = 95ms, .ingresses = 4});
  sim.start({.host = 3, .strength = 10, .length = 1s, .ingresses = 4, .limit = kLimit});
  sim.start({.host = 4, .strength = 1.15, .ingresses = 4});
  sim.run_for(2500ms);
  for (std::uint16_t replica = 0; replica < 4; ++replica) {
    if (sim.seen[2][replica].proved || sim.seen[3][replica].proved) {
      throw Violation("P11", "a short burst, or traffic that is no evidence, proves a ban");
    }
    EXPECT_TRUE(sim.seen[2][replica].flagged && sim.seen[3][replica].flagged);
    EXPECT_NEAR((sim.seen[1][replica].proved.value() - begin) / 1ms, 110, 13);
    if (sim.seen[1][replica].last_proved > begin + 900ms) {
      throw Violation("P11", "a flood is proved again long after its end");
    }
    // It lasts 300 ms, and meters take some tens more to see its end.
    if (const Duration length = sim.seen[1][replica].proved_for; length > 400ms) {
      throw Violation("P11", "a proof has the flood go on for {} ms", length / 1ms);
    }
    EXPECT_GT(sim.seen[4][replica].last_proved, sim.world.now() - 600ms);
  }
}

TEST_P(TargetRules, SamplesFlagAndProveAHostOnlyBeyondChance) {
  Hosted sim(3);
  for (std::uint64_t neighbour = 100; neighbour < 110; ++neighbour) {
    sim.start({.host = neighbour, .strength = 0.9, .ingresses = 3, .sampling = 1000});
  }
  const Time begin = sim.start({.host = 1, .strength = 10, .ingresses = 3, .sampling = 1000});
  sim.run_for(3s);
  EXPECT_LT(sim.seen[1][0].flagged.value(), begin + 50ms);
  EXPECT_LT(sim.seen[1][0].proved.value(), begin + 300ms);
  EXPECT_GT(sim.seen[1][0].last_proved, sim.world.now() - 600ms);
}

}  // namespace
}  // namespace tallycast::sim
