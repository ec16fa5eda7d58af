#include "protocol/fabric/switch/switch_machine.hpp"

#include <algorithm>

namespace tallycast {
namespace {

using namespace std::chrono_literals;

/// The role that may send this kind of frame on its topic, if any may.
std::optional<Role> rightful_sender(const Frame& frame, const Layout& layout) {
  const Topic topic = frame.topic();
  const auto only_if = [](bool fits, Role role) { return fits ? std::optional(role) : std::nullopt; };
  switch (frame.kind()) {
    case Kind::kUpdate:
      return only_if(raw(topic) < layout.all_topics(), Role::kReplica);
    case Kind::kManifest:
      return only_if(topic == kManifestTopic, Role::kReplica);
    case Kind::kProgress:
      return only_if(topic == kProgressTopic, Role::kWitness);
    case Kind::kDigest:
      return only_if(is_digest_topic(topic), Role::kWitness);
    case Kind::kRollup:
      return only_if(topic >= kFirstOwnTopic && topic < kEndOfRollupTopics, Role::kWitness);
    default:
      return std::nullopt;
  }
}

bool is_between_witnesses(NodeId from, const Frame& frame) {
  const NodeId to = frame.receiver();
  return fills_holes(frame.kind()) && frame.sender() == from && role_of(from) == Role::kWitness &&
         role_of(to) == Role::kWitness && index_of(to) < kWitnesses;
}

}  // namespace

SwitchMachine::SwitchMachine(Context& context, Time now)
    : context_(&context),
      epoch_(Epoch{std::max<std::uint64_t>(context.random(), 1)}),
      started_(now),
      multicast_(context) {
  if (role_of(context.self) == Role::kLeaf) {
    relay_.emplace(context, multicast_, upstream_.emplace(context, Interest::kRelay, Buffer{}));
  } else {
    slots_.emplace(context);
    imports_.emplace(context);
  }
}

std::uint64_t SwitchMachine::clock_us(Time now) const { return static_cast<std::uint64_t>((now - started_) / 1us); }

/// The data plane has no key, so it checks only the source.
bool SwitchMachine::may_multicast(NodeId from, const Frame& frame) const {
  const std::optional<Role> sender = rightful_sender(frame, context_->layout);
  if (upstream_) {
    return sender && role_of(from) == (upstream_->uses_leaf() ? Role::kLeaf : Role::kSwitch);
  }
  return is_import(from, frame) ? sender.has_value() : frame.sender() == from && role_of(from) == sender;
}

/// A page that a replica has fetched counts as one too, since its whole region may have lost it.
bool SwitchMachine::is_import(NodeId from, const Frame& frame) const {
  return imports_ && (imports_->is_source(from) || (role_of(from) == Role::kReplica && frame.kind() == Kind::kRollup));
}

void SwitchMachine::receive(NodeId from, Bytes datagram, Time now) {
  const std::optional<Frame> frame = Frame::open(datagram);
  // A replica hands its leaf the repairs and pages that it has fetched, and the leaf copies them to its neighbours.
  if (relay_ && frame && role_of(from) == Role::kReplica && relay_->add_fetched(from, *frame)) {
    return;
  }
  if (frame && is_between_witnesses(from, *frame)) {
    context_->network.send(frame->receiver(), frame->bytes());
    return;
  }
  if (!frame || !is_multicast(frame->kind()) || frame->layout() != context_->layout.tag()) {
    control(from, datagram, now);
    return;
  }
  if (upstream_ && may_multicast(from, *frame)) {
    upstream_->hear_relayed(from, *frame, now);
  }
  enqueue(from, *frame);
}

void SwitchMachine::enqueue(NodeId from, const Frame& frame) {
  if (!may_multicast(from, frame)) {
    ++context_->metrics.dropped_foreign;
  } else if (relay_) {
    relay_->add(frame);
  } else if (arrived_.size() > kMostBatchBytes) {
    ++context_->metrics.dropped_egress;
  } else {
    (is_import(from, frame) ? imported_ : arrivals_)
        .push_back(
            {from, static_cast<std::uint32_t>(arrived_.size()), static_cast<std::uint32_t>(frame.bytes().size())});
    Writer(arrived_).append(frame.bytes());
  }
}

void SwitchMachine::control(NodeId from, Bytes datagram, Time now) {
  const std::optional<Frame> frame = context_->admit(from, datagram, now);
  if (frame && frame->kind() == Kind::kHello) {
    context_->with<Hello>(*frame, [&](const Hello& hello) {
      const std::size_t trunk_bytes = paths_.on_hello(from, hello.route_bytes, now, hello.subscription.takes_data());
      fills_trunks_ = fills_trunks_ || (role_of(from) == Role::kReplica && trunk_bytes > 0);
      multicast_.subscribe(from, hello, trunk_bytes, now);
      if (relay_) {
        relay_->answer(from, hello, now);
      } else {
        context_->send(from, Welcome{hello.run, hello.sent_ns, epoch_, clock_us(now)});
      }
    });
  } else if (frame && frame->kind() == Kind::kProbe) {
    paths_.on_frame(*frame, now);
  } else if (frame && upstream_) {
    upstream_->observe(from, *frame, now);
  } else if (frame && imports_ && frame->kind() == Kind::kWelcome) {
    context_->with<Welcome>(*frame, [&](const Welcome& welcome) { imports_->on_welcome(from, welcome, now); });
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
  if (Frame(frame).kind() == Kind::kRollup) {
    returns_.push_back(make_echo(arrival.from, frame));
  }
  return true;
}

/// Each sender's frames keep their order, so that none has to wait for its turn at a subscriber.
void SwitchMachine::fill_trunks() {
  constexpr std::ptrdiff_t kMostPassed = 24;
  const std::size_t full = context_->cluster.tuning.datagram_bytes;
  std::size_t room = full;
  for (auto next = arrivals_.begin(); next != arrivals_.end(); room -= std::min<std::size_t>(room, next++->size)) {
    // The last frame of a datagram is the largest that fits.
    const auto end = next + std::min(kMostPassed, arrivals_.end() - next);
    auto best = end;
    for (auto other = next; other != end && room < full; ++other) {
      if (other->size <= room && (best == end || other->size > best->size) &&
          std::ranges::find(next, other, other->from, &Arrival::from) == other) {
        best = other;
      }
    }
    if (best == end) {
      room = next->size <= room ? room : full;
    } else if (2 * std::size_t{best->size} > room || next->size > room) {
      std::rotate(next, best, best + 1);
    }
  }
}

void SwitchMachine::stamp_batch(Slots& slots, Time now) {
  // Nobody would learn the stamp of an update that nobody takes.
  std::erase_if(arrivals_, [this](const Arrival& arrival) {
    const Frame frame(Bytes(arrived_).subspan(arrival.at));
    return frame.kind() == Kind::kUpdate && !multicast_.wanted().takes(group_of(context_->layout, frame.topic()));
  });
  // Putting them in order before they are stamped keeps the sequence in order on the wire.
  if (fills_trunks_) {
    fill_trunks();
  } else {
    // Frames of like size share a train.
    std::ranges::sort(arrivals_, [](const Arrival& a, const Arrival& b) {
      return std::pair(b.size, a.at) < std::pair(a.size, b.at);
    });
  }
  for (const Arrival& arrival : arrivals_) {
    if (!stamp(slots, arrival, now)) {
      misses_.push_back(arrival);
    }
  }
}

/// A packet that misses goes to the control plane, which maps its topic and puts it into the pipeline as a new packet.
/// Telling its publisher to retry would take a round trip, during which the rest of its stream would wait everywhere.
void SwitchMachine::serve_misses(Slots& slots, Time now) {
  const auto topic_of = [this](const Arrival& miss) { return Frame(Bytes(arrived_).subspan(miss.at)).topic(); };
  // The protocol's own topics have the first claim on the write budget, so a storm of misses cannot starve them.
  std::ranges::stable_partition(misses_, [&](const Arrival& miss) { return topic_of(miss) >= kFirstOwnTopic; });
  for (const Arrival& miss : misses_) {
    ++context_->metrics.topic_misses;
    if (!slots.admit(topic_of(miss), now) || !stamp(slots, miss, now)) {
      ++context_->metrics.dropped_control_plane;
    }
  }
  misses_.clear();
}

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

Time SwitchMachine::send_batch(Slots& slots, Time now) {
  stamp_batch(slots, now);
  serve_misses(slots, now);
  for (const Arrival& import : imported_) {
    const Bytes frame = Bytes(arrived_).subspan(import.at, import.size);
    departures_.push_back({frame, group_of(context_->layout, Frame(frame).topic()), true});
  }
  const Time next = multicast_.send(departures_, now);
  send_echoes();
  arrived_.clear();
  arrivals_.clear();
  imported_.clear();
  departures_.clear();
  returns_.clear();
  return next;
}

Time SwitchMachine::poll(Time now) {
  Time next = now + timers::kSubscriptionLapse;
  if (slots_) {
    next = std::min(next, send_batch(*slots_, now));
  } else if (relay_) {
    next = std::min(next, relay_->flush(now));
  }
  multicast_.expire(now);
  if (upstream_) {
    upstream_->subscribe(multicast_.wanted());
  } else if (imports_) {
    next = std::min(next, imports_->poll(multicast_.wanted_below(), now));
  }
  return std::min(upstream_ ? upstream_->poll(now) : kNever, next);
}

NodeStatus SwitchMachine::status(Time now) const {
  NodeStatus status = context_->status(now);
  status.ready = true;
  status.run = raw(epoch_);
  paths_.add_problems(status.problems, now);
  if (upstream_) {
    upstream_->add_problems(status.problems, now);
  }
  return status;
}

}  // namespace tallycast
