#include "detector/intake/inputs.hpp"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <future>

#include "process/ports.hpp"

namespace tallycast::detector {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

class ListenerTrial : public testing::Test {
 protected:
  NodeSpec node() { return {.address = ports.take_address()}; }
  [[nodiscard]] ExporterOptions listener(const char* host) const {
    return {.listen = fmt::format("{}:{}", host, port)};
  }
  [[nodiscard]] Settings listening_on(const char* host) const {
    return {.cluster = cluster, .inputs = {{.replicas = {0}, .listener = listener(host)}}};
  }

  process::Ports ports;
  std::uint16_t port = ports.take();
  Cluster cluster{.key = make_cluster_key(),
                  .switches = {node()},
                  .witnesses = {node(), node(), node()},
                  .replicas = {node()},
                  .variables = {{std::string(kTrafficVariable), 1}}};
  Replica replica{cluster, 0};
};

TEST_F(ListenerTrial, RefusesAnAddressThatTheHostLacksThoughThePortStays) {
  const Inputs inputs(listening_on("0.0.0.0"), 0, replica);
  EXPECT_THAT([&] { inputs.try_out(listening_on("203.0.113.77")); }, ThrowsMessage<Error>(HasSubstr("cannot listen")));
  EXPECT_NO_THROW(inputs.try_out(listening_on("127.0.0.2")));
}

TEST_F(ListenerTrial, RefusesAnAddressInUseUnlessItsOwnListenerHasIt) {
  const Inputs inputs(listening_on("127.0.0.2"), 0, replica);
  EXPECT_NO_THROW(inputs.try_out(listening_on("127.0.0.2")));
  EXPECT_NO_THROW(inputs.try_out(listening_on("0.0.0.0")));
  const auto stranger = open_listener(listener("127.0.0.3"));
  EXPECT_THAT([&] { inputs.try_out(listening_on("127.0.0.3")); }, ThrowsMessage<Error>(HasSubstr("cannot listen")));
}

using BusyInputs = ListenerTrial;

TEST_F(BusyInputs, HoldUpNoReportAndAreReportedAsLate) {
  const PrefixTable table{PrefixList(std::vector{Prefix::parse("192.0.2.0/24")})};
  Inputs inputs(listening_on("127.0.0.2"), 0, replica);
  inputs.use(table, {});
  const auto is_late_after = [&inputs](Duration wait) {
    NodeStatus status;
    const auto snapshot = inputs.snapshot();
    snapshot->report(status, snapshot->taken + wait);
    return testing::Value(status.problems, testing::Contains(HasSubstr("read over a second late")));
  };
  std::future<bool> is_late;
  inputs.with_tally([&](TrafficTally&) {
    is_late = std::async(std::launch::async, is_late_after, std::chrono::seconds(2));
    EXPECT_EQ(is_late.wait_for(std::chrono::minutes(1)), std::future_status::ready);
  });
  EXPECT_TRUE(is_late.get());
  EXPECT_FALSE(is_late_after(std::chrono::seconds(1)));
  inputs.stop();
  EXPECT_FALSE(is_late_after(std::chrono::seconds(2)));
}

}  // namespace
}  // namespace tallycast::detector
