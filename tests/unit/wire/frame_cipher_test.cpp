// Encryption, signatures, and the admission of frames.
#include "protocol/wire/frame_cipher.hpp"

#include <gtest/gtest.h>
#include <openssl/evp.h>
#include <openssl/hmac.h>
#include <sys/wait.h>
#include <unistd.h>

#include <set>

#include "protocol/wire/digest.hpp"
#include "unit/state/rig.hpp"

namespace tallycast {
namespace {

using rig::kStart;
using rig::replica;

constexpr std::size_t kNonceBytes = 12;

using NonceBytes = std::array<std::uint8_t, kNonceBytes>;

NonceBytes nonce_of(const Buffer& frame) {
  NonceBytes nonce{};
  std::copy_n(frame.end() - kSignatureBytes, nonce.size(), nonce.begin());
  return nonce;
}

/// The encrypted frame as docs/internals/wire.md defines it, by OpenSSL's documented interface.
Buffer standard_frame(const ClusterKey& key, const Digest& layout, Buffer frame, const NonceBytes& nonce,
                      std::size_t clear) {
  Buffer context{kWireVersion};
  Writer(context).append(layout);
  Digest derived{};
  HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()), context.data(), context.size(), derived.data(), nullptr);
  const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> gcm(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free);
  const std::size_t end = frame.size() - kSignatureBytes;
  int size = 0;
  frame[0] = kWireVersion;
  std::ranges::copy(nonce, &frame[end]);
  EVP_EncryptInit_ex(gcm.get(), EVP_aes_256_gcm(), nullptr, derived.data(), nonce.data());
  EVP_EncryptUpdate(gcm.get(), nullptr, &size, &frame[kSignedFrom], static_cast<int>(clear - kSignedFrom));
  EVP_EncryptUpdate(gcm.get(), &frame[clear], &size, &frame[clear], static_cast<int>(end - clear));
  EVP_EncryptFinal_ex(gcm.get(), &frame[end], &size);
  EVP_CIPHER_CTX_ctrl(gcm.get(), EVP_CTRL_GCM_GET_TAG, kSignatureBytes - kNonceBytes, &frame[end + kNonceBytes]);
  return frame;
}

bool admits(const Cluster& receiver, NodeId from, const Buffer& frame) {
  return rig::Peer(receiver, rig::witness(0)).context.admit(from, frame, kStart).has_value();
}

TEST(FrameCipher, MakesStandardGcmAtEveryLength) {
  rig::Random random(1);
  const Cluster cluster{.key = make_cluster_key()};
  const Digest layout = sha256(random.bytes(9));
  FrameCipher cipher(cluster, layout, {UINT64_MAX - 100, 7});
  for (const auto& [kind, clear] : {std::pair(Kind::kReply, kHeaderBytes), {Kind::kRollup, kFixedBytes}}) {
    for (std::size_t size = kHeaderBytes + kSignatureBytes; size <= kMaxFrame; ++size) {
      Buffer plain = random.bytes(size);
      Frame::set_shape(plain.data(), kind, size, kPlainVersion);
      Buffer frame = plain;
      cipher.encrypt(Frame(size % 2 == 0 ? frame : plain), frame.data());
      ASSERT_EQ(frame,
                standard_frame(cluster.key, layout, plain, nonce_of(frame), std::min(clear, size - kSignatureBytes)));
      Buffer back(size);
      ASSERT_EQ(cipher.decrypt(Frame(frame), back.data()).value().tag(), Frame(frame).tag());
      ASSERT_TRUE(std::equal(plain.begin(), plain.end() - kSignatureBytes, back.begin()));
    }
  }
}

