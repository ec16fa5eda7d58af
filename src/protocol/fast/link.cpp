#include "protocol/fast/link.hpp"

#include <algorithm>
#include <string_view>
#include <utility>

#include "protocol/sync/leaf_choice.hpp"

namespace tallycast {
namespace {

std::string_view host_of(const Cluster& cluster, NodeId leaf) {
  const std::string_view address = cluster.leaves[index_of(leaf)].address;
  return address.substr(0, address.rfind(':'));
}

/// The second is on the first one's host if it can be, so that its copies cross that host's link once for all.
std::vector<NodeId> two_leaves(const Cluster& cluster, NodeId self) {
  std::vector<NodeId> leaves = usable_leaves(cluster, self);
  if (!leaves.empty()) {
    const NodeId home = home_leaf(cluster, self);
    std::ranges::rotate(leaves, std::ranges::find(leaves, home));
    std::ranges::stable_partition(leaves,
                                  [&](NodeId leaf) { return host_of(cluster, leaf) == host_of(cluster, home); });
    leaves.resize(std::min(leaves.size(), kWays));
  }
  return leaves;
}

}  // namespace

Anchors Ways::anchors(Time at) const {
  Anchors anchors{};
  for (std::size_t way = 0; way < count; ++way) {
    anchors.at(way) = clocks.at(way).epoch() == Epoch{} ? Anchor{} : clocks.at(way).anchor(at);
  }
  return anchors;
}

void Ways::send(Network& network, std::span<const Buffer> frames) const {
  for (const NodeId through : std::span(switches).first(count)) {
    for (const Buffer& frame : frames) {
      network.send(through, frame);
    }
  }
}

FastLink::FastLink(Context& context, Time now) : context_(&context), run_(context.random()) {
  for (std::size_t index = 0; index < context.cluster.switches.size(); ++index) {
    switches_.push_back({node_id(Role::kSwitch, index), now});
  }
  for (const NodeId leaf : two_leaves(context.cluster, context.self)) {
    leaves_.push_back({leaf, now});
  }
}

void FastLink::want(std::uint8_t feeds) {
  if ((feeds & ~std::exchange(feeds_, feeds)) != 0) {
    due_ = kLongAgo;
  }
}

void FastLink::on_welcome(const Frame& frame, Time now) {
  std::vector<Source>& sources = role_of(frame.sender()) == Role::kSwitch ? switches_ : leaves_;
  const auto source = std::ranges::find(sources, frame.sender(), &Source::node);
  context_->with<FastWelcome>(frame, [&](const FastWelcome& welcome) {
    const Time asked{Duration(welcome.sent_ns)};
    // An answer that is this old may be a recording of the switch's earlier run.
    if (source == sources.end() || welcome.run != run_ || asked > now || now - asked > timers::kFastLapse / 2) {
      return;
    }
    source->heard = now;
    if (welcome.epoch != source->clock.epoch()) {
      std::swap(source->clock, source->earlier_clock);
    }
    source->clock.sample(asked, welcome, now);
    if (welcome.epoch != Epoch{}) {
      ++welcomes_;
      nearest_ = std::min(nearest_, (now - asked) / 2);
    }
  });
}

void FastLink::on_signal(const Signal& signal, Time now) {
  due_ = (feeds_ & kPoolFeed) != 0 && !is_chosen(now) ? now : due_;
  signalled_ = now;
  if ((feeds_ & kSignalFeed) != 0 && leaves_.size() == kWays && signal.totals != Counts{}) {
    starved_at_ = now + timers::kStarved;
  }
}

Time FastLink::poll(Time now) {
  if (now >= starved_at_) {
    starved_at_ = kNever;
    due_ = now > std::exchange(direct_until_, now + timers::kFastSilence) ? now : due_;
  }
  if (now < due_) {
    return std::min(due_, starved_at_);
  }
  const auto greet = [&](const std::vector<Source>& sources, std::uint8_t feeds) {
    for (const Source& source : sources) {
      context_->send(source.node, FastHello{run_, now.time_since_epoch().count(), feeds});
    }
  };
  const bool has_leaves = leaves_.size() == kWays && now > direct_until_ &&
                          std::ranges::any_of(leaves_, [now](const Source& leaf) { return leaf.answers(now); });
  // Rates are light without their repeats, so they always come straight from the switches too.
  const std::uint8_t direct = has_leaves ? feeds_ & (kRateFeed | kPoolFeed) : feeds_;
  greet(switches_, direct | (is_chosen(now) ? kIsMetering : kNoFeed));
  greet(leaves_, feeds_ & ~kPoolFeed);
  due_ = now + (is_chosen(now) ? timers::kMeterBeat : timers::kFastBeat);
  return std::min(due_, starved_at_);
}

Ways FastLink::ways(Time now, std::size_t turn) const {
  Ways ways;
  for (const bool answering : {true, false}) {
    for (std::size_t step = 0; step < switches_.size() && ways.count < kWays; ++step) {
      const Source& source = switches_[(index_of(context_->self) + turn + step) % switches_.size()];
      if (source.answers(now) == answering) {
        ways.switches.at(ways.count) = source.node;
        ways.clocks.at(ways.count++) = source.clock;
      }
    }
  }
  return ways;
}

std::optional<Time> FastLink::place(const Anchors& anchors, Time now) const {
  std::optional<Time> placed;
  Duration least = Duration::max();
  for (const Anchor& anchor : anchors) {
    for (const Source& source : switches_) {
      const ClockEstimate& clock = source.clock.epoch() == anchor.epoch ? source.clock : source.earlier_clock;
      const Duration error = clock.error(now) + std::chrono::microseconds(anchor.error_us);
      if (anchor.epoch != Epoch{} && clock.epoch() == anchor.epoch && error < least) {
        least = error;
        placed = std::min(clock.local(anchor), now);
      }
    }
  }
  return placed;
}

bool FastLink::hears_a_switch(Time now) const {
  return std::ranges::any_of(switches_, [now](const Source& source) { return source.answers(now); });
}

}  // namespace tallycast
