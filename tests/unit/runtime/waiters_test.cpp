#include "runtime/os/waiters.hpp"

#include <gtest/gtest.h>

#include <ctime>

namespace tallycast {
namespace {

std::future<PublishResult> add_call(Waiters& waiters, std::span<const Entry> entries, std::uint64_t number) {
  std::promise<PublishResult> promise;
  std::future<PublishResult> result = promise.get_future();
  EXPECT_TRUE(waiters.add(0, entries, promise, [number] { return std::optional(Waiters::Taken{number}); }));
  return result;
}

TEST(Waiters, AnAcknowledgmentOfALaterLifeSavesNothingOfAnEarlierOne) {
  const std::vector<Entry> entries{{Key{7}, {1500, 1}}};
  Waiters waiters;
  const auto publish_in = [&](Life life) {
    std::future<PublishResult> result = add_call(waiters, entries, raw(life));
    waiters.on_published({.id = {0, life, 1}, .entries = entries, .first_call = raw(life), .end_call = raw(life) + 1});
    waiters.end_turn();
    return result;
  };
  std::future<PublishResult> earlier = publish_in(Life{1});
  std::future<PublishResult> later = publish_in(Life{2});
  waiters.on_saved({.update = {0, Life{2}, 1}});
  EXPECT_EQ(earlier.get().outcome, Outcome::kUnknown);
  EXPECT_EQ(later.get().outcome, Outcome::kSaved);
}

TEST(Waiters, AnAcknowledgmentTouchesOnlyItsOwnCalls) {
  // Walking all calls for each acknowledgment would take 5,000 million steps.
  constexpr std::uint64_t kCalls = 100'000;
  const std::vector<Entry> entries{{Key{7}, {1500, 1}}};
  Waiters waiters;
  std::vector<std::future<PublishResult>> results;
  for (std::uint64_t number = 0; number < kCalls; ++number) {
    results.push_back(add_call(waiters, entries, number));
    waiters.on_published(
        {.id = {0, Life{1}, number}, .entries = entries, .first_call = number, .end_call = number + 1});
    waiters.end_turn();
  }
  const std::clock_t began = std::clock();
  for (std::uint64_t number = 0; number < kCalls; ++number) {
    waiters.on_saved({.update = {0, Life{1}, number}});
    ASSERT_EQ(results[number].get().acks.at(0).update.number, number);
    ASSERT_TRUE(number % 1000 != 0 || std::clock() - began < 10 * CLOCKS_PER_SEC);
  }
  EXPECT_TRUE(waiters.empty());
}

}  // namespace
}  // namespace tallycast
