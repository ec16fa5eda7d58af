// The meter of an aggregator, whose keys are divided among sectors.
#include <gmock/gmock.h>

#include <latch>
#include <set>

#include "protocol/fast/meter/intake.hpp"
#include "runtime/os/crew.hpp"
#include "unit/detector/alerts/rig.hpp"

namespace tallycast::detector {
namespace {

using rates::Division;
using rates::Intake;

std::vector<std::uint64_t> picked(const Intake& intake, Division division, std::uint32_t nth) {
  std::vector<std::uint64_t> words;
  for (const Intake::Run& run : intake.runs()) {
    Buffer out((run.end - run.begin + Intake::kSlack) * DatedCounts::kBytes);
    const std::size_t count = intake.pick(run, division, nth, out.data());
    for (std::size_t index = 0; index < count; ++index) {
      words.push_back(Slice{.records = out}[index].word());
    }
  }
  return words;
}

TEST(Sectors, EachPicksJustItsOwnRecordsWithAnyInstructions) {
  std::mt19937_64 random(1);
  for (const Instructions instructions : {Instructions::kPlain, best_instructions()}) {
    for (const Division division : {Division{}, Division{Division::kMostBits}}) {
      Intake intake(instructions);
      std::vector<std::vector<std::uint64_t>> expected(division.sectors());
      for (std::size_t size = 0; size < 100; ++size) {
        Buffer records;
        while (records.size() < size * DatedCounts::kBytes) {
          const DatedCounts record(random());
          Writer{records}(record.word());
          expected.at(division.sector_of(record.key())).push_back(record.word());
        }
        intake.add({.slice = {.records = records}}, 0);
      }
      for (std::uint32_t nth = 0; nth < division.sectors(); ++nth) {
        EXPECT_EQ(picked(intake, division, nth), expected[nth]);
      }
    }
  }
}

TEST(Sectors, ACarpetIsSharedEvenlyAtAnyPowerOfTwoApart) {
  for (std::uint32_t stride = 1; stride <= 4096; stride *= 2) {
    std::array<int, Division::kMostSectors> counts{};
    for (std::uint32_t nth = 0; nth < 10'000; ++nth) {
      ++counts.at(Division{Division::kMostBits}.sector_of(Key{nth * stride}));
    }
    EXPECT_LT(std::ranges::max(counts), 2750) << stride;
  }
}

TEST(Sectors, OnSeveralThreadsTheyStartAndEndTheAlertsThatOneMeterDoes) {
  Rules rules = rules_with({kLimit}, 0ms);
  rules.each.push_back(group("low", {kLimit / 4}, keys_from(20, 4)));
  rules.each.back().rule.hold = 0ms;
  rules.each.back().rule.window = 50ms;
  for (const char* const name : {"one", "two", "three"}) {
    rules.sums.push_back(group(name, {2 * kLimit}, keys_from(20 + rules.sums.size(), 8)));
    rules.sums.back().rule.hold = 0ms;
  }
  std::vector<Flow> flows = flows_on(keys_from(100, 3000), 1.3 * kLimit);
  std::ranges::copy(flows_on(keys_from(20, 10), 0.5 * kLimit), std::back_inserter(flows));
  std::ranges::copy(flows_on(keys_from(5000, 200), 0.9 * kLimit), std::back_inserter(flows));
  std::ranges::for_each(flows, [](Flow& flow) { flow.length = 150ms; });
  flows.push_back({kVictim, 1.15 * kLimit, 83ms, 30ms});

  Cluster divided = any_ingresses();
  divided.aggregators.resize(1);
  Rig whole({.rules = rules});
  Rig shared({.rules = rules}, divided);
  Crew crew(Division::kMostSectors, Division::kMostSectors - 1);
  int heavy_turns = 0;
  shared.meter.set_crew([&](const auto& job) {
    ++heavy_turns;
    crew.run(job);
  });
  const Network network{.ingresses = 8, .aligned = true};
  for (const Tick& tick : ticks_of(network, flows, 0ms, 900ms)) {
    whole.apply(tick);
    signal_of(tick, 1, (tick.end - kStart) / 10ms, [&](const Signal& signal) {
      shared.meter.receive(signal, {.publisher = tick.ingress, .now = tick.arrival, .common = shared.common});
    });
    while (tick.ingress + 1U == network.ingresses && shared.meter.poll(tick.arrival) <= tick.arrival) {
    }
  }
  const auto starts_of = [](const std::vector<Alert>& alerts) {
    std::multiset<std::pair<WholeSubject, Time>> starts;
    std::ranges::for_each(alerts, [&](const Alert& alert) { starts.emplace(alert.subject(), alert.started); });
    return starts;
  };
  EXPECT_GE(heavy_turns, 15);
  EXPECT_EQ(shared.started.size(), 3000U + 4 + 3 + 1);
  EXPECT_TRUE(starts_of(shared.started) == starts_of(whole.started));
  EXPECT_TRUE(starts_of(shared.ended) == starts_of(whole.started));
}

TEST(Sectors, InACrowdAFloodRestsFromTheMomentThatItRises) {
  Rig rig;
  const std::vector<Key> keys = keys_from(100, 3000);
  rig.run(flows_on(keys, 2.5 * kLimit), 10ms, {.ingresses = 1});
  rig.run(flows_on(keys, 50 * kLimit), 10ms, {.ingresses = 1});
  rig.run({}, 190ms, {.ingresses = 1});
  const std::vector<Alert> alerts = rig.detector.active_alerts();
  ASSERT_EQ(alerts.size(), keys.size());
  EXPECT_EQ(std::ranges::count_if(alerts, [](auto& alert) { return alert.peak.bits_per_s > 2 * kLimit; }), 1024);
}

TEST(Crew, EachJobIsDoneOnceBeforeTheCallReturns) {
  for (const std::size_t helpers : {0, 1, 3}) {
    Crew crew(4, helpers);
    std::array<int, 4> done{};
    for (int call = 1; call <= 500; ++call) {
      crew.run([&done](std::size_t nth) { ++done.at(nth); });
      ASSERT_THAT(done, testing::Each(call));
    }
  }
}

TEST(Crew, ItsJobsRunAtOnce) {
  Crew crew(4, 3);
  std::latch begun(4);
  std::array<std::thread::id, 4> threads;
  crew.run([&](std::size_t nth) {
    threads.at(nth) = std::this_thread::get_id();
    begun.arrive_and_wait();
  });
  EXPECT_EQ(std::set(threads.begin(), threads.end()).size(), 4U);
}

}  // namespace
}  // namespace tallycast::detector
