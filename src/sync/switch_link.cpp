#include "sync/switch_link.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "sync/peers.hpp"

namespace tallycast {
namespace {

using namespace std::chrono_literals;

constexpr Duration kHelloInterval = 100ms;
/// How many gaps or late frames it takes to forget the other kind.
constexpr int kLateMemory = 16;
constexpr Duration kHelloRetry = 20ms;
constexpr Duration kLongestTimeout = 500ms;
constexpr Duration kUnanswered = 300ms;
/// A leaf owns up to a lost switch before the subscribers that have left it think of coming back.
constexpr Duration kUnheard = kHelloInterval + (3 * kHelloRetry);
/// A switch in use sends more often than this. One in doubt is asked this often.
constexpr Duration kQuiet = 4ms;
/// A restarted switch is left alone until every node has had time to subscribe again.
constexpr Duration kSettling = 300ms;
/// A leaf of the second tier leaves one whose frames are this much later than another's.
constexpr Duration kLate = 8ms;
constexpr Duration kCrowdSuffers = 1s;
constexpr Duration kMostBackoff = 60ms;
constexpr Duration kUplinkSampled = 500ms;
/// Two clocks may run apart by one part in this many.
constexpr std::int64_t kDriftDivisor = 1000;

static_assert(kMaxSwitches <= 16, "PartialWelcome has one bit for each");

constexpr std::uint16_t bit_of(std::size_t index) { return static_cast<std::uint16_t>(1U << index); }

/// The leaves that a node may take its frames from. None if it takes them from the switches.
std::vector<std::size_t> usable_leaves(const Cluster& cluster, NodeId node) {
  const bool is_leaf = role_of(node) == Role::kLeaf;
  std::vector<std::size_t> usable;
  for (std::size_t index = 0; index < cluster.leaves.size(); ++index) {
    if (!is_leaf || (cluster.leaves[index_of(node)].leaf && !cluster.leaves[index].leaf)) {
      usable.push_back(index);
    }
  }
  return usable;
}

/// Whether a node is one of several replicas whose leaf is the only one on their host.
bool is_in_crowd(const Cluster& cluster, NodeId node) {
  constexpr std::size_t kCrowd = 4;
  const auto on_host = [&](Role role) {
    std::size_t count = 0;
    for (std::size_t index = 0; index < cluster.nodes(role).size(); ++index) {
      count += share_host(cluster, node, node_id(role, index)) ? 1 : 0;
    }
    return count;
  };
  return role_of(node) == Role::kReplica && cluster.leaves.size() > 1 && on_host(Role::kLeaf) == 1 &&
         share_host(cluster, node, node_id(Role::kLeaf, home_leaf(cluster, node))) && on_host(Role::kReplica) >= kCrowd;
}

}  // namespace

Duration batch_interval(const Cluster& cluster) {
  if (cluster.tuning.switch_batch > Duration{}) {
    return cluster.tuning.switch_batch;
  }
  // A replica's cost for a small batch is mostly in waking with cold caches.
  // One that does not take every topic costs less.
  const auto full = std::ranges::count(cluster.replicas, true, &NodeSpec::serves_peers);
  return std::clamp<Duration>((std::ssize(cluster.replicas) * 5us) + (full * 7us), 500us, 2500us);
}

SwitchLink::SwitchLink(Context& context, Interest interest, Buffer groups)
    : context_(&context),
      interest_(interest),
      groups_(std::move(groups)),
      run_(context.random()),
      batch_(batch_interval(context.cluster)),
      switches_(context.cluster.switches.size()),
      home_(context.cluster.tuning.spread_over_switches ? index_of(context.self) % switches_.size() : 0),
      current_(home_),
      leaves_(usable_leaves(context.cluster, context.self)),
      patience_(is_in_crowd(context.cluster, context.self)) {
  if (uses_leaf()) {
    leaf_ = home_leaf_ = home_leaf(context.cluster, context.self);
  }
}

std::optional<RangeRequest> SwitchLink::observe(NodeId from, const Frame& frame, Time now) {
  if (frame.kind() == Kind::kWelcome) {
    context_->with<Welcome>(frame, [&](const Welcome& welcome) { on_welcome(from, welcome, now); });
    return std::nullopt;
  }
  if (frame.kind() == Kind::kPartialWelcome && role_of(from) == Role::kLeaf) {
    context_->with<PartialWelcome>(frame, [&](const PartialWelcome& welcome) {
      if (welcome.sent_ns != PartialWelcome::kUnasked) {
        on_leaf_welcome(index_of(from), welcome, now);
      } else if (welcome.run == run_ && index_of(from) == leaf_) {
        learn_lacks(welcome.unheard, now);
      }
    });
    return std::nullopt;
  }
  if (role_of(from) == Role::kLeaf) {
    hear_leaf(now);
  } else if (role_of(from) != Role::kSwitch) {
    return std::nullopt;
  }
  if (frame.kind() == Kind::kEcho && echoed_ <= leaf_heard_) {
    echoed_ = now;
  }
  const Stamp stamp = frame.stamp();
  const auto source = std::ranges::find(switches_, stamp.epoch, [](const Switch& known) { return known.latest.epoch; });
  if (source == switches_.end()) {
    for (Switch& known : switches_) {
      known.hello_due = std::min(known.hello_due, known.hello_sent + timeout());
    }
    return std::nullopt;
  }
  // A stamp is not signed, and a witness repeats its time in receipts.
  if (stamp.time_us > source->latest.time_us && source->may_show(stamp.time_us, now)) {
    source->latest.time_us = stamp.time_us;
  }
  if (frame.kind() != Kind::kUpdate || raw(frame.topic()) >= context_->layout.topics()) {
    return std::nullopt;
  }
  return follow_sequence(*source, frame);
}

std::optional<RangeRequest> SwitchLink::follow_sequence(Switch& source, const Frame& frame) {
  const Stamp stamp = frame.stamp();
  source.sequences.resize(context_->layout.topics());
  Sequence& last = source.sequences[raw(frame.topic())];
  const Sequence before = std::exchange(last, std::max(last, stamp.sequence));
  if (before == Sequence{} || raw(stamp.sequence) == raw(before) + 1 || stamp.sequence == before) {
    return std::nullopt;
  }
  // On a path that reorders more than it loses, a request for each gap would only fetch what is on its way.
  const bool is_late = stamp.sequence < before;
  late_lead_ = std::clamp(late_lead_ + (is_late ? 1 : -1), -kLateMemory, kLateMemory);
  context_->metrics.sequence_gaps += is_late ? 0 : 1;
  if (is_late || late_lead_ > 0) {
    return std::nullopt;
  }
  const std::uint64_t missed = std::min<std::uint64_t>(raw(stamp.sequence) - raw(before) - 1, UINT16_MAX);
  return RangeRequest{stamp.epoch, Sequence{raw(stamp.sequence) - missed}, static_cast<std::uint16_t>(missed)};
}

void SwitchLink::hear_leaf(Time now) {
  leaf_heard_ = now;
  leaf_attempts_ = 0;
}

void SwitchLink::hear_unread(NodeId from, const Stamp& stamp, Time now) {
  if (role_of(from) == Role::kLeaf) {
    hear_leaf(now);
  } else {
    switches_[index_of(from)].doubted = now + kQuiet;
  }
  for (Switch& known : switches_) {
    if (known.latest.epoch == stamp.epoch && known.may_show(stamp.time_us, now)) {
      known.passed_on_us = std::max(known.passed_on_us, stamp.time_us);
    }
  }
}

Stamp SwitchLink::newest(Time now) const {
  Stamp newest;
  for (const Switch& known : switches_) {
    const Stamp stamp{.epoch = known.latest.epoch, .time_us = known.passed_on_us};
    if (stamp.time_us > 0 && (newest.time_us == 0 || since(stamp, now) < since(newest, now))) {
      newest = stamp;
    }
  }
  return newest;
}

Duration SwitchLink::lead_of(const Stamp& theirs, Time now) const {
  const bool known = std::ranges::any_of(switches_, [&](const Switch& of) { return of.latest.epoch == theirs.epoch; });
  const Stamp own = newest(now);
  return known && theirs.time_us > 0 && own.time_us > 0 ? since(own, now) - since(theirs, now) : Duration{};
}

/// No clock is slewed by more than an eighth.
bool SwitchLink::Switch::may_show(std::uint64_t time_us, Time now) const {
  return time_us <= welcomed_us || std::chrono::microseconds(time_us - welcomed_us) <= (now - answered) * 9 / 8;
}

void SwitchLink::doubt_switches(Time now) {
  if (now - doubted_at_ >= kHelloInterval) {
    doubted_at_ = now;
    for (Switch& known : switches_) {
      known.doubted = std::min(known.doubted, now);
    }
  }
}

void SwitchLink::learn_lacks(std::uint16_t unheard, Time now) {
  if (std::exchange(leaf_lacks_, unheard) != unheard) {
    leaf_lacks_since_ = now;
    // Only a switch's own answer tells a lost link from a dead switch.
    for (std::size_t index = 0; index < switches_.size(); ++index) {
      switches_[index].hello_due = (unheard & bit_of(index)) != 0 ? now : switches_[index].hello_due;
    }
  }
}

void SwitchLink::on_leaf_welcome(std::size_t leaf, const PartialWelcome& welcome, Time now) {
  const Time sent{Duration(welcome.sent_ns)};
  if (welcome.run != run_ || sent > now) {
    return;
  }
  // Only a slow answer shows a stall. A gap in the frames may be a switch's, this node's own, or a dead leaf's.
  if (leaf == home_leaf_) {
    const Duration awaited = looked_at_ - sent;
    const bool was_silent = sent == leaf_asked_ && awaited >= timeout();
    patience_.on_silence(awaited + (was_silent ? LeafPatience::kLeast : Duration{}), now);
  }
  if (sent < leaf_moved_at_) {
    return;
  }
  if (leaf == leaf_) {
    leaf_answered_ = now;
    leaf_hello_due_ = now + kHelloInterval;
    learn_lacks(welcome.unheard, now);
    return;
  }
  const bool is_no_worse = (welcome.unheard & ~leaf_lacks_) == 0;
  const Duration lead = lead_of({.epoch = welcome.epoch, .time_us = welcome.time_us}, now);
  // The present leaf gets time to bring something.
  const bool is_ahead = lead > kLate && sent > leaf_moved_at_ + timeout();
  const bool is_better = is_ahead || (welcome.unheard != leaf_lacks_ && leaf_falls_short(now));
  const bool may_go_home = (patience_.in_crowd() || sent > leaf_moved_at_ + kSettling) && lead > -kLate / 2;
  if (is_no_worse && (is_better || (leaf == home_leaf_ && may_go_home))) {
    context_->metrics.leaf_moves += is_ahead ? 1 : 0;
    move_leaf(leaf, now);
  }
}

void SwitchLink::on_welcome(NodeId from, const Welcome& welcome, Time now) {
  if (role_of(from) == Role::kLeaf) {
    on_leaf_welcome(index_of(from), {welcome.run, welcome.sent_ns, 0, welcome.epoch, welcome.time_us}, now);
    return;
  }
  const Time sent{Duration(welcome.sent_ns)};
  Switch& source = switches_.at(index_of(from));
  if (welcome.run != run_ || sent > now || sent <= source.answered) {
    return;
  }
  if (welcome.epoch != source.latest.epoch) {
    source = {.latest = {.epoch = welcome.epoch},
              .round_trips = source.round_trips,
              .first_answered = std::min(source.first_answered, now),
              .answering_since = now,
              .hello_sent = source.hello_sent};
  }
  const Time answered_before = std::exchange(source.answered, sent);
  source.answer_came = now;
  source.hello_due = now + kHelloInterval;
  source.doubted = now >= source.doubted ? kNever : source.doubted;
  source.latest.time_us = std::max(source.latest.time_us, welcome.time_us);
  source.welcomed_us = welcome.time_us;
  // One of the clocks has been slewed or stopped, so the earlier samples would understate every age from now on.
  if (earliest(welcome.epoch, welcome.time_us).value_or(kLongAgo) > now) {
    source.best = source.previous_best = {};
  }
  if (sent > source.best.earliest(welcome.time_us).value_or(kLongAgo)) {
    source.previous_best = std::exchange(source.best, {sent, welcome.time_us, now});
  }
  source.round_trips.observe(now - sent, now);
  sample_round_trip(sent, now);
  const bool home_is_back = index_of(from) == home_ && sent > moved_at_ && now - source.answering_since > kSettling;
  // Hellos may leave together every time, so that the current switch's answer always seems to be on its way.
  const Switch& current = switches_[current_];
  const bool had_time = current.hello_sent + timeout() < now || answered_before > current.answered + kUnanswered;
  if ((home_is_back || (!answers(current_, now) && had_time)) && (leaf_lacks_ & bit_of(index_of(from))) == 0) {
    current_ = index_of(from);
  }
  if (sent >= leaf_lacks_since_ && (leaf_lacks_ & bit_of(index_of(from))) != 0) {
    leaf_hello_due_ = std::min(leaf_hello_due_, now);
  }
}

std::optional<Time> SwitchLink::Sample::earliest(std::uint64_t later_us) const {
  if (later_us < time_us) {
    return std::nullopt;
  }
  const Duration elapsed = std::chrono::microseconds(later_us - time_us);
  // The switch's clock is rounded down to a microsecond.
  return sent + elapsed - (elapsed / kDriftDivisor) - 1us;
}

std::optional<Time> SwitchLink::earliest(Epoch epoch, std::uint64_t time_us) const {
  for (const Switch& known : switches_) {
    if (known.latest.epoch == epoch) {
      return std::max(known.best.earliest(time_us), known.previous_best.earliest(time_us));
    }
  }
  return std::nullopt;
}

Duration SwitchLink::since(const Stamp& stamp, Time now) const {
  for (const Switch& known : switches_) {
    if (known.latest.epoch == stamp.epoch && known.best.came != kNever) {
      const Duration elapsed = std::chrono::microseconds(static_cast<std::int64_t>(stamp.time_us - known.best.time_us));
      return std::max(now - (known.best.came + elapsed + (std::chrono::abs(elapsed) / kDriftDivisor)), Duration{});
    }
  }
  return {};
}

void SwitchLink::sample_round_trip(Time sent, Time now) {
  Duration sample = now - sent;
  if (!round_trip_) {
    round_trip_ = std::min<Duration>(sample, 50ms);
    return;
  }
  // One pause of either side says little about the next round trip, however many answers it held up.
  if (sample > timeout()) {
    if (sent < slow_at_) {
      return;
    }
    slow_at_ = now;
    sample = std::min(sample, 2 * timeout());
  }
  deviation_ += (std::chrono::abs(sample - *round_trip_) - deviation_) / 8;
  *round_trip_ += (sample - *round_trip_) / 8;
  // An idle node has few samples, and must not take seconds to forget a slow spell.
  if (sample < *round_trip_ / 2) {
    *round_trip_ /= 2;
  }
  if (sample < deviation_) {
    deviation_ -= deviation_ / 4;
  }
}

Duration SwitchLink::backoff(unsigned times) const { return std::clamp(kMostBackoff, timeout(), timeout() * times); }

Duration SwitchLink::timeout() const {
  if (context_->backlogged) {
    return kLongestTimeout;
  }
  return std::min<Duration>(round_trip_.value_or(10ms) + std::max<Duration>(4 * deviation_, batch_ + 2ms),
                            kLongestTimeout);
}

Duration SwitchLink::uplink() const {
  const auto is_trusted = [](const Switch& known) { return known.answered - kUplinkSampled > known.first_answered; };
  if (is_trusted(switches_[current_])) {
    return switches_[current_].round_trips.least() / 2;
  }
  // Subscribers go on using the last delay that was stated, so once one has been, it must be kept up to date.
  Duration least = Duration::max();
  for (const Switch& known : switches_) {
    least = std::min(least, known.round_trips.least());
  }
  return std::ranges::any_of(switches_, is_trusted) ? least / 2 : Duration{};
}

bool SwitchLink::lost(std::size_t index, Time now) const {
  const Switch& known = switches_[index];
  return known.hello_sent >= known.doubted && now >= known.doubted + kQuiet + timeout();
}

bool SwitchLink::answers(std::size_t index, Time now) const {
  return now - switches_[index].answered < kUnanswered + timeout() && !lost(index, now);
}

bool SwitchLink::usable(std::size_t index, Time now) const {
  return answers(index, now) && (leaf_lacks_ & bit_of(index)) == 0;
}

std::uint16_t SwitchLink::unheard(Time now) const {
  std::uint16_t silent = leaf_lacks_;
  for (std::size_t index = 0; index < switches_.size(); ++index) {
    const Time answered = uses_leaf() ? std::max(leaf_answered_, leaf_heard_) : switches_[index].answer_came;
    const bool is_lost = (!uses_leaf() && lost(index, now)) || now - answered > kUnheard + (2 * timeout());
    silent |= is_lost ? bit_of(index) : 0;
  }
  return silent;
}

NodeId SwitchLink::after(NodeId last, Time now) const {
  for (std::size_t step = 1; step < switches_.size(); ++step) {
    if (const std::size_t index = (index_of(last) + step) % switches_.size(); usable(index, now)) {
      return node_id(Role::kSwitch, index);
    }
  }
  return current();
}

void SwitchLink::move(Time now) {
  const std::size_t next = index_of(after(current(), now));
  context_->metrics.switch_moves += next != current_ ? 1 : 0;
  current_ = next;
  moved_at_ = now;
}

void SwitchLink::hello(NodeId to, Interest interest, Time now) {
  context_->send(to, Hello{run_, now.time_since_epoch().count(), interest,
                           interest == Interest::kSomeTopics ? groups_ : Buffer{}});
}

Time SwitchLink::poll(Time now) {
  Time next = uses_leaf() ? poll_leaf(now) : kNever;
  for (std::size_t index = 0; index < switches_.size(); ++index) {
    next = std::min(next, poll_switch(index, now));
  }
  if (lost(current_, now) || (leaf_lacks_ & bit_of(current_)) != 0) {
    move(now);
  }
  return std::min(next, role_of(context_->self) != Role::kWitness ? poll_detour(now) : kNever);
}

Time SwitchLink::poll_switch(std::size_t index, Time now) {
  Switch& known = switches_[index];
  // This node may have been paused, so the switch's time starts only when it is asked.
  if (known.hello_sent < known.doubted && known.doubted <= now) {
    known.doubted = known.hello_due = now;
  }
  const bool in_doubt = known.doubted <= now && !lost(index, now);
  if (now >= known.hello_due) {
    hello(node_id(Role::kSwitch, index), uses_leaf() ? Interest::kNothing : interest_, now);
    known.hello_sent = now;
    known.hello_due = now + (in_doubt ? kQuiet : std::clamp(timeout(), kHelloRetry, kHelloInterval));
  }
  if (in_doubt) {
    return std::min(known.hello_due, known.doubted + kQuiet + timeout());
  }
  return std::min(known.hello_due, known.doubted > now ? known.doubted : kNever);
}

/// Each witness sends its receipts through one switch, which may be one that this replica or leaf cannot hear.
Time SwitchLink::poll_detour(Time now) {
  bool needed = current_ != home_;
  for (std::size_t index = 0; index < switches_.size(); ++index) {
    needed = needed || !answers(index, now);
  }
  const std::optional<std::size_t> through = needed && answers(current_, now) ? std::optional(current_) : std::nullopt;
  if (std::exchange(detour_, through) != through || now >= detour_due_) {
    for (std::size_t witness = 0; witness < kWitnesses && through; ++witness) {
      context_->send(node_id(Role::kWitness, witness), Detour{static_cast<std::uint16_t>(current_)});
    }
    detour_due_ = now + kHelloInterval;
  }
  return detour_due_;
}

Time SwitchLink::poll_leaf(Time now) {
  if (leaf_moved_at_ == kLongAgo) {
    leaf_moved_at_ = now;
  }
  looked_at_ = context_->backlogged ? looked_at_ : now;
  // A leaf that brings nothing is asked. If it answers, the delay is further up, and another leaf would share it.
  const auto silent_at = [&] {
    Time expected = std::max({leaf_heard_, leaf_answered_, leaf_moved_at_});
    // A node that only publishes can count on nothing but the acknowledgment of its own updates.
    if (interest_ == Interest::kSavedOnly) {
      expected =
          echoed_ > leaf_heard_ ? std::max(expected, echoed_) + LeafPatience::kLeast : expected + (2 * kHelloInterval);
    }
    return expected + LeafPatience::kLeast;
  };
  // This node may have been paused with the leaf, so the wait for an answer starts only when it has asked.
  const auto due = [&] {
    const Duration wait = patience_.at(now) - LeafPatience::kLeast + (timeout() * (1 + std::min(leaf_attempts_, 4U)));
    return leaf_asked_ < silent_at() ? silent_at() : leaf_asked_ + wait;
  };
  if (now >= due() && leaf_asked_ < silent_at()) {
    leaf_asked_ = leaf_hello_due_ = now;
  } else if (now >= due()) {
    ++leaf_attempts_;
    ++context_->metrics.leaf_moves;
    move_leaf(other_leaf(leaf_attempts_ == 1), now);
  }
  if (now >= leaf_hello_due_) {
    hello(node_id(Role::kLeaf, leaf_), interest_, now);
    if (leaf_ != home_leaf_) {
      hello(node_id(Role::kLeaf, home_leaf_), Interest::kNothing, now);
    }
    if (leaves_.size() > 1 && leaf_falls_short(now)) {
      hello(node_id(Role::kLeaf, other_leaf(false)), Interest::kNothing, now);
    }
    leaf_hello_due_ = now + kHelloRetry;
  }
  return std::min({leaf_hello_due_, due(), compare_leaves(now)});
}

/// One link can slow to a crawl without losing anything. Only a leaf has a newest frame, and so looks for a way round.
Time SwitchLink::compare_leaves(Time now) {
  const Stamp own = newest(now);
  if (own.time_us == 0 || leaves_.size() < 2) {
    return kNever;
  }
  const Duration late = since(own, now) - batch_;
  if (late < kLate) {
    return now + (kLate - late);
  }
  if (now >= comparison_due_) {
    hello(node_id(Role::kLeaf, other_leaf(false)), Interest::kNothing, now);
    comparison_due_ = now + (late < kHelloInterval ? kQuiet / 2 : kHelloRetry);
  }
  return comparison_due_;
}

bool SwitchLink::leaf_falls_short(Time now) const {
  // On a full link a leaf misses answers by chance, and a crowd that left it would make that far worse.
  if (patience_.in_crowd() && now - leaf_lacks_since_ < kCrowdSuffers) {
    return false;
  }
  for (std::size_t index = 0; index < switches_.size(); ++index) {
    const Switch& known = switches_[index];
    // The leaves find a restarted switch one after another.
    if ((leaf_lacks_ & bit_of(index)) != 0 && known.answered >= leaf_lacks_since_ && answers(index, now) &&
        now - known.answering_since > (2 * kHelloRetry) + timeout()) {
      return true;
    }
  }
  return false;
}

/// A random choice spreads a dead leaf's subscribers over the others.
std::size_t SwitchLink::other_leaf(bool prefer_this_host) const {
  std::vector<std::size_t> others = leaves_;
  std::erase(others, leaf_);
  const auto is_remote = [this](std::size_t leaf) {
    return !share_host(context_->cluster, context_->self, node_id(Role::kLeaf, leaf));
  };
  if (prefer_this_host && !std::ranges::all_of(others, is_remote)) {
    std::erase_if(others, is_remote);
  }
  return others.empty() ? leaf_ : others[context_->random() % others.size()];
}

void SwitchLink::move_leaf(std::size_t leaf, Time now) {
  if (leaf != leaf_) {
    hello(node_id(Role::kLeaf, leaf_), Interest::kNothing, now);
    leaf_lacks_ = 0;
  }
  leaf_ = leaf;
  leaf_moved_at_ = leaf_hello_due_ = now;
}

void SwitchLink::add_problems(std::vector<std::string>& problems, Time now) const {
  for (std::size_t index = 0; index < switches_.size(); ++index) {
    if (!answers(index, now)) {
      problems.push_back(fmt::format("Switch {} does not answer. Check that it runs and that UDP reaches {}.", index,
                                     context_->cluster.switches[index].address));
    }
  }
}

}  // namespace tallycast
