#include "protocol/fast/lane/link.hpp"

#include <algorithm>
#include <string_view>
#include <utility>

#include "protocol/fabric/link/leaf_choice.hpp"

namespace tallycast {
namespace {

/// A node that has only just learned the time steps as it finds the quickest round trip, and steps towards the others.
constexpr Duration kSettling = std::chrono::seconds(1);
constexpr Duration kHarmlessStep = std::chrono::microseconds(400);
/// A node with no keeper strays by about one part in this many.
constexpr int kCoastingDivisor = 20'000;
constexpr Duration kSurelyDead = std::chrono::seconds(1);
/// Behind such a queue, it no longer matters whether a tick begins on time.
constexpr Duration kLongQueue = std::chrono::milliseconds(10);
/// Two queues that are shorter than this cannot hide enough of a flood's age to make its flag a second late.
constexpr Duration kHidingQueue = std::chrono::milliseconds(100);
/// The promises assume that a queue empties within this time. So a path that has stayed as long is no queue.
constexpr Duration kQueueLasts = std::chrono::seconds(20);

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

/// A switch that takes over calls exact whatever it was told. So while the time has no keeper, a node tells it only
/// over a hop that errs by less than the nodes may have drifted apart anyway.
bool may_tell(const Reckoning& time, const ClockLine& hop) {
  return time.term == 0 || time.unkept_for() < timers::kLeastKeeperLapse ||
         hop.error <= kHarmlessStep + (time.unkept_for() / kCoastingDivisor);
}

/// The node has stepped to a time that is sure. Its other switches may still be handing out the wrong one.
bool puts_right(const ClockLine& held, const ClockLine& taken) {
  return is_sure(taken) && std::chrono::abs(taken.offset - held.offset) > kHarmlessStep;
}

}  // namespace

void Ways::send(Network& network, std::span<const Buffer> frames) const {
  for (const NodeId through : std::span(switches).first(count)) {
    for (const Buffer& frame : frames) {
      network.send(through, frame);
    }
  }
}

FastLink::FastLink(Context& context, Time now)
    : context_(&context), run_(context.random()), started_(now), lossy_until_(now + timers::kLossAssumed) {
  const std::size_t switches = context.cluster.switches.size();
  for (std::size_t step = 0; step < switches; ++step) {
    switches_.push_back({node_id(Role::kSwitch, (index_of(context.self) + step) % switches), now});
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
    // An answer that is this old may be a recording of the switch's earlier run.
    if (source == sources.end() || welcome.run != run_ || welcome.asked > now ||
        welcome.asked < now - (timers::kFastLapse / 2) || !welcome.time.is_sane()) {
      return;
    }
    const bool was_known = source->answers(now) && source->clock.epoch() == welcome.epoch;
    note_loss(*source, welcome, was_known, now);
    source->heard = now;
    if (welcome.epoch == Epoch{}) {
      note_relayed(welcome.unheard, now);
      return;
    }
    source->missing = welcome.unheard;
    note_keeper(*source, welcome, now);
    const Reckoning held = clock_.reckoning(now);
    const CommonTime before = common(now);
    const bool was_withheld = !may_tell(held, source->clock.line(now));
    // A queue that stands on the way to the other switches must not pass for the distance to a new one.
    for (const Source& other : switches_) {
      if (const Duration queue = other.clock.queue();
          source->clock.epoch() == Epoch{} && queue > kHidingQueue && now - welcome.asked > queue / 2) {
        source->clock = other.clock;
      }
    }
    source->clock.sample(welcome, context_->host_clock(), now);
    note_queue(source->clock.queue(), welcome.asked, now);
    clock_.hear(raw(welcome.epoch), welcome.time.seen_through(source->clock.line(now)), now);
    const Reckoning taken = clock_.reckoning(now);
    note_step(before, held.line.span + taken.line.span, now);
    const bool has_news = !was_known || (was_withheld && may_tell(taken, source->clock.line(now)));
    if (has_news || taken.rank() != held.rank() || has_stepped_ || puts_right(held.line, taken.line)) {
      extra_at_ = std::min(extra_at_, now + timers::kNewsBeat);
    }
    // On a path with jitter, more round trips find a quick one before the error begins to cost flags.
    if (taken.line.error > kMostClockError / 2 && taken.line.error <= kMostClockError) {
      extra_at_ = std::min(extra_at_, now + timers::kDoubtfulBeat);
    }
    if (welcome.greet_again && extra_at_ - timers::kNewsBeat > now) {
      extra_at_ = now + (timers::kNewsBeat * static_cast<std::int64_t>(context_->random() % 16) / 16);
    }
  });
}

/// Answers to the Hellos in between would hide a beat that is lost.
void FastLink::note_loss(Source& source, const FastWelcome& welcome, bool was_known, Time now) {
  if (was_known && !std::ranges::binary_search(beats_, welcome.asked)) {
    return;
  }
  // A leaf has no epoch, and so seems to be known at its first answer.
  if (was_known && source.asked != kLongAgo &&
      welcome.asked - std::max(source.asked, paused_until_) > timers::kMissedBeat) {
    lossy_until_ = now + timers::kLossKept;
  }
  source.asked = std::max(source.asked, welcome.asked);
}

