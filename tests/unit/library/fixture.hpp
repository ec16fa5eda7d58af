// A whole cluster in one process, on real sockets and disks.
#pragma once

#include <gmock/gmock.h>

#include <memory>

#include "tallycast/replica.hpp"
#include "unit/runtime/support.hpp"

namespace tallycast {
namespace rig {

/// Entries with the same sums, none of which is negative().
inline std::vector<Entry> addable(std::span<const Entry> entries) {
  std::vector<Entry> all;
  for (const auto& [key, counts] : entries) {
    const Counts half{counts.bytes / 2, counts.packets / 2};
    all.insert(all.end(), counts.negative() ? 2 : 0, {key, half});
    all.push_back({key, counts.negative() ? Counts{counts.bytes % 2, counts.packets % 2} : counts});
  }
  return all;
}

}  // namespace rig

using rig::eventually;

/// Starts nothing.
class Unstarted : public testing::Test {
 protected:
  static constexpr std::uint32_t kKeys = 10'000;

  Unstarted() {
    cluster.switches.resize(2);
    cluster = rig::on_loopback(cluster, ports, scratch.path);
  }

  /// Founds the cluster the first time.
  void start_nodes() {
    found(cluster);
    for (const Role role : {Role::kSwitch, Role::kWitness}) {
      for (std::size_t id = 0; id < cluster.nodes(role).size(); ++id) {
        nodes.push_back(std::make_unique<Node>(cluster, role, id));
      }
    }
  }
  std::unique_ptr<Node>& witness(std::size_t id) { return nodes.at(cluster.switches.size() + id); }
  std::unique_ptr<Replica> join(std::uint16_t id, const ReplicaOptions& options = {}) const {
    auto replica = std::make_unique<Replica>(cluster, id, options);
    replica->start();
    EXPECT_TRUE(eventually([&] { return replica->status().ready; }));
    return replica;
  }
  static std::future<PublishResult> publish(const Replica& replica, std::uint32_t key, Counts counts) {
    return replica.variable("traffic").publish(rig::addable(std::array{Entry{Key{key}, counts}}));
  }
  /// Publishes, again if a busy machine has it refused, and waits for the acknowledgment.
  static void save(const Replica& replica, std::uint32_t key, Counts counts) {
    ASSERT_TRUE(eventually([&] { return publish(replica, key, counts).get().outcome == Outcome::kSaved; }));
  }
  static Counts total(const Replica& replica, std::uint32_t key) {
    return replica.variable("traffic").read(std::array{Key{key}}).value().even_if_stale()[0];
  }

  process::Ports ports;
  rig::Scratch scratch;
  Cluster cluster = rig::small_cluster(kKeys, 4, 3);
  std::vector<std::unique_ptr<Node>> nodes;
};

/// Starts the switches and witnesses.
class Library : public Unstarted {
 protected:
  void SetUp() override { start_nodes(); }
};

}  // namespace tallycast
