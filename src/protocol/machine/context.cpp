#include "protocol/machine/context.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "protocol/base/node_lists.hpp"

namespace tallycast {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRefusalShown = 5s;

std::mt19937_64 make_generator(const Seed& seed) {
  std::seed_seq sequence(seed.begin(), seed.end());
  return std::mt19937_64(sequence);
}

bool may_bring(NodeId from, const Frame& frame) {
  const Kind kind = frame.kind();
  const bool from_fabric = is_fabric(from);
  if (kind == Kind::kEcho) {
    return role_of(from) == Role::kSwitch;
  }
  if (kind == Kind::kProgress || kind == Kind::kDigest) {
    return from_fabric && role_of(frame.sender()) == Role::kWitness && index_of(frame.sender()) < kWitnesses;
  }
  // Peers pass a rollup's pages on as they are.
  if (kind == Kind::kRollup) {
    return role_of(frame.sender()) == Role::kWitness && index_of(frame.sender()) < kWitnesses;
  }
  if (is_multicast(kind)) {
    return from_fabric && role_of(frame.sender()) != Role::kAggregator;
  }
  if (is_relayed(kind)) {
    return from_fabric && may_make_relayed(role_of(frame.sender()), kind);
  }
  if (is_probe(kind)) {
    return frame.sender() == from;
  }
  if (kind == Kind::kRepair && role_of(from) == Role::kLeaf) {
    return role_of(frame.sender()) == Role::kReplica;
  }
  return frame.sender() == from && (kind == Kind::kHello || kind == Kind::kFastHello || kind == Kind::kDetour ||
                                    from_fabric == (kind == Kind::kWelcome || kind == Kind::kFastWelcome));
}

}  // namespace

std::string name_of(NodeId node) { return fmt::format("{} {}", name_of(role_of(node)), index_of(node)); }

Context::Context(Cluster of_cluster, NodeId node, Network& to_network, const Seed& seed)
    : cluster_(std::move(of_cluster)),
      places_(cluster_),
      encrypting_(to_network, cipher_),
      layout(cluster.variables, shard(), cluster.shards, cluster.tuning),
      self(node),
      network(encrypting_, metrics),
      random_(make_generator(seed)),
      run_(random() >> kTokenCountBits),
      cipher_(cluster, layout.frame_digest(), Nonce{random(), static_cast<std::uint32_t>(random())}) {
  cluster_.replicas.reserve(kMaxReplicas);
  set_replicas(cluster_.replicas);
}

Cluster Context::with_replicas(const std::vector<NodeSpec>& replicas) const {
  if (!extends(replicas, cluster.replicas)) {
    throw Error("a running node can take only new names, retirements, and more replicas at the end");
  }
  Cluster next = cluster;
  next.replicas = replicas;
  next.validate();
  return next;
}

void Context::set_replicas(const std::vector<NodeSpec>& replicas) {
  for (std::size_t index = 0; index < replicas.size(); ++index) {
    if (index == cluster_.replicas.size()) {
      cluster_.replicas.push_back(replicas[index]);
      places_.add(Role::kReplica, replicas[index]);
    }
    cluster_.replicas[index].retired = replicas[index].retired;
    has_takers_of_updates_ = has_takers_of_updates_ || replicas[index].takes == Takes::kUpdates;
  }
}

void Context::set_addresses(const Cluster& whole) {
  for (const Role role : kAllRoles) {
    const std::vector<NodeSpec>& moved = whole.nodes(role);
    std::size_t id = id_of(node_id(role, 0));
    for (NodeSpec& node : nodes_of(cluster_, role)) {
      if (id < moved.size() && (node.address != moved[id].address || node.http != moved[id].http)) {
        node.address = moved[id].address;
        node.http = moved[id].http;
      }
      ++id;
    }
  }
}

std::uint16_t Context::id_of(NodeId node) const {
  const std::size_t before = is_sharded(role_of(node)) ? shard() * cluster.nodes(role_of(node)).size() : 0;
  return static_cast<std::uint16_t>(before + index_of(node));
}

std::string Context::name_of_node(NodeId node) const {
  return fmt::format("{} {}", name_of(role_of(node)), id_of(node));
}

void Context::begin(Buffer& frame, Topic topic) {
  frame.assign(kHeaderBytes, 0);
  Frame::set_topic(frame.data(), topic);
}

void Context::finish(Buffer& frame, Kind kind, NodeId to) const {
  frame.resize(frame.size() + kSignatureBytes);
  Frame::set_shape(frame.data(), kind, frame.size(), kPlainVersion);
  Frame::set_origin(frame.data(), self, layout.tag());
  Frame::set_scope(frame.data(), cluster_id, to, shard());
}

NodeId Context::way_to(NodeId node) const {
  const bool is_witness = role_of(node) == Role::kWitness && index_of(node) < kWitnesses;
  return is_witness ? way_round.at(index_of(node)).value_or(node) : node;
}

