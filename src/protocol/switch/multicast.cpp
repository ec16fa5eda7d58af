#include "protocol/switch/multicast.hpp"

#include <algorithm>
#include <utility>

#include "protocol/sync/peers.hpp"

namespace tallycast {
namespace {

using namespace std::chrono_literals;

constexpr Duration kLapse = 1s;
constexpr std::size_t kMostPadding = 10'000;

/// On the way to a leaf, frames may lie end to end in one large datagram.
std::vector<Train> make_trunks(std::span<const Bytes> frames, std::size_t most_bytes) {
  std::vector<Train> trunks;
  for (const Bytes frame : frames) {
    if (trunks.empty() || trunks.back().bytes.size() + frame.size() > most_bytes) {
      trunks.emplace_back();
    }
    Writer(trunks.back().bytes).append(frame);
    trunks.back().segment = trunks.back().bytes.size();
  }
  return trunks;
}

/// A way to send some frames: its cost in bytes, and how many of them its first train takes.
struct Way {
  std::size_t cost = 0;
  std::size_t count = 0;
};

/// `rests` has the cheapest ways for the frames after the first, after the second, and so on.
Way cheapest_way(std::span<const Bytes> frames, std::span<const Way> rests, std::size_t train_cost) {
  const std::size_t segment = frames.front().size();
  const std::size_t most = std::min(frames.size(), Train::most_datagrams(segment));
  Way best{.cost = SIZE_MAX};
  std::size_t padding = 0;
  for (std::size_t last = 0; last < most && frames[last].size() <= segment && padding <= train_cost; ++last) {
    if (const std::size_t cost = train_cost + padding + rests[last].cost; cost <= best.cost) {
      best = {cost, last + 1};
    }
    // The last datagram of a train needs no padding.
    padding += segment - frames[last].size();
  }
  return best;
}

/// With few ports, sends are cheap and the subscribers' bandwidth counts for more. A leaf is near its subscribers, so
/// there it does not, unless they are replicas that have left another.
std::size_t train_cost(const Context& context, std::span<const NodeId> ports) {
  const auto is_guest = [&](NodeId port) {
    return role_of(port) == Role::kReplica && home_leaf(context.cluster, port) != index_of(context.self);
  };
  const Role role = role_of(context.self);
  const bool is_far = role == Role::kSwitch || (role == Role::kLeaf && std::ranges::all_of(ports, is_guest));
  return is_far ? std::clamp<std::size_t>(ports.size() * 24, 600, kMostPadding) : kMostPadding;
}

}  // namespace

std::vector<Train> make_trains(std::span<const Bytes> frames, std::size_t train_cost) {
  std::vector<Way> ways(frames.size() + 1);
  for (std::size_t first = frames.size(); first-- > 0;) {
    ways[first] = cheapest_way(frames.subspan(first), std::span(ways).subspan(first + 1), train_cost);
  }
  std::vector<Train> trains;
  for (std::size_t first = 0; first < frames.size(); first += ways[first].count) {
    const std::span<const Bytes> run = frames.subspan(first, ways[first].count);
    const std::size_t segment = run.front().size();
    Train& train = trains.emplace_back(Train{Buffer(((run.size() - 1) * segment) + run.back().size()), segment});
    for (std::size_t index = 0; index < run.size(); ++index) {
      std::ranges::copy(run[index], &train.bytes[index * segment]);
    }
  }
  return trains;
}

bool Subscription::takes(std::uint16_t group) const {
  constexpr std::uint16_t kSavedGroup = kTopicGroups + raw(kSavedTopic) - raw(kProgressTopic);
  constexpr std::uint16_t kManifestGroup = kTopicGroups + raw(kManifestTopic) - raw(kProgressTopic);
  switch (interest) {
    case Interest::kSavedOnly:
      return group == kSavedGroup;
    case Interest::kSomeTopics:
      return group >= kTopicGroups || (group / 8U < groups.size() && ((groups[group / 8U] >> (group % 8U)) & 1U) != 0);
    case Interest::kAllTopics:
      return group != kManifestGroup;
    default:
      return interest == Interest::kEverything;
  }
}

Multicast::Multicast(Context& context) : context_(&context), ports_(kNodeIds) {}

void Multicast::subscribe(NodeId port, const Hello& hello, Time now) {
  Port& known = ports_.at(raw(port));
  if (hello.run == known.run && hello.sent_ns < known.sent_ns) {
    return;
  }
  const Subscription subscription{hello.interest, hello.groups};
  changed_ = changed_ || subscription != known.subscription;
  known = {subscription, now, hello.run, hello.sent_ns};
}

void Multicast::announce(std::uint16_t unheard) {
  for (std::size_t node = 0; node < ports_.size(); ++node) {
    if (ports_[node].subscription.interest != Interest::kNothing) {
      context_->send(static_cast<NodeId>(node), PartialWelcome{ports_[node].run, PartialWelcome::kUnasked, unheard});
    }
  }
}

void Multicast::expire(Time now) {
  if (now < expiry_due_) {
    return;
  }
  expiry_due_ = now + (kLapse / 10);
  for (Port& port : ports_) {
    if (port.subscription.interest != Interest::kNothing && now - port.renewed > kLapse) {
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
  // Node ids put the witnesses first, which is as it should be: everything waits for them.
  std::map<Subscription, std::vector<NodeId>> ports;
  context_->metrics.subscribers = 0;
  for (std::size_t node = 0; node < ports_.size(); ++node) {
    if (ports_[node].subscription.interest != Interest::kNothing) {
      ports[ports_[node].subscription].push_back(static_cast<NodeId>(node));
      ++context_->metrics.subscribers;
    }
  }
  audiences_.clear();
  for (auto& [subscription, nodes] : ports) {
    audiences_[subscription] = std::make_shared<const std::vector<NodeId>>(std::move(nodes));
  }
}

bool Multicast::reaches(NodeId port, std::uint16_t group) const { return ports_[raw(port)].subscription.takes(group); }

void Multicast::send(std::span<const Departure> batch) {
  regroup();
  const std::size_t trunk_bytes = context_->cluster.tuning.trunk_bytes;
  for (const auto& [subscription, ports] : audiences_) {
    chosen_.clear();
    for (const Departure& departure : batch) {
      if (subscription.takes(departure.group)) {
        chosen_.push_back(departure.frame);
      }
    }
    if (chosen_.empty()) {
      continue;
    }
    Fanout fanout{ports, subscription.interest == Interest::kEverything && trunk_bytes > kMaxDatagram
                             ? make_trunks(chosen_, trunk_bytes)
                             : make_trains(chosen_, train_cost(*context_, *ports))};
    context_->metrics.trains_sent += fanout.trains.size() * ports->size();
    context_->network.multicast(std::move(fanout));
  }
}

}  // namespace tallycast
