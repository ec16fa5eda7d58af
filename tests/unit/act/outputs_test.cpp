#include "detector/act/outputs.hpp"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "process/child.hpp"
#include "process/ports.hpp"
#include "unit/act/support.hpp"

namespace tallycast::act {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class Output : public testing::Test {
 protected:
  Output() {
    settings.table = table_of({"0.0.0.0/0", "10.0.0.0/22", "10.0.1.0/24", "10.0.1.7", "::/0", "2001:db8::/48"});
  }

  detect::Alert alert_on(const char* prefix) const {
    return {.id = 1,
            .key = key_of(*settings.table, prefix),
            .rule = "$(touch x) \"a\"",
            .limit = {.packets_per_s = 1000},
            .rate = {8e6, 2000.4},
            .started = Clock::now(),
            .ingresses = {{4, 0.75}}};
  }
  bool start(const char* prefix, std::optional<std::uint8_t> speaker = {}) {
    outputs.configure(settings);
    return outputs.start({target_of(alert_on(prefix)), speaker}, alert_on(prefix));
  }
  bool stop(const char* prefix, std::optional<std::uint8_t> speaker = {}) {
    return outputs.stop({.subject = {target_of(alert_on(prefix)), speaker}, .packets_per_s = 2000});
  }
  bool scripts_finish() {
    return eventually([&] {
      outputs.scripts().turn(Clock::now());
      return outputs.scripts().idle();
    });
  }

