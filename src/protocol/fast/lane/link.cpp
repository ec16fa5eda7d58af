#include "protocol/fast/lane/link.hpp"

#include <algorithm>
#include <string_view>
#include <utility>

#include "protocol/fabric/link/leaf_choice.hpp"
#include "protocol/fast/signal/view.hpp"

namespace tallycast {
namespace {

constexpr Duration kSurelyDead = std::chrono::seconds(1);
/// Behind such a queue, it no longer matters whether a tick begins on time.
constexpr Duration kLongQueue = std::chrono::milliseconds(10);
/// It outlasts a stall of the host, which can delay several rounds of the Hellos that come between the beats.
constexpr Duration kLastingQueue = timers::kFastBeat - (2 * timers::kFastDoze);
/// Each repeat wakes the node. A path that loses one datagram in a thousand loses a beat every 25 s, and hardly ever
/// all the first copies of a rise. So one loss alone brings the repeats only for this long.
constexpr Duration kLoneLossKept = std::chrono::seconds(2);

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
    leaves.erase(leaves.begin() + std::min<std::ptrdiff_t>(std::ssize(leaves), kWays), leaves.end());
  }
  return leaves;
}

}  // namespace

FastLink::FastLink(Context& context, Time now)
    : context_(&context), run_(context.random()), ways_(context, now), promised_(now), started_(now) {
  for (const NodeId leaf : two_leaves(context.cluster, context.self)) {
    leaves_.push_back({leaf, now});
  }
}

void FastLink::want(std::uint16_t feeds) {
  if ((feeds & ~std::exchange(feeds_, feeds)) != 0) {
    due_ = kLongAgo;
  }
}

void FastLink::on_welcome(const Frame& frame, Time now) {
  const std::span<FastSource> sources = role_of(frame.sender()) == Role::kSwitch ? switches_ : leaves_;
  const auto source = std::ranges::find(sources, frame.sender(), &FastSource::node);
  context_->with<FastWelcome>(frame, [&](const FastWelcome& welcome) {
    // An answer that is this old may be a recording of the switch's earlier run.
    if (source == sources.end() || welcome.run != run_ || welcome.asked > now ||
        welcome.asked < now - (timers::kFastLapse / 2) || !welcome.time.is_sane()) {
      return;
    }
    const bool answered = source->answers(now);
    const bool was_known = answered && source->clock.epoch() == welcome.epoch;
    note_loss(*source, welcome, was_known, now);
    source->heard = now;
    if (welcome.epoch == Epoch{}) {
      note_relayed(welcome.unheard, now);
      return;
    }
    grapevine_.hear(welcome.rumour, now);
    source->missing = welcome.unheard;
    if (welcome.unheard == kNoMeter ||
        (source->clock.epoch() != Epoch{} && source->clock.epoch() != welcome.epoch && answered)) {
      source->lapsed = now;
    }
    is_recalled_ = (std::exchange(source->recalls, welcome.recalls) != welcome.recalls && was_known &&
                    source - sources.begin() < std::ssize(ways_.cores().front().switches)) ||
                   is_recalled_;
    source->owes_rises_from = welcome.asked >= source->owes_rises_from ? kNever : source->owes_rises_from;
    extra_at_ = std::min(extra_at_, time_.on_welcome(*source, welcome, was_known, now));
    note_queue(source->clock.queue(), welcome.asked, now);
    if (welcome.greet_again && extra_at_ - timers::kNewsBeat > now) {
      extra_at_ = now + (timers::kNewsBeat * static_cast<std::int64_t>(context_->random() % 16) / 16);
    }
  });
}

/// Answers to the Hellos in between would hide a beat that is lost.
void FastLink::note_loss(FastSource& source, const FastWelcome& welcome, bool was_known, Time now) {
  if (was_known && !std::ranges::binary_search(beats_, welcome.asked)) {
    return;
  }
  // A leaf has no epoch, and so seems to be known at its first answer.
  if (was_known && source.asked != kLongAgo &&
      welcome.asked - std::max(source.asked, paused_until_) > timers::kMissedBeat) {
    source.lost = now;
    loss_recurs_ = now - std::exchange(lost_at_, now) < timers::kLossKept;
  }
  source.asked = std::max(source.asked, welcome.asked);
}

void FastLink::note_relayed(std::uint16_t lacked, Time now) {
  for (FastSource& source : switches_) {
    const bool is_relayed = ((lacked >> index_of(source.node)) & 1U) == 0;
    source.relayed = is_relayed ? now : source.relayed;
    source.matched = is_relayed || !source.answers(now) ? now : source.matched;
  }
}

