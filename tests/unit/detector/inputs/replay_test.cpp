#include "unit/detector/inputs/fixtures.hpp"

namespace tallycast::detector {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

constexpr Time kStart{1000s};
constexpr Duration kRecorded = 1'700'000'000s;

class Replay : public testing::Test {
 protected:
  /// One frame at each time, each from a source of its own.
  void record(const std::vector<Duration>& times) {
    std::vector<RecordedFrame> frames;
    frames.reserve(times.size());
    for (const Duration time : times) {
      frames.push_back({kRecorded + time, frame});
      frames.back().bytes[29] = static_cast<std::uint8_t>(frames.size());
    }
    options.file = scratch.write_capture(frames);
  }

  /// The packets that each pull counts.
  std::vector<std::uint64_t> pull_at(const std::vector<Duration>& times) {
    source = open_replay(options);
    std::vector<std::uint64_t> counted;
    for (const Duration time : times) {
      const std::uint64_t before = meter.counters().matched;
      source->pull(kStart + time, meter.tally());
      counted.push_back(meter.counters().matched - before);
    }
    return counted;
  }

  Scratch scratch;
  Buffer frame = ipv4_frame("192.0.2.1", 100);
  Meter meter{table_of("192.0.2.0/24")};
  ReplayOptions options{.start = kStart};
  std::unique_ptr<Source> source;
};

TEST_F(Replay, PlaysOnceAtTheRecordedPace) {
  record({0ms, 4ms, 10ms, 11ms, 35ms});
  EXPECT_THAT(pull_at({-10ms, 0ms, 10ms, 20ms, 30ms, 40ms, 50ms}), ElementsAre(0, 1, 2, 1, 0, 1, 0));
  EXPECT_TRUE(source->finished());
  EXPECT_THAT(troubles_of(*source), ElementsAre());
  EXPECT_EQ(meter.total("192.0.2.0/24"), (Counts{500, 5}));
}

TEST_F(Replay, KeepsItsPaceThroughAndAfter2038) {
  const Duration turn = std::chrono::seconds(INT32_MAX) + 1s - kRecorded;
  record({turn - 10ms, turn, turn + 10ms, turn + 1s, turn + 2s});
  EXPECT_THAT(pull_at({0ms, 10ms, 20ms, 1009ms, 1010ms, 2010ms}), ElementsAre(1, 1, 1, 0, 1, 1));
}

TEST_F(Replay, ALatePullDatesEachFrameByItsSchedule) {
  record({0ms, 4ms, 35ms});
  pull_at({0ms, 500ms});
  ASSERT_EQ(meter.total("192.0.2.0/24").packets, 3U);
  EXPECT_EQ(meter.passed().at(1).first.to, kStart + 4ms);
  EXPECT_EQ(meter.passed().at(2).first.to, kStart + 35ms);
}

TEST_F(Replay, AFrameOutOfOrderPlaysWithTheOneBefore) {
  record({0ms, 12ms, 9ms, 19ms, 21ms});
  EXPECT_THAT(pull_at({0ms, 10ms, 20ms, 30ms}), ElementsAre(1, 0, 3, 1));
}

TEST_F(Replay, AClockThatStepsBackMakesNoFlood) {
  record({0ms, 10ms, -1h, -1h + 10ms, -1h + 20ms});
  EXPECT_THAT(pull_at({0ms, 10ms, 20ms, 30ms}), ElementsAre(1, 2, 1, 1));
}

TEST_F(Replay, AStrayStampMakesNoSilence) {
  record({0ms, 10ms, -kRecorded, 11ms, 21ms});
  EXPECT_THAT(pull_at({0ms, 10ms, 20ms}), ElementsAre(1, 3, 1));
}

TEST_F(Replay, StrayStampsInASilenceLeaveItAsItWas) {
  record({0ms, -kRecorded, 20ms, -1h, 40ms, -1h, -kRecorded, 60ms});
  EXPECT_THAT(pull_at({0ms, 19ms, 20ms, 39ms, 40ms, 59ms, 60ms}), ElementsAre(2, 0, 2, 0, 3, 0, 1));
}

TEST_F(Replay, AClockThatLeapsByYearsMakesNoSilence) {
  record({-kRecorded, 0ms, 20ms, std::chrono::years(3), 40ms, 60ms});
  EXPECT_THAT(pull_at({0ms, 20ms, 40ms}), ElementsAre(2, 3, 1));
}

TEST_F(Replay, ASilenceAfterAStepBackIsKept) {
  record({0ms, -1s, 2s});
  EXPECT_THAT(pull_at({0ms, 2999ms, 3s}), ElementsAre(2, 0, 1));
}

TEST_F(Replay, ARestartedReplicaSkipsWhatItMissed) {
  record({0ms, 10ms, 20ms, 30ms});
  EXPECT_THAT(pull_at({25ms, 35ms}), ElementsAre(0, 1));
  EXPECT_EQ(meter.counters().skipped, 3U);
}

TEST_F(Replay, ALongSkipLeavesNoBacklog) {
  std::vector<Duration> times(70'000, 0ms);
  times.insert(times.end(), {15ms, 25ms});
  record(times);
  EXPECT_THAT(pull_at({10ms, 20ms, 30ms}), ElementsAre(0, 0, 1));
  EXPECT_EQ(meter.counters().skipped, 70'001U);
}

TEST_F(Replay, ALateFirstRunPlaysEverythingLater) {
  record({0ms, 10ms, 20ms});
  options.skip_missed = false;
  EXPECT_THAT(pull_at({500ms, 510ms, 520ms}), ElementsAre(1, 1, 1));
}

TEST_F(Replay, SharesAreEvenAndAddUp) {
  record(std::vector<Duration>(1024, 0ms));
  options.shares = 4;
  for (options.share = 0; options.share < options.shares; ++options.share) {
    EXPECT_NEAR(static_cast<double>(pull_at({0ms}).front()), 256, 96);
  }
  EXPECT_EQ(meter.counters().matched, 1024U);
  EXPECT_THAT([&] { open_replay(options); }, refuses("no share 4 of 4"));
}

TEST_F(Replay, AFileCutShortCountsWhatItHoldsAndSaysSo) {
  record({0ms, 0ms, 0ms});
  std::filesystem::resize_file(options.file, std::filesystem::file_size(options.file) - 5);
  EXPECT_THAT(pull_at({0ms, 10ms}), ElementsAre(2, 0));
  EXPECT_TRUE(source->finished());
  EXPECT_EQ(meter.counters().malformed, 1U);
  EXPECT_THAT(troubles_of(*source), ElementsAre(testing::HasSubstr("as far as frame 2: truncated")));
}

TEST_F(Replay, NamesTheTunnelThatHidesItsTrafficAndCanCountInside) {
  // The mirror's own destination is in the tracked prefix.
  frame = ethernet(0x0800, carrying("192.0.2.9", 47, join({halves({0x1000, 0x88BE, 0, 1, 0x1000, 0, 0, 0}), frame})));
  std::vector<RecordedFrame> frames;
  frames.reserve(60);
  for (int i = 0; i < 60; ++i) {
    frames.push_back({kRecorded + i * 1ms, frame});
  }
  options.file = scratch.write_capture(frames);
  pull_at({0ms, 10ms, 100ms});
  EXPECT_THAT(troubles_of(*source), ElementsAre(testing::ContainsRegex("input_tunnelled: .*ERSPAN.*inside = .erspan")));
  const Counts wrapped = meter.total("192.0.2.0/24");
  options.inside = {Tunnel::kErspan, {Prefix::parse("198.51.100.0/24")}, {Prefix::parse("192.0.2.9")}};
  pull_at({0ms, 10ms, 100ms});
  EXPECT_THAT(troubles_of(*source), ElementsAre());
  EXPECT_EQ(meter.total("192.0.2.0/24").bytes - wrapped.bytes, 6000U);
}

TEST_F(Replay, NamesAnyTunnelThatIsNearlyAllOfAnInputButNoFloodThatLooksLikeOne) {
  const Buffer plain = frame;
  frame = ethernet(0x0800, carrying("192.0.2.9", 17, join({halves({5000, 4789, 0, 0, 0x0800, 0, 0, 0x100}), plain})));
  std::vector<Duration> times(2000);
  std::ranges::generate(times, [time = Duration{}]() mutable { return std::exchange(time, time + 1ms); });
  for (const std::size_t plain_every : {1900, 30}) {
    Meter fresh(table_of("192.0.2.0/24"));
    std::vector<RecordedFrame> frames;
    frames.reserve(times.size());
    for (const Duration time : times) {
      frames.push_back({kRecorded + time, frames.size() % plain_every == 0 ? plain : frame});
    }
    options.file = scratch.write_capture(frames);
    source = open_replay(options);
    for (const Duration time : times) {
      source->pull(kStart + time, fresh.tally());
      // As the inputs' thread does. Otherwise the sampler takes ever fewer packets, at random.
      fresh.tally().sampler().end_tick(kStart + time, kStart + time);
    }
    EXPECT_EQ(testing::Value(troubles_of(*source), ElementsAre(testing::StartsWith("input_tunnelled"))),
              plain_every == 1900);
  }
}

TEST_F(Replay, TwoClocksThatAlternateKeepThePace) {
  std::vector<Duration> times;
  for (Duration time = 1s; time < 2s; time += 2ms) {
    times.insert(times.end(), {time, time - 1s});
  }
  record(times);
  EXPECT_THAT(pull_at({0ms, 500ms, 1s}), ElementsAre(4, 500, 496));
}

TEST_F(Replay, SaysWhenNothingMatchesOrFramesAreCutShort) {
  frame = ethernet(0x0800, ip_header("203.0.113.1", 1500));
  record(std::vector<Duration>(30, 0ms));
  pull_at({0ms, 2s});
  EXPECT_THAT(troubles_of(*source),
              ElementsAre(testing::StartsWith("input_unmatched"), testing::StartsWith("input_truncated")));
}

TEST_F(Replay, RefusesWhatItCannotRead) {
  const auto opening = [](const std::filesystem::path& file) { return [file] { open_replay({.file = file}); }; };
  EXPECT_THAT(opening(scratch.path("absent")), refuses("No such file"));
  EXPECT_THAT(opening(scratch.path("")), refuses("not a regular file"));
  EXPECT_THAT(opening(scratch.write("text", "192.0.2.0/24\n")), refuses("expected uncompressed pcap or pcapng"));
  EXPECT_THAT(opening(scratch.write_capture({}, 105)), refuses("link type is 802.11"));
}

}  // namespace
}  // namespace tallycast::detector
