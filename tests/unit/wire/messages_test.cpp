// Frames, and the body of every kind.
#include "protocol/wire/messages.hpp"

#include <gtest/gtest.h>

#include "protocol/wire/digest.hpp"
#include "unit/state/rig.hpp"

namespace tallycast {
namespace {

/// Stands in for a Reader, and gives every field a random value.
class Filler {
 public:
  explicit Filler(std::uint64_t seed) : random_(seed), pool_(random_.bytes(20)) {}

  template <typename... Fields>
  void operator()(Fields&&... fields) {
    (fill(std::forward<Fields>(fields)), ...);
  }

 private:
  template <typename T>
  void fill(T& value) {
    if constexpr (Scalar<T>) {
      value = static_cast<T>(random_.wide());
    } else {
      T::fields(*this, value);
    }
  }
  template <typename T>
  void fill(U48<T> field) {
    *field.value = static_cast<T>(random_.wide(48));
  }
  void fill(Bytes& bytes) { bytes = Bytes(pool_).first(random_.below(pool_.size())); }
  template <typename T, std::size_t kSize>
  void fill(std::array<T, kSize>& items) {
    std::ranges::for_each(items, [this](T& item) { fill(item); });
  }
  template <typename T>
  void fill(std::vector<T>& items) {
    items.resize(random_.below(5));
    std::ranges::for_each(items, [this](T& item) { fill(item); });
  }