std::uint16_t FastLink::unheard(Time now) const {
  std::uint16_t bits = 0;
  for (const FastSource& source : switches_) {
    bits |= source.answers(now) || now - source.relayed <= timers::kFastSilence ? 0U : 1U << index_of(source.node);
  }
  return bits;
}

/// One pause, or one slow switch, is no such queue.
void FastLink::note_queue(Duration queue, Time asked, Time now) {
  queued_since_ = queue > kLongQueue ? std::min(queued_since_, asked) : kNever;
  queued_at_ = asked - kLastingQueue >= queued_since_ ? now : queued_at_;
  is_behind_queue_ = now - queued_at_ < timers::kLossKept;
}

void FastLink::on_signal(const Signal& signal, Time now) {
  if ((feeds_ & kSignalFeed) != 0 && leaves_.size() == kWays && signal.totals != Counts{}) {
    starved_at_ = now + timers::kStarved;
  }
}

bool FastLink::greet_early(Time now) {
  if (due_ >= now + timers::kFastDoze) {
    return false;
  }
  note_lateness(now);
  poll(due_ = now);
  return true;
}

FastHello FastLink::hello_to(const FastSource& source, std::uint16_t feeds, Time now) const {
  FastHello hello{run_, now, feeds, context_->route_bytes()};
  hello.rumour = grapevine_.rumour();
  const bool is_meter = role_of(context_->self) == Role::kAggregator;
  // A meter that is behind has the answers in its socket, and to lose its replicas would only burden the next.
  const Duration silence = is_meter && !context_->backlogged ? meter_silence(*context_) : timers::kFastSilence;
  hello.feeds |= now - source.heard <= silence ? kNoFeed : kIsDeaf;
  hello.feeds |= source.owes_rises_from <= now && (feeds & kRateFeed) != 0 ? kPastRises : kNoFeed;
  time_.tell(hello, source, now);
  return hello;
}

/// A replica that misses answers is most likely overloaded, so it must not turn to every switch for more datagrams.
std::size_t FastLink::switches_in_use(std::span<const FastSource> switches, Time now) {
  std::size_t used = 0;
  for (std::size_t prompt = 0, alive = 0; used < switches.size() && prompt < kWays; ++used) {
    if (used >= 2 * kWays && prompt > 0 && alive >= kWays) {
      break;
    }
    if (switches[used].missing > 0) {
      continue;
    }
    prompt += switches[used].is_prompt(now) ? 1 : 0;
    alive += now - switches[used].heard <= kSurelyDead ? 1 : 0;
  }
  return used;
}

void FastLink::greet_switches(const SwitchWays::Contact& contact, std::uint16_t feeds, std::size_t used, Time now) {
  const std::span<FastSource> switches = contact.switches;
  const std::size_t all = switches.size();
  const auto is_prompt = [&](std::size_t index) { return contact.is_useful(switches[index], now); };
  // When a switch returns the leaves get time to find it, or it would have to send every signal to every replica.
  const auto lacked_feed = [&](Time since) {
    const bool is_lacked = !leaves_.empty() && now - std::max(since, started_) > timers::kFastSilence;
    return static_cast<std::uint16_t>(is_lacked ? feeds_ & kSignalFeed : 0);
  };
  for (std::size_t index = 0, found = 0; index < used; found += is_prompt(index++) ? 1 : 0) {
    // Past the first few, it only looks for one that answers.
    const bool subscribes =
        (feeds & kSignalFeed) != 0 || index + found < 2 * kWays || (is_prompt(index) && found < kWays);
    if (subscribes || now >= due_) {
      FastHello hello = hello_to(switches[index], subscribes ? feeds : std::uint16_t{kNoFeed}, now);
      hello.feeds |=
          contact.hearing(switches[index], role_of(context_->self), now) | lacked_feed(switches[index].matched);
      context_->send(switches[index].node, hello);
    }
  }
  for (std::size_t index = used; index < all && now >= due_; ++index) {
    FastSource& spare = switches[index];
    // A beat that it has left out is no loss.
    spare.asked = now;
    if (lacked_feed(spare.relayed) != 0) {
      context_->send(spare.node, hello_to(spare, lacked_feed(spare.matched), now));
    }
  }
}

bool FastLink::is_lossy(Time now) const {
  const Duration kept = loss_recurs_ ? timers::kLossKept : kLoneLossKept;
  const auto has_lost = [&](const FastSource& source) { return now < source.lost + kept; };
  return now < started_ + timers::kLossAssumed || !hears_a_switch(now) || std::ranges::any_of(leaves_, has_lost) ||
         std::ranges::any_of(
             ways_.cores().first(ways_.cores_used()),
             [&](const SwitchWays::Contact& contact) { return std::ranges::any_of(contact.switches, has_lost); });
}

