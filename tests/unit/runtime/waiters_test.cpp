#include "runtime/waiters.hpp"

#include <gtest/gtest.h>

namespace tallycast {
namespace {

TEST(Waiters, AnAcknowledgmentOfALaterLifeSavesNothingOfAnEarlierOne) {
  const std::vector<Entry> entries{{Key{7}, {1500, 1}}};
  Waiters waiters;
  const auto publish_in = [&](Life life) {
    std::future<PublishResult> result = waiters.add(0, entries);
    waiters.on_tick();
    waiters.on_published({.id = {0, life, 1}, .entries = entries});
    waiters.end_turn();
    return result;
  };
  std::future<PublishResult> earlier = publish_in(Life{1});
  std::future<PublishResult> later = publish_in(Life{2});
  waiters.on_saved({.update = {0, Life{2}, 1}});
  EXPECT_EQ(earlier.get().outcome, Outcome::kUnknown);
  EXPECT_EQ(later.get().outcome, Outcome::kSaved);
}

}  // namespace
}  // namespace tallycast