void FastLink::note_relayed(std::uint16_t lacked, Time now) {
  for (Source& source : switches_) {
    const bool is_relayed = ((lacked >> index_of(source.node)) & 1U) == 0;
    source.relayed = is_relayed ? now : source.relayed;
    source.matched = is_relayed || !source.answers(now) ? now : source.matched;
  }
}

std::uint16_t FastLink::unheard(Time now) const {
  std::uint16_t bits = 0;
  for (const Source& source : switches_) {
    bits |= source.answers(now) || now - source.relayed <= timers::kFastSilence ? 0U : 1U << index_of(source.node);
  }
  return bits;
}

/// One pause, or one slow switch, is no such queue.
void FastLink::note_queue(Duration queue, Time asked, Time now) {
  queued_since_ = queue > kLongQueue ? std::min(queued_since_, asked) : kNever;
  queued_at_ = asked > queued_since_ ? now : queued_at_;
  is_behind_queue_ = now - queued_at_ < timers::kLossKept;
}

void FastLink::note_keeper(Source& source, const FastWelcome& welcome, Time now) {
  if (welcome.epoch != source.clock.epoch() && source.keeper == clock_.reckoning(now).keeper) {
    ended_keeper_ = source.keeper;
  }
  source.keeper = welcome.time.term > 0 && welcome.time.unkept_for() == Duration{} ? welcome.time.keeper : 0;
}

bool FastLink::is_stranded(const Reckoning& time) const {
  return time.term > 0 && time.keeper == ended_keeper_ && !is_sure(time.line);
}

void FastLink::note_step(const CommonTime& before, Duration span, Time now) {
  const CommonTime after = common(now);
  const Duration step = std::chrono::abs(after.offset - before.offset);
  const Duration foretold = before.error + after.error + kMostClockError;
  if (before.basis == ClockBasis::kNone || before.era != after.era) {
    settled_at_ = now + kSettling;
  } else if (now >= settled_at_ && step > foretold) {
    has_stepped_ = true;
    step_ = step + (now < step_shared_at_ ? step_ : Duration{});
    // The lines before and after may each be off by their span. Whoever has misjudged a path greets often.
    // Meters see who still follows an old keeper, and so need only hear of a step to a new one.
    const Duration stated_for = step <= foretold + span ? 3 * timers::kDoubtfulBeat : timers::kFastSilence;
    step_shared_at_ = std::max(step_shared_at_, now + (before.keeper != after.keeper ? timers::kFastBeat : stated_for));
  }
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
  poll(due_ = now);
  return true;
}

FastHello FastLink::hello_to(const Source& source, std::uint8_t feeds, Time now) const {
  FastHello hello{run_, now, feeds, context_->route_bytes()};
  hello.stepped = has_stepped_;
  hello.feeds |= source.answers(now) ? kNoFeed : kIsDeaf;
  const Reckoning time = clock_.reckoning(now);
  const ClockLine hop = source.clock.line(now);
  if (source.answers(now) && source.clock.epoch() != Epoch{} && may_tell(time, hop)) {
    hello.epoch = source.clock.epoch();
    hello.time = time.seen_through(hop.reversed());
    hello.feeds |= is_stranded(time) && hop.error <= kHarmlessStep ? kNewKeeper : kNoFeed;
  }
  return hello;
}

bool FastLink::is_dead_end(const Source& source) const {
  return source.missing > 0 && !context_->cluster.aggregators.empty();
}

/// A replica that misses answers is most likely overloaded, so it must not turn to every switch for more datagrams.
std::size_t FastLink::switches_in_use(Time now) const {
  std::size_t used = 0;
  for (std::size_t prompt = 0, alive = 0; used < switches_.size() && prompt < kWays; ++used) {
    if (used >= 2 * kWays && prompt > 0 && alive >= kWays) {
      break;
    }
    if (switches_[used].missing > 0) {
      continue;
    }
    prompt += switches_[used].is_prompt(now) ? 1 : 0;
    alive += now - switches_[used].heard <= kSurelyDead ? 1 : 0;
  }
  return used;
}

void FastLink::greet_switches(std::uint8_t feeds, Time now) {
  const bool needs_all = (feeds & kSignalFeed) != 0;
  const std::size_t all = switches_.size();
  const std::size_t used = needs_all ? all : switches_in_use(now);
  const auto is_prompt = [&](std::size_t index) {
    return switches_[index % all].is_prompt(now) && !is_dead_end(switches_[index % all]);
  };
  // When a switch returns the leaves get time to find it, or it would have to send every signal to every replica.
  const auto lacked_feed = [&](Time since) {
    return static_cast<std::uint8_t>(now - std::max(since, started_) > timers::kFastSilence ? feeds_ & kSignalFeed : 0);
  };
  for (std::size_t index = 0, found = 0; index < used; found += is_prompt(index++) ? 1 : 0) {
    // Past the first few, it only looks for one that answers.
    const bool subscribes = needs_all || index + found < 2 * kWays || is_prompt(index);
    const bool hears_neighbours = role_of(context_->self) == Role::kReplica
                                      ? is_prompt(0) && is_prompt(1)
                                      : is_prompt(index + all - 1) && is_prompt(index) && is_prompt(index + 1);
    if (subscribes || now >= due_) {
      FastHello hello = hello_to(switches_[index], subscribes ? feeds : std::uint8_t{kNoFeed}, now);
      hello.feeds |= (hears_neighbours ? kHearsNeighbours : kNoFeed) | lacked_feed(switches_[index].matched);
      context_->send(switches_[index].node, hello);
    }
  }
  for (std::size_t index = used; index < all && now >= due_; ++index) {
    Source& spare = switches_[index];
    // A beat that it has left out is no loss.
    spare.asked = now;
    if (lacked_feed(spare.relayed) != 0) {
      context_->send(spare.node, hello_to(spare, lacked_feed(spare.matched), now));
    }
  }
}

