// What all parts of one node share: who it is, its counts, and the cipher for what it sends and receives.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <functional>
#include <optional>
#include <random>

#include "protocol/base/clock_line.hpp"
#include "protocol/base/metrics.hpp"
#include "protocol/machine/counting_network.hpp"
#include "protocol/machine/encrypting_network.hpp"
#include "protocol/machine/machine.hpp"
#include "protocol/machine/mark_keeper.hpp"
#include "protocol/machine/places.hpp"
#include "protocol/wire/history.hpp"
#include "protocol/wire/layout.hpp"
#include "protocol/wire/messages.hpp"

namespace tallycast {

/// Random bits for one context. Nonces, epochs and lives come from it, so outside a simulation it must never repeat.
using Seed = std::array<std::uint32_t, 8>;

/// The kinds that fill a hole. A switch passes them on between witnesses that cannot hear each other.
constexpr bool fills_holes(Kind kind) {
  return (kind >= Kind::kRangeRequest && kind <= Kind::kGone) ||
         (kind >= Kind::kSnapshotRequest && kind <= Kind::kSnapshotWait) || kind == Kind::kRepair ||
         kind == Kind::kAnswered;
}

class Context {
  /// First, because the public members are made from it.
  Cluster cluster_;
  Places places_;
  bool has_takers_of_updates_ = false;
  EncryptingNetwork encrypting_;

 public:
  /// A cluster of several shards must be given as the view of one. The network must outlive the context.
  Context(Cluster of_cluster, NodeId node, Network& to_network, const Seed& seed);
  Context(const Context&) = delete;
  Context& operator=(const Context&) = delete;
  Context(Context&&) = delete;
  Context& operator=(Context&&) = delete;
  ~Context() = default;

  [[nodiscard]] std::uint8_t shard() const { return cluster_.only_shard.value_or(0); }
  /// The number by which an operator knows a node: its place in the cluster file, and not in this shard.
  [[nodiscard]] std::uint16_t id_of(NodeId node) const;
  [[nodiscard]] std::string name_of_node(NodeId node) const;

  /// Whether any replica takes updates.
  [[nodiscard]] bool has_takers_of_updates() const { return has_takers_of_updates_; }

  std::uint64_t random() { return random_(); }
  /// For a request to a witness. The answer starts with it, which shows that the answer is no replay.
  std::uint64_t make_token() { return (run_ << kTokenCountBits) | static_cast<std::uint16_t>(++tokens_); }

  /// Empties `frame` and leaves room for the header. Append the body, then call finish().
  static void begin(Buffer& frame, Topic topic);
  /// Makes it a plain frame, which `network` encrypts as it is sent. Only the node `to` will admit it.
  void finish(Buffer& frame, Kind kind, NodeId to = kAnyNode) const;
  /// Encrypts a finished frame in advance, so that all its copies have one tag, by which receivers drop the second.
  Frame encrypt(Buffer& frame) { return cipher_.encrypt(Frame(frame), frame.data()); }

  /// The frame that it returns is encrypted, and valid until the next send.
  template <typename Message>
  Frame send(NodeId to, const Message& message, Topic topic = {}) {
    begin(scratch_, topic);
    Writer{scratch_}(message);
    finish(scratch_, Message::kKind, is_multicast(Message::kKind) ? kAnyNode : to);
    network.send(fills_holes(Message::kKind) ? way_to(to) : to, encrypt(scratch_).bytes());
    return Frame(scratch_);
  }
  /// Sends another node's update with its stamp, signed by this node.
  void relay(NodeId to, Bytes frame);

  /// The frame in `datagram`, if it is well formed, signed, and of a kind that `from` may bring. Counts it otherwise.
  /// The frame is plain, and valid until the next call of this or refuse_stranger().
  std::optional<Frame> admit(NodeId from, Bytes datagram, Time now);

  /// Counts a datagram from an address that the cluster lacks. Returns who has signed it, if any node has.
  std::optional<NodeId> refuse_stranger(Bytes datagram, Time now);

  /// At a replica or aggregator: two witnesses have recovered under another identity, so its history is abandoned.
  [[nodiscard]] bool is_outlived() const { return std::ranges::count(outlived_by_, true) >= 2; }

  /// Calls `handle` with the frame's message, or counts the frame as malformed.
  template <typename Message>
  void with(const Frame& frame, const auto& handle) {
    if (const std::optional<Message> message = parse<Message>(frame.body())) {
      handle(*message);
    } else {
      ++metrics.dropped_malformed;
    }
  }

  /// The part of a status that all roles share.
  [[nodiscard]] NodeStatus status(Time now) const;

  /// The cluster as set_replicas() would leave it. Throws Error if a running node cannot take the change.
  [[nodiscard]] Cluster with_replicas(const std::vector<NodeSpec>& replicas) const;
  /// For a list that with_replicas() accepts. References to the replicas stay valid.
  void set_replicas(const std::vector<NodeSpec>& replicas);
  /// For the nodes that both have, with the same shards.
  void set_addresses(const Cluster& whole);

  /// Only its replicas and addresses ever change.
  const Cluster& cluster = cluster_;
  const Layout layout;
  const NodeId self;
  /// It knows a replica from the moment that `cluster` lists it.
  const Places& places = places_;
  Metrics metrics;
  CountingNetwork network;
  /// None at first, and always at a switch or leaf. A witness takes it from its folder, and any other node from two
  /// witnesses that answer its Register or VectorRequest alike. Until then it admits nothing of the cluster's data.
  ClusterId cluster_id{};
  /// The history that `cluster_id` names, at a witness and at a replica that has registered.
  History history;
  /// At a witness, by witness: the switch through which holes are filled, while the direct way is cut.
  std::array<std::optional<NodeId>, kWitnesses> way_round;
  /// At a replica.
  MarkKeeper marks;
  /// Set by the runtime while datagrams arrive faster than the node gets through them. An answer that seems overdue is
  /// then most likely in its own socket, and asking again would only add to the load.
  bool backlogged = false;
  /// Set by the runtime: the largest datagram that this host's routes carry whole.
  std::function<std::uint16_t()> route_bytes = [] { return static_cast<std::uint16_t>(kMaxDatagram); };
  /// Set by the runtime: how many keys, over all variables, this node has the memory for.
  std::uint64_t key_room = UINT64_MAX;
  /// Set by the runtime for the fast lane: how long the datagram in hand lay in the socket, and the host's clock.
  Duration waited{};
  std::function<HostClock()> host_clock = [] { return HostClock{}; };

 private:
  struct Refusal {
    NodeId node{};
    Time at = kLongAgo;
  };

  static constexpr unsigned kTokenCountBits = 16;

  [[nodiscard]] NodeId way_to(NodeId node) const;
  bool is_of_this_cluster(const Frame& frame, Time now);

  std::mt19937_64 random_;
  std::uint64_t run_;
  std::uint64_t tokens_ = 0;
  FrameCipher cipher_;
  Buffer scratch_;
  /// By witness: the identity in its last answer, while this node has none.
  std::array<ClusterId, kWitnesses> told_{};
  std::array<bool, kWitnesses> outlived_by_{};
  Refusal other_layout_;
  Refusal forged_;
  Refusal other_cluster_;
  Refusal stranger_;
  std::array<std::uint8_t, kMaxFrame> admitted_{};
};

/// As "replica 3".
std::string name_of(NodeId node);

}  // namespace tallycast
