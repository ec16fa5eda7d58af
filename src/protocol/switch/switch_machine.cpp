#include "protocol/switch/switch_machine.hpp"

#include <algorithm>

#include "protocol/sync/peers.hpp"

namespace tallycast {
namespace {

using namespace std::chrono_literals;

/// A switch has already gathered what a leaf receives.
constexpr Duration kLeafRest = 200us;

}  // namespace

SwitchMachine::SwitchMachine(Context& context, Time now)
    : context_(&context),
      epoch_(Epoch{std::max<std::uint64_t>(context.random(), 1)}),
      started_(now),
      rest_(role_of(context.self) == Role::kLeaf ? kLeafRest : batch_interval(context.cluster)),
      multicast_(context) {
  if (role_of(context.self) == Role::kLeaf) {
    relay_.emplace(context, multicast_, upstream_.emplace(context, Interest::kEverything, Buffer{}));
  } else {
    slots_.emplace(context);
  }
}

std::uint64_t SwitchMachine::clock_us(Time now) const { return static_cast<std::uint64_t>((now - started_) / 1us); }

/// The data plane has no key, so it checks only the source.
bool SwitchMachine::may_multicast(NodeId from, const Frame& frame) const {
  const bool known_topic =
      frame.kind() == Kind::kUpdate ? raw(frame.topic()) < context_->layout.topics() : frame.topic() >= kProgressTopic;
  const bool is_receipt = frame.kind() == Kind::kProgress || frame.kind() == Kind::kSaved;
  const Role sender = is_receipt ? Role::kWitness : Role::kReplica;
  if (upstream_) {
    // A replica hands its leaf the repairs that it has fetched for its neighbours.
    const bool is_repair = frame.kind() == Kind::kUpdate && frame.sender() == from && role_of(from) == Role::kReplica &&
                           home_leaf(context_->cluster, from) == index_of(context_->self);
    return known_topic && (role_of(from) == (upstream_->uses_leaf() ? Role::kLeaf : Role::kSwitch) || is_repair);
  }
  return known_topic && frame.sender() == from && role_of(from) == sender;
}

void SwitchMachine::receive(NodeId from, Bytes datagram, Time now) {
  std::optional<Frame> frame = Frame::open(datagram);
  if (!frame || !is_multicast(frame->kind()) || frame->layout() != context_->layout.tag()) {
    control(from, datagram, now);
    return;
  }
  if (upstream_ && role_of(from) < Role::kWitness) {
    upstream_->hear_unread(from, frame->stamp(), now);
  }
  while (frame) {
    enqueue(from, *frame);
    // Only a trunk has more than one frame.
    datagram = datagram.subspan(frame->bytes().size());
    frame = upstream_ ? Frame::open(datagram) : std::nullopt;
  }
}

void SwitchMachine::enqueue(NodeId from, const Frame& frame) {
  if (!may_multicast(from, frame)) {
    ++context_->metrics.dropped_foreign;
  } else if (relay_) {
    relay_->add(frame);
  } else if (arrived_.size() > kMostBatchBytes) {
    ++context_->metrics.dropped_egress;
  } else {
    arrivals_.push_back(
        {from, static_cast<std::uint32_t>(arrived_.size()), static_cast<std::uint32_t>(frame.bytes().size())});
    Writer(arrived_).append(frame.bytes());
  }
}

void SwitchMachine::control(NodeId from, Bytes datagram, Time now) {
  const std::optional<Frame> frame = context_->admit(from, datagram, now);
  if (frame && frame->kind() == Kind::kHello) {
    context_->with<Hello>(*frame, [&](const Hello& hello) {
      multicast_.subscribe(from, hello, now);
      if (relay_) {
        relay_->answer(from, hello, now);
      } else {
        context_->send(from, Welcome{hello.run, hello.sent_ns, epoch_, clock_us(now)});
      }
    });
  } else if (frame && upstream_) {
    upstream_->observe(from, *frame, now);
  }
}

SwitchMachine::Return SwitchMachine::make_echo(NodeId to, Bytes frame) {
  Return back{.to = to};
  std::ranges::copy(frame.first(kFixedBytes), back.bytes.begin());
  Frame::set_shape(back.bytes.data(), Kind::kEcho, kFixedBytes);
  return back;
}

bool SwitchMachine::stamp(Slots& slots, const Arrival& arrival, Time now) {
  const std::span<std::uint8_t> frame = std::span(arrived_).subspan(arrival.at, arrival.size);
  const std::optional<std::uint16_t> group =
      stamp_packet(frame.first<kFixedBytes>(), slots.table, slots.registers.for_packet(), epoch_, clock_us(now));
  if (!group) {
    return false;
  }
  ++context_->metrics.frames_stamped;
  departures_.push_back({frame, *group});
  if (!multicast_.reaches(arrival.from, *group) && Frame(frame).kind() != Kind::kManifest) {
    returns_.push_back(make_echo(arrival.from, frame));
  }
  return true;
}

void SwitchMachine::stamp_batch(Slots& slots, Time now) {
  // Frames of like size share a train. Sorting them before they are stamped keeps the sequence in order on the wire.
  std::ranges::sort(
      arrivals_, [](const Arrival& a, const Arrival& b) { return std::pair(b.size, a.at) < std::pair(a.size, b.at); });
  for (const Arrival& arrival : arrivals_) {
    if (!stamp(slots, arrival, now)) {
      misses_.push_back(arrival);
    }
  }
}

/// A packet that misses goes to the control plane, which maps its topic and puts it into the pipeline as a new packet.
/// Telling its publisher to retry would take a round trip, during which the rest of its stream would wait everywhere.
void SwitchMachine::serve_misses(Slots& slots, Time now) {
  for (const Arrival& miss : misses_) {
    ++context_->metrics.topic_misses;
    if (!slots.admit(Frame(Bytes(arrived_).subspan(miss.at)).topic(), now) || !stamp(slots, miss, now)) {
      ++context_->metrics.dropped_control_plane;
    }
  }
  misses_.clear();
}

/// Echoes leave as frames do, since one thread could not wake a thousand publishers in each tick.
void SwitchMachine::send_echoes() {
  std::ranges::stable_sort(returns_, {}, &Return::to);
  std::vector<Bytes> echoes;
  for (auto back = returns_.begin(); back != returns_.end(); echoes.clear()) {
    const NodeId to = back->to;
    for (; back != returns_.end() && back->to == to; ++back) {
      echoes.emplace_back(back->bytes);
    }
    context_->network.multicast({std::make_shared<const std::vector<NodeId>>(1, to), make_trains(echoes, 0)});
  }
}

void SwitchMachine::send_batch(Slots& slots, Time now) {
  stamp_batch(slots, now);
  serve_misses(slots, now);
  multicast_.send(departures_);
  send_echoes();
  arrived_.clear();
  arrivals_.clear();
  departures_.clear();
  returns_.clear();
}

Time SwitchMachine::poll(Time now) {
  if (slots_) {
    send_batch(*slots_, now);
  } else if (relay_) {
    relay_->flush(now);
  }
  multicast_.expire(now);
  return std::min(upstream_ ? upstream_->poll(now) : kNever, now + 500ms);
}

NodeStatus SwitchMachine::status(Time now) const {
  NodeStatus status = context_->status(now);
  status.ready = true;
  status.run = raw(epoch_);
  if (upstream_) {
    upstream_->add_problems(status.problems, now);
  }
  return status;
}

}  // namespace tallycast