void FastLink::greet_cores(std::uint16_t feeds, Time now) {
  const bool is_meter = role_of(context_->self) == Role::kAggregator;
  const bool needs_all = (feeds & kSignalFeed) != 0;
  // A meter that has the other regions' sums greets their switches only to know which of them work.
  const std::uint16_t of_far = (feeds & kSumsFeed) != 0 ? kNoFeed : feeds & kSignalFeed;
  for (std::size_t nth = 0; nth < ways_.cores().size(); ++nth) {
    const SwitchWays::Contact& contact = ways_.cores()[nth];
    const std::size_t all = contact.switches.size();
    if (nth < ways_.cores_used()) {
      greet_switches(contact, feeds, needs_all ? all : switches_in_use(contact.switches, now), now);
    } else if (nth < cores_greeted_ && !needs_all) {
      greet_switches(contact, kLeave, all, now);
    } else if (now >= due_) {
      greet_switches(contact, of_far, needs_all || is_meter ? all : 0, now);
    }
  }
  cores_greeted_ = ways_.cores_used();
}

void FastLink::note_lateness(Time now) {
  // Its full socket drops answers, but rises have another.
  paused_until_ = context_->backlogged ? now : paused_until_;
  if (const Time promised = std::exchange(promised_, kNever); promised < now - timers::kFastDoze) {
    paused_until_ = now;
    for (const std::span<FastSource> sources : {switches_, std::span(leaves_)}) {
      for (FastSource& source : sources) {
        source.heard = std::max(source.heard, std::min(source.heard + (now - promised), now));
      }
    }
  }
}

Time FastLink::poll(Time now) {
  note_lateness(now);
  if (now >= starved_at_) {
    starved_at_ = kNever;
    due_ = now > std::exchange(direct_until_, now + timers::kFastSilence) ? now : due_;
  }
  // A meter that has restarted may wait for a rumour. Where there is none, it need only outlast the old traffic.
  const Duration recovery = grapevine_.rumour() != Rumour{} ? timers::kRecovered : timers::kTooOld + timers::kFastBeat;
  Time review_due = ways_.review(recovery, now);
  if (now >= std::min({due_, extra_at_, review_due})) {
    greet(now);
    review_due = ways_.review(recovery, now);
  }
  return promised_ = std::min({due_, extra_at_, starved_at_, review_due});
}

void FastLink::greet(Time now) {
  time_.before_greeting(now);
  const bool has_leaves = leaves_.size() == kWays && now > direct_until_ &&
                          std::ranges::any_of(leaves_, [now](const FastSource& leaf) { return leaf.answers(now); });
  seeks_time_ = now < started_ + NodeTime::kSettling || !hears_a_switch(now);
  const bool may_lose = is_lossy(now);
  const std::uint16_t feeds = may_lose || is_fabric(context_->self) ? feeds_ : feeds_ & ~kRepeatFeed;
  // Rates are light without their repeats, so they come straight from the switches, and from the leaves only in need.
  const std::uint16_t direct = has_leaves ? feeds & kRateFeed : feeds;
  const std::span pair = std::span(switches_).first(std::min(ways_.cores().front().switches.size(), kWays));
  is_sound_ = std::ranges::all_of(pair, [now](const FastSource& own) { return own.is_prompt(now); }) && !may_lose;
  greet_cores(direct, now);
  if (now >= due_) {
    const std::uint16_t of_leaves = !is_sound_ || is_fabric(context_->self) ? feeds : feeds & kSignalFeed;
    for (const FastSource& leaf : leaves_) {
      context_->send(leaf.node, hello_to(leaf, of_leaves, now));
    }
    due_ = now + timers::kFastBeat;
    beats_.erase(beats_.begin(), std::ranges::lower_bound(beats_, now - timers::kFastLapse));
    beats_.push_back(now);
  }
  extra_at_ = time_.after_greeting(hears_a_switch(now), now);
  if (role_of(context_->self) == Role::kAggregator && context_->places.regions() > 1) {
    extra_at_ = std::min(extra_at_, now + timers::kMeterBeat);
  }
}

void FastLink::add_status(NodeStatus& status, Time now, const std::function<bool(NodeId)>& has_sums_of) const {
  ways_.add_status(status, now, (feeds_ & kSignalFeed) != 0, has_sums_of);
  if (context_->places.regions() > 1) {
    add_clock_problem(status, context_->host_clock(), time_.is_host_wrong());
  }
}

}  // namespace tallycast
