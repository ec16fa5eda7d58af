#include "detector/actor/notifier.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <csignal>
#include <nlohmann/json.hpp>

#include "unit/detector/bans/support.hpp"

namespace tallycast::detector {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class Notifying : public testing::Test {
 protected:
  bool tell(RecordKind kind, const char* prefix, bool ban) {
    Notification notification;
    notification.record.subject = {kind, {Prefix::parse(prefix)}};
    notification.output = kind == RecordKind::kScript ? config.script.path : config.json_lines;
    notification.timeout = config.script.timeout;
    notification.record.on = ban;
    notification.record.packets_per_s = 2000;
    notification.alert = ban ? R"json({"rule": "$(touch x) \"a\""})json" : "";
    return notifier.perform(notification, {}, Clock::now());
  }
  /// How many of them have succeeded.
  std::size_t finish_scripts(Duration later = {}) {
    std::size_t succeeded = 0;
    EXPECT_TRUE(eventually([&] {
      succeeded += std::ranges::count(std::views::values(notifier.scripts().reap(Clock::now() + later)), true);
      return notifier.scripts().running().empty();
    }));
    return succeeded;
  }

  Folder folder;
  ActionConfig config;
  Report report;
  Notifier notifier{3, report};
};

TEST_F(Notifying, JsonLinesDescribeTheBan) {
  config.json_lines = folder / "actions.jsonl";
  ASSERT_TRUE(tell(RecordKind::kBanLine, "10.0.1.0/24", true));
  ASSERT_TRUE(tell(RecordKind::kRouteLine, "10.0.1.0/24", false));
  const std::vector<std::string> lines = lines_of(config.json_lines);
  ASSERT_EQ(lines.size(), 2U);
  const auto ban = nlohmann::json::parse(lines[0]);
  EXPECT_EQ(ban["action"], "ban");
  EXPECT_EQ(ban["actor"], 3);
  EXPECT_EQ(ban["prefix"], "10.0.1.0/24");
  EXPECT_EQ(ban["alert"]["rule"], "$(touch x) \"a\"");
  EXPECT_THAT(ban["time"].get<std::string>(), testing::MatchesRegex("20..-..-..T..:..:..\\....Z"));
  EXPECT_EQ(nlohmann::json::parse(lines[1])["action"], "withdraw");
}

TEST_F(Notifying, ALineIsNotJoinedToOneThatWasCutShort) {
  config.json_lines = folder / "actions.jsonl";
  std::ofstream(config.json_lines) << R"({"version":1,"act)";
  ASSERT_TRUE(tell(RecordKind::kBanLine, "10.0.1.7", true) && tell(RecordKind::kBanLine, "10.0.1.7", false));
  const std::vector<std::string> lines = lines_of(config.json_lines);
  ASSERT_EQ(lines.size(), 3U);
  EXPECT_EQ(nlohmann::json::parse(lines[1])["action"], "ban");
}

