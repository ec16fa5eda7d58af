#include "runtime/threads/driver.hpp"

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <utility>

#include "protocol/base/node_lists.hpp"
#include "protocol/fast/signal/view.hpp"
#include "runtime/net/interposer.hpp"
#include "runtime/os/host_clock.hpp"
#include "runtime/os/process_limits.hpp"
#include "runtime/threads/switch_loop.hpp"
#include "runtime/threads/witness_loop.hpp"

namespace tallycast {
namespace {

using namespace std::chrono_literals;

constexpr Duration kDropShown = 5s;
/// A subscriber's socket should hold a few ticks from every publisher.
constexpr std::size_t kBufferPerPublisher = 8192;
/// A fan-out waits there for the device, and so do datagrams for a dead neighbour until its lookup fails.
constexpr std::size_t kSendBuffer = std::size_t{16} << 20U;

constexpr std::uint64_t kBytesWithoutKeys = std::uint64_t{512} << 20U;

Place checked_place(const Cluster& cluster, Role role, std::uint16_t id) {
  cluster.validate();
  if (id >= cluster.nodes(role).size()) {
    throw Error(fmt::format("the cluster has no {} {}", name_of(role), id));
  }
  if (role == Role::kWitness && cluster.witnesses[id].data_dir.empty()) {
    throw Error(fmt::format("witness {} needs a data folder", id));
  }
  return place_of(cluster, role, id);
}

/// The bytes for a key include its room to grow, three images, and the two further copies for a backup.
std::uint64_t key_room(const Cluster& cluster, Role role) {
  const bool is_witness = role == Role::kWitness;
  const std::uint64_t at_witness = cluster.aggregators.empty() ? 112 : 176;
  const std::uint64_t retained = is_witness ? cluster.tuning.witness_retain_bytes : cluster.tuning.replica_retain_bytes;
  const std::uint64_t limit = memory_limit();
  return (limit - std::min(limit / 2, kBytesWithoutKeys + (3 * retained))) / (is_witness ? at_witness : 96);
}

std::unique_ptr<Loop> make_loop(const Cluster& cluster, NodeId self, Socket& socket, Loop::Work& work) {
  if (is_fabric(self)) {
    return std::make_unique<SwitchLoop>(cluster, self, socket, work);
  }
  if (role_of(self) == Role::kWitness) {
    return std::make_unique<WitnessLoop>(socket, work);
  }
  return std::make_unique<Loop>(socket, work);
}

Urgency urgency_of(const Context& context) {
  if (role_of(context.self) == Role::kWitness) {
    return Urgency::kWitness;
  }
  if (role_of(context.self) == Role::kAggregator) {
    return Urgency::kUsual;
  }
  if (role_of(context.self) != Role::kReplica) {
    return Urgency::kRealTimeFirst;
  }
  const std::vector<NodeSpec>& replicas = context.cluster.replicas;
  const auto takes_all = [](const NodeSpec& replica) {
    return replica.serves_peers && replica.takes == Takes::kUpdates;
  };
  // A few that merge the updates of many publishers on their host would starve among them.
  if (takes_all(replicas[index_of(context.self)]) &&
      8 * std::ranges::count_if(replicas, takes_all) <= std::ssize(replicas)) {
    return Urgency::kWitness;
  }
  return replicas[index_of(context.self)].serves_peers ? Urgency::kSubscriber : Urgency::kUsual;
}

}  // namespace

Driver::Driver(const Cluster& cluster, Role role, std::uint16_t id, bool fast_publishes)
    : Driver(cluster, role, id, fast_publishes, checked_place(cluster, role, id)) {}

Driver::Driver(const Cluster& cluster, Role role, std::uint16_t id, bool fast_publishes, const Place& place)
    : socket_(cluster, place.node, place.shards.front(), fast_publishes),
      loop_(make_loop(cluster, place.node, socket_, *this)),
      variables_(cluster.variables) {
  for (const std::uint8_t shard : place.shards) {
    contexts_.emplace_back(view_of_shard(cluster, shard), place.node, *loop_, std::bit_cast<Seed>(make_cluster_key()));
    registers_.try_emplace(shard, contexts_.back(), *loop_);
    contexts_.back().key_room = key_room(cluster, role);
  }
  if (is_fabric(place.node)) {
    contexts_.emplace_back(fast_view(cluster), place.node, *loop_, std::bit_cast<Seed>(make_cluster_key())).host_clock =
        HostClockReader{};
  } else if (role != Role::kWitness) {
    fast_.emplace(cluster, node_id(role, id), fast_publishes, socket_, *loop_);
    const std::string owner = fmt::format("{:02x} {}", fmt::join(context().layout.digest(), ""), cluster.name);
    catalog_ = std::make_unique<CatalogCopy>(registers_.at(0), spec().data_dir, sha256(name_bytes(owner)));
  }
}

const NodeSpec& Driver::spec() const {
  return context().cluster.nodes(role_of(context().self))[index_of(context().self)];
}

void Driver::start() {
  const auto held = lock();
  const Urgency urgency = urgency_of(context());
  if (fast_) {
    fast_->start();
  }
  loop_->start(urgency);
  is_running_ = true;
  if (catalog_) {
    catalog_->start();
  }
}

RegisterClient& Driver::register_client(std::uint8_t shard) {
  if (!registers_.contains(shard)) {
    throw Error(fmt::format("this node has no part in shard {}", shard));
  }
  return registers_.at(shard);
}

void Driver::halt() {
  for (auto& [shard, client] : registers_) {
    client.close();
  }
  if (catalog_) {
    catalog_->stop();
  }
  loop_->halt();
  loop_->call_out([this] {
    is_running_ = false;
    grow_as_asked();
  });
  if (fast_) {
    fast_->halt();
  }
}

void Driver::exclusively(const std::function<void()>& work) {
  loop_->call_out([&] { fast_ ? fast_->exclusively(work) : work(); });
}

std::vector<VariableSpec> Driver::variables() const {
  const auto held = lock();
  return variables_;
}

std::uint32_t Driver::variable_named(std::string_view name) const {
  if (std::ranges::count(context().layout.variables(), name, &VariableSpec::name) != 0) {
    return context().layout.variable_named(name);
  }
  const auto held = lock();
  const auto found = std::ranges::find(variables_, name, &VariableSpec::name);
  if (found == variables_.end()) {
    throw Error(fmt::format("the cluster has no variable named {:?}, as far as this node has learned", name));
  }
  return static_cast<std::uint32_t>(found - variables_.begin());
}

void Driver::take_variables(std::span<const VariableSpec> variables) {
  auto held = lock();
  // A witness can pass into another history, and an aggregator may have begun with another's list.
  if (role_of(context().self) != Role::kReplica) {
    variables_.assign(variables.begin(), variables.end());
    return;
  }
  if (std::ranges::mismatch(variables, variables_, std::less_equal(), &VariableSpec::keys, &VariableSpec::keys).in1 ==
      variables.end()) {
    return;
  }
  const auto take = [&] {
    for (std::uint32_t index = 0; index < variables.size(); ++index) {
      if (index < variables_.size() && variables[index].keys <= variables_[index].keys) {
        continue;
      }
      std::vector<VariableSpec> other = variables_;
      other.resize(std::max<std::size_t>(other.size(), index + 1));
      other[index] = variables[index];
      // Observers are told of the growth, and may ask for the variable.
      variables_.swap(other);
      absl::Cleanup undo = [&] { variables_.swap(other); };
      grow(index, variables[index].keys);
      std::move(undo).Cancel();
    }
  };
  std::future<void> taken = growths_.emplace_back(take).get_future();
  const bool may_wait = held.owns_lock() && is_running_;
  held = {};
  may_wait ? wake() : loop_->call_out([this] { grow_as_asked(); });
  taken.get();
}

void Driver::grow_as_asked() {
  if (!growths_.empty()) [[unlikely]] {
    for (std::packaged_task<void()>& growth : std::exchange(growths_, {})) {
      growth();
    }
  }
}

void Driver::add_meter(RateMeter& meter) {
  if (const std::uint32_t variable = meter.sink().options().variable; variable >= variables().size()) {
    throw Error(fmt::format("the cluster has no variable {}", variable));
  }
  const std::function<void()> remove = fast().add_meter(meter);
  meter.attachment_ = {
      nullptr, [remove, self = ProcessBound(std::weak_ptr(self_))](void* /*nothing*/) {
        if (const std::shared_ptr<Driver*> driver = self.is_inherited() ? nullptr : self.get().lock()) {
          (*driver)->exclusively(remove);
        }
      }};
}

NodeStatus Driver::status() {
  const std::size_t granted = socket_.buffer_bytes(SO_RCVBUF);
  // This waits for the fast thread, and then for a core, so readers must be able to have the lock meanwhile.
  NodeStatus other = fast_ ? fast_->status() : NodeStatus{};
  const auto held = lock();
  if (const Interposer* between = socket_.interposer()) {
    between->report(context().metrics);
  }
  context().metrics.datagrams_sent = socket_.datagrams_sent();
  NodeStatus status = machine().status(Clock::now());
  if (fast_) {
    // The thread that publishes says whether the replica is ready.
    if (fast_->publishes()) {
      std::swap(status, other);
    }
    add_fast_status(status, other);
  }
  if (lacks_memory()) {
    status.ready = false;
    status.failed = true;
    status.problems = {kNoMemory};
  }
  if (catalog_) {
    catalog_->file().report(status.problems);
  }
  if (const std::size_t needed = context().cluster.replicas.size() * kBufferPerPublisher;
      granted < needed && context().metrics.dropped_receive > 0) {
    status.problems.push_back(fmt::format(
        "The socket has overflowed. Run sysctl -w net.core.rmem_max={}, then restart.", std::bit_ceil(needed)));
  }
  if (socket_.was_full() && socket_.buffer_bytes(SO_SNDBUF) < kSendBuffer) {
    status.problems.push_back(fmt::format(
        "The socket has had no room to send. Run sysctl -w net.core.wmem_max={}, then restart.", kSendBuffer));
  }
  if (Clock::now() - socket_.queue_dropped_at() < kDropShown) {
    status.problems.emplace_back(
        "This host's own network queue is dropping what the node sends. Check the device's queue and any rate limit "
        "with tc -s qdisc.");
  }
  socket_.look_at_routes();
  if (socket_.route_mtu() - kNetworkOverhead < context().cluster.tuning.datagram_bytes) {
    status.problems.push_back(fmt::format(
        "A route to another node has an MTU of {}, so full datagrams are fragmented, which is slow and multiplies "
        "losses. Set datagram_bytes = {} under [tuning] at every node.",
        socket_.route_mtu(), std::max(socket_.route_mtu() - kNetworkOverhead, kMinDatagramBytes)));
  }
  return status;
}

/// The fast thread makes its own part of the change, so that it never waits for the caller.
void Driver::set_replicas(const std::vector<NodeSpec>& replicas) {
  const auto held = lock();
  change_nodes({.replicas = context().with_replicas(replicas).replicas},
               [&](Context& one) { one.set_replicas(replicas); });
}

void Driver::set_addresses(Cluster cluster) {
  cluster.validate();
  const auto held = lock();
  const Cluster& known = context().cluster;
  if (cluster.shards != known.shards) {
    throw Error("a running node cannot change the number of shards");
  }
  for (const Role role : kAllRoles) {
    if (!is_sharded(role)) {
      nodes_of(cluster, role).resize(std::min(cluster.nodes(role).size(), known.nodes(role).size()));
    }
  }
  change_nodes(cluster, [&](Context& one) { one.set_addresses(cluster); });
}

void Driver::change_nodes(const Cluster& nodes, const std::function<void(Context&)>& change) {
  if (fast_) {
    fast_->run([&] {
      socket_.learn(nodes);
      fast().change_contexts(change);
    });
  } else {
    socket_.learn(nodes);
  }
  std::ranges::for_each(contexts_, change);
}

void Driver::tell_proposer(NodeId from, Bytes datagram) {
  if (const auto found = registers_.find(Frame::shard_of(datagram)); found != registers_.end()) {
    found->second.receive(from, datagram);
  } else if (is_for_proposer(datagram)) {
    ++context().metrics.dropped_other_layout;
  }
}

void Driver::before_poll() {
  if (fast_) {
    fast_->run_tasks();
  }
}

}  // namespace tallycast
