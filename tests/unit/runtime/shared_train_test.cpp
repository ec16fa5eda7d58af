// One copy of a train for many sends.
#include "runtime/net/shared_train.hpp"

#include <gmock/gmock.h>

#include "unit/runtime/support.hpp"

namespace tallycast {
namespace {

class SharedTrains : public testing::Test {
 protected:
  static Train numbered(std::uint8_t first, std::size_t bytes) {
    Train train{Buffer(bytes), kMaxDatagram};
    std::ranges::generate(train.bytes, [next = first]() mutable { return next += 7; });
    for (std::size_t at = 0; at + kSignedFrom < bytes; at += train.segment) {
      train.bytes[at + kSignedFrom] = raw(Kind::kUpdate);
    }
    return train;
  }
  /// Appends all that has come, until there are so many bytes.
  Buffer received(std::size_t bytes) {
    Buffer all;
    EXPECT_TRUE(rig::eventually([&] {
      for (const Delivery& delivery : inbox.receive()) {
        Writer(all).append(delivery.bytes);
      }
      return all.size() >= bytes;
    }));
    return all;
  }

  process::Ports ports;
  Cluster cluster = rig::on_loopback(rig::small_cluster(1000, 4, 2), ports);
  Socket sender{cluster, rig::kSwitch};
  Socket receiver{cluster, rig::replica(0)};
  Inbox inbox{receiver};
  Descriptor descriptor = sender.open_sender();
  SharedTrain shared{sender, descriptor};
};

TEST_F(SharedTrains, ALaterTrainDoesNotChangeOneThatIsStillUnread) {
  Buffer expected;
  for (const std::uint8_t first : {1, 2, 3}) {
    const Train train = numbered(first, 24'000 + first);
    ASSERT_TRUE(shared.load(train));
    for (int copy = 0; copy < 2; ++copy) {
      ASSERT_TRUE(shared.send(rig::replica(0)));
      Writer(expected).append(train.bytes);
    }
  }
  EXPECT_EQ(received(expected.size()), expected);
}

/// The kernel segments no train without a checksum.
TEST_F(SharedTrains, ARefusedSendLeavesNothingInTheSocketForTheNext) {
  const int unchecked = 1;
  ASSERT_EQ(setsockopt(descriptor.fd(), SOL_SOCKET, SO_NO_CHECK, &unchecked, sizeof unchecked), 0);
  const Train train = numbered(1, 30'000);
  ASSERT_TRUE(shared.load(train));
  EXPECT_FALSE(shared.send(rig::replica(0)));
  EXPECT_FALSE(shared.load(train));
  SendBatch batch(sender, descriptor);
  batch.add(rig::replica(0), train.bytes, train.segment);
  EXPECT_EQ(batch.send(MSG_DONTWAIT), 0U);
  EXPECT_EQ(received(train.bytes.size()), train.bytes);
}

}  // namespace
}  // namespace tallycast
