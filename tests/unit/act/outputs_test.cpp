#include "detector/act/outputs.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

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
  static Target target(const char* prefix) { return {.prefix = ingest::Prefix::parse(prefix)}; }
  bool start(const char* prefix, std::optional<std::uint8_t> speaker = {}) {
    outputs.configure(settings);
    return outputs.start({target(prefix), speaker}, {target(prefix), alert_on(prefix)});
  }
  bool stop(const char* prefix, std::optional<std::uint8_t> speaker = {}) {
    return outputs.stop({.subject = {target(prefix), speaker}, .packets_per_s = 2000});
  }
  [[nodiscard]] bool wants_route(const detect::Alert& alert) const {
    const auto spread = std::make_shared<const Findings>(
        Findings{.measures = {{*settings.table->prefix_of(alert.key.value_or(Key{}))}}});
    return outputs.demands_for(alert, spread).at(0).route;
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
  EXPECT_FALSE(stop("10.0.1.7")) << "it is not left in a queue that a kill would lose";
  ASSERT_TRUE(scripts_finish());
  EXPECT_TRUE(stop("10.0.1.7"));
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
    EXPECT_FALSE(wants_route(alert_on(wide))) << wide;
  }
  start("0.0.0.0/0");
  EXPECT_THAT(report.problems(), ElementsAre(HasSubstr("0.0.0.0/0 was not announced, as it is wider than /24")));
  EXPECT_FALSE(wants_route({.rule = "a sum"}));
  EXPECT_TRUE(wants_route(alert_on("10.0.1.0/24")));
  settings.policy.allow = prefixes({"10.0.1.7"});
  outputs.configure(settings);
  EXPECT_FALSE(wants_route(alert_on("10.0.1.0/24")));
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

TEST_F(Output, AReaderThatRestartedIsNoticedOnceHoweverQuickItWas) {
  settings.config.exabgp.pipe = folder.pipe("exabgp.in");
  outputs.configure(settings);
  EXPECT_EQ(outputs.speaker(), Speaker::kAway);
  EXPECT_THAT(report.problems(), ElementsAre(HasSubstr("has a BGP session up")));
  for (int run = 0; run < 2; ++run) {
    const PipeReader reader(settings.config.exabgp.pipe);
    EXPECT_EQ(outputs.speaker(), Speaker::kBack);
    EXPECT_EQ(outputs.speaker(), Speaker::kListening);
  }
  EXPECT_THAT(report.problems(), ElementsAre());
}

}  // namespace
}  // namespace tallycast::act
