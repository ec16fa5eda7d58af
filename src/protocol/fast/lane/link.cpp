#include "protocol/fast/lane/link.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <string_view>
#include <utility>

#include "protocol/fabric/link/leaf_choice.hpp"
#include "protocol/fast/signal/view.hpp"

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
  if (recent != nullptr && count > 0) {
    recent->keep(frames, now);
  }
}

FastLink::FastLink(Context& context, Time now)
    : context_(&context),
      run_(context.random()),
      started_(now),
      lossy_until_(now + timers::kLossAssumed),
      clock_(context.places.regions() > 1) {
  const Places& places = context.places;
  switches_.reserve(context.cluster.switches.size());
  for (Core& core : cores_near(context)) {
    const std::size_t count = core.switches.size();
    const std::vector<std::uint16_t> order = places.order_from(core.region, Role::kSwitch, index_of(context.self));
    const Duration path = places.round_trip(places.region_of(context.self), core.region);
    for (const std::uint16_t index : std::span(order).first(count)) {
      switches_.push_back({node_id(Role::kSwitch, index), now + path});
    }
    cores_.push_back({std::move(core), std::span(switches_).last(count)});
  }
  const Core& home = cores_.front().core;
  for (std::size_t turn = 0; role_of(context.self) == Role::kAggregator && turn < home.switches.size(); ++turn) {
    const std::vector<std::uint16_t> order = places.order_from(home.region, Role::kSwitch, turn);
    pairs_.push_back({node_id(Role::kSwitch, order[0]), node_id(Role::kSwitch, order[1 % home.switches.size()])});
  }
  if (role_of(context.self) == Role::kReplica && has_spare_ways(context)) {
    recent_ = std::make_unique<RecentSignals>();
  }
  choose_ways(cores_.front().switches, ways_, now);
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
    rumour_.merge(welcome.rumour);
    if (welcome.epoch == Epoch{}) {
      note_relayed(welcome.unheard, now);
      return;
    }
    rumoured_at_ = now;
    source->missing = welcome.unheard;
    is_recalled_ = (std::exchange(source->recalls, welcome.recalls) != welcome.recalls && was_known &&
                    source - sources.begin() < std::ssize(cores_.front().switches)) ||
                   is_recalled_;
    source->owes_rises_from = welcome.asked >= source->owes_rises_from ? kNever : source->owes_rises_from;
    note_keeper(*source, welcome, now);
    const Reckoning held = clock_.reckoning(now);
    const CommonTime before = common(now);
    const bool was_withheld = !may_tell(held, source->clock.line(now));
    // A queue that stands on the way to the other switches must not pass for the distance to a new one.
    for (const Source& other : switches_) {
      if (const Duration queue = other.clock.queue(); source->clock.epoch() == Epoch{} && queue > kHidingQueue &&
                                                      now - welcome.asked > queue / 2 &&
                                                      context_->places.same_region(source->node, other.node)) {
        source->clock = other.clock;
      }
    }
    source->clock.sample(welcome, context_->host_clock(), now);
    note_queue(source->clock.queue(), welcome.asked, now);
    read_host(now);
    clock_.hear(raw(welcome.epoch), welcome.time.seen_through(source->clock.line(now)), now);
    const Reckoning taken = clock_.reckoning(now);
    note_step(before, held.line.span + taken.line.span, now);
    const bool has_news = !was_known || (was_withheld && may_tell(taken, source->clock.line(now)));
    if (has_news || taken.rank() != held.rank() || has_stepped_ || puts_right(held.line, taken.line)) {
      extra_at_ = std::min(extra_at_, now + timers::kNewsBeat);
    }
    // On a path with jitter, more round trips find a quick one before the error begins to cost flags.
    if (!clock_.follows_host() && taken.line.error > kMostClockError / 2 && taken.line.error <= kMostClockError) {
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
  const Reckoning& time = welcome.time;
  source.keeper = time.term > 0 && time.unkept_for() == Duration{} && !time.is_kept_by_hosts() ? time.keeper : 0;
}

void FastLink::read_host(Time now) {
  if (context_->places.regions() == 1) {
    return;
  }
  const HostClock host = context_->host_clock();
  std::array<std::size_t, 2> verdicts{};
  for (const Source& source : switches_) {
    if (const std::optional<bool> verdict = source.answers(now) ? source.clock.bears_out(host, now) : std::nullopt) {
      ++verdicts.at(*verdict ? 1 : 0);
    }
  }
  // One switch against one host proves nothing, and the silence of the switches does not put a clock right.
  is_host_wrong_ = verdicts[1] == 0 && (is_host_wrong_ || verdicts[0] >= 2);
  is_host_wrong_ ? clock_.disown_host() : clock_.read_host(host, now);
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
  note_lateness(now);
  poll(due_ = now);
  return true;
}

FastHello FastLink::hello_to(const Source& source, std::uint16_t feeds, Time now) const {
  FastHello hello{run_, now, feeds, context_->route_bytes()};
  hello.stepped = has_stepped_;
  hello.rumour = rumour_;
  const bool is_meter = role_of(context_->self) == Role::kAggregator;
  hello.feeds |= now - source.heard <= (is_meter ? meter_silence(*context_) : timers::kFastSilence) ? kNoFeed : kIsDeaf;
  hello.feeds |= source.owes_rises_from <= now && (feeds & kRateFeed) != 0 ? kPastRises : kNoFeed;
  const Reckoning time = clock_.reckoning(now);
  const ClockLine hop = source.clock.line(now);
  if (source.answers(now) && source.clock.epoch() != Epoch{} && may_tell(time, hop)) {
    hello.epoch = source.clock.epoch();
    hello.time = time.seen_through(hop.reversed());
    hello.feeds |= is_stranded(time) && hop.error <= kHarmlessStep ? kNewKeeper : kNoFeed;
  }
  return hello;
}

/// A replica that misses answers is most likely overloaded, so it must not turn to every switch for more datagrams.
std::size_t FastLink::switches_in_use(std::span<const Source> switches, Time now) {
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

std::uint16_t FastLink::fewest_missing(std::span<const Source> switches, Time now) {
  std::uint16_t fewest = kNoMeter;
  for (const Source& source : switches) {
    fewest = source.answers(now) ? std::min(fewest, source.missing) : fewest;
  }
  return fewest;
}

void FastLink::greet_switches(const Contact& contact, std::uint16_t feeds, std::size_t used, Time now) {
  const std::span<Source> switches = contact.switches;
  const std::size_t all = switches.size();
  const std::uint16_t fewest = fewest_missing(switches, now);
  const auto is_prompt = [&](std::size_t index) {
    const Source& source = switches[index % all];
    // One with no meter carries no rates, and one with another meter than the best carries few.
    const bool is_dead_end = source.missing == kNoMeter || (source.missing > fewest && !contact.core.meters.empty());
    return source.is_prompt(now) && !is_dead_end;
  };
  // So many places on from this switch, in order of id.
  const auto beside = [&](std::size_t index, std::size_t places) {
    const auto place = std::ranges::find(contact.core.switches, switches[index].node) - contact.core.switches.begin();
    const NodeId node = contact.core.switches[(static_cast<std::size_t>(place) + places) % all];
    return static_cast<std::size_t>(std::ranges::find(switches, node, &Source::node) - switches.begin());
  };
  // When a switch returns the leaves get time to find it, or it would have to send every signal to every replica.
  const auto lacked_feed = [&](Time since) {
    return static_cast<std::uint16_t>(now - std::max(since, started_) > timers::kFastSilence ? feeds_ & kSignalFeed
                                                                                             : 0);
  };
  const bool is_meter = role_of(context_->self) == Role::kAggregator;
  const bool hears_all = std::ranges::all_of(switches, [now](const Source& one) { return one.answers(now); });
  for (std::size_t index = 0, found = 0; index < used; found += is_prompt(index++) ? 1 : 0) {
    // Past the first few, it only looks for one that answers.
    const bool subscribes =
        (feeds & kSignalFeed) != 0 || index + found < 2 * kWays || (is_prompt(index) && found < kWays);
    const bool hears_neighbours =
        role_of(context_->self) == Role::kReplica
            ? is_prompt(0) && is_prompt(1) && beside(0, 1) == 1 % all
            : is_prompt(beside(index, all - 1)) && is_prompt(index) && is_prompt(beside(index, 1));
    if (subscribes || now >= due_) {
      FastHello hello = hello_to(switches[index], subscribes ? feeds : std::uint16_t{kNoFeed}, now);
      hello.feeds |= (hears_neighbours ? kHearsNeighbours : kNoFeed) | (hears_all ? kHearsAll : kNoFeed);
      hello.feeds |= is_meter ? std::uint16_t{kNoFeed} : lacked_feed(switches[index].matched);
      context_->send(switches[index].node, hello);
    }
  }
  for (std::size_t index = used; index < all && now >= due_; ++index) {
    Source& spare = switches[index];
    // A beat that it has left out is no loss.
    spare.asked = now;
    if (lacked_feed(spare.relayed) != 0) {
      context_->send(spare.node, hello_to(spare, lacked_feed(spare.matched), now));
    }
  }
}

void FastLink::greet_cores(std::uint16_t feeds, Time now) {
  const bool is_meter = role_of(context_->self) == Role::kAggregator;
  const bool needs_all = (feeds & kSignalFeed) != 0;
  // A meter that has the other regions' sums greets their switches only to know which of them work.
  const std::uint16_t of_far = (feeds & kSumsFeed) != 0 ? kNoFeed : feeds & kSignalFeed;
  for (std::size_t nth = 0; nth < cores_.size(); ++nth) {
    const Contact& contact = cores_[nth];
    const std::size_t all = contact.switches.size();
    if (nth < cores_used_) {
      greet_switches(contact, feeds, needs_all ? all : switches_in_use(contact.switches, now), now);
    } else if (now >= due_) {
      greet_switches(contact, of_far, needs_all || is_meter ? all : 0, now);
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

void FastLink::note_lateness(Time now) {
  if (const Time promised = std::exchange(promised_, kNever); promised < now - timers::kFastDoze) {
    paused_until_ = now;
    for (std::vector<Source>* const sources : {&switches_, &leaves_}) {
      for (Source& source : *sources) {
        source.heard = std::max(source.heard, std::min(source.heard + (now - promised), now));
      }
    }
  }
}

Time FastLink::choose_cores(Time now) {
  for (std::size_t nth = 0; nth + 1 < cores_.size(); ++nth) {
    Contact& contact = cores_[nth];
    Time overdue = kLongAgo;
    for (const Source& source : contact.switches) {
      overdue = source.works(now) ? std::max(overdue, source.heard + timers::kOverdue) : overdue;
    }
    contact.failed = overdue == kLongAgo ? now : contact.failed;
    if (now - contact.failed > timers::kRecovered) {
      cores_used_ = nth + 1;
      return overdue;
    }
    if (nth + 1 == cores_used_) {
      // The next is taken to work until its first answers are overdue, since signals cannot wait for those.
      Contact& next = cores_[cores_used_++];
      const Duration path = context_->places.round_trip(context_->self, next.switches.front().node) +
                            switches_.front().clock.round_trip();
      for (Source& source : next.switches) {
        source.heard = std::max(source.heard, now + std::max(path, source.clock.round_trip()) - timers::kFastBeat);
        source.asked = kLongAgo;
        source.missing = 0;
      }
      next.failed = kLongAgo;
      extra_at_ = now;
    }
  }
  return kNever;
}

void FastLink::choose_ways(std::span<const Source> switches, Ways& ways, Time now) {
  const std::uint16_t fewest = fewest_missing(switches, now);
  const std::size_t full = std::min(ways.count + kWays, ways.switches.size());
  for (const int wanted : {3, 2, 1, 0}) {
    for (const Source& source : switches) {
      const int worth = source.missing == fewest ? 2 + (source.is_prompt(now) ? 1 : 0) : 1;
      if ((source.answers(now) ? worth : 0) == wanted && ways.count < full) {
        ways.switches.at(ways.count++) = source.node;
      }
    }
  }
}

void FastLink::review_ways(Time now) {
  const Ways before = std::exchange(ways_, {});
  for (const Contact& contact : std::span(cores_).first(cores_used_)) {
    if (ways_.count == 0 || fewest_missing(contact.switches, now) != kNoMeter) {
      choose_ways(contact.switches, ways_, now);
    }
  }
  const auto is_among = [](const Ways& ways, const Source& source) {
    return std::ranges::count(std::span(ways.switches).first(ways.count), source.node) > 0;
  };
  if (std::ranges::any_of(switches_, [&](const Source& one) { return is_among(before, one) && one.works(now); })) {
    // A way that has yet to answer may prove dead too.
    const auto is_proved = [&](const Source& one) { return one.works(now) && one.owes_rises_from == kNever; };
    stranded_at_ = std::ranges::any_of(switches_, is_proved) ? kNever : stranded_at_;
    return;
  }
  stranded_at_ = std::min(stranded_at_, now);
  for (Source& source : switches_) {
    if (is_among(ways_, source) && !is_among(before, source) && source.works(now)) {
      recent_->send_again(context_->network, source.node,
                          std::max(stranded_at_ - timers::kSentAgain, now - timers::kTooOld));
      source.owes_rises_from = now;
      extra_at_ = now;
    }
  }
}

Time FastLink::poll(Time now) {
  note_lateness(now);
  if (now >= starved_at_) {
    starved_at_ = kNever;
    due_ = now > std::exchange(direct_until_, now + timers::kFastSilence) ? now : due_;
  }
  const Time overdue = role_of(context_->self) == Role::kAggregator ? kNever : choose_cores(now);
  if (recent_) {
    review_ways(now);
  }
  if (now >= std::min(due_, extra_at_)) {
    greet(now);
  }
  return promised_ = std::min({due_, extra_at_, starved_at_, overdue});
}

void FastLink::greet(Time now) {
  const CommonTime before = common(now);
  read_host(now);
  if (clock_.follows_host()) {
    note_step(before, {}, now);
  }
  const bool has_leaves = leaves_.size() == kWays && now > direct_until_ &&
                          std::ranges::any_of(leaves_, [now](const Source& leaf) { return leaf.answers(now); });
  seeks_time_ = now < started_ + kSettling || !hears_a_switch(now);
  const bool is_lossy = now < lossy_until_ || !hears_a_switch(now);
  const std::uint16_t feeds = is_lossy || is_fabric(context_->self) ? feeds_ : feeds_ & ~kRepeatFeed;
  // Rates are light without their repeats, so they come straight from the switches, and from the leaves only in need.
  const std::uint16_t direct = has_leaves ? feeds & kRateFeed : feeds;
  const std::span pair = std::span(switches_).first(std::min(cores_.front().switches.size(), kWays));
  is_sound_ = std::ranges::all_of(pair, [now](const Source& own) { return own.is_prompt(now); }) && !is_lossy;
  greet_cores(direct, now);
  if (now >= due_) {
    const std::uint16_t of_leaves = !is_sound_ || is_fabric(context_->self) ? feeds : feeds & kSignalFeed;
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
  if (role_of(context_->self) == Role::kAggregator && context_->places.regions() > 1) {
    extra_at_ = std::min(extra_at_, now + timers::kMeterBeat);
  }
  has_stepped_ = false;
  context_->metrics.clock_error_us = static_cast<std::uint64_t>(common(now).error / std::chrono::microseconds(1));
  context_->metrics.clock_by_hosts = common(now).basis == ClockBasis::kHosts ? 1 : 0;
}

Ways FastLink::ways(Time now) const {
  Ways ways = ways_;
  ways.common = common(now);
  ways.common.error += now < step_shared_at_ ? step_ : Duration{};
  ways.recent = recent_.get();
  ways.now = now;
  return ways;
}

void FastLink::send_to_all_meters(std::span<const Buffer> frames, Time now) const {
  for (const Contact& contact : cores_) {
    if (contact.core.meters.size() > 1 || contact.core.meters.front() != context_->self) {
      Ways ways;
      choose_ways(contact.switches, ways, now);
      ways.send(context_->network, frames);
    }
  }
}

std::vector<NodeId> FastLink::alternate_switches(std::size_t side, Time now) const {
  std::vector<NodeId> all;
  for (const Source& source : cores_.front().switches) {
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
  // Where sites decide the pairs, those need not be neighbours.
  for (const std::array<NodeId, kWays>& pair : pairs_) {
    const auto answers = [&all](NodeId node) { return std::ranges::binary_search(all, node); };
    if (std::ranges::all_of(pair, answers) && std::ranges::find_first_of(chosen, pair) == chosen.end()) {
      chosen.push_back(std::max(pair[0], pair[1]));
    }
  }
  return chosen;
}

bool FastLink::hears_a_switch(Time now) const {
  return std::ranges::any_of(std::span(cores_).first(cores_used_), [now](const Contact& contact) {
    return std::ranges::any_of(contact.switches, [now](const Source& source) { return source.answers(now); });
  });
}

void FastLink::add_status(NodeStatus& status, Time now, const std::function<bool(NodeId)>& has_sums_of) const {
  if (!hears_a_switch(now)) {
    status.weaken("no_switch",
                  "No switch answers, so floods are not flagged here, and what enters here may not be seen. Check the "
                  "switches and the way to them.");
  }
  if (context_->places.regions() == 1) {
    return;
  }
  const bool greets_all = role_of(context_->self) == Role::kAggregator || (feeds_ & kSignalFeed) != 0;
  for (const Contact& contact : std::span(cores_).first(greets_all ? cores_.size() : cores_used_)) {
    RegionStatus& region = status.regions.emplace_back(RegionStatus{context_->places.name_of(contact.core.region)});
    region.cause = "no_switch";
    for (const Source& source : contact.switches) {
      if (source.clock.epoch() != Epoch{}) {
        region.round_trip = std::min(region.round_trip.value_or(Duration::max()), source.clock.round_trip());
        region.cause = source.answers(now) ? "no_meter" : region.cause;
      }
    }
    if (region.cause == "no_meter" && fewest_missing(contact.switches, now) != kNoMeter) {
      region.heard = contact.core.meters.empty() || std::ranges::any_of(contact.core.meters, has_sums_of);
      region.cause = region.heard ? "" : "no_sums";
    }
  }
  const auto stand_in = std::ranges::find(status.regions, true, &RegionStatus::heard);
  if (cores_used_ > 1 && stand_in != status.regions.begin() && stand_in != status.regions.end()) {
    status.weaken("far_region",
                  fmt::format("No {} of {} answers, so flags come by way of {}, and later. Check those nodes.",
                              status.regions.front().cause == "no_meter" ? "aggregator" : "switch",
                              status.regions.front().name, stand_in->name),
                  Counts{});
  }
  add_clock_problem(status, context_->host_clock(), is_host_wrong_);
}

}  // namespace tallycast
