// The queue of trains between a node's two threads.
#include "runtime/net/train_queue.hpp"

#include <gtest/gtest.h>

#include <thread>

namespace tallycast {
namespace {

using namespace std::chrono_literals;

constexpr NodeId kFrom{3};
constexpr Time kNow{1h};

TEST(TrainQueue, ATrainThatWasReceivedIntoItIsNotCopiedAndKeepsItsTime) {
  TrainQueue queue;
  const Bytes train = queue.room().first(3000);
  ASSERT_TRUE(queue.push({kFrom, train, 1000, 2ms}, kNow));
  Delivery taken;
  EXPECT_FALSE(queue.take(1, kNow + 5ms, [&](const Delivery& delivery) { taken = delivery; }));
  EXPECT_EQ(taken.bytes.data(), train.data());
  EXPECT_EQ(std::tuple(taken.from, taken.bytes.size(), taken.segment, taken.waited),
            std::tuple(kFrom, 3000U, 1000U, 7ms));
}

TEST(TrainQueue, ItAsksToBeEmptiedLongBeforeItRefusesATrain) {
  for (const std::size_t size : {std::size_t{1}, Inbox::kLargestTrain}) {
    TrainQueue queue;
    const Buffer train(size);
    std::size_t unhurried = 0;
    while (queue.push({kFrom, train, size}, kNow)) {
      unhurried += queue.is_filling() ? 0 : 1;
    }
    EXPECT_EQ(queue.size(), std::min(TrainQueue::kTrains, TrainQueue::kBytes / size));
    EXPECT_LE(2 * unhurried, queue.size());
    EXPECT_TRUE(queue.take(1, kNow, [](const Delivery& /*delivery*/) {}));
    EXPECT_TRUE(queue.push({kFrom, train, size}, kNow));
  }
}

TEST(TrainQueue, AWholeRollupOfTwoMillionKeysFitsBesideASecondOfTheStream) {
  constexpr std::size_t kWhole = 9'400'000;
  constexpr std::size_t kStream = 75'000'000 / 8;
  TrainQueue queue;
  queue.touch();
  const Buffer train(Inbox::kLargestTrain, 7);
  for (std::size_t bytes = 0; bytes < kWhole + kStream; bytes += train.size()) {
    ASSERT_TRUE(queue.push({kFrom, train, 100}, kNow)) << bytes;
  }
  queue.take(queue.size(), kNow, [&](const Delivery& one) { EXPECT_TRUE(std::ranges::equal(one.bytes, train)); });
}

TEST(TrainQueue, EveryTrainReachesASlowThreadWholeAndInOrder) {
  constexpr std::size_t kCount = 2000;
  const auto train_of = [](std::size_t number) {
    return Buffer(1 + (number * 7919 % Inbox::kLargestTrain), static_cast<std::uint8_t>(number));
  };
  TrainQueue queue;
  const std::jthread giver([&] {
    for (std::size_t number = 0; number < kCount; ++number) {
      for (const Buffer train = train_of(number); !queue.push({kFrom, train, 100}, kNow);) {
        std::this_thread::sleep_for(100us);
      }
    }
  });
  for (std::size_t number = 0; number < kCount; std::this_thread::sleep_for(500us)) {
    queue.take(10, kNow, [&](const Delivery& one) { EXPECT_TRUE(std::ranges::equal(one.bytes, train_of(number++))); });
  }
}

}  // namespace
}  // namespace tallycast
