#include "runtime/driver.hpp"

#include <fmt/format.h>
#include <poll.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <bit>
#include <utility>

#include "protocol/shards/shard_map.hpp"
#include "runtime/scheduling.hpp"

namespace tallycast {
namespace {

using namespace std::chrono_literals;

/// Input that never lets up must not starve the timers, or a reader who waits for the lock.
constexpr Duration kMostReceiving = 6ms;
constexpr Duration kStaleLook = 1ms;
constexpr Duration kDropShown = 5s;
constexpr std::size_t kPortsPerThread = 16;
/// A subscriber's socket should hold a few ticks from every publisher.
constexpr std::size_t kBufferPerPublisher = 8192;
/// A fan-out waits there for the device, and so do datagrams for a dead neighbour until its lookup fails.
constexpr std::size_t kSendBuffer = std::size_t{16} << 20U;

std::deque<Context> make_contexts(const Cluster& cluster, Role role, std::uint16_t id, Network& network) {
  cluster.validate();
  if (id >= cluster.nodes(role).size()) {
    throw Error(fmt::format("the cluster has no {} {}", name_of(role), id));
  }
  if (role == Role::kWitness && cluster.witnesses[id].data_dir.empty()) {
    throw Error(fmt::format("witness {} needs a data folder", id));
  }
  std::deque<Context> contexts;
  const Place place = place_of(cluster, role, id);
  for (const std::uint8_t shard : place.shards) {
    contexts.emplace_back(view_of_shard(cluster, shard), place.node, network, std::bit_cast<Seed>(make_cluster_key()));
  }
  return contexts;
}

unsigned egress_threads(const Cluster& cluster, Role role) {
  if (role != Role::kSwitch && role != Role::kLeaf) {
    return 0;
  }
  if (cluster.tuning.switch_threads > 0) {
    return cluster.tuning.switch_threads;
  }
  const std::size_t leaves = std::max<std::size_t>(cluster.leaves.size(), 1);
  const std::size_t ports =
      role == Role::kSwitch && !cluster.leaves.empty() ? leaves : cluster.replicas.size() / leaves;
  const auto threads = std::min<unsigned>(ports / kPortsPerThread, std::thread::hardware_concurrency() / 4);
  return threads > 1 ? threads : 0;
}

Urgency urgency_of(const Context& context) {
  if (role_of(context.self) == Role::kWitness || role_of(context.self) == Role::kAggregator) {
    return Urgency::kWitness;
  }
  if (role_of(context.self) != Role::kReplica) {
    return Urgency::kSwitch;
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

Driver::Driver(const Cluster& cluster, Role role, std::uint16_t id)
    : contexts_(make_contexts(cluster, role, id, *this)),
      socket_(cluster, context_.self, context_.shard()),
      wake_(checked(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "cannot make an eventfd")),
      inbox_(socket_),
      outbox_(socket_),
      egress_(socket_, egress_threads(cluster, role)) {}

const NodeSpec& Driver::spec() const { return context_.cluster.nodes(role_of(context_.self))[index_of(context_.self)]; }

void Driver::start() {
  if (!thread_.joinable()) {
    thread_ = std::jthread([this](const std::stop_token& stop) { run(stop); });
  }
}

void Driver::halt() {
  if (thread_.joinable()) {
    thread_.request_stop();
    wake();
    thread_.join();
  }
}

void Driver::wake() const { eventfd_write(wake_.fd(), 1); }

NodeStatus Driver::status() {
  const std::size_t granted = socket_.buffer_bytes(SO_RCVBUF);
  const auto held = lock();
  impairer_.report(context_.metrics);
  context_.metrics.datagrams_sent = socket_.datagrams_sent();
  NodeStatus status = machine().status(Clock::now());
  if (const std::size_t needed = context_.cluster.replicas.size() * kBufferPerPublisher;
      granted < needed && context_.metrics.dropped_receive > 0) {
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
  if (socket_.route_mtu() - kNetworkOverhead < context_.cluster.tuning.datagram_bytes) {
    status.problems.push_back(fmt::format(
        "A route to another node has an MTU of {}, so full datagrams are fragmented, which is slow and multiplies "
        "losses. Set datagram_bytes = {} under [tuning] at every node.",
        socket_.route_mtu(), std::max(socket_.route_mtu() - kNetworkOverhead, kMinDatagramBytes)));
  }
  return status;
}

void Driver::set_replicas(const std::vector<NodeSpec>& replicas) {
  const auto held = lock();
  socket_.learn({.replicas = context_.with_replicas(replicas).replicas});
  for (Context& context : contexts_) {
    context.set_replicas(replicas);
  }
}

void Driver::impair(const Impairment& impairment) {
  impairer_.impair(impairment);
  if (impairer_.impairs_receiving()) {
    socket_.time_arrivals();
  }
}

void Driver::throttle(double datagrams_per_s) {
  socket_.time_arrivals();
  impairer_.throttle(datagrams_per_s);
}

void Driver::send(NodeId to, Bytes datagram) { outbox_.add(to, datagram); }

void Driver::multicast(Fanout fanout) { egress_.push(std::move(fanout), context_.metrics); }

void Driver::run(const std::stop_token& stop) {
  own_thread_ = std::this_thread::get_id();
  if (const auto held = lock(); urgency_of(context_) != Urgency::kUsual) {
    prefer_this_thread(urgency_of(context_));
  }
  const Duration rest = machine().rest();
  while (!stop.stop_requested()) {
    auto held = lock();
    receive();
    const Time now = latest_ = Clock::now();
    const Time delayed = impairer_.release(now, [&](const Delivery& delivery) { deliver(delivery, now); });
    const Time due = machine().poll(now);
    egress_.start();
    flush();
    ++context_.metrics.turns;
    const bool dozing = dozes();
    held.unlock();
    if (rest > Duration{}) {
      std::this_thread::sleep_for(now + rest - Clock::now());
      egress_.keep_pace();
    } else if (unfinished_) {
      // The kernel looks for an idle core when a thread wakes. One that never sleeps can stay on a busy core for
      // seconds.
      std::this_thread::sleep_for(1us);
    } else if (due <= now + kAtLeisure) {
      // A batch of merging would otherwise hold up every node that waits for this core.
      std::this_thread::yield();
    }
    // A flag wakes every replica in the same instant, so each does no more than raise it.
    while (wait_until(std::min(due, delayed), dozing) && dozing && !impairer_.impairs_receiving()) {
      glance();
    }
  }
}

void Driver::glance() {
  const auto held = lock();
  // What can wait is still given the time at which it came.
  const Time latest = latest_;
  Time limit = kNever;
  receive(Queue::kUrgent, limit);
  latest_ = latest;
  flush();
}

bool Driver::wait_until(Time deadline, bool dozing) const {
  const Time now = Clock::now();
  const Duration wait = std::clamp(deadline, now, now + 500ms) - now;
  const timespec timeout{0, wait.count()};
  std::array<pollfd, 3> watched{
      {{socket_.fd(), POLLIN, 0}, {wake_.fd(), POLLIN, 0}, {dozing ? -1 : socket_.fd(Queue::kCanWait), POLLIN, 0}}};
  ppoll(watched.data(), watched.size(), &timeout, nullptr);
  if (eventfd_t count = 0; watched[1].revents != 0) {
    eventfd_read(wake_.fd(), &count);
  }
  return watched[0].revents != 0 && watched[1].revents == 0 && Clock::now() < deadline;
}

void Driver::receive() {
  Time limit = kNever;
  // What has waited comes first, so that the machine's time never runs backwards.
  const bool left_waiting = socket_.fd(Queue::kCanWait) >= 0 && receive(Queue::kCanWait, limit);
  const bool unfinished = receive(Queue::kUrgent, limit) || left_waiting;
  // Once can be a single large batch.
  const bool backlogged = std::exchange(unfinished_, unfinished) && unfinished;
  for (Context& context : contexts_) {
    context.backlogged = backlogged;
  }
  context_.metrics.dropped_receive = inbox_.overflows();
}

bool Driver::receive(Queue queue, Time& limit) {
  while (true) {
    const std::span<const Delivery> deliveries = inbox_.receive(queue);
    const Time now = Clock::now();
    for (const Delivery& delivery : deliveries) {
      if (!delivery.from) {
        context_.refuse_stranger(delivery.bytes, now);
      } else if (delivery.bytes.empty()) {
        ++context_.metrics.dropped_malformed;
      } else if (impairer_.impairs_receiving()) {
        impairer_.take(delivery, now);
      } else {
        // The wait is measured on the wall clock, which may step. No proof rests on when these kinds came.
        deliver(delivery, latest_ = queue == Queue::kCanWait ? std::max(latest_, now - delivery.waited) : now);
      }
    }
    limit = std::min(limit, now + kMostReceiving);
    // An answer that came in the meantime must be seen before its timer is, or a busy node would only add to its load.
    const Time done = Clock::now();
    const bool more = deliveries.size() == Inbox::kBatch || done - now > kStaleLook;
    if (!more || done >= limit) {
      return more && !deliveries.empty();
    }
  }
}

void Driver::deliver(const Delivery& delivery, Time now) {
  Machine& target = machine();
  target.anticipate(delivery.bytes, delivery.segment);
  delivery.for_each([&](Bytes datagram) {
    ++context_.metrics.datagrams_received;
    context_.metrics.bytes_received += datagram.size() + kNetworkOverhead;
    target.receive(delivery.from.value_or(NodeId{}), datagram, now);
  });
}

}  // namespace tallycast
