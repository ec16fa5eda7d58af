// A router's copies, and its several senders.
#include "detector/inputs/copies.hpp"

#include "unit/detector/inputs/flow_collector.hpp"

namespace tallycast::detector {
namespace {

using namespace std::chrono_literals;

TEST(Remembered, LastsItsTimeUpToItsLimitAndThenSaysThatItForgot) {
  constexpr std::uint64_t kMost = Remembered<bool>::kMost;
  Remembered<bool> hashes(10s);
  const Time began{1h};
  for (std::uint64_t hash = 0; hash < 2 * kMost; ++hash) {
    hashes.exchange(hash, true, began);
  }
  EXPECT_FALSE(hashes.is_crowded(began));
  hashes.exchange(2 * kMost, true, began + 9s);
  EXPECT_TRUE(hashes.is_crowded(began + 9s));
  EXPECT_FALSE(hashes.exchange(0, true, began + 9s));
  EXPECT_TRUE(hashes.exchange(kMost, true, began + 18s));
  for (const Duration later : {30s, 40s, 50s}) {
    hashes.sweep(began + later);
  }
  EXPECT_FALSE(hashes.is_crowded(began + 50s));
  EXPECT_FALSE(hashes.exchange(kMost + 1, true, began + 50s));
}

class TwoAddresses : public Flows {
 protected:
  TwoAddresses() { declaration.senders.push_back({Address::ipv4(2)}); }

  /// So many records of other traffic, all different.
  void crowd(FlowExporter& at, const Router& from, std::uint64_t records) {
    std::vector<RouterFlow> flows(500, {.first = now, .last = now});
    for (std::uint64_t sent = 0; sent < records;) {
      std::ranges::for_each(flows, [&](auto& one) { one.packets = 1000 + ++sent; });
      const Buffer bytes = busy.datagram(now, {busy.templates(), busy.records(flows)});
      at.count(parse_ipfix(bytes).value(),
               {bytes, {from.senders[0].from, 9}, now, from, {.fate = Fate::kOthers, .signals = false}}, now,
               meter.tally());
    }
  }
  void send_apart(const std::vector<FlowRouter::Part>& parts) { take_at(second, apart.datagram(now, parts), now); }

