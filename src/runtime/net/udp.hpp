// A node's UDP socket, with batched sends and receives and segmentation offload.
#pragma once

#include <netinet/in.h>
#include <sys/socket.h>

#include <array>
#include <atomic>
#include <deque>
#include <memory>
#include <mutex>
#include <numeric>
#include <optional>
#include <unordered_map>
#include <vector>

#include "protocol/base/pages.hpp"
#include "protocol/machine/machine.hpp"
#include "runtime/net/steering.hpp"
#include "runtime/os/descriptor.hpp"

namespace tallycast {

class Interposer;

/// The socket, and the address of every node.
class Socket {
 public:
  /// Takes the whole cluster. Witnesses go by their names within their shards. `fast_publishes` is as in FastThread.
  Socket(const Cluster& cluster, NodeId self, std::uint8_t shard = 0, bool fast_publishes = false);
  Socket(const Socket&) = delete;
  Socket& operator=(const Socket&) = delete;
  Socket(Socket&&) = delete;
  Socket& operator=(Socket&&) = delete;
  ~Socket();

  /// Negative for a queue that the node lacks.
  [[nodiscard]] int fd(Queue queue = Queue::kUrgent) const {
    return raw(queue) < queues_.size() ? queues_[raw(queue)].fd() : -1;
  }
  /// The family is zero for a node that the cluster lacks.
  [[nodiscard]] const sockaddr_in& address_of(NodeId node, std::uint8_t shard = 0) const {
    return *addresses_.at(slot_of(node, shard)).load(std::memory_order_acquire);
  }
  /// Where a datagram or a train for that node must go.
  [[nodiscard]] const sockaddr_in& address_for(NodeId node, Bytes datagram) const {
    return address_of(node, Frame::shard_of(datagram, shards_));
  }
  [[nodiscard]] std::optional<NodeId> node_at(const sockaddr_in& address) const;
  /// Takes the addresses of the nodes that are new or have moved. If it throws Error, it has taken none.
  void learn(const Cluster& cluster);
  void time_arrivals() const;
  /// Another socket with the same address, which only sends. Threads that share one fight over its counters. Unlike the
  /// first, it reports what the device's queue drops. With Queue::kFast, its datagrams ask for expedited forwarding.
  [[nodiscard]] Descriptor open_sender(Queue lane = Queue::kUrgent) const;
  /// What the kernel granted for SO_RCVBUF or SO_SNDBUF.
  [[nodiscard]] std::size_t buffer_bytes(int option) const;
  /// The least MTU of this host's routes to the other nodes. These three may be called from any thread.
  [[nodiscard]] std::size_t route_mtu() const { return route_mtu_; }
  /// The largest datagram that fits it. An unknown MTU is taken for the usual one.
  [[nodiscard]] std::uint16_t route_bytes() const;
  /// Reads the next few routes again. All of a fleet's would hold a switch up for milliseconds.
  void look_at_routes(std::size_t most = 4) const;
  [[nodiscard]] std::size_t datagram_bytes() const { return datagram_bytes_; }
  /// A device's queue has dropped a send. These four may be called from any thread.
  void note_queue_drop() const { queue_dropped_at_ = Clock::now(); }
  [[nodiscard]] Time queue_dropped_at() const { return queue_dropped_at_; }
  /// A send has found the socket's buffer full.
  void note_full() const { was_full_ = true; }
  [[nodiscard]] bool was_full() const { return was_full_; }
  /// The datagrams that all threads have sent, with those that were then dropped.
  [[nodiscard]] std::atomic<std::uint64_t>& datagrams_sent() const { return datagrams_sent_; }
  [[nodiscard]] NodeId self() const { return self_; }
  /// Null until interpose() is called.
  [[nodiscard]] Interposer* interposer() const { return interposer_.load(std::memory_order_acquire); }
  /// Only the first call has an effect.
  void interpose(std::unique_ptr<Interposer> interposer) const;

 private:
  static std::size_t slot_of(NodeId node, std::size_t shard) {
    return (is_sharded(role_of(node)) ? shard * kNodeIds : 0) + raw(node);
  }
  void open_further_queues(Queue last);
  void steer() const;

  NodeId self_;
  std::size_t shards_;
  std::size_t datagram_bytes_;
  /// All that any node has had, and first an empty one. Sending threads may still point at an old one.
  std::deque<sockaddr_in> learned_{sockaddr_in{}};
  /// By shard. They point into `learned_`.
  std::vector<std::atomic<const sockaddr_in*>> addresses_;
  std::unordered_map<std::uint64_t, NodeId> nodes_;
  sockaddr_in own_{};
  /// By Queue.
  std::deque<Descriptor> queues_;
  mutable std::atomic<std::size_t> route_mtu_ = SIZE_MAX;
  /// Guards the next two: how far the present pass over `addresses_` has come, and the least MTU that it has found.
  mutable std::mutex looking_;
  mutable std::size_t looked_at_ = 0;
  mutable std::size_t least_mtu_ = SIZE_MAX;
  mutable std::atomic<bool> was_full_{false};
  mutable std::atomic<Time> queue_dropped_at_{kLongAgo};
  mutable std::atomic<std::uint64_t> datagrams_sent_{0};
  mutable std::atomic<Interposer*> interposer_{nullptr};
  /// Last, because its threads use the rest.
  mutable std::unique_ptr<Interposer> owned_interposer_;
};

/// Sends trains in one system call. One for each sending thread.
class SendBatch {
 public:
  /// Sends through one of Socket::open_sender, which must outlive it. Even one for Queue::kFast expedites only the fast
  /// lane.
  SendBatch(const Socket& socket, const Descriptor& sender);