  rig::Random random_;
  Buffer pool_;
};

template <typename Message>
class EveryMessage : public testing::Test {};
using Messages = testing::Types<UpdateHeader, Progress, BlockDigest, Manifest, Hello, Welcome, RangeRequest,
                                RepairRequest, Gone, Offer, VectorRequest, VectorPage, SnapshotRequest, SnapshotPage,
                                SnapshotWait, Register, Registered, Detour, Answered>;
TYPED_TEST_SUITE(EveryMessage, Messages);

TYPED_TEST(EveryMessage, RoundTripsAndRefusesAnyOtherLength) {
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    Filler filler(seed);
    TypeParam message;
    filler(message);
    Buffer bytes = serialize(message);
    ASSERT_EQ(serialize(parse<TypeParam>(bytes).value()), bytes) << seed;
    for (std::size_t size = 0; size < bytes.size(); ++size) {
      ASSERT_FALSE(parse<TypeParam>(Bytes(bytes).first(size))) << seed << " cut to " << size;
    }
    bytes.push_back(0);
    ASSERT_FALSE(parse<TypeParam>(bytes)) << seed;
  }
}

/// `most` items fit in a datagram, and one more would not.
template <typename Message, typename Item>
void expect_limit(std::vector<Item> Message::* list, std::size_t most) {
  rig::Peer peer(rig::small_cluster(), rig::replica(0));
  Message message;
  (message.*list).resize(most);
  EXPECT_LE(peer.frame(message).size(), kMinDatagramBytes) << "kind " << int{raw(Message::kKind)};
  (message.*list).emplace_back();
  EXPECT_GT(peer.frame(message).size(), kMinDatagramBytes) << "kind " << int{raw(Message::kKind)};
}

TEST(Messages, TheLongestListOfEachKindJustFitsADatagram) {
  expect_limit(&Manifest::topics, Manifest::kMaxTopics);
  expect_limit(&RepairRequest::runs, RepairRequest::kMaxRuns);
  expect_limit(&Gone::marks, Gone::kMaxMarks);
  expect_limit(&Offer::marks, Offer::kMaxMarks);
  expect_limit(&VectorPage::rows, VectorPage::kMaxRows);
  EXPECT_LE(serialize(SnapshotRequest{.runs = std::vector<PageRun>(PageRun::kMostInRequest)}).size(), kLeastMaxBody);
}

TEST(Messages, TheOtherLargestBodiesFitADatagram) {
  EXPECT_EQ(kHeaderBytes + kMaxBody + kSignatureBytes + kNetworkOverhead, 1500U);
  EXPECT_EQ(serialize(Mark{}).size(), Mark::kBytes);
  EXPECT_EQ(
      serialize(UpdateHeader{.flags = UpdateHeader::kHasPredecessor | UpdateHeader::kDrained | UpdateHeader::kHolding})
          .size(),
      UpdateHeader::kMaxBytes);
  const Buffer page(SnapshotPage::kDataBytes);
  EXPECT_EQ(serialize(SnapshotPage{.data = page}).size(), kLeastMaxBody);
  Hello widest;
  widest.subscription.add(static_cast<std::uint16_t>(kTopicGroups - 1));
  widest.subscription.add(kManifestTopic);
  EXPECT_LE(serialize(widest).size(), kLeastMaxBody);
  EXPECT_EQ(serialize(Progress{}).size(), Progress::kOverhead);
  // Each repair request can be answered by one list of what is gone.
  EXPECT_LE(RepairRequest::kMaxRuns, Gone::kMaxMarks);
}

TEST(Messages, AListThatClaimsMoreThanItHasIsRefused) {
  EXPECT_FALSE(parse<Offer>(Buffer{0xFF, 0xFF, 0xFF, 0xFF, 1, 2, 3}));
  EXPECT_FALSE(parse<Bytes>(Buffer{0xFF, 0xFF, 0xFF, 0xFF, 1, 2, 3}));
}

TEST(Frames, HaveTheDocumentedHeader) {
  rig::Peer peer(rig::small_cluster(), rig::replica(3));
  peer.context.cluster_id = ClusterId{0x4443'4241};
  Buffer frame = peer.sign(Kind::kUpdate, Buffer{0xAA}, Topic{0x0403'0201});
  Frame::set_stamp(frame.data(), {Epoch{0x1817'1615'1413'1211}, Sequence{0x2625'2423'2221}, 0x3635'3433'3231});
  const Digest& layout = peer.context.layout.digest();
  const Buffer expected{kWireVersion, 0x11,      0x12, 0x13, 0x14, 0x15, 0x16, 0x17, 0x18, 0x21, 0x22, 0x23, 0x24,
                        0x25,         0x26,      0x31, 0x32, 0x33, 0x34, 0x35, 0x36, 1,    64,   0,    3,    2,
                        layout[0],    layout[1], 1,    2,    3,    4,    0x41, 0x42, 0x43, 0x44, 0xFF, 0xFF, 0};
  EXPECT_EQ(Buffer(frame.begin(), frame.begin() + kHeaderBytes), expected);
  EXPECT_TRUE(std::ranges::equal(Frame(peer.plain(frame)).body(), Buffer{0xAA}));
}

TEST(Frames, DropPaddingAndRefuseWrongLengthsAndVersions) {
  rig::Peer peer(rig::small_cluster(), rig::replica(0));
  Buffer frame = peer.frame(Register{1, Life{2}});
  const std::size_t size = frame.size();
  for (std::size_t cut = 0; cut < size; ++cut) {
    EXPECT_FALSE(Frame::open(Bytes(frame).first(cut)));
  }
  frame.resize(2000);
  EXPECT_EQ(Frame::open(frame).value().bytes().size(), size);
  for (std::size_t length = 0; length < frame.size(); ++length) {
    Frame::set_shape(frame.data(), Kind::kRegister, length);
    EXPECT_EQ(Frame::open(frame).has_value(), length >= kHeaderBytes + kSignatureBytes && length <= kMaxFrame);
  }
  Frame::set_shape(frame.data(), Kind::kRegister, size);
  ++frame[0];
  EXPECT_FALSE(Frame::open(frame));
}

TEST(NodeIds, NameEveryRoleAndIndexOnce) {
  for (const auto& [role, count] : {std::pair{Role::kSwitch, kMaxSwitches}, std::pair{Role::kLeaf, kMaxLeaves},
                                    std::pair{Role::kWitness, kWitnesses}, std::pair{Role::kReplica, kMaxReplicas}}) {
    for (std::size_t index = 0; index < count; ++index) {
      const NodeId node = node_id(role, index);
      ASSERT_TRUE(role_of(node) == role && index_of(node) == index && raw(node) < kNodeIds);
    }
  }
}

}  // namespace
}  // namespace tallycast