  FlowExporter second{declaration, counter, memory, unwrapper};
  FlowRouter apart{.sequence = 500};
  FlowRouter busy{.domain = 9};
};

TEST_F(TwoAddresses, CountOnceHoweverBusyOtherRoutersAre) {
  const Router other{.name = "other", .senders = {{Address::ipv4(3)}, {Address::ipv4(4)}}};
  RouterCounter its_counter(declared);
  FlowExporter its_exporter(other, its_counter, memory, unwrapper);
  const FlowRouter::Part record = flow(5);
  send({router.templates(), record});
  crowd(its_exporter, other, 250'000);
  now += 9s;
  send_apart({apart.templates(), record});
  EXPECT_EQ(packets(), 5U);
}

TEST_F(TwoAddresses, ThatSendMoreThanCanBeRememberedAreNamedAndBanNobody) {
  begin();
  RouterCopies& copies = meter.tally().gates().copies_of(declaration);
  for (std::uint64_t hash = 0; hash <= 2 * Remembered<CopyStamp>::kMost; ++hash) {
    copies.samples.exchange(hash, {}, now);
  }
  for (int nth = 0; nth < 5; ++nth) {
    send({flow(5)});
  }
  EXPECT_EQ(packets(), 25U);
  EXPECT_EQ(evidence(now), 0U);
  EXPECT_THAT(troubles(now),
              testing::Contains(testing::Field(&InputTrouble::sentence, testing::HasSubstr("count twice"))));
}

TEST_F(TwoAddresses, RecordsThatWaitedUntilTheirCopiesWereForgottenAreLeftOutAndReported) {
  const FlowRouter::Part record = flow(5);
  send({router.templates(), record});
  send_apart({record});
  for (int nth = 0; nth < 3; ++nth, now += 11s) {
    crowd(exporter, declaration, 100'500);
  }
  const FlowRouter::Part later = flow(7);
  send({later});
  send_apart({apart.templates(), later});
  EXPECT_EQ(packets(), 12U);
  EXPECT_EQ(meter.counters().left_out_packets, 5U);
}

class SeveralSenders : public TwoAddresses {
 protected:
  /// For 40 s, the first address sends from these ports, and the second as well or not. Gives the causes of both.
  std::vector<std::string_view> play(std::initializer_list<std::uint16_t> ports, bool has_second,
                                     bool is_copy = false) {
    for (int nth = 0; nth < 40; ++nth) {
      now += 1s;
      for (const std::uint16_t one : ports) {
        FlowRouter& probe = probes.try_emplace(one, FlowRouter{.sequence = 100'000U * one}).first->second;
        port = one;
        take(probe.datagram(now, {probe.templates(), flow(one)}), now);
      }
      has_second ? send_apart({apart.templates(), flow(is_copy ? 1 : 99)}) : second.sweep(now, meter.tally());
      sweep(now);
    }
    std::vector<InputTrouble> all = troubles(now);
    second.add_troubles("It", now, all);
    std::vector<std::string_view> found;
    std::ranges::transform(all, std::back_inserter(found), &InputTrouble::cause);
    return found;
  }

  std::map<std::uint16_t, FlowRouter> probes;
};

TEST_F(SeveralSenders, AProbeThatStopsIsReportedUntilItIsHeardOrReplaced) {
  EXPECT_THAT(play({1, 2, 3}, false), testing::IsEmpty());
  EXPECT_THAT(play({1, 3}, false), testing::ElementsAre("ipfix_silent"));
  EXPECT_THAT(play({1, 4}, false), testing::ElementsAre("ipfix_silent")) << "the new one replaces only one of two";
  EXPECT_THAT(play({1, 2, 3, 4}, false), testing::IsEmpty());
}

TEST_F(SeveralSenders, SoIsALineCardWithAnAddressOfItsOwn) {
  EXPECT_THAT(play({1}, true), testing::IsEmpty());
  EXPECT_THAT(play({1}, false), testing::ElementsAre("ipfix_silent"));
  EXPECT_THAT(play({1}, true), testing::IsEmpty());
}

TEST_F(SeveralSenders, ButNotOneOfTwoWaysThatBringTheSameRecords) {
  EXPECT_THAT(play({1}, true, true), testing::IsEmpty());
  EXPECT_THAT(play({1}, false), testing::IsEmpty());
  EXPECT_THAT(play({1}, true, true), testing::IsEmpty());
  EXPECT_THAT(play({}, true, true), testing::IsEmpty());
}

TEST_F(SeveralSenders, CopiesOfOneCardDoNotHideAnotherWhicheverWayIsFirst) {
  std::array<FlowRouter, 2> cards{FlowRouter{.domain = 1}, FlowRouter{.domain = 2}};
  const auto run = [&](std::size_t living) {
    for (int nth = 0; nth < 40; ++nth) {
      now += 1s;
      for (std::size_t card = 0; card < living; ++card) {
        const Buffer bytes = cards.at(card).datagram(now, {cards.at(card).templates(), flow(card + 1)});
        nth % 2 == 0 ? take(bytes, now) : take_at(second, bytes, now);
        nth % 2 == 0 ? take_at(second, bytes, now) : take(bytes, now);
      }
      second.sweep(now, meter.tally());
      sweep(now);
    }
    return troubles(now);
  };
  const auto is_silent = testing::Contains(testing::Field(&InputTrouble::cause, "ipfix_silent"));
  EXPECT_THAT(run(2), testing::Not(is_silent));
  EXPECT_THAT(run(1), is_silent);
  EXPECT_THAT(run(2), testing::Not(is_silent));
}

}  // namespace
}  // namespace tallycast::detector
