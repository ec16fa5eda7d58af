// What all simulated processes share.
#pragma once

#include "bench/workload/floods.hpp"
#include "protocol/base/metrics.hpp"
#include "protocol/exact/shards/shard_map.hpp"
#include "protocol/exact/sums/saved_vector.hpp"
#include "protocol/fast/signal/view.hpp"
#include "sim/world/census.hpp"
#include "sim/world/fabric.hpp"
#include "sim/world/history.hpp"
#include "sim/world/host_clocks.hpp"
#include "sim/world/plan.hpp"

namespace tallycast::sim {

struct World {
  World(Plan of_plan, std::function<void(const Packet&)> deliver)
      : plan(std::move(of_plan)),
        dice(plan.seed),
        fabric(scheduler, dice, plan.radius, std::move(deliver)),
        histories(plan.cluster.shards, History(scheduler, plan.cluster.tuning.counters_start)) {
    for (std::uint8_t shard = 0; shard < plan.cluster.shards; ++shard) {
      tap.listen_to(view_of_shard(plan.cluster, shard));
    }
    tap.listen_to(fast_view(plan.cluster));
    if (plan.capacity) {
      use_links();
    }
  }

  /// Zero ends it.
  void throttle(NodeId node, double datagrams_per_s) {
    use_links();
    links.throttle(node, datagrams_per_s);
  }

  [[nodiscard]] Time now() const { return scheduler.now(); }

  /// The simulator numbers witnesses as the cluster file does, while each shard's machines number their
  /// own from 0. These three translate, as a socket does between addresses and names. The fast lane has no shards.
  [[nodiscard]] NodeId member(std::uint8_t shard, NodeId name) const {
    return is_sharded(role_of(name)) ? node_id(role_of(name), (shard * in_each_shard(role_of(name))) + index_of(name))
                                     : name;
  }
  [[nodiscard]] NodeId addressee(NodeId name, Bytes datagram) const {
    return Frame::is_for_fast_lane(datagram) ? name : member(Frame::shard_of(datagram), name);
  }
  [[nodiscard]] NodeId name_in_shard(NodeId node) const {
    return is_sharded(role_of(node)) ? node_id(role_of(node), index_of(node) % in_each_shard(role_of(node))) : node;
  }
  /// For witnesses.
  [[nodiscard]] std::size_t in_each_shard(Role role) const {
    return plan.cluster.nodes(role).size() / plan.cluster.shards;
  }

  /// `to` is a name within the datagram's shard.
  void send(NodeId from, NodeId to, Bytes datagram) {
    if (datagram.size() > kMaxDatagram) {
      throw Violation("bounds", "{} sends a datagram of {} bytes", name_of(from), datagram.size());
    }
    auto owner = std::make_shared<const Buffer>(datagram.begin(), datagram.end());
    const Bytes bytes = *owner;
    const Packet packet{from, addressee(to, datagram), bytes, std::move(owner), &tap};
    census.on_sent(packet);
    fabric.send(packet);
  }

  /// Prints a line of the story, if it is being told.
  template <typename... Args>
  void tell(fmt::format_string<Args...> what, Args&&... args) const {
    if (telling.story) {
      fmt::print("{:9.3f} {}\n", to_ms(now().time_since_epoch()), fmt::format(what, std::forward<Args>(args)...));
    }
  }

  Plan plan;
  Scheduler scheduler;
  Dice dice;
  rig::Tap tap;
  Fabric fabric;
  Links links;
  HostClocks host_clocks{plan.seed};
  Census census;
  /// By shard, each with its own numbers for keys and topics.
  std::vector<History> histories;
  /// If set, traffic on top of the plan's.
  Background spray;
  /// On the first variable, with times that count from the start of the simulation.
  std::vector<bench::Attack> attacks;
  /// Sees each acknowledgment.
  std::function<void(std::uint8_t shard, const UpdateId&)> on_saved;
  /// Sees the last update of each life in any sums.
  std::function<void(std::uint8_t shard, const UpdateId&)> on_summed;
  /// The vector of each run and version of a witness's totals that it has answered from.
  std::map<std::pair<std::uint64_t, std::uint64_t>, SavedVector> answered;
  /// Replicas get traffic.
  bool publishing = true;
  /// Nothing has been lost, reordered or down so far.
  bool flawless = false;
  Telling telling;

 private:
  void use_links() {
    fabric.queueing = [this](const Packet& packet) { return links.cross(plan.capacity, packet, now()); };
  }
};

}  // namespace tallycast::sim