TEST(FrameCipher, NeverRepeatsANonceThoughAFrameIsSentAgainOrPassedOn) {
  const Cluster cluster = rig::small_cluster();
  const Buffer update = rig::Peer(cluster, replica(2)).update({}, {}, {});
  std::set<NonceBytes> nonces{nonce_of(update)};
  for (int run = 0; run < 50; ++run) {
    rig::Peer wire(cluster, replica(0));
    Context context(cluster, replica(0), wire, std::bit_cast<Seed>(make_cluster_key()));
    const Bytes plain = context.admit(rig::kSwitch, update, kStart).value().bytes();
    for (int frame = 0; frame < 200; ++frame) {
      context.send(replica(1), SnapshotWait{});
      context.relay(replica(1), plain);
      context.network.send(replica(1), plain);
    }
    for (const rig::Datagram& sent : wire.take()) {
      ASSERT_EQ(sent.bytes[0], kWireVersion);
      ASSERT_TRUE(nonces.insert(nonce_of(sent.bytes)).second);
    }
  }
}

TEST(FrameCipher, TheChildOfAForkDrawsOtherSeedsThanItsParent) {
  make_cluster_key();
  std::array<int, 2> ends{};
  ASSERT_EQ(pipe(ends.data()), 0);
  const pid_t child = fork();
  const ClusterKey own = make_cluster_key();
  if (child == 0) {
    _exit(write(ends[1], own.data(), own.size()) > 0 ? 0 : 1);
  }
  close(ends[1]);
  ClusterKey other{};
  EXPECT_EQ(read(ends[0], other.data(), other.size()), std::ssize(other));
  EXPECT_NE(own, other);
  close(ends[0]);
  waitpid(child, nullptr, 0);
}

TEST(Admission, OnlyARightSignatureOpensABody) {
  rig::Peer sender(rig::small_cluster(), replica(0));
  const Buffer frame = sender.frame(Register{.token = 7});
  EXPECT_THROW(static_cast<void>(Frame(frame).body()), std::logic_error);
  Buffer plain = sender.plain(frame);
  EXPECT_EQ(parse<Register>(Frame(plain).body()).value().token, 7U);
  EXPECT_FALSE(admits(rig::small_cluster(), replica(0), plain));
  plain[0] = kWireVersion;
  EXPECT_FALSE(admits(rig::small_cluster(), replica(0), plain));
}

TEST(Admission, AnyFlippedBitOutsideTheStampIsRefusedAndCounted) {
  const Cluster cluster = rig::small_cluster();
  rig::Peer receiver(cluster, rig::witness(0));
  const Buffer frame = rig::Peer(cluster, replica(1)).update({}, {}, rig::Random(1).entries(30, {0, 250}));
  std::uint64_t refused = 0;
  for (std::size_t bit = 0; bit < frame.size() * 8; ++bit) {
    Buffer changed = frame;
    changed[bit / 8] ^= 1U << (bit % 8);
    // One flip makes it an echo, which is not signed, and which only a switch may bring.
    const bool in_stamp = bit >= 8 && bit / 8 < kSignedFrom;
    ASSERT_EQ(receiver.context.admit(node_id(Role::kLeaf, 0), changed, kStart).has_value(), in_stamp) << bit;
    refused += in_stamp ? 0 : 1;
  }
  const Metrics& counts = receiver.context.metrics;
  EXPECT_EQ(counts.dropped_forged + counts.dropped_malformed + counts.dropped_foreign + counts.dropped_other_layout,
            refused);
}

TEST(Admission, AMessageForOneNodeIsRefusedByAnyOther) {
  Cluster cluster = rig::small_cluster();
  cluster.leaves.resize(2);
  rig::Peer sender(cluster, replica(0));
  sender.context.send(node_id(Role::kLeaf, 0), Hello{});
  const Buffer hello = sender.take().at(0).bytes;
  EXPECT_TRUE(rig::Peer(cluster, node_id(Role::kLeaf, 0)).context.admit(replica(0), hello, kStart));
  EXPECT_FALSE(rig::Peer(cluster, node_id(Role::kLeaf, 1)).context.admit(replica(0), hello, kStart));
}