TEST_F(Notifying, AScriptMayPrintAnyAmountThoughNobodyReadsIt) {
  config.script = {folder.script("notify", "set -e; echo out; echo error >&2; head -c 9000000 /dev/zero"), 60s};
  ASSERT_TRUE(tell(RecordKind::kScript, "10.0.1.1", true));
  EXPECT_EQ(finish_scripts(), 1U);
  EXPECT_THAT(notifier.scripts().take_output(),
              ElementsAre(HasSubstr("ban: out"), HasSubstr("ban: error"), testing::SizeIs(testing::Lt(20'000))));
}

TEST(Scripts, AFailureIsSeenThoughTheParentIgnoredSigchld) {
  std::ignore = std::signal(SIGCHLD, SIG_IGN);
  std::string cause;
  Scripts scripts([&](const std::string& it) { cause = it; });
  ASSERT_TRUE(scripts.start({{"/bin/false"}, {RecordKind::kScript, {Prefix::parse("10.0.0.1")}}}, Clock::now()));
  EXPECT_TRUE(eventually([&] { return !scripts.reap(Clock::now()).empty(); }));
  EXPECT_THAT(cause, HasSubstr("exited with status 1"));
}

TEST(WriteTogether, AWriteThatHangsKeepsNoOtherFileOpen) {
  std::array<int, 2> slow{};
  std::array<int, 2> other{};
  ASSERT_TRUE(::pipe(slow.data()) == 0 && ::pipe2(other.data(), O_NONBLOCK) == 0);
  const std::array ends{Descriptor(slow[0]), Descriptor(slow[1]), Descriptor(other[0])};
  std::array writes{Write{slow[1], std::string(std::size_t{1} << 20U, 'x')}};
  std::string text = writes[0].text;
  const std::jthread writer([&] { write_together(writes); });
  ssize_t taken = ::read(slow[0], text.data(), 1);
  ::close(other[1]);
  EXPECT_EQ(::read(other[0], text.data(), 1), 0) << "the pipe still has a writer";
  while (taken < std::ssize(text)) {
    taken += ::read(slow[0], text.data(), text.size());
  }
}

TEST_F(Notifying, AScriptEndsAtItsTimeoutThoughItsActorLooksNoMore) {
  config.script = {folder.script("notify", "sleep 100 & echo $! > new; mv new child; wait"), 2s};
  ASSERT_TRUE(tell(RecordKind::kScript, "10.0.1.1", true));
  ASSERT_TRUE(eventually([&] { return exists(folder / "child"); }));
  EXPECT_TRUE(eventually([&] { return lines_of("/proc/" + lines_of(folder / "child").at(0) + "/cmdline").empty(); }));
}

TEST_F(Notifying, AFileThatCannotBeWrittenIsReportedAndTriedAgain) {
  config.json_lines = folder / "missing" / "actions.jsonl";
  EXPECT_FALSE(tell(RecordKind::kBanLine, "10.0.1.7", true));
  EXPECT_THAT(report.problems(), ElementsAre(HasSubstr("No such file")));
}

TEST_F(Notifying, AChildThatIsKilledHasNotDoneWhatItDidNotReach) {
  const Descriptor log = open_to_append(folder / "log");
  Descriptor reader(::open(folder.pipe("pipe").c_str(), O_RDWR | O_CLOEXEC));
  const Descriptor pipe = open_pipe(folder / "pipe");
  reader = {};
  // This thread does not block SIGPIPE, so the first write kills the child.
  std::array writes{Write{.fd = pipe.fd(), .text = "line", .vital = true}, Write{.fd = log.fd(), .text = "note"}};
  write_together(writes);
  ASSERT_THAT(lines_of(folder / "log"), testing::IsEmpty());
  EXPECT_NE(writes[0].error, 0);
  EXPECT_NE(writes[1].error, 0);
}

TEST_F(Notifying, TheScriptGetsFourArgumentsAndNoShell) {
  config.script.path = folder.script("a b;c", R"(cat >input; echo "$#: $*" >>log)");
  tell(RecordKind::kScript, "2001:db8::/48", true);
  finish_scripts();
  EXPECT_EQ(nlohmann::json::parse(lines_of(folder / "input").at(0))["prefix"], "2001:db8::/48");
  tell(RecordKind::kScript, "10.0.1.7", false);
  finish_scripts();
  EXPECT_THAT(lines_of(folder / "log"),
              ElementsAre("4: 2001:db8::/48 incoming 2000 ban", "4: 10.0.1.7 incoming 2000 unban"));
  EXPECT_THAT(report.problems(), ElementsAre());
}

TEST_F(Notifying, TheNoteIsWrittenBeforeTheScriptRunsAndItsFileIsNotInherited) {
  const Descriptor notes = open_to_append(folder / "notes");
  const BanSubject subject{RecordKind::kScript, {Prefix::parse("10.0.1.7")}};
  const std::filesystem::path script = folder.script("notify", "cp notes seen; [ ! -e /proc/$$/fd/3 ]");
  const std::string note = R"(%s \n $(exit) "')";
  notifier.scripts().start({.script = {script, 600s}, .subject = subject, .note = {notes.fd(), note}}, Clock::now());
  EXPECT_EQ(finish_scripts(), 1U);
  EXPECT_THAT(lines_of(folder / "seen"), ElementsAre(note));
}

TEST_F(Notifying, AScriptThatHangsHoldsNothingUpAndIsKilledWithItsChildren) {
  config.script = {folder.script("notify", "[ $1 = 10.0.1.7 ] && { sleep 600 & echo $! >child; wait; }; echo $1 >log"),
                   600s};
  tell(RecordKind::kScript, "10.0.1.7", false);
  tell(RecordKind::kScript, "10.0.1.0/24", true);
  ASSERT_TRUE(eventually([&] { return !lines_of(folder / "log").empty() && !lines_of(folder / "child").empty(); }));
  EXPECT_TRUE(eventually(
      [&] { return std::ranges::count(std::views::values(notifier.scripts().reap(Clock::now())), true) == 1; }));
  EXPECT_EQ(finish_scripts(601s), 0U);
  EXPECT_THAT(report.problems(), ElementsAre(HasSubstr("passed its timeout")));
  const std::string status = "/proc/" + lines_of(folder / "child")[0] + "/cmdline";
  EXPECT_TRUE(eventually([&] { return lines_of(status).empty(); }));
}

TEST_F(Notifying, AScriptThatIsKilledFromOutsideHasNotSucceeded) {
  config.script.path = folder.script("notify", "kill $$");
  tell(RecordKind::kScript, "10.0.1.7", true);
  EXPECT_EQ(finish_scripts(), 0U);
  tell(RecordKind::kScript, "10.0.1.7", false);
  EXPECT_EQ(finish_scripts(), 0U);
}

TEST_F(Notifying, AScriptThatFailsOrIsMissingIsReported) {
  config.script.path = folder.script("notify", "exit 7");
  tell(RecordKind::kScript, "10.0.1.7", false);
  EXPECT_EQ(finish_scripts(), 0U);
  EXPECT_THAT(report.problems(), ElementsAre(HasSubstr("exited with status 7")));
  config.script.path = folder / "missing";
  EXPECT_FALSE(tell(RecordKind::kScript, "10.0.1.7", true)) << "it has not run, so it is tried again";
  EXPECT_THAT(report.problems(), ElementsAre(HasSubstr("No such file")));
}

}  // namespace
}  // namespace tallycast::detector