bool FastLink::may_be_queue(Duration span, Time now) {
  if (span > 2 * shortest_span_) {
    span_grew_at_ = now;
    shortest_span_ = span;
  }
  shortest_span_ = std::min(shortest_span_, span);
  return span > kMostClockError && now - span_grew_at_ < kQueueLasts;
}

Time FastLink::poll(Time now) {
  if (now >= starved_at_) {
    starved_at_ = kNever;
    due_ = now > std::exchange(direct_until_, now + timers::kFastSilence) ? now : due_;
  }
  if (now < std::min(due_, extra_at_)) {
    return std::min({due_, extra_at_, starved_at_});
  }
  paused_until_ = now - due_ > timers::kFastDoze && due_ != kLongAgo ? now : paused_until_;
  const bool has_leaves = leaves_.size() == kWays && now > direct_until_ &&
                          std::ranges::any_of(leaves_, [now](const Source& leaf) { return leaf.answers(now); });
  seeks_time_ = now < started_ + kSettling || !hears_a_switch(now);
  const bool is_lossy = now < lossy_until_ || !hears_a_switch(now);
  const std::uint8_t feeds = is_lossy || is_fabric(context_->self) ? feeds_ : feeds_ & ~kRepeatFeed;
  // Rates are light without their repeats, so they come straight from the switches, and from the leaves only in need.
  const std::uint8_t direct = has_leaves ? feeds & kRateFeed : feeds;
  const std::span pair = std::span(switches_).first(std::min(switches_.size(), kWays));
  is_sound_ = std::ranges::all_of(pair, [now](const Source& own) { return own.is_prompt(now); }) && !is_lossy;
  greet_switches(direct, now);
  if (now >= due_) {
    const std::uint8_t of_leaves = !is_sound_ || is_fabric(context_->self) ? feeds : feeds & kSignalFeed;
    for (const Source& leaf : leaves_) {
      context_->send(leaf.node, hello_to(leaf, of_leaves, now));
    }
    due_ = now + timers::kFastBeat;
    beats_.erase(beats_.begin(), std::ranges::lower_bound(beats_, now - timers::kFastLapse));
    beats_.push_back(now);
  }
  const Reckoning time = clock_.reckoning(now);
  const bool is_doubtful = hears_a_switch(now) && (may_be_queue(time.line.span, now) || is_stranded(time));
  extra_at_ = is_doubtful ? now + timers::kDoubtfulBeat : kNever;
  has_stepped_ = false;
  context_->metrics.clock_error_us = static_cast<std::uint64_t>(common(now).error / std::chrono::microseconds(1));
  context_->metrics.clock_by_hosts = common(now).basis == ClockBasis::kHosts ? 1 : 0;
  return std::min({due_, extra_at_, starved_at_});
}

Ways FastLink::ways(Time now) const {
  Ways ways{.common = common(now)};
  ways.common.error += now < step_shared_at_ ? step_ : Duration{};
  std::uint16_t fewest = UINT16_MAX;
  for (const Source& source : switches_) {
    fewest = source.answers(now) ? std::min(fewest, source.missing) : fewest;
  }
  for (const int wanted : {2, 1, 0}) {
    for (const Source& source : switches_) {
      const int worth = source.missing == fewest ? 2 : 1;
      if ((source.answers(now) ? worth : 0) == wanted && ways.count < kWays) {
        ways.switches.at(ways.count++) = source.node;
      }
    }
  }
  return ways;
}

std::vector<NodeId> FastLink::alternate_switches(std::size_t side, Time now) const {
  std::vector<NodeId> all;
  for (const Source& source : switches_) {
    if (source.answers(now) || !hears_a_switch(now)) {
      all.push_back(source.node);
    }
  }
  std::ranges::sort(all);
  std::vector<NodeId> chosen;
  for (std::size_t index = side % 2; index < all.size(); index += 2) {
    chosen.push_back(all[index]);
  }
  // Of an odd number, the last and the first are a pair too.
  if (side % 2 == 1 && all.size() % 2 == 1) {
    chosen.push_back(all.back());
  }
  return chosen;
}

bool FastLink::hears_a_switch(Time now) const {
  return std::ranges::any_of(switches_, [now](const Source& source) { return source.answers(now); });
}

}  // namespace tallycast
