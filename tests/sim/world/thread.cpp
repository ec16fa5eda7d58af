#include "sim/world/thread.hpp"

#include "protocol/base/fast_timers.hpp"
#include "protocol/base/timers.hpp"
#include "protocol/nodes/ticker.hpp"

namespace tallycast::sim {
namespace {

constexpr Duration kMostWakeDelay = 60us;
constexpr unsigned kMostSpins = 200;
/// As in the runtime: how much a node receives before it reads its clock again, and before it runs its timers.
constexpr Duration kLongestBatch = 1ms;
constexpr Duration kMostReceiving = 6ms;
/// As in a TrainQueue.
constexpr std::size_t kMostPassed = 4096;

/// As in the runtime, a switch goes on turning while its senders are behind.
Time next_look(Time now, Time behind_until) { return std::clamp(behind_until, now, now + timers::kShortestBatch); }

std::string describe(const Frame& frame) {
  if (const auto page = frame.kind() == Kind::kRollup ? parse<RollupPage>(frame.body()) : std::nullopt) {
    return fmt::format("page {} of {} of rollup {:04x} of {}{}", page->index, page->pages, page->rollup & 0xFFFFU,
                       name_of(frame.sender()), frame.topic() >= rollup_topic(true, 0) ? ", for catching up" : "");
  }
  const std::optional<Update> update = Update::open(frame);
  return fmt::format("kind {} of {} {}", raw(frame.kind()), name_of(frame.sender()),
                     update ? name_of(update->header.id) : "");
}

}  // namespace

Thread::Thread(World& world, NodeId node, Lane lane, const LocalClock& clock, std::function<void(const Frame&)> on_sent)
    : world_(&world), node_(node), lane_(lane), clock_(&clock), on_sent_(std::move(on_sent)) {}

void Thread::run(std::unique_ptr<Machine> machine) {
  for (Context& context : contexts) {
    // Scripts aim their faults at single frames, so none share a datagram unless the plan sets a size for trunks.
    const std::uint16_t route = context.cluster.tuning.trunk_bytes == Tuning{}.trunk_bytes ? 0 : UINT16_MAX;
    context.route_bytes = [route] { return route; };
    context.host_clock = [this] { return world_->host_clocks.read(node_, world_->now(), local_now()); };
  }
  machine_ = std::move(machine);
  wake(world_->now());
}

void Thread::stop() {
  machine_.reset();
  inboxes_ = {};
}

void Thread::set_backlogged(bool backlogged) {
  for (Context& context : contexts) {
    context.backlogged = backlogged;
  }
}

void Thread::stall_until(Time end) {
  stalled_until_ = end;
  turn_due_ = kNever;
  wake(end);
}

void Thread::pause(bool paused) {
  paused_ = paused;
  turn_due_ = kNever;
  wake(world_->now());
}

void Thread::deliver(const Packet& packet) {
  if (!running() || take_reply(packet)) {
    return;
  }
  const Plan& plan = world_->plan;
  const Lane lane = lane_of(packet.bytes);
  Inbox& box = inbox(publishes() && can_wait(packet.kind()) ? Lane::kExact : lane);
  if (box.packets.size() >= plan.socket_room ||
      (plan.capacity &&
       box.bytes > (lane == Lane::kFast ? plan.capacity->fast_socket_bytes : plan.capacity->socket_bytes))) {
    ++contexts.front().metrics.dropped_receive;
    return;
  }
  box.bytes += packet.bytes.size();
  const Kind kind = packet.kind();
  if (senders_ != nullptr) {
    box.packets.emplace_back(packet, local_now());
    if (!dozing_ || kind == Kind::kRates) {
      wake(lane == Lane::kFast ? world_->now() : next_look(world_->now(), behind_until()));
    }
  } else if (dozing_ &&
             (lane_ == Lane::kFast ? can_wait(kind) : other_ == nullptr && role_of(node_) == Role::kReplica)) {
    box.packets.emplace_back(packet, local_now());
  } else {
    box.packets.emplace_back(packet, kind == Kind::kFastWelcome ? std::optional(local_now()) : std::nullopt);
    wake(world_->now());
  }
}

bool Thread::take_reply(const Packet& packet) {
  const bool is_free = awake() && world_->now() >= std::max(stalled_until_, rests_until_);
  if (other_ == nullptr || !dozing_ || !is_free || packet.kind() != Kind::kReply) {
    return false;
  }
  if (const std::optional<Capacity>& capacity = world_->plan.capacity) {
    spend(time_to_receive(capacity->node, node_, packet.bytes));
  }
  contexts.front().waited = {};
  machine_->receive(world_->name_in_shard(packet.from), packet.bytes, local_now());
  if (!machine_->dozes()) {
    wake(world_->now());
  }
  return true;
}

bool Thread::pass_on(const Packet& packet, Time came) {
  if (other_ == nullptr || is_for_fast_thread(packet.bytes, true) == publishes()) {
    return false;
  }
  const bool can_wait = publishes() && is_page_before_head(packet.bytes);
  if (can_wait) {
    machine_->receive(packet.from, packet.bytes, latest_ = std::max(latest_, came));
  }
  Inbox& box = other_->inbox(Lane::kExact);
  if (box.packets.size() >= kMostPassed) {
    ++contexts.front().metrics.dropped_egress;
    lag_.on_overflow();
    return true;
  }
  box.bytes += packet.bytes.size();
  box.packets.emplace_back(packet, publishes() ? std::optional(came) : std::nullopt);
  const Plan& plan = world_->plan;
  const bool is_filling =
      4 * box.packets.size() > plan.socket_room || (plan.capacity && 4 * box.bytes > plan.capacity->socket_bytes);
  if (!can_wait || !other_->dozing_ || is_filling) {
    lag_.on_wake_up(local_now());
    other_->wake(world_->now());
  }
  return true;
}

void Thread::wake(Time when) {
  when = std::max({when, rests_until_, stalled_until_});
  if (!awake() || turn_due_ <= when + kMostWakeDelay) {
    return;
  }
  turn_due_ = when + world_->dice.between(1us, kMostWakeDelay);
  world_->scheduler.at(turn_due_, [this] {
    if (awake() && turn_due_ == world_->now()) {
      turn();
    }
  });
}

Duration Thread::receive_some(Lane of_socket) {
  const std::optional<Capacity>& capacity = world_->plan.capacity;
  const Time now = local_now();
  Duration work{};
  for (Inbox& box = inbox(of_socket); !box.packets.empty() && work < kLongestBatch; box.packets.pop_front()) {
    const auto& [packet, came] = box.packets.front();
    if (world_->now() >= world_->telling.datagrams_from) {
      world_->tell("  {} gets from {}: {}", name_of(node_), name_of(packet.from), describe(packet.frame()));
    }
    box.bytes -= packet.bytes.size();
    if (pass_on(packet, came.value_or(now))) {
      continue;
    }
    const Lane lane = work_of(packet.bytes, of_socket);
    work += capacity ? time_to_receive(speed(*capacity, lane), node_, packet.bytes) : 0ms;
    // As in the runtime, only a Welcome of the fast lane is given the time at which it came.
    const bool is_dated = (lane == Lane::kExact && senders_ == nullptr) || packet.kind() == Kind::kFastWelcome;
    latest_ = std::max(latest_, is_dated ? came.value_or(now) : now);
    contexts.front().waited = now - came.value_or(now);
    machine_->receive(lane == Lane::kFast ? packet.from : world_->name_in_shard(packet.from), packet.bytes,
                      lane == Lane::kFast && is_dated ? came.value_or(now) : latest_);
  }
  return work;
}

void Thread::receive_as_switch() {
  const Duration work = world_->now() < behind_until() ? 0ms : receive_some(Lane::kExact);
  spend(work + receive_some(Lane::kFast));
  const bool has_more = !inbox(Lane::kExact).packets.empty();
  set_backlogged(std::exchange(unfinished_, has_more) && has_more);
}

bool Thread::receive_batch() {
  Duration work = receive_some(lane_);
  work += publishes() ? receive_some(Lane::kExact) : 0ms;
  const bool has_more = has_input();
  if (!world_->plan.capacity) {
    return true;
  }
  spend(work);
  receiving_since_ = std::min(receiving_since_, world_->now());
  if (has_more && rests_until_ - receiving_since_ < kMostReceiving) {
    return false;
  }
  receiving_since_ = kNever;
  set_backlogged(std::exchange(unfinished_, has_more) && has_more);
  return true;
}

void Thread::turn() {
  turn_due_ = kNever;
  if (const auto lag = publishes() ? lag_.review(!other_->has_input(), local_now()) : std::nullopt) {
    dynamic_cast<Ticker&>(*machine_).set_lag(*lag);
  }
  const bool had_input = has_input();
  if (senders_ != nullptr) {
    receive_as_switch();
  } else if (!receive_batch()) {
    wake(world_->now());
    return;
  }
  const Time now = local_now();
  ++contexts.front().metrics.turns;
  const Time polled = machine_->poll(latest_ = now);
  dozing_ = machine_->dozes() &&
            (lane_ == Lane::kExact || (role_of(node_) == Role::kReplica && polled - now <= timers::kFastDoze));
  const bool has_more = publishes() ? has_input() : !inbox(lane_).packets.empty();
  if (senders_ != nullptr && has_more && !dozing_) {
    wake(next_look(world_->now(), behind_until()));
  }
  const Time due = has_more && senders_ == nullptr ? now : polled;
  spins_ = due <= now && !had_input ? spins_ + 1 : 0;
  if (spins_ > kMostSpins) {
    throw Violation("bounds", "{} spins", name_of(node_));
  }
  if (due != kNever) {
    wake(clock_->real(std::max(due, now)));
  }
}

void Thread::send(NodeId to, Bytes datagram) {
  on_sent_(Frame(datagram));
  world_->send(node_, to, datagram);
  if (const std::optional<Capacity>& capacity = world_->plan.capacity) {
    spend(time_to_send(speed(*capacity, work_of(datagram, lane_of(datagram))), node_, datagram));
  }
}

void Thread::multicast(Fanout fanout) {
  const Lane lane = lane_of(fanout.trains.front().bytes);
  Thread& sender = lane == Lane::kFast ? *this : *senders_;
  if (lane == Lane::kExact && fanout.traffic_class == TrafficClass::kUpdates) {
    last_batch_taken_ = sender.rests_until_;
  }
  for (Train& train : fanout.trains) {
    Packet packet{.from = node_, .owner = std::make_shared<const Buffer>(std::move(train.bytes)), .tap = &world_->tap};
    for (Bytes rest = *packet.owner; !rest.empty(); rest = rest.subspan(packet.bytes.size())) {
      packet.bytes = rest.first(std::min(rest.size(), train.segment));
      packet.plain = nullptr;
      // A trunk has several frames.
      Bytes frames = packet.bytes;
      while (const std::optional<Frame> frame = Frame::open(frames)) {
        on_sent_(*frame);
        frames = frames.subspan(frame->bytes().size());
      }
      if (world_->plan.capacity) {
        sender.spend(time_to_send(speed(*world_->plan.capacity, lane), node_, packet.bytes) *
                     std::ssize(*fanout.ports));
      }
      for (const NodeId port : *fanout.ports) {
        packet.to = world_->addressee(port, packet.bytes);
        world_->fabric.send(packet);
      }
    }
  }
}

}  // namespace tallycast::sim
