#include "runtime/threads/switch_loop.hpp"

#include <algorithm>

#include "protocol/base/timers.hpp"
#include "protocol/machine/places.hpp"

namespace tallycast {
namespace {

/// From each socket in a turn, so that no flood of updates holds up a signal or a rise for longer.
constexpr Duration kMostSwitchReceiving = std::chrono::milliseconds(1);
constexpr std::size_t kPortsPerSender = 50;
/// A port that meters costs a send in every batch, and signals that fill a sender leave nothing for the updates.
constexpr std::size_t kMetersPerSender = 14;
/// For fewer ports than this, the loop sends a rise sooner than it could wake a thread for it. On a map it may have to
/// serve the other regions too.
constexpr std::size_t kFewPorts = 32;

unsigned port_senders(const Cluster& cluster, NodeId self) {
  if (cluster.tuning.switch_threads > 0) {
    return cluster.tuning.switch_threads;
  }
  const Places places(cluster);
  const auto served = [&](Role role) {
    std::size_t count = 0;
    for (const RegionId region : places.regions_from(places.region_of(self), role)) {
      count += places.regions_from(region, role_of(self)).front() == places.region_of(self)
                   ? places.nodes_in(region, role).size()
                   : 0;
    }
    return count;
  };
  const std::size_t ports = role_of(self) == Role::kLeaf
                                ? served(Role::kReplica) / places.nodes_in(places.region_of(self), Role::kLeaf).size()
                                : served(Role::kReplica) + served(Role::kLeaf);
  const std::size_t share = cluster.aggregators.empty() ? kMetersPerSender : kPortsPerSender;
  const auto wanted = static_cast<unsigned>(ports * places.regions() < kFewPorts ? 0 : (ports + share - 1) / share);
  return std::min(wanted, std::thread::hardware_concurrency() / 4);
}

}  // namespace

SwitchLoop::SwitchLoop(const Cluster& cluster, NodeId self, Socket& socket, Work& work)
    : Loop(socket, work), fast_outbox_(socket, Queue::kFast), egress_(socket, port_senders(cluster, self)) {}

void SwitchLoop::send(NodeId to, Bytes datagram) {
  if (Frame::is_for_fast_lane(datagram)) {
    fast_outbox_.add(to, datagram);
  } else {
    Loop::send(to, datagram);
  }
}

/// What leaves first is read last, so that the least of it has to wait for another batch.
void SwitchLoop::take_input(bool with_updates) {
  const auto read = [this](Queue queue, Duration most) {
    Time limit = Clock::now() + most;
    return receive(queue, limit);
  };
  read(SwitchQueues::kStrangers, {});
  const bool is_unfinished = !with_updates || read(SwitchQueues::kUpdates, kMostSwitchReceiving);
  read(SwitchQueues::kSignals, kMostSwitchReceiving);
  read(SwitchQueues::kRises, kMostSwitchReceiving);
  end_receiving(is_unfinished);
}

void SwitchLoop::run(const std::stop_token& stop) {
  Machine& machine = work().machine();
  const auto flush_fast = [this] { metrics().dropped_send += fast_outbox_.flush(); };
  while (!stop.stop_requested()) {
    auto held = lock();
    const bool is_behind = egress_.is_behind(Clock::now());
    take_input(!is_behind);
    // A Welcome that waited for the batch would put an error into the common time.
    flush_fast();
    const Time now = Clock::now();
    const Time due = std::min(machine.poll(now), is_behind ? now + timers::kShortestBatch : kNever);
    ++metrics().turns;
    egress_.start();
    flush_fast();
    flush();
    Wakers wakers;
    wakers.set(raw(SwitchQueues::kRises)).set(raw(SwitchQueues::kSignals), !machine.dozes());
    wakers.set(raw(SwitchQueues::kUpdates), !machine.dozes() && !is_behind);
    held.unlock();
    wait_until(due, wakers);
  }
}

}  // namespace tallycast
