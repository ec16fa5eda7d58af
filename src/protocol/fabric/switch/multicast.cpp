#include "protocol/fabric/switch/multicast.hpp"

#include <algorithm>
#include <utility>

#include "protocol/base/timers.hpp"
#include "protocol/fabric/link/leaf_choice.hpp"

namespace tallycast {
namespace {

/// Two beats of a rollup's trains. After that, a digest would wait for the next in vain.
constexpr Duration kPagesExpected = std::chrono::milliseconds(13);

/// A leaf is near the replicas whose home it is. Any other port is behind a link whose bandwidth counts.
bool is_far(const Context& context, NodeId port) {
  return role_of(context.self) == Role::kSwitch || role_of(port) != Role::kReplica ||
         home_leaf(context.cluster, port) != context.self;
}

}  // namespace

Multicast::Multicast(Context& context)
    : context_(&context),
      patience_(Batches(context).rounds_gathered > 1 ? Duration{} : Batches(context).patience()),
      ports_(kNodeIds) {}

void Multicast::subscribe(NodeId port, const Hello& hello, std::size_t trunk_bytes, Time now) {
  Port& known = ports_.at(raw(port));
  if (!hello.subscription.valid()) {
    ++context_->metrics.dropped_malformed;
  } else if (hello.run != known.run || hello.sent_ns >= known.sent_ns) {
    changed_ = changed_ || hello.subscription != known.subscription || trunk_bytes != known.trunk_bytes;
    known = {hello.subscription, now, hello.run, hello.sent_ns, trunk_bytes};
  }
}

void Multicast::announce(std::uint16_t unheard) {
  for (std::size_t node = 0; node < ports_.size(); ++node) {
    if (!ports_[node].subscription.empty()) {
      context_->send(static_cast<NodeId>(node),
                     Welcome{.run = ports_[node].run, .sent_ns = Welcome::kUnasked, .unheard = unheard});
    }
  }
}

void Multicast::expire(Time now) {
  if (now < expiry_due_) {
    return;
  }
  expiry_due_ = now + (timers::kSubscriptionLapse / 10);
  for (Port& port : ports_) {
    if (!port.subscription.empty() && now - port.renewed > timers::kSubscriptionLapse) {
      port = {};
      changed_ = true;
    }
  }
  regroup();
}

void Multicast::regroup() {
  if (!std::exchange(changed_, false)) {
    return;
  }
  // Node ids put the witnesses before the replicas, which all wait for them.
  std::map<Audience, std::vector<NodeId>> ports;
  wanted_ = wanted_below_ = {};
  context_->metrics.subscribers = 0;
  for (std::size_t node = 0; node < ports_.size(); ++node) {
    Subscription rest = ports_[node].subscription;
    if (rest.empty()) {
      continue;
    }
    const auto port = static_cast<NodeId>(node);
    const bool is_below = role_of(port) == Role::kReplica || role_of(port) == Role::kLeaf;
    const bool takes_imports = rest.split_off_imports() && is_below;
    wanted_.add(rest);
    wanted_below_.add(is_below ? rest : Subscription{});
    ++context_->metrics.subscribers;
    const auto join = [&](TrafficClass traffic_class, const Subscription& part) {
      const bool can_wait = traffic_class == TrafficClass::kBulk ? role_of(context_->self) == Role::kLeaf
                                                                 : !part.takes_data() && part.takes(kDigestTopic);
      const bool gathers = role_of(port) == Role::kReplica && can_wait;
      if (!part.empty()) {
        ports[{traffic_class, gathers, ports_[node].trunk_bytes, is_far(*context_, port), takes_imports, part}]
            .push_back(port);
      }
    };
    join(TrafficClass::kBulk, rest.split_off(kFirstOwnTopic, kEndOfRollupTopics));
    join(rest.takes_data() ? TrafficClass::kUpdates : TrafficClass::kPrompt, rest);
  }
  for (auto& [audience, members] : audiences_) {
    send_gathered(audience, members);
  }
  audiences_.clear();
  for (auto& [audience, nodes] : ports) {
    audiences_[audience].ports = std::make_shared<const std::vector<NodeId>>(std::move(nodes));
  }
}

void Multicast::send_chosen(const Audience& audience, const Members& members) {
  if (chosen_.empty()) {
    return;
  }
  const std::size_t ports = members.ports->size();
  Fanout fanout{members.ports, make_trains(chosen_, train_cost(chosen_, audience.is_far, ports), audience.trunk_bytes),
                audience.traffic_class};
  chosen_.clear();
  context_->metrics.trains_sent += fanout.trains.size() * ports;
  context_->network.multicast(std::move(fanout));
}

void Multicast::send_gathered(const Audience& audience, Members& members) {
  for (Bytes rest = members.gathered; const std::optional<Frame> frame = Frame::open(rest);) {
    chosen_.push_back(frame->bytes());
    rest = rest.subspan(frame->bytes().size());
  }
  send_chosen(audience, members);
  members.gathered.clear();
  members.due = kNever;
}

Time Multicast::send(std::span<const Departure> batch, Time now) {
  regroup();
  bool pages_leave = false;
  const bool expects_pages = now - pages_left_at_ < kPagesExpected;
  for (auto& [audience, members] : audiences_) {
    for (const Departure& departure : batch) {
      if (!audience.subscription.takes(departure.group) || (departure.is_imported && !audience.takes_imports)) {
        continue;
      }
      if (audience.gathers) {
        Writer(members.gathered).append(departure.frame);
        const bool waits = expects_pages || audience.traffic_class == TrafficClass::kBulk;
        members.due = std::min(members.due, waits ? now + patience_ : now);
      } else {
        chosen_.push_back(departure.frame);
      }
    }
    pages_leave =
        pages_leave || (audience.traffic_class == TrafficClass::kBulk && (!chosen_.empty() || now >= members.due));
    send_chosen(audience, members);
  }
  pages_left_at_ = pages_leave ? now : pages_left_at_;
  Time next = kNever;
  for (auto& [audience, members] : audiences_) {
    if (pages_leave || now >= members.due) {
      send_gathered(audience, members);
    }
    next = std::min(next, members.due);
  }
  return next;
}

}  // namespace tallycast
