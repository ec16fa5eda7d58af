// What a survey proposes for the routers that it hears.
#include "unit/detector/inputs/flow_collector.hpp"

namespace tallycast::detector {
namespace {

using namespace std::chrono_literals;
using Fields = FlowRouter::Fields;
using testing::Contains;
using testing::HasSubstr;
using testing::IsSupersetOf;
using testing::Pair;

constexpr std::uint32_t kInside = 0xC000'0201;
constexpr std::uint32_t kOutside = 0xC633'6401;

class Surveys : public testing::Test {
 protected:
  Surveys() { survey.begin(now, 1min); }

  void send(const std::vector<FlowRouter::Part>& parts, std::uint32_t from = 1, bool is_declared = false) {
    survey.hear({ExportProtocol::kIpfixOrNetflow, Address::ipv4(from), 1, router.datagram(now, parts), is_declared},
                now, [](const Address& one) { return one == Address::ipv4(kInside); });
  }
  /// These fields go before the usual ones.
  void report(Fields fields, std::uint64_t packets = 1, std::uint32_t from = 1) {
    fields.insert(fields.end(), {{8, 4, kOutside}, {12, 4, kInside}, {1, 8, 100 * packets}, {2, 8, packets}});
    send({router.whole(300, fields)}, from);
  }
  RouterProposal proposal() { return survey.findings(now).at(0).proposal; }

  Time now = kFlowsStart;
  FlowRouter router;
  RouterSurvey survey;
};

TEST_F(Surveys, FindTheBorderTheDirectionsTheRatesAndTheTimeout) {
  for (const std::uint32_t direction : {0, 1}) {
    report({{10, 4, 3}, {14, 4, 9}, {61, 1, direction}, {34, 4, 100}, {152, 8, router.unix_ms(now - 14s)}});
  }
  report({{10, 4, 5}, {34, 4, 400}, {61, 1, 0}});
  report({{10, 4, 9}});
  report({{10, 4, 9}, {8, 4, kInside}, {12, 4, kOutside}});
  EXPECT_THAT(proposal().keys, testing::ElementsAre(Pair("border_ports", "[3, 5]"), Pair("samples", R"("both")"),
                                                    Pair("sampling", "[100, 400]"), Pair("sends", R"("flows")"),
                                                    Pair("timeout_ms", "15000")));
  EXPECT_THAT(proposal().notes, Contains(HasSubstr("Its ports 9 are left out")));
}

TEST_F(Surveys, LeaveOpenWhatARouterDoesNotShow) {
  report({});
  EXPECT_THAT(proposal().keys, IsSupersetOf({Pair("border_ports", R"("all")"), Pair("sampling", R"("?")"),
                                             Pair("timeout_ms", R"("?")")}));
  EXPECT_THAT(proposal().notes, Contains(HasSubstr("in which direction")));
  report({{34, 4, 1U << 24U}});
  EXPECT_THAT(proposal().notes, Contains(HasSubstr("rate of 16777216, which cannot be true")));
}

TEST_F(Surveys, FindTheRateByWhichCountsAreMultiplied) {
  for (std::uint64_t nth = 0; nth < 30; ++nth) {
    report({}, 256 * (1 + (nth % 3)));
  }
  EXPECT_THAT(proposal().keys, IsSupersetOf({Pair("sampling", "256"), Pair("multiplied", "true")}));
}

TEST_F(Surveys, KnowTheTemplatesThatCameBeforeThem) {
  for (const bool is_declared : {false, true}) {
    now += 10min;
    send({router.templates(), router.options(64)}, is_declared ? 2 : 1, is_declared);
    survey.begin(now, 1min);
    send({router.records({{}})}, is_declared ? 2 : 1, is_declared);
    EXPECT_THAT(proposal().keys, IsSupersetOf({Pair("sampling", "64"), Pair("border_ports", "[1]")}));
  }
}

TEST_F(Surveys, FollowABoundedNumberOfSendersAndPortsAndSaySo) {
  for (std::uint32_t port = 1; port <= 2000; ++port) {
    report({{10, 4, port}});
  }
  EXPECT_THAT(proposal().notes, Contains(HasSubstr("too many ports")));
  for (std::uint32_t from = 2; from < 2 * RouterSurvey::kMostSenders; ++from) {
    send({router.templates()}, from);
  }
  EXPECT_EQ(survey.findings(now).size(), RouterSurvey::kMostSenders);
  EXPECT_TRUE(survey.is_crowded());
  now += 10s;
  report({}, 1, 1'000'000);
  EXPECT_EQ(survey.findings(now).size(), 2U) << "senders with no traffic give way";
}

}  // namespace
}  // namespace tallycast::detector
