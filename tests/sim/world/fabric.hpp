// The simulated network.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <memory>
#include <optional>

#include "runtime/os/test_hooks.hpp"
#include "sim/world/basics.hpp"
#include "unit/state/tap.hpp"

namespace tallycast::sim {

struct Packet {
  NodeId from{};
  NodeId to{};
  Bytes bytes;
  /// Keeps `bytes` alive. All copies of a multicast share it.
  std::shared_ptr<const Buffer> owner;
  rig::Tap* tap = nullptr;
  mutable std::shared_ptr<const Buffer> plain{};

  [[nodiscard]] Kind kind() const { return Frame(bytes).kind(); }
  /// Its first frame, decrypted.
  [[nodiscard]] Frame frame() const {
    if (!plain) {
      plain = std::make_shared<const Buffer>(tap->read(bytes));
    }
    return Frame(*plain);
  }
};

using Match = std::function<bool(const Packet&)>;

/// What lies between one node and all others, on top of the weather.
struct Path {
  Duration round_trip{};
  /// Each way. Zero carries any amount.
  double bytes_per_s = 0;
  /// It drops what does not fit in a queue of this size.
  std::size_t queue_bytes = 0;
  /// It drops the same datagrams, and delays none.
  bool policed = false;
};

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
  void set_path(NodeId node, const Path& path) { paths_[node].path = path; }
  /// The size of the largest snapshot of which the node has been sent a page, unless it has been sent none for so long.
  [[nodiscard]] std::size_t largest_image(NodeId node, Duration within) const {
    const auto found = images_.find(node);
    return found != images_.end() && scheduler_->now() - found->second.second < within ? found->second.first : 0;
  }
  /// All that has been sent to the node, and all by it, with IP and UDP headers.
  [[nodiscard]] std::pair<std::uint64_t, std::uint64_t> bytes_of(NodeId node) { return bytes_of_[node]; }

  /// Applies to every link by itself. Its seed is not used.
  Impairment weather;
  /// If set, gives what a map adds to that.
  std::function<Way(const Packet&)> map;
  /// If set, gives each datagram's wait in the queues of narrow links, or nothing if one of them is full.
  std::function<std::optional<Duration>(const Packet&)> queueing;
  /// If set, sees each datagram as it arrives, and returns true to keep it from the node.
  Match takes;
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

  struct Crossing {
    Path path;
    /// When each direction's queue will be empty.
    Time inward;
    Time outward;
  };

  RuleId add(Match match, bool holds);
  void lose(const Packet& packet);
  bool is_lost(const Packet& packet);
  void carry(const Packet& packet);
  /// How long the datagram takes over the path of one of its ends, or nothing if that drops it.
  std::optional<Duration> cross(NodeId end, const Packet& packet);
  [[nodiscard]] Duration distance(NodeId node) const;

  Scheduler* scheduler_;
  Dice* dice_;
  Duration radius_;
  std::uint64_t salt_;
  std::function<void(const Packet&)> deliver_;
  std::map<RuleId, Rule> rules_;
  RuleId next_rule_ = 0;
  std::map<NodeId, Crossing> paths_;
  std::map<NodeId, std::pair<std::size_t, Time>> images_;
  absl::flat_hash_map<NodeId, std::pair<std::uint64_t, std::uint64_t>> bytes_of_;
  /// Whether each link lost its last datagram.
  absl::flat_hash_map<std::pair<NodeId, NodeId>, bool> in_burst_;
};

}  // namespace tallycast::sim
