// The simulated network.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <memory>
#include <optional>

#include "runtime/test_hooks.hpp"
#include "sim/world/basics.hpp"

namespace tallycast::sim {

struct Packet {
  NodeId from{};
  NodeId to{};
  Bytes bytes;
  /// Keeps `bytes` alive. All copies of a multicast share it.
  std::shared_ptr<const Buffer> owner;

  [[nodiscard]] Frame frame() const { return Frame(bytes); }
};

using Match = std::function<bool(const Packet&)>;

class Fabric {
 public:
  using RuleId = std::uint32_t;

  Fabric(Scheduler& scheduler, Dice& dice, Duration radius, std::function<void(const Packet&)> deliver);

  void send(const Packet& packet);

  /// These last until they are lifted. What a rule has held back then arrives, in order, unless another rule takes it.
  RuleId drop(Match match) { return add(std::move(match), false); }
  RuleId hold(Match match) { return add(std::move(match), true); }
  void lift(RuleId rule);
  void lift_all();

  /// Applies to every link by itself. Its seed is not used.
  Impairment weather;
  /// If set, gives each datagram's wait in the queues of narrow links, or nothing if one of them is full.
  std::function<std::optional<Duration>(const Packet&)> queueing;
  /// All that was lost, with IP and UDP headers.
  std::uint64_t lost_bytes = 0;
  /// The part of that which was updates on their way to a switch, and so deprived every subscriber.
  std::uint64_t lost_before_switch = 0;
  std::uint64_t datagrams = 0;
  /// All that publishers have sent to switches.
  std::uint64_t bytes_of_updates = 0;
  /// Changes with the time, ends and contents of every datagram.
  std::uint64_t trace = 0;

 private:
  struct Rule {
    Match match;
    bool holds = false;
    std::vector<Packet> held;
  };

  RuleId add(Match match, bool holds);
  void lose(const Packet& packet);
  bool is_lost(const Packet& packet);
  void carry(const Packet& packet);
  [[nodiscard]] Duration distance(NodeId node) const;

  Scheduler* scheduler_;
  Dice* dice_;
  Duration radius_;
  std::uint64_t salt_;
  std::function<void(const Packet&)> deliver_;
  std::map<RuleId, Rule> rules_;
  RuleId next_rule_ = 0;
  /// Whether each link lost its last datagram.
  absl::flat_hash_map<std::pair<NodeId, NodeId>, bool> in_burst_;
};

}  // namespace tallycast::sim
