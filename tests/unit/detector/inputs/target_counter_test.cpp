#include "detector/inputs/target_counter.hpp"

#include <gtest/gtest.h>

#include "protocol/fast/ingress/target_adder.hpp"

namespace tallycast::detector {
namespace {

class TargetCounts : public testing::Test {
 protected:
  void count(std::uint32_t sampling = 1) {
    const Packet packet = parse_packet(Link::kRawIp, ip, 9000);
    counter.count(packet.destination, Key{0}, counter.note(packet, sampling, true), packet.counts(sampling), {});
    counter.flush();
  }

  /// UDP from port 123, of 9,000 bytes.
  std::array<std::uint8_t, 24> ip{0x45, 0, 0x23, 0x28, 0, 0, 0, 0, 64, 17, 0, 0, 1, 1, 1, 1, 10, 1, 1, 7, 0, 123, 9, 9};
  PrefixTable table{PrefixList(std::vector{Prefix::parse("10.1.1.0/24")})};
  TargetAdder adder;
  TargetCounter counter{{{Prefix(), {Counted{{.source_ports = {123}}, 32, 1, 2}}}}, table, adder};
};

TEST_F(TargetCounts, APacketThatIsCutOffBeforeTheFieldsOfALimitIsReported) {
  count();
  EXPECT_FALSE(adder.take_overflow());
  ip[0] = 0x46;
  count();
  EXPECT_TRUE(adder.take_overflow()) << "an option takes the place of the ports";
  ip[7] = 1;
  count();
  EXPECT_FALSE(adder.take_overflow()) << "a later fragment has no ports";
}

TEST_F(TargetCounts, APublishCountsForASingleHostAndIsOtherwiseReported) {
  const TargetCounter hosts({{Prefix::parse("10.1.1.0/25"), {Counted{{}, 32, 1, 2}}},
                             {Prefix::parse("10.1.1.9/32"), {}},
                             {Prefix::parse("10.2.0.0/16"), {Counted{{.source_ports = {123}}, 32, 3, 4}}},
                             {Prefix::parse("2001:db8::/32"), {Counted{{}, 64, 1, 2}}}},
                            table, adder);
  for (const auto& [prefix, counts, is_reported] : {std::tuple("10.1.1.7/32", true, false),
                                                    {"2001:db8:0:7::/64", true, false},
                                                    {"10.1.1.9/32", false, false},
                                                    {"10.1.2.0/24", false, false},
                                                    {"10.1.0.0/16", false, true},
                                                    {"10.2.0.1/32", false, true}}) {
    hosts.count_whole(Prefix::parse(prefix), {6400, 100}, {});
    hosts.flush();
    RateTarget counted;
    adder.collect(
        adder.waiting(), Time{}, [](const TargetAdder::Mark&) {},
        [&](const RateTarget& one, Counts) { counted = one; });
    EXPECT_EQ(counted, counts ? target_of(Prefix::parse(prefix), 2) : RateTarget{}) << prefix;
    EXPECT_EQ(adder.take_overflow(), is_reported) << prefix;
  }
}

TEST_F(TargetCounts, AJumboSampleStatesItsSize) {
  count(1000);
  TargetAdder::Mark last;
  adder.collect(
      adder.waiting(), Time{}, [&](const TargetAdder::Mark& mark) { last = mark; }, [](const RateTarget&, Counts) {});
  EXPECT_EQ(last.largest_sample, 9000U);
}

}  // namespace
}  // namespace tallycast::detector