  /// The bytes must stay valid until send(). A rollup's pages take along the digests that were added just before.
  void add(NodeId to, Bytes train, std::size_t segment);
  /// The same, for a train that has been counted and has passed the Interposer.
  void add_unimpaired(NodeId to, Bytes train, std::size_t segment);
  /// Returns how many trains the kernel refused.
  std::size_t send(int flags);

 private:
  static constexpr std::size_t kMostRiders = 3;

  struct Parts {
    /// Any riders, each with its padding, and then the train.
    std::array<iovec, (2 * kMostRiders) + 1> pieces{};
    std::size_t segment = 0;
    alignas(cmsghdr) std::array<std::uint8_t, 2 * CMSG_SPACE(sizeof(int))> control{};
  };

  /// Puts the message before the last at the front of the last, if it can go there.
  void take_riders();
  /// For a message that has just failed: sends its datagrams in another way if that can help, and says whether it did.
  [[nodiscard]] bool retry(const msghdr& message, std::size_t segment, int flags) const;

  const Socket* socket_;
  int fd_;
  bool expedites_ = false;
  std::uint64_t datagrams_ = 0;
  std::vector<mmsghdr> messages_;
  std::vector<Parts> parts_;
};

/// Collects single datagrams, and sends them as few trains in one system call. A switch or a leaf gets the frames of
/// one class as a train, end to end or padded, in the order in which they were added.
class Outbox {
 public:
  /// With Queue::kFast it expedites the fast lane.
  explicit Outbox(const Socket& socket, Queue lane = Queue::kUrgent)
      : sender_(socket.open_sender(lane)), batch_(socket, sender_), datagram_bytes_(socket.datagram_bytes()) {}

  void add(NodeId to, Bytes datagram);
  /// Never blocks. Returns how many trains the kernel refused.
  std::size_t flush();

 private:
  /// In the order of sending.
  enum class Class : std::uint8_t {
    /// A FastHello times the path, so it is neither padded nor behind anything.
    kTimed,
    /// A train goes to the socket of its first frame, and these have their own.
    kRise,
    kFast,
    kExact,
  };
  /// A train, within `bytes_`.
  struct Run {
    NodeId to{};
    std::uint8_t shard = 0;
    Class of_class{};
    std::size_t begin = 0;
    std::size_t size = 0;
    std::size_t segment = 0;
  };

  static Class class_of(Bytes datagram);
  /// Adds room for a frame to a run, at the end of `bytes_`, if it can take one.
  bool extend(Run& run, std::size_t size);

  Descriptor sender_;
  SendBatch batch_;
  std::size_t datagram_bytes_;
  /// Since the last flush.
  std::size_t padding_ = 0;
  Buffer bytes_;
  std::vector<Run> runs_;
};

/// A train as it was received. `from` is empty for a stranger.
struct Delivery {
  std::optional<NodeId> from;
  Bytes bytes;
  std::size_t segment = 0;
  /// How long it lay in the socket. In Queue::kUrgent, zero unless Socket::time_arrivals was called.
  Duration waited{};
  /// Only while the Inbox holds it.
  const sockaddr_in* source = nullptr;

  void for_each(const auto& take) const {
    for (Bytes rest = bytes; !rest.empty();) {
      const std::size_t size = std::min(segment, rest.size());
      take(rest.first(size));
      rest = rest.subspan(size);
    }
  }
};

class Inbox {
 public:
  static constexpr std::size_t kBatch = 32;
  static constexpr std::size_t kLargestTrain = 65'536;

  explicit Inbox(const Socket& socket, Touch touch = Touch::kNow);

  /// What is waiting, up to kBatch trains. Valid until the next call. Never blocks.
  /// With `room` for kLargestTrain, it takes only one, and puts it there.
  std::span<const Delivery> receive(Queue queue = Queue::kUrgent, std::span<std::uint8_t> room = {});
  /// Whether the last call got as many as it would take, so that more may be waiting.
  [[nodiscard]] bool was_full() const { return was_full_; }
  /// The kernel's count of receives dropped because the socket was full.
  [[nodiscard]] std::uint32_t overflows() const { return std::reduce(overflows_.begin(), overflows_.end()); }

 private:
  struct Parts {
    iovec bytes{};
    sockaddr_in from{};
    alignas(cmsghdr) std::array<std::uint8_t, (2 * CMSG_SPACE(sizeof(int))) + CMSG_SPACE(sizeof(timespec))> control{};
  };

  /// A meter sends no rise until it has got through a batch, and a larger one would leave the cache before that.
  static constexpr std::size_t kFastBatchBytes = 4 * kLargestTrain;

  void prepare(std::size_t index);

  const Socket* socket_;
  Pages<std::uint8_t> buffers_;
  std::array<mmsghdr, kBatch> messages_{};
  std::array<Parts, kBatch> parts_{};
  std::array<Delivery, kBatch> deliveries_{};
  /// By queue.
  std::array<std::uint32_t, kQueues> overflows_{};
  /// How many a call may take of Queue::kFast, and how many the next does. A storm must find their memory touched.
  std::size_t most_fast_;
  std::size_t fast_batch_;
  bool was_full_ = false;
};

}  // namespace tallycast
