// The envelope of every datagram: stamp, header, body, signature. docs/internals/wire.md has the layout.
#pragma once

#include <algorithm>
#include <array>
#include <bitset>
#include <cstddef>
#include <cstdint>
#include <optional>

#include "protocol/base/invariant.hpp"
#include "protocol/wire/bytes.hpp"
#include "tallycast/cluster.hpp"
#include "tallycast/types.hpp"

namespace tallycast {

/// The first byte of a frame on the wire: a marker in the high four bits and the version in the low four.
inline constexpr std::uint8_t kWireVersion = 0xCD;
/// The first byte of a plain frame, as machines, images and files hold it. Its signature is void.
inline constexpr std::uint8_t kPlainVersion = 0xC5;
inline constexpr std::size_t kMaxDatagram = 1472;
/// An update from a file of disk version 1 has a longer header now, and may no longer fit. IP then fragments its
/// repair.
inline constexpr std::size_t kMaxFrame = kMaxDatagram + 7;
/// The version and the stamp come first and are not signed, because a switch writes the stamp without the key.
inline constexpr std::size_t kSignedFrom = 21;
inline constexpr std::size_t kHeaderBytes = 39;
inline constexpr std::size_t kSignatureBytes = 24;
inline constexpr std::size_t kMaxBody = kMaxDatagram - kHeaderBytes - kSignatureBytes;
/// What a switch may look at: the header, and the place where an update has its identity.
inline constexpr std::size_t kFixedBytes = kHeaderBytes + 16;
/// The IPv4 and UDP headers, which traffic figures include.
inline constexpr std::size_t kNetworkOverhead = 28;

/// Names a node. Each role has its own range, so that adding nodes renames none.
enum class NodeId : std::uint16_t {};
inline constexpr std::array<std::uint16_t, 5> kFirstNodeOfRole{0, 32, 16, 512, 288};
inline constexpr std::size_t kNodeIds = 512 + kMaxReplicas;

/// In place of a frame's receiver, where any node may take it.
inline constexpr NodeId kAnyNode{0xFFFF};

/// Tells a cluster, or one shard of it, from all others, even those with the same key and files. Zero means none.
enum class ClusterId : std::uint32_t {};

constexpr NodeId node_id(Role role, std::size_t index) {
  return static_cast<NodeId>(kFirstNodeOfRole[raw(role)] + index);
}
constexpr Role role_of(NodeId node) {
  for (const Role role : {Role::kReplica, Role::kAggregator, Role::kLeaf, Role::kWitness}) {
    if (node >= node_id(role, 0)) {
      return role;
    }
  }
  return Role::kSwitch;
}
/// Switches and leaves, which keep no data.
constexpr bool is_fabric(NodeId node) { return role_of(node) == Role::kSwitch || role_of(node) == Role::kLeaf; }
constexpr std::uint16_t index_of(NodeId node) {
  return static_cast<std::uint16_t>(raw(node) - kFirstNodeOfRole[raw(role_of(node))]);
}

/// The protocol's own topics are this one and those above it.
inline constexpr Topic kFirstOwnTopic{0xFFFF'FF00U};
inline constexpr std::size_t kOwnTopicCount = 256;
/// Bit n stands for own_topic(n).
using OwnTopicSet = std::bitset<kOwnTopicCount>;
constexpr Topic own_topic(std::size_t nth) { return static_cast<Topic>(raw(kFirstOwnTopic) + nth); }
constexpr std::size_t own_index(Topic topic) { return raw(topic) - raw(kFirstOwnTopic); }

/// A rollup's pages travel in lanes, each for one part of the keys, and its head in one more. Rollups for replicas that
/// are catching up have lanes of their own.
inline constexpr std::size_t kRollupLanes = 64;
constexpr Topic rollup_topic(bool for_catching_up, std::size_t lane) {
  return own_topic((for_catching_up ? kRollupLanes + 1 : 0) + lane);
}
inline constexpr Topic kEndOfRollupTopics = rollup_topic(true, kRollupLanes + 1);
inline constexpr Topic kProgressTopic{0xFFFF'FFFDU};
inline constexpr Topic kDigestTopic{0xFFFF'FFFEU};
inline constexpr Topic kManifestTopic{0xFFFF'FFFFU};

// NOLINTNEXTLINE(readability-enum-initial-value,cert-int09-c): each run of kinds starts at a fixed number.
enum class Kind : std::uint8_t {
  // Stamped and multicast by a switch.
  kUpdate = 1,
  kProgress,
  kDigest,
  kManifest,
  kRollup = 7,
  // A rollup page's fixed bytes, returned to its sender by a switch. Not signed.
  kEcho,
  // Between a node and a switch's control plane.
  kHello,
  kWelcome,
  // Between nodes.
  kRangeRequest,
  kRepairRequest,
  kGone,
  kOffer,
  kVectorRequest,
  kVectorPage,
  kSnapshotRequest,
  kSnapshotPage,
  kSnapshotWait,
  kRegister,
  kRegistered,
  kDetour,
  /// An update that a node sends to another on request. It keeps its stamp, and is signed by that node.
  kRepair,
  kAnswered,
  // With a witness, or among replicas that take sums.
  kQuery,
  kReply,
  kPageRequest,
  // From a replica, while saving has stopped.
  kSummed,
  // Between witnesses.
  kDisk,
  kIdentity,
  // Between a witness and a replica.
  kPublished,
  // With a witness's register.
  kCellRequest,
  kCellReply,
  kValueRequest,
  kValuePage,
  /// From a switch or a leaf, in a datagram of the size that it tries, and back.
  kProbe,
  /// From a replica to a witness, and back.
  kSaved,
  // The fast lane. A switch copies the first five without a stamp.
  kSignal = 64,
  kRates,
  /// Frequent repeats of rises, for the replicas that lose frames.
  kRatesAgain,
  /// Lists, and spare copies of rises. They wake nobody.
  kRatesLater,
  /// A meter's sums of its region, for the other meters.
  kSums,
  kFastHello,
  kFastWelcome,
  kFastProbe,
};

constexpr bool carries_update(Kind kind) { return kind == Kind::kUpdate || kind == Kind::kRepair; }
constexpr bool is_multicast(Kind kind) { return kind >= Kind::kUpdate && kind <= Kind::kRollup; }
constexpr bool is_probe(Kind kind) { return kind == Kind::kProbe || kind == Kind::kFastProbe; }
constexpr bool is_fast(Kind kind) { return kind >= Kind::kSignal; }
constexpr bool is_relayed(Kind kind) { return kind >= Kind::kSignal && kind <= Kind::kSums; }
constexpr bool may_make_relayed(Role role, Kind kind) {
  return role == (kind == Kind::kSignal ? Role::kReplica : Role::kAggregator);
}

/// Most of what a replica receives, unless it takes updates. Where nothing is lost, no flag or read waits for these.
inline constexpr std::array kKindsThatCanWait{Kind::kDigest,     Kind::kWelcome,     Kind::kRollup,
                                              Kind::kRatesLater, Kind::kFastWelcome, Kind::kFastProbe};
constexpr bool can_wait(Kind kind) { return std::ranges::count(kKindsThatCanWait, kind) > 0; }

struct Stamp {
  Epoch epoch{};
  Sequence sequence{};
  /// The switch's clock: microseconds since its epoch began.
  std::uint64_t time_us = 0;
};

/// A view of one frame. Only open() checks the length, so use the constructor on bytes that it has passed.
class Frame {
 public:
  explicit Frame(Bytes bytes) : bytes_(bytes) {}

  /// The frame at the start of `datagram`, without any padding after it.
  static std::optional<Frame> open(Bytes datagram, std::uint8_t version = kWireVersion) {
    if (datagram.size() < kFixedBytes || datagram[0] != version) {
      return std::nullopt;
    }
    const std::size_t length = load<2>(&datagram[kLengthAt]);
    const std::size_t least = Frame(datagram).kind() == Kind::kEcho ? kFixedBytes : kHeaderBytes + kSignatureBytes;
    if (length < least || length > datagram.size() || length > kMaxFrame) {
      return std::nullopt;
    }
    return Frame(datagram.first(length));
  }

  /// The shard that a datagram names, or 0 if it names none below `shards`. Nothing in it need be valid.
  static std::uint8_t shard_of(Bytes datagram, std::size_t shards = kMaxShards) {
    return datagram.size() > kShardAt && datagram[kShardAt] < shards ? datagram[kShardAt] : 0;
  }

  /// Whether a datagram is for the fast lane. Nothing in it need be valid.
  static bool is_for_fast_lane(Bytes datagram) { return datagram.size() > kKindAt && is_fast(Kind{datagram[kKindAt]}); }

  [[nodiscard]] Bytes bytes() const { return bytes_; }
  [[nodiscard]] bool is_plain() const { return bytes_[0] == kPlainVersion; }
  [[nodiscard]] Stamp stamp() const {
    return {Epoch{load<8>(&bytes_[kEpochAt])}, Sequence{load<6>(&bytes_[kSequenceAt])}, load<6>(&bytes_[kTimeAt])};
  }
  [[nodiscard]] Kind kind() const { return Kind{bytes_[kKindAt]}; }
  [[nodiscard]] NodeId sender() const { return static_cast<NodeId>(load<2>(&bytes_[kSenderAt])); }
  [[nodiscard]] std::uint16_t layout() const { return static_cast<std::uint16_t>(load<2>(&bytes_[kLayoutAt])); }
  [[nodiscard]] Topic topic() const { return static_cast<Topic>(load<4>(&bytes_[kTopicAt])); }
  [[nodiscard]] ClusterId cluster() const { return static_cast<ClusterId>(load<4>(&bytes_[kClusterAt])); }
  [[nodiscard]] NodeId receiver() const { return static_cast<NodeId>(load<2>(&bytes_[kReceiverAt])); }
  /// The end of the signature, which tells a frame that has been encrypted from all others.
  [[nodiscard]] std::uint64_t tag() const { return load<8>(bytes_.last(8).data()); }
  [[nodiscard]] Bytes body() const {
    // Only a right signature makes a datagram plain.
    TALLYCAST_ASSERT(is_plain() || kind() == Kind::kEcho);
    return bytes_.subspan(kHeaderBytes, bytes_.size() - kHeaderBytes - (kind() == Kind::kEcho ? 0 : kSignatureBytes));
  }

  static void set_stamp(std::uint8_t* frame, const Stamp& stamp) {
    store<8>(frame + kEpochAt, raw(stamp.epoch));
    store<6>(frame + kSequenceAt, raw(stamp.sequence));
    store<6>(frame + kTimeAt, stamp.time_us);
  }
  static void set_shape(std::uint8_t* frame, Kind kind, std::size_t length, std::uint8_t version = kWireVersion) {
    frame[0] = version;
    frame[kKindAt] = raw(kind);
    store<2>(frame + kLengthAt, length);
  }
  static void set_origin(std::uint8_t* frame, NodeId sender, std::uint16_t layout) {
    store<2>(frame + kSenderAt, raw(sender));
    store<2>(frame + kLayoutAt, layout);
  }
  static void set_scope(std::uint8_t* frame, ClusterId cluster, NodeId receiver, std::uint8_t shard) {
    store<4>(frame + kClusterAt, raw(cluster));
    store<2>(frame + kReceiverAt, raw(receiver));
    frame[kShardAt] = shard;
  }
  static void set_topic(std::uint8_t* frame, Topic topic) { store<4>(frame + kTopicAt, raw(topic)); }

 private:
  static constexpr std::size_t kEpochAt = 1;
  static constexpr std::size_t kSequenceAt = 9;
  static constexpr std::size_t kTimeAt = 15;
  static constexpr std::size_t kKindAt = kSignedFrom;
  static constexpr std::size_t kLengthAt = 22;
  static constexpr std::size_t kSenderAt = 24;
  static constexpr std::size_t kLayoutAt = 26;
  static constexpr std::size_t kTopicAt = 28;
  static constexpr std::size_t kClusterAt = 32;
  static constexpr std::size_t kReceiverAt = 36;
  static constexpr std::size_t kShardAt = 38;

  Bytes bytes_;
};

/// Calls `take` with each frame of a trunk, or with any other datagram as it is.
void split_trunk(Bytes datagram, const auto& take) {
  for (std::optional<Frame> frame = Frame::open(datagram); frame;) {
    const Bytes rest = datagram.subspan(frame->bytes().size());
    const std::optional<Frame> next = Frame::open(rest);
    if (next) {
      take(frame->bytes());
      datagram = rest;
    }
    frame = next;
  }
  take(datagram);
}

}  // namespace tallycast