void Context::relay(NodeId to, Bytes frame) {
  const NodeId way = way_to(to);
  scratch_.assign(frame.begin(), frame.end() - kSignatureBytes);
  finish(scratch_, Kind::kRepair, way == to ? kAnyNode : to);
  network.send(way, scratch_);
  ++metrics.repairs_served;
}

std::optional<Frame> Context::admit(NodeId from, Bytes datagram, Time now) {
  const std::optional<Frame> frame = Frame::open(datagram);
  if (!frame) {
    ++metrics.dropped_malformed;
  } else if (!may_bring(from, *frame) || (frame->receiver() != kAnyNode && frame->receiver() != self)) {
    ++metrics.dropped_foreign;
  } else if (frame->layout() != layout.tag()) {
    ++metrics.dropped_other_layout;
    other_layout_ = {frame->sender(), now};
  } else if (const std::optional<Frame> plain =
                 frame->kind() == Kind::kEcho ? frame : cipher_.decrypt(*frame, admitted_.data())) {
    return is_of_this_cluster(*plain, now) ? plain : std::nullopt;
  } else {
    ++metrics.dropped_forged;
    forged_ = {frame->sender(), now};
  }
  return std::nullopt;
}

std::optional<NodeId> Context::refuse_stranger(Bytes datagram, Time now) {
  ++metrics.dropped_foreign;
  // Only a node that has the key is worth a word. Anyone can send noise.
  if (const std::optional<Frame> frame = Frame::open(datagram); frame && cipher_.decrypt(*frame, admitted_.data())) {
    stranger_ = {frame->sender(), now};
    return frame->sender();
  }
  return std::nullopt;
}

bool Context::is_of_this_cluster(const Frame& frame, Time now) {
  const Kind kind = frame.kind();
  const bool is_own = frame.cluster() == cluster_id;
  // Only a witness that has recovered sends an Identity to another kind of node.
  if (role_of(frame.sender()) == Role::kWitness && role_of(self) != Role::kWitness && cluster_id != ClusterId{} &&
      (is_own || kind == Kind::kIdentity) && index_of(frame.sender()) < kWitnesses) {
    outlived_by_.at(index_of(frame.sender())) = !is_own;
  }
  if (is_own || is_fabric(self) || is_fabric(frame.sender()) || kind == Kind::kIdentity || kind == Kind::kPublished) {
    return true;
  }
  // These two questions change nothing, and the answers to either tell a starting node its cluster.
  if (frame.cluster() == ClusterId{} && role_of(self) == Role::kWitness &&
      (kind == Kind::kRegister || kind == Kind::kVectorRequest)) {
    return true;
  }
  if (cluster_id == ClusterId{} && role_of(frame.sender()) == Role::kWitness &&
      (kind == Kind::kRegistered || kind == Kind::kVectorPage) && frame.body().size() >= sizeof run_ &&
      load<8>(frame.body().data()) >> kTokenCountBits == run_) {
    // One that runs alone may be about to give its identity up, along with what the other two have lost.
    told_.at(index_of(frame.sender())) = frame.cluster();
    if (std::ranges::count(told_, frame.cluster()) < 2) {
      return false;
    }
    cluster_id = frame.cluster();
    return true;
  }
  ++metrics.dropped_other_cluster;
  if (cluster_id != ClusterId{} && frame.cluster() != ClusterId{}) {
    other_cluster_ = {frame.sender(), now};
  }
  return false;
}

NodeStatus Context::status(Time now) const {
  NodeStatus status{.role = role_of(self), .id = id_of(self), .metrics = metrics.list()};
  if (history.id != ClusterId{}) {
    status.history = history.describe();
  }
  if (now - other_layout_.at < kRefusalShown) {
    status.weaken("other_variables",
                  fmt::format("Refusing {}, whose counters_start, variables, topics, shards or prefix list differ. "
                              "Give both the same cluster file.",
                              name_of_node(other_layout_.node)),
                  Counts{});
  }
  if (now - stranger_.at < kRefusalShown) {
    status.weaken(
        "unknown_node",
        fmt::format(
            "Refusing {}, which is missing from this node's cluster file or has another address there. Give "
            "both the same cluster file, and reload. If they have it, take any address translation out of the path.",
            name_of_node(stranger_.node)),
        Counts{});
  }
  if (now - other_cluster_.at < kRefusalShown) {
    status.problems.push_back(fmt::format(
        "Refusing {}, which has the right key but belongs to another cluster. If the witnesses have started afresh or "
        "lost data, restore their folders if you can. Otherwise, or after a restore, wait until the witnesses are "
        "ready, and then restart every replica and aggregator that they refuse, which gives up the totals that it "
        "holds.",
        name_of_node(other_cluster_.node)));
  }
  if (is_outlived()) {
    status.problems.emplace_back(
        "The witnesses have gone on under another identity, as after a restore or an accepted loss, and refuse this "
        "node.");
  }
  if (now - forged_.at < kRefusalShown) {
    status.problems.push_back(
        fmt::format("Datagrams in the name of {} have a wrong signature. Check that both have the same key.",
                    name_of_node(forged_.node)));
  }
  return status;
}

}  // namespace tallycast
