// Nodes with no sockets, for the core's tests and fuzzers.
#pragma once

#include <map>
#include <random>
#include <utility>
#include <vector>

#include "protocol/exact/ledger/image.hpp"
#include "protocol/exact/ledger/ledger.hpp"
#include "protocol/machine/context.hpp"
#include "unit/state/tap.hpp"

namespace tallycast::rig {

inline constexpr NodeId kSwitch = node_id(Role::kSwitch, 0);
inline constexpr Time kStart{std::chrono::hours(1)};
constexpr NodeId replica(std::size_t index) { return node_id(Role::kReplica, index); }
constexpr NodeId witness(std::size_t index) { return node_id(Role::kWitness, index); }

/// Totals as a plain map, with no zeros.
using Sums = std::map<Key, Counts>;

inline void add_to(Sums& sums, std::span<const Entry> entries) {
  for (const Entry& entry : entries) {
    sums[entry.key] += entry.counts;
    if (sums[entry.key] == Counts{}) {
      sums.erase(entry.key);
    }
  }
}

inline Sums sums_of(const Totals& totals) {
  Sums sums;
  for (std::uint32_t key = 0; key < totals.keys(); ++key) {
    if (const Counts counts = totals.get(Key{key}); counts != Counts{}) {
      sums[Key{key}] = counts;
    }
  }
  return sums;
}

class Random {
 public:
  explicit Random(std::uint64_t seed) : engine(seed) {}

  std::uint64_t below(std::uint64_t limit) { return engine() % limit; }
  /// Every width up to `bits` is as likely, so zeros and huge values are common.
  std::uint64_t wide(unsigned bits = 64) {
    const std::uint64_t width = below(bits + 1);
    return width == 0 ? 0 : (below(4) == 0 ? UINT64_MAX : engine()) >> (64 - width);
  }
  Buffer bytes(std::size_t size) {
    Buffer out(size);
    std::ranges::generate(out, [this] { return static_cast<std::uint8_t>(engine()); });
    return out;
  }
  /// Up to `count` entries with rising keys.
  std::vector<Entry> entries(std::size_t count, KeyRange keys, unsigned bytes_bits = 64, unsigned packets_bits = 64) {
    Sums drawn;
    for (std::size_t index = 0; index < count; ++index) {
      const auto key = static_cast<Key>(keys.begin + below(keys.end - keys.begin));
      drawn[key] = {wide(bytes_bits), wide(packets_bits)};
    }
    std::vector<Entry> out;
    for (const auto& [key, counts] : drawn) {
      out.push_back({key, counts});
    }
    return out;
  }

  std::mt19937_64 engine;
};

/// One switch, three witnesses and one variable, with small rings and no addresses.
inline Cluster small_cluster(std::uint32_t keys = 1000, std::uint32_t topics = 4, std::size_t replicas = 4) {
  Cluster cluster{.key = {1, 2, 3},
                  .switches = std::vector<NodeSpec>(1),
                  .witnesses = std::vector<NodeSpec>(kWitnesses),
                  .replicas = std::vector<NodeSpec>(replicas),
                  .variables = {{"traffic", keys, topics, ""}}};
  cluster.tuning.replica_retain_bytes = cluster.tuning.witness_retain_bytes = 1U << 16U;
  return cluster;
}

/// Aborts unless the entries fit in one update.
inline Buffer block_of(std::span<const Entry> entries) {
  Buffer block;
  if (!entries.empty() && encode_block(entries, kMaxBody - UpdateHeader::kMaxBytes, block) != entries.size()) {
    std::abort();
  }
  return block;
}

/// All that this processor has.
inline std::vector<Instructions> every_instructions() {
  std::vector all{Instructions::kPlain, Instructions::kAvx2, Instructions::kAvx512};
  all.resize(raw(best_instructions()) + 1);
  return all;
}

/// A block's entries, sorted. Aborts if their sum is not the one given.
inline std::optional<std::vector<Entry>> decode(Bytes block, KeyRange keys, Instructions instructions) {
  static OwnColumns columns;
  if (!decode_block(block, keys, columns, instructions)) {
    return std::nullopt;
  }
  std::vector<Entry> entries(columns.size);
  Counts sum;
  for (std::size_t index = 0; index < columns.size; ++index) {
    entries[index] = columns[index];
    sum += entries[index].counts;
  }
  if (sum != columns.sum) {
    std::abort();
  }
  std::ranges::stable_sort(entries, {}, &Entry::key);
  return entries;
}

struct Datagram {
  NodeId to{};
  /// As on the wire.
  Buffer bytes;
  Buffer plain;

  [[nodiscard]] Frame frame() const { return Frame(plain); }
};

/// A node's context, with a network that only records.
class Peer final : public Network {
 public:
  Peer(const Cluster& cluster, NodeId self) : context(cluster, self, *this, Seed{raw(self)}) {
    tap_.listen_to(cluster);
  }

  void send(NodeId to, Bytes datagram) override {
    sent_.push_back({to, {datagram.begin(), datagram.end()}, plain(datagram)});
  }
  void multicast(Fanout fanout) override {
    for (const NodeId port : *fanout.ports) {
      for (const Train& train : fanout.trains) {
        for (Reader rest(train.bytes); !rest.rest().empty();) {
          send(port, rest.take(std::min(train.segment, rest.rest().size())));
        }
      }
    }
  }
  /// What it has sent since the last call.
  std::vector<Datagram> take() { return std::exchange(sent_, {}); }

  /// Decrypts a frame, as admit() does before the parts of a machine see it.
  Buffer plain(Bytes datagram) { return tap_.read(datagram); }

  /// These return a frame that the node has encrypted and signed.
  Buffer sign(Kind kind, Bytes body, Topic topic = {}) {
    Buffer frame;
    Context::begin(frame, topic);
    Writer(frame).append(body);
    context.finish(frame, kind);
    context.encrypt(frame);
    return frame;
  }
  template <typename Message>
  Buffer frame(const Message& message, Topic topic = {}) {
    return sign(Message::kKind, serialize(message), topic);
  }
  Buffer update(const UpdateHeader& header, Topic topic, std::span<const Entry> entries) {
    Buffer body = serialize(header);
    Writer(body).append(block_of(entries));
    return sign(Kind::kUpdate, body, topic);
  }

  Context context;

 private:
  Tap tap_;
  std::vector<Datagram> sent_;
};

/// A ledger, and the order in which it applied updates.
class Holder final : private Ledger::Listener {
 public:
  explicit Holder(const Cluster& cluster, std::vector<bool> topics = {})
      : peer(cluster, replica(0)),
        ledger(peer.context, *this, cluster.tuning.replica_retain_bytes, std::move(topics)) {}

  void accept(Bytes frame) { ledger.accept(Update::open(peer.plain(frame)).value(), kStart); }
  Buffer image() {
    const std::unique_ptr<ImageWork> work = begin_image(ledger);
    while (!work->step()) {
    }
    return work->take();
  }
  bool install(Bytes image) {
    const bool installed = install_image(ledger, image, kStart);
    ledger.drain_all(kStart);
    return installed;
  }
  [[nodiscard]] Sums sums() const { return sums_of(ledger.totals[0]); }
  [[nodiscard]] const Metrics& metrics() const { return peer.context.metrics; }

  Peer peer;
  Ledger ledger;
  std::vector<UpdateId> applied;

 private:
  void on_applied(Stream& /*stream*/, const Update& update, Time /*now*/) override {
    applied.push_back(update.header.id);
  }
};

}  // namespace tallycast::rig
