// The data plane's limits, and the control plane's allocation of registers.
#include "protocol/fabric/switch/pipeline.hpp"

#include <gtest/gtest.h>

#include "protocol/fabric/switch/slots.hpp"
#include "unit/state/rig.hpp"

namespace tallycast {
namespace {

using namespace std::chrono_literals;
using rig::kStart;
using Registers = RegisterArray<TopicRegister>;

template <typename Access>
concept UsableWithoutSpending = requires(Access& access) { access.modify(0, std::identity{}); };

static_assert(!std::is_copy_constructible_v<Registers::Access> && !std::is_copy_assignable_v<Registers::Access>);
static_assert(!std::is_default_constructible_v<Registers::Access> && !UsableWithoutSpending<Registers::Access>);
static_assert(sizeof(TopicRegister) <= 8);
static_assert(FixedBytes::extent == 55);

// NOLINTBEGIN(bugprone-use-after-move,clang-analyzer-cplusplus.Move): the misuse is what is tested.
TEST(Pipeline, APacketGetsOneAccess) {
  RegisterArray<int> registers(2);
  const auto increment = [](int value) { return value + 1; };
  auto first = registers.for_packet();
  auto moved = std::move(first);
  EXPECT_THROW(std::move(first).modify(0, increment), std::logic_error);
  EXPECT_EQ(std::move(moved).modify(0, increment), 1);
  EXPECT_THROW(std::move(moved).modify(1, increment), std::logic_error);
  EXPECT_EQ(registers[0] + registers[1], 1);
}
// NOLINTEND(bugprone-use-after-move,clang-analyzer-cplusplus.Move)

TEST(Pipeline, HasAtMost65536Registers) {
  EXPECT_EQ(Registers(65'536).size(), 65'536U);
  EXPECT_THROW(Registers(65'537), std::length_error);
}

class Stamper {
 public:
  Stamper(std::uint32_t topics, std::uint32_t registers, std::uint64_t start = 0)
      : peer(cluster_of(topics, registers, start), rig::kSwitch), slots(peer.context) {}

  /// The topic's next sequence, or nothing on a miss.
  std::optional<std::uint64_t> stamp(std::uint32_t topic) {
    std::array<std::uint8_t, kFixedBytes> packet{};
    Frame::set_topic(packet.data(), Topic{topic});
    const auto group = stamp_packet(packet, slots.table, slots.registers.for_packet(), Epoch{1}, 0);
    EXPECT_TRUE(!group || group == peer.context.layout.group_of(Topic{topic}));
    return group ? std::optional(raw(Frame(packet).stamp().sequence)) : std::nullopt;
  }
  std::uint64_t admit_and_stamp(std::uint32_t topic) {
    while (!slots.admit(Topic{topic}, now)) {
      now += 1ms;
    }
    return stamp(topic).value();
  }

  rig::Peer peer;
  Slots slots;
  Time now = kStart;

 private:
  static Cluster cluster_of(std::uint32_t topics, std::uint32_t registers, std::uint64_t start) {
    Cluster cluster = rig::small_cluster(topics, topics);
    cluster.tuning.registers = registers;
    cluster.tuning.counters_start = start;
    return cluster;
  }
};

TEST(Slots, EvictionRepeatsAndSkipsNoStampWithFewRegisters) {
  constexpr std::uint64_t kStartAt = (std::uint64_t{1} << 32U) - 20;
  for (const std::uint32_t registers : {kMinRegisters, 5U, 8U, 64U}) {
    rig::Random random(registers);
    Stamper stamper(256, registers, kStartAt);
    std::vector<std::uint64_t> last(256, kStartAt);
    for (int packet = 0; packet < 30'000; ++packet) {
      const auto topic = static_cast<std::uint32_t>(random.wide(8));
      ASSERT_EQ(stamper.admit_and_stamp(topic), ++last[topic]);
      ASSERT_LE(stamper.slots.table.size(), registers);
    }
    EXPECT_GT(stamper.peer.context.metrics.evictions, 1000U);
    EXPECT_TRUE(stamper.slots.table.contains(kProgressTopic) && stamper.slots.table.contains(kDigestTopic) &&
                stamper.slots.table.contains(kManifestTopic));
  }
}

TEST(Slots, TwoMillionTopicsKeepTheirSequencesWithinTheWriteRate) {
  constexpr std::uint32_t kTopics = 2'000'000;
  Stamper stamper(kTopics, kMaxRegisters);
  for (std::uint64_t round = 1; round <= 2; ++round) {
    for (std::uint32_t topic = 0; topic < kTopics; ++topic) {
      ASSERT_EQ(stamper.admit_and_stamp(topic), round) << topic;
    }
  }
  const std::uint64_t evictions = stamper.peer.context.metrics.evictions;
  EXPECT_GE(evictions, 2 * (kTopics - kMaxRegisters));
  EXPECT_EQ(stamper.slots.table.size(), kMaxRegisters);
  // An eviction is three writes, and a millisecond allows a hundred.
  EXPECT_LE(3 * evictions, 100 * static_cast<std::uint64_t>((stamper.now - kStart) / 1ms));
}

TEST(Slots, ABusyTopicIsNotEvicted) {
  Stamper stamper(1000, 16);
  for (std::uint32_t cold = 1; cold < 1000; ++cold) {
    ASSERT_EQ(stamper.stamp(0), cold);
    ASSERT_TRUE(stamper.slots.admit(Topic{cold}, stamper.now += 1s));
  }
}

}  // namespace
}  // namespace tallycast
