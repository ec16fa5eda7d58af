// A whole cluster's machines on a perfect network, for the fuzzers of frames and files.
#pragma once

#include <deque>
#include <memory>

#include "protocol/exact/shards/sharded_replica.hpp"
#include "protocol/exact/witness/log_file.hpp"
#include "protocol/exact/witness/witness_machine.hpp"
#include "protocol/fabric/switch/switch_machine.hpp"
#include "unit/state/rig.hpp"

namespace tallycast::rig {

inline constexpr std::uint32_t kMostFuzzedKeys = 4000;

inline void require(bool holds) {
  if (!holds) {
    std::abort();
  }
}

/// The input of core_frames is a row of these, each followed by a body.
struct Step {
  /// Turns to run first.
  std::uint8_t turns = 0;
  std::uint8_t from = 0;
  std::uint8_t to = 0;
  std::uint8_t signer = 0;
  /// With kind zero the body is sent as it is.
  Kind kind{};
  Topic topic{};
  Stamp stamp;
  std::uint16_t size = 0;
  static void fields(auto& io, auto& m) {
    io(m.turns, m.from, m.to, m.signer, m.kind, m.topic, m.stamp.epoch, U48(m.stamp.sequence), U48(m.stamp.time_us),
       m.size);
  }
};

/// Starts with one log, and finishes every write at once.
class InstantDisk final : public Disk {
 public:
  bool read(const std::function<void(Bytes file, Ending ending)>& take) override {
    take({}, Ending::kClean);
    take(file, Ending::kClean);
    return true;
  }
  void append(LogWrite write) override { written += size_of(write); }
  [[nodiscard]] bool syncing() const override { return false; }
  [[nodiscard]] std::size_t segment_bytes() const override { return written; }
  void next_segment() override { written = 0; }
  void checkpoint(Buffer /*records*/, std::shared_ptr<const Buffer> /*image*/) override {}
  [[nodiscard]] bool checkpointing() const override { return false; }
  [[nodiscard]] bool has_lost_files() const override { return false; }
  [[nodiscard]] std::string failure() const override { return {}; }

  Buffer file;
  std::size_t written = 0;
};

/// Every run is the same until its input differs, so a corpus can hold the tokens and lives that the nodes will choose.
class Machines {
 public:
  struct Member {
    Member(const Cluster& cluster, NodeId id) : peer(cluster, id) {}
    Peer peer;
    InstantDisk disk;
    std::unique_ptr<Machine> machine;
  };

  /// A switch, a leaf, three witnesses, and replicas that take all topics, one, and none.
  /// Witness 0 starts with `file` on its disk.
  explicit Machines(Bytes file = {}) {
    cluster.identity = "1-fuzzed";
    cluster.leaves.resize(1);
    cluster.tuning.registers = 6;
    cluster.tuning.most_keys = kMostFuzzedKeys;
    cluster.tuning.replica_retain_bytes = cluster.tuning.witness_retain_bytes = 4096;
    for (const NodeId id : {kSwitch, node_id(Role::kLeaf, 0)}) {
      Member& member = members.emplace_back(cluster, id);
      member.machine = std::make_unique<SwitchMachine>(member.peer.context, now);
    }
    for (std::size_t index = 0; index < kWitnesses; ++index) {
      Member& member = members.emplace_back(cluster, witness(index));
      Writer(member.disk.file).append(index == 0 ? file : Bytes{});
      member.machine = std::make_unique<WitnessMachine>(member.peer.context, member.disk, Founding::kSeen, now);
    }
    const std::array<std::optional<std::vector<Topic>>, 3> topics{std::nullopt, {{Topic{1}}}, std::vector<Topic>{}};
    for (std::size_t index = 0; index < topics.size(); ++index) {
      Member& member = members.emplace_back(cluster, replica(index));
      auto machine = std::make_unique<ShardedReplica>(std::array{&member.peer.context}, observer, topics[index], now);
      machine->add(0, {static_cast<Key>(300 * index), {1500, 1}});
      replicas.push_back(machine.get());
      member.machine = std::move(machine);
    }
  }

  /// Runs turns of 2 ms, showing `watch` the sender and receiver of every datagram.
  void run(unsigned turns, const std::function<void(std::size_t from, std::size_t to, Bytes)>& watch = {}) {
    for (; turns > 0; --turns) {
      now += std::chrono::milliseconds(2);
      if ((now - kStart) % cluster.tuning.tick == Duration{}) {
        std::ranges::for_each(replicas, [this](ShardedReplica* replica) { replica->expect_tick(now); });
      }
      for (std::size_t from = 0; from < members.size(); ++from) {
        members[from].machine->poll(now);
        for (const Datagram& datagram : members[from].peer.take()) {
          require(datagram.bytes.size() <= kMaxFrame);
          const auto to = std::ranges::find(members, datagram.to, [](const Member& m) { return m.peer.context.self; });
          require(to != members.end());
          to->machine->receive(members[from].peer.context.self, datagram.bytes, now);
          if (watch) {
            watch(from, static_cast<std::size_t>(to - members.begin()), datagram.bytes);
          }
        }
      }
    }
  }

  Cluster cluster = small_cluster(1000, 4, 3);
  Time now = kStart;

  Observer observer;
  std::deque<Member> members;
  std::vector<ShardedReplica*> replicas;
};

}  // namespace tallycast::rig
