#include "detector/config/router_fields.hpp"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace tallycast::detector {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

constexpr std::string_view kDefaults =
    "[exporter_defaults]\nsends = 'sflow'\nsampling = 1000\nborder_ports = [3]\nowner = 'fra1'\n";

Address address(std::string_view text) { return Prefix::parse(text).address(); }

/// The first two replicas take sFlow, and the second takes IPFIX too.
std::shared_ptr<const Routers> read(const std::string& text) {
  const Cluster cluster{
      .replicas = {{.name = "fra1"}, {.name = "lon1"}, {.name = "ams1"}, {.name = "old", .retired = true}}};
  const ExporterOptions ipfix{.protocol = ExportProtocol::kIpfixOrNetflow};
  std::vector<InputSpec> inputs{{.replicas = {0, 1, 3}, .listener = ExporterOptions{}},
                                {.replicas = {1}, .listener = ipfix}};
  Section top = Section::parse("cluster.toml", text);
  return declare_routers(top, cluster, inputs);
}

TEST(RouterFields, EachKeyComesFromTheRouterThenFromTheOneThatItIsLikeThenFromTheDefaults) {
  const auto routers = read(std::string(kDefaults) + R"(
[[exporter]]
from = "192.0.2.1"
[[exporter]]
name = "edge"
from = ["192.0.2.2", "2001:db8::2"]
owner = 1
sampling = 64
timeout_ms = 3000
same_datagrams = true
[[exporter]]
like = "edge"
from = "192.0.2.3"
agent = "10.0.0.3"
silent_after_ms = 9000
)");
  const auto fields = [&](std::string_view name) {
    const Router& router = *routers->named(name);
    return std::tuple(router.owner, router.measuring.sampling.most, router.measuring.is_border(3), router.silent_after);
  };
  EXPECT_EQ(fields("192.0.2.1"), std::tuple(0, 1000U, true, 1500ms));
  EXPECT_TRUE(routers->named("10.0.0.3")->same_datagrams && !routers->named("192.0.2.1")->same_datagrams);
  EXPECT_EQ(fields("edge"), std::tuple(1, 64U, true, 3500ms));
  EXPECT_EQ(fields("10.0.0.3"), std::tuple(1, 64U, true, 9s));
  EXPECT_EQ(routers->find({address("2001:db8::2"), address("10.9.9.9")}), routers->named("edge"));
  EXPECT_EQ(routers->find({address("192.0.2.3"), address("10.0.0.3")}), routers->named("10.0.0.3"));
  EXPECT_EQ(routers->find({address("192.0.2.3"), address("10.0.0.4")}), nullptr);
}

TEST(RouterFields, TheOnlyListenerIsTheOwner) {
  const auto routers = read("[[exporter]]\nfrom='::1'\nsends='headers'\nsampling=1\nborder_ports='all'");
  EXPECT_EQ(routers->all().at(0).owner, 1);
}

TEST(RouterFields, FourHundredRoutersMayShareARelay) {
  std::string text(kDefaults);
  for (int nth = 0; nth < 400; ++nth) {
    text += fmt::format("[[exporter]]\nfrom = '192.0.2.1'\nagent = '10.0.{}.{}'\n", nth / 256, nth % 256);
  }
  EXPECT_EQ(read(text)->find({address("192.0.2.1"), address("10.0.1.7")})->name, "10.0.1.7");
}

TEST(RouterFields, EachMistakeIsNamedWithItsLine) {
  const std::initializer_list<std::pair<std::string_view, std::string_view>> mistakes{
      {"", ":6: exporter.from is missing"},
      {"from = []", ":7: exporter.from must not be empty"},
      {"from = '192.0.2.0/24'", "is not one IP address"},
      {"from = 'router1'", "is not one IP address"},
      {"from = '::1'\nonwer = 1", ":8: exporter.onwer is not a known key"},
      {"from = '::1'\nowner = 'nyc1'", ":8: exporter.owner must be the name or id of one replica"},
      {"from = '::1'\nowner = [0, 1]", "exporter.owner must be the name or id of one replica"},
      {"from = '::1'\nowner = 'ams1'", "has no [[input]] with sflow"},
      {"from = '::1'\nstandby = 'ams1'", "exporter.standby is replica 2 (ams1), which has no [[input]]"},
      {"from = '::1'\nowner = 'old'", "is retired"},
      {"from = '::1'\nsends = 'headers'", ":5: exporter_defaults.owner is replica 0 (fra1), which has no"},
      {"from = '::1'\nsends = 'headers'\nagent = '::2'", "exporter.agent is only for sFlow"},
      {"from = '::1'\nname = 'two words'", "exporter.name must be one word"},
      {"from = '::1'\nlike = 'later'", "must be the name of an earlier"},
      {"from = '::1'\nsilent_after_ms = 10", "must be from 1000"},
      {"from = '::1'\n[[exporter]]\nfrom = '::1'\nagent = '::2'", ":9: exporter.from is also that of the exporter ::1"},
      {"from = '::1'\nname = 'a'\n[[exporter]]\nfrom = '::2'\nname = 'a'", ":11: exporter.name is also that"}};
  for (const auto& mistake : mistakes) {
    EXPECT_THAT([&] { read(fmt::format("{}[[exporter]]\n{}", kDefaults, mistake.first)); },
                testing::ThrowsMessage<Error>(HasSubstr(mistake.second)));
  }
}

}  // namespace
}  // namespace tallycast::detector