  Folder folder;
  ActionSettings settings;
  Report report;
  Outputs outputs{3, report};
};

TEST_F(Output, JsonLinesDescribeTheAlert) {
  settings.config.json_lines = folder / "actions.jsonl";
  ASSERT_TRUE(start("10.0.1.0/24"));
  ASSERT_TRUE(stop("10.0.1.0/24"));
  const std::vector<std::string> lines = lines_of(settings.config.json_lines);
  ASSERT_EQ(lines.size(), 2U);
  const auto ban = nlohmann::json::parse(lines[0]);
  EXPECT_EQ(ban["action"], "ban");
  EXPECT_EQ(ban["actor"], 3);
  EXPECT_EQ(ban["prefix"], "10.0.1.0/24");
  EXPECT_EQ(ban["alert"]["rule"], alert_on("10.0.1.0/24").rule);
  EXPECT_EQ(ban["alert"]["rate"]["packets_per_s"], 2000);
  EXPECT_EQ(ban["alert"]["limit"]["bits_per_s"], nullptr);
  EXPECT_EQ(ban["alert"]["ingresses"][0]["replica"], 4);
  EXPECT_THAT(ban["time"].get<std::string>(), testing::MatchesRegex("20..-..-..T..:..:..\\....Z"));
  EXPECT_EQ(nlohmann::json::parse(lines[1])["action"], "unban");
}

TEST_F(Output, AFileThatCannotBeWrittenIsReportedAndTriedAgain) {
  settings.config.json_lines = folder / "missing" / "actions.jsonl";
  EXPECT_FALSE(start("10.0.1.7"));
  EXPECT_THAT(report.problems(), ElementsAre(HasSubstr("No such file")));
}

TEST_F(Output, AChildThatIsKilledHasNotDoneWhatItDidNotReach) {
  const Descriptor log = open_to_append(folder / "log");
  std::optional<PipeReader> reader(folder.pipe("pipe"));
  const Descriptor pipe = open_pipe(folder / "pipe");
  reader.reset();
  // This thread does not block SIGPIPE, so the first write kills the child.
  std::array writes{Write{.fd = pipe.fd(), .text = "command", .vital = true}, Write{.fd = log.fd(), .text = "line"}};
  write_together(writes);
  ASSERT_THAT(lines_of(folder / "log"), testing::IsEmpty());
  EXPECT_NE(writes[0].error, 0);
  EXPECT_NE(writes[1].error, 0);
}

TEST_F(Output, TheScriptGetsFourArgumentsInOrderAndNoShell) {
  settings.config.script.path = folder.script("a b;c", R"([ $4 = ban ] && sleep 0.1; cat >input; echo "$#: $*" >>log)");
  start("10.0.1.7");
  stop("10.0.1.7");
  ASSERT_TRUE(scripts_finish());
  start("2001:db8::/48");
  ASSERT_TRUE(scripts_finish());
  EXPECT_THAT(lines_of(folder / "log"), ElementsAre("4: 10.0.1.7 incoming 2000 ban", "4: 10.0.1.7 incoming 2000 unban",
                                                    "4: 2001:db8::/48 incoming 2000 ban"));
  EXPECT_EQ(nlohmann::json::parse(lines_of(folder / "input").at(0))["prefix"], "2001:db8::/48");
  EXPECT_THAT(report.problems(), ElementsAre());
}

TEST_F(Output, AScriptThatHangsHoldsNothingUpAndIsKilledWithItsChildren) {
  settings.config.script = {
      folder.script("notify", "[ $1 = 10.0.1.7 ] && { sleep 600 & echo $! >child; wait; }; echo $1 >log"), 600s};
  start("10.0.1.7");
  start("10.0.1.0/24");
  ASSERT_TRUE(eventually([&] {
    outputs.scripts().turn(Clock::now());
    return !lines_of(folder / "log").empty() && !lines_of(folder / "child").empty();
  }));
  ASSERT_TRUE(eventually([&] {
    outputs.scripts().turn(Clock::now() + 601s);
    return outputs.scripts().idle();
  }));
  EXPECT_THAT(report.problems(), ElementsAre(HasSubstr("passed its timeout")));
  const std::string status = "/proc/" + lines_of(folder / "child")[0] + "/cmdline";
  EXPECT_TRUE(eventually([&] { return lines_of(status).empty(); }));
}

TEST_F(Output, AScriptThatFailsOrIsMissingIsReported) {
  settings.config.script.path = folder.script("notify", "exit 7");
  start("10.0.1.7");
  ASSERT_TRUE(scripts_finish());
  EXPECT_THAT(report.problems(), ElementsAre(HasSubstr("exited with status 7")));
  settings.config.script.path = folder / "missing";
  start("10.0.1.7");
  ASSERT_TRUE(scripts_finish());
  EXPECT_THAT(report.problems(), ElementsAre(HasSubstr("No such file")));
}

TEST_F(Output, WideOrAllowedPrefixesAreNeverAnnounced) {
  settings.config.exabgp.pipe = folder.pipe("exabgp.in");
  outputs.configure(settings);
  for (const char* wide : {"0.0.0.0/0", "::/0", "10.0.0.0/22"}) {
    EXPECT_FALSE(outputs.demand_for(alert_on(wide)).route) << wide;
  }
  start("0.0.0.0/0");
  EXPECT_THAT(report.problems(), ElementsAre(HasSubstr("0.0.0.0/0 was not announced, as it is wider than /24")));
  EXPECT_FALSE(outputs.demand_for({.rule = "a sum"}).route);
  EXPECT_TRUE(outputs.demand_for(alert_on("10.0.1.0/24")).route);
  settings.policy.allow = prefixes({"10.0.1.7"});
  outputs.configure(settings);
  EXPECT_FALSE(outputs.demand_for(alert_on("10.0.1.0/24")).route);
}

TEST_F(Output, APipeThatIsUnreadFullOrNoPipeFailsAtOnce) {
  settings.config.exabgp.pipe = folder.script("file", "");
  EXPECT_FALSE(start("10.0.1.7", 0));
  EXPECT_THAT(report.problems(), ElementsAre(HasSubstr("not a named pipe")));
  settings.config.exabgp.pipe = folder.pipe("exabgp.in");
  EXPECT_FALSE(start("10.0.1.7", 0));
  EXPECT_THAT(report.problems(), ElementsAre(HasSubstr("nothing is reading")));
  PipeReader reader(settings.config.exabgp.pipe);
  std::size_t sent = 0;
  while (start("10.0.1.7", 0)) {
    ++sent;
  }
  const std::string command = "announce route 10.0.1.7/32 next-hop 192.0.2.1 community [ 65535:666 ]\n";
  EXPECT_EQ(reader.text().size(), sent * command.size());
  EXPECT_THAT(reader.text(), testing::EndsWith(command));
}

constexpr const char* kExabgp = "/usr/sbin/exabgp";
constexpr const char* kGobgpd = "/usr/bin/gobgpd";

constexpr const char* kPeerConfig = R"([global.config]
as = 65001
router-id = "192.0.2.251"
port = {}
local-address-list = ["127.0.0.1"]
[[neighbors]]
config = {{ neighbor-address = "127.0.0.1", peer-as = 65001 }}
transport.config.passive-mode = true
[[neighbors.afi-safis]]
config.afi-safi-name = "ipv4-unicast"
[[neighbors.afi-safis]]
config.afi-safi-name = "ipv6-unicast"
)";

/// The same as in docs/actions.md, but for addresses and the port.
constexpr const char* kExabgpConfig = R"(process tallycast {{
  run /bin/sh -c "exec cat <>{}";
  encoder text;
}}
neighbor 127.0.0.1 {{
  router-id 192.0.2.252;
  local-address 127.0.0.1;
  local-as 65001;
  peer-as 65001;
  connect {};
  family {{ ipv4 unicast; ipv6 unicast; }}
  api {{ processes [ tallycast ]; }}
}}
)";

