#include "protocol/replica/tick_pace.hpp"

#include <gmock/gmock.h>

namespace tallycast {
namespace {

using namespace std::chrono_literals;
using testing::Each;

constexpr Duration kTick = 10ms;

/// Drives a pace as a publisher does.
class Ticker {
 public:
  explicit Ticker(std::uint64_t random = 0) : pace_(kTick, random) {}

  /// Returns how many ticks each publication covered.
  std::vector<std::int64_t> run(Duration length, Duration late) {
    std::vector<std::int64_t> spans;
    for (const Time end = now_ + length; now_ < end;) {
      now_ += kTick;
      if (!pace_.postpones(late, now_ - published_, now_)) {
        spans.push_back((now_ - published_) / kTick);
        published_ = now_;
      }
    }
    EXPECT_FALSE(spans.empty());
    return spans;
  }

 private:
  TickPace pace_;
  Time now_;
  Time published_;
};

TEST(TickPace, PublishesEveryTickUpToThreeMillisecondsLate) { EXPECT_THAT(Ticker().run(10s, 3ms), Each(1)); }

TEST(TickPace, ALongPauseNowAndThenIsNotOverload) {
  Ticker ticker;
  for (int pause = 0; pause < 50; ++pause) {
    EXPECT_THAT(ticker.run(kTick, 1h), Each(1));
    EXPECT_THAT(ticker.run(100ms, 100us), Each(1));
  }
}

TEST(TickPace, TicksLengthenWithLatenessFromTwoToTen) {
  for (const auto& [late, ticks] :
       {std::pair<Duration, int>{3100us, 2}, {5ms, 3}, {9ms, 5}, {20ms, 10}, {Duration::max(), 10}}) {
    Ticker ticker;
    EXPECT_THAT(ticker.run(3s, late), Each(testing::Le(ticks)));
    EXPECT_THAT(ticker.run(10s, late), Each(ticks));
  }
}

TEST(TickPace, ReplicasResumeTwoToFourSecondsAfterOverloadAndNotTogether) {
  for (const auto& [random, hold] : {std::pair<std::uint64_t, Duration>{0, 2s}, {2500, 2500ms}, {1999, 4s}}) {
    Ticker ticker(random);
    ticker.run(3s, 3100us);
    EXPECT_THAT(ticker.run(hold - 50ms, 0ms), Each(2));
    ticker.run(100ms, 0ms);
    EXPECT_THAT(ticker.run(5s, 0ms), Each(1));
  }
}

}  // namespace
}  // namespace tallycast
