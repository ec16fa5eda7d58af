// What a delay does to a thread's waiting and receiving.
#include "runtime/net/receiver.hpp"

#include <gtest/gtest.h>

#include "testing/impairer.hpp"
#include "unit/runtime/support.hpp"

namespace tallycast {
namespace {

using namespace std::chrono_literals;

constexpr Duration kDelay = 30ms;

class Delayed : public testing::Test {
 protected:
  Delayed() { Impairer::of(to).impair({.delay = kDelay}); }

  /// Returns a time before the sending.
  Time send(Kind kind) {
    Buffer frame(kMaxDatagram);
    Frame::set_shape(frame.data(), kind, frame.size());
    const Time before = Clock::now();
    outbox.add(rig::replica(0), frame);
    outbox.flush();
    return before;
  }
  /// When the datagram is said to have come, if there is one.
  std::optional<Time> receive(Queue queue) {
    std::optional<Time> came;
    receiver.receive(queue, [&](const Delivery& delivery, Time now) {
      EXPECT_GE(delivery.waited, Duration{});
      came = now - delivery.waited;
    });
    return came;
  }

  process::Ports ports;
  Cluster cluster = rig::on_loopback(rig::small_cluster(), ports);
  Socket from{cluster, rig::kSwitch};
  Socket to{cluster, rig::replica(0)};
  Outbox outbox{from};
  Receiver receiver{to, Touch::kLater};
  Receiver::Queues rises = Receiver::Queues().set(raw(Queue::kFast));
};

TEST_F(Delayed, ARiseWakesItsThreadWhenItIsDueAndNeverComesEarly) {
  const Time sent = send(Kind::kRates);
  std::optional<Time> came;
  // Once as it reaches the socket, and once when the delay ends.
  for (int wakes = 0; wakes < 2 && !came; ++wakes) {
    EXPECT_FALSE(receiver.wait_until(kNever, rises).empty.test(raw(Queue::kFast)));
    came = receive(Queue::kFast);
  }
  EXPECT_GE(came, sent + kDelay);
}

TEST_F(Delayed, ARiseEndsNoWaitThatIsShorterThanItsDelay) {
  const Time deadline = Clock::now() + (kDelay / 2);
  EXPECT_FALSE(receive(Queue::kFast));
  send(Kind::kRates);
  const Receiver::Wakening wakening = receiver.wait_until(deadline, rises);
  EXPECT_GE(wakening.at, deadline);
  EXPECT_FALSE(wakening.empty.test(raw(Queue::kFast)));
}

TEST_F(Delayed, AListWakesNobodyAndIsDatedByTheEndOfItsDelay) {
  const Time sent = send(Kind::kRatesLater);
  receiver.wait_for(Queue::kCanWait, kNever);
  std::optional<Time> came = receive(Queue::kCanWait);
  const Time arrived = Clock::now();
  EXPECT_GE(receiver.wait_until(arrived + (2 * kDelay), rises).at, arrived + (2 * kDelay));
  came = came ? came : receive(Queue::kCanWait);
  EXPECT_GE(came, sent + kDelay);
  EXPECT_LE(came, arrived + kDelay);
}

TEST_F(Delayed, ATrainThatIsReceivedInPlaceWaitsInTheSocketAndIsNotCopied) {
  constexpr Duration kShort = 15ms;
  Impairer::of(to).impair({.delay = kShort});
  Buffer room(Inbox::kLargestTrain);
  const Time sent = send(Kind::kRatesLater);
  std::optional<Time> came;
  // Once as it reaches the socket, and once when the delay ends.
  for (int wakes = 0; wakes < 2 && !came; ++wakes) {
    receiver.wait_for(Queue::kCanWait, kNever);
    const auto take = [&](const Delivery& delivery, Time now) {
      EXPECT_EQ(delivery.bytes.data(), room.data());
      came = now - delivery.waited;
    };
    receiver.receive(Queue::kCanWait, take, room);
  }
  EXPECT_GE(came, sent + kShort);
}

}  // namespace
}  // namespace tallycast