TEST_F(Output, ARealExabgpPassesRoutesToARealPeerAndHidesARepeat) {
  if (!std::filesystem::exists(kExabgp) || !std::filesystem::exists(kGobgpd)) {
    GTEST_SKIP() << "needs the Debian packages exabgp and gobgpd";
  }
  process::Ports ports;
  const std::uint16_t bgp = ports.take();
  const std::uint16_t api = ports.take();
  settings.config.exabgp.pipe = folder.pipe("routes");
  std::ofstream(folder / "peer.toml") << fmt::format(kPeerConfig, bgp);
  std::ofstream(folder / "exabgp.conf") << fmt::format(kExabgpConfig, (folder / "routes").string(), bgp);
  const process::Child peer(
      {kGobgpd, "-f", folder / "peer.toml", "--pprof-disable", fmt::format("--api-hosts=127.0.0.1:{}", api)},
      folder / "peer.log");
  process::Child exabgp(
      {folder.script("speak", fmt::format("exec env exabgp.daemon.user=$(id -un) exabgp.api.cli=false "
                                          "exabgp.api.ack=false {} exabgp.conf",
                                          kExabgp))},
      folder / "exabgp.log");
  const auto gobgp = [&](std::string_view words) {
    process::Child({folder.script("ask", fmt::format("gobgp -u 127.0.0.1 -p {} {} >answer 2>&1", api, words))})
        .wait(20s);
    return fmt::format("{}", fmt::join(lines_of(folder / "answer"), "\n"));
  };
  const auto rib = [&] { return gobgp("global rib -a ipv4") + "\n" + gobgp("global rib -a ipv6"); };
  const auto updates = [&]() -> int {
    return nlohmann::json::parse(gobgp("-j neighbor 127.0.0.1"))["state"]["messages"]["received"]["update"];
  };

  ASSERT_TRUE(eventually([&] { return start("10.0.1.7", 0); }))
      << testing::PrintToString(lines_of(folder / "exabgp.log"));
  ASSERT_TRUE(start("2001:db8::/48", 0));
  EXPECT_TRUE(eventually([&] {
    return testing::Value(rib(), testing::AllOf(testing::ContainsRegex("10.0.1.7/32 +192.0.2.1 .*blackhole"),
                                                testing::ContainsRegex("2001:db8::/48 +100::1 .*blackhole")));
  })) << rib()
      << testing::PrintToString(lines_of(folder / "exabgp.log"));
  const int updates_before = updates();
  ASSERT_TRUE(start("10.0.1.7", 0));
  ASSERT_TRUE(stop("2001:db8::/48", 0));
  EXPECT_TRUE(eventually([&] { return rib().ends_with("Network not in table"); })) << rib();
  EXPECT_EQ(updates(), updates_before + 1);
  ASSERT_TRUE(stop("10.0.1.7", 0));
  EXPECT_TRUE(eventually([&] { return rib() == "Network not in table\nNetwork not in table"; })) << rib();
  process::stop_all(std::array{&exabgp}, 10s);
}

}  // namespace
}  // namespace tallycast::act