TEST(Admission, ANodeLearnsItsClusterOnlyFromTwoWitnessesThatAnswerThisRunAlike) {
  const Cluster cluster = rig::small_cluster();
  rig::Peer witness(cluster, rig::witness(0));
  rig::Peer second(cluster, rig::witness(1));
  rig::Peer publisher(cluster, replica(1));
  witness.context.cluster_id = publisher.context.cluster_id = ClusterId{7};
  rig::Peer starting(cluster, replica(0));
  const auto takes = [&](NodeId from, const Buffer& frame) {
    return starting.context.admit(from, frame, kStart).has_value();
  };
  EXPECT_FALSE(takes(rig::kSwitch, publisher.update({}, {}, {})));
  second.context.cluster_id = ClusterId{6};
  EXPECT_FALSE(takes(rig::witness(1), second.frame(Registered{.token = starting.context.make_token()})));
  EXPECT_FALSE(takes(rig::witness(1), second.frame(Registered{.token = starting.context.make_token()})));
  EXPECT_FALSE(takes(rig::witness(0), witness.frame(Registered{.token = starting.context.make_token()})));
  second.context.cluster_id = ClusterId{7};
  EXPECT_FALSE(takes(rig::witness(1), second.frame(Registered{.token = publisher.context.make_token()})));
  EXPECT_TRUE(takes(rig::witness(1), second.frame(Registered{.token = starting.context.make_token()})));
  EXPECT_TRUE(takes(rig::witness(0), witness.frame(Registered{.token = starting.context.make_token()})));
  EXPECT_TRUE(takes(rig::kSwitch, publisher.update({}, {}, {})));

  witness.context.cluster_id = publisher.context.cluster_id = ClusterId{8};
  EXPECT_FALSE(takes(rig::witness(0), witness.frame(Registered{.token = starting.context.make_token()})));
  EXPECT_FALSE(takes(rig::kSwitch, publisher.update({}, {}, {})));
  EXPECT_NE(starting.context.status(kStart).problems.at(0).find("another cluster"), std::string::npos);
}

TEST(Admission, AKeyIsChangedOneNodeAtATime) {
  std::array<Cluster, 4> steps;
  steps.fill(rig::small_cluster());
  const ClusterKey next = make_cluster_key();
  steps[1].other_key = next;
  steps[2].other_key = std::exchange(steps[2].key, next);
  steps[3].key = next;
  for (std::size_t from = 0; from < steps.size(); ++from) {
    const Buffer frame = rig::Peer(steps[from], replica(0)).frame(Register{});
    for (std::size_t to = 0; to < steps.size(); ++to) {
      const bool knows_key = steps[to].other_key || steps[to].key == steps[from].key;
      EXPECT_EQ(admits(steps[to], replica(0), frame), knows_key) << from << " to " << to;
      EXPECT_TRUE(knows_key || std::max(from, to) - std::min(from, to) > 1);
    }
  }
}

TEST(Admission, AnotherLayoutIsRefusedEvenIfItsTagMatches) {
  const Cluster ours = rig::small_cluster();
  Cluster theirs = ours;
  for (int attempt = 0; attempt == 0 || Layout(theirs.variables).tag() != Layout(ours.variables).tag(); ++attempt) {
    theirs.variables[0].schema = std::to_string(attempt);
  }
  EXPECT_FALSE(admits(ours, replica(0), rig::Peer(theirs, replica(0)).frame(Register{})));
}

TEST(Admission, EachKindComesOnlyFromWhoMayBringIt) {
  const Cluster cluster = rig::small_cluster();
  rig::Peer publisher(cluster, replica(0));
  rig::Peer witness(cluster, rig::witness(1));
  EXPECT_TRUE(admits(cluster, rig::kSwitch, publisher.update({}, {}, {})));
  EXPECT_TRUE(admits(cluster, rig::kSwitch, witness.frame(BlockDigest{})));
  EXPECT_FALSE(admits(cluster, rig::kSwitch, publisher.frame(BlockDigest{})));
  EXPECT_FALSE(admits(cluster, rig::kSwitch, publisher.frame(Register{})));
  EXPECT_FALSE(admits(cluster, rig::witness(1), witness.frame(Progress{})));
  EXPECT_FALSE(admits(cluster, replica(1), publisher.frame(Register{})));
  EXPECT_FALSE(admits(cluster, replica(0), publisher.frame(Welcome{})));
  EXPECT_FALSE(admits(cluster, replica(0), publisher.sign(Kind::kEcho, {})));
}

}  // namespace
}  // namespace tallycast
