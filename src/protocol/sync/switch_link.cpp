#include "protocol/sync/switch_link.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace tallycast {
namespace {

using namespace std::chrono_literals;

/// How many gaps or late frames it takes to forget the other kind.
constexpr int kLateMemory = 16;
constexpr Duration kLongestTimeout = 500ms;
constexpr Duration kUnanswered = 300ms;
/// A leaf owns up to a lost switch before the subscribers that have left it think of coming back.
constexpr Duration kUnheard = kHelloInterval + (3 * kHelloRetry);
/// A switch in use sends more often than this. One in doubt is asked this often.
constexpr Duration kQuiet = 4ms;
constexpr Duration kStillComing = 20ms;
constexpr Duration kMostBackoff = 60ms;
constexpr Duration kUplinkSampled = 500ms;
/// Two clocks may run apart by one part in this many.
constexpr std::int64_t kDriftDivisor = 1000;

static_assert(kMaxSwitches <= 16, "PartialWelcome has one bit for each");

constexpr std::uint16_t bit_of(std::size_t index) { return static_cast<std::uint16_t>(1U << index); }

/// Without leaves, each switch in use wakes every subscriber. With them, a second costs little, and halves what one
/// link carries and what its loss disturbs.
std::size_t home_switch(const Cluster& cluster, NodeId node) {
  const bool spread = cluster.tuning.spread_over_switches.value_or(!cluster.leaves.empty());
  return spread ? index_of(node) % cluster.switches.size() : 0;
}

}  // namespace

Duration batch_interval(const Cluster& cluster) {
  if (cluster.tuning.switch_batch > Duration{}) {
    return cluster.tuning.switch_batch;
  }
  // A replica's cost for a small batch is mostly in waking with cold caches. One that does not take every topic costs
  // less, and one that takes sums gets too few frames for a batch to save it anything.
  Duration interval{};
  for (const NodeSpec& replica : cluster.replicas) {
    interval += replica.takes == Takes::kSums ? 0us : (replica.serves_peers ? 12us : 5us);
  }
  return std::clamp<Duration>(interval, 500us, 2500us);
}

SwitchLink::SwitchLink(Context& context, Interest interest, const Buffer& groups)
    : context_(&context),
      base_(subscription_for(context, interest, groups)),
      greeter_{&context, context.random(), base_},
      batch_(batch_interval(context.cluster)),
      switches_(context.cluster.switches.size()),
      home_(home_switch(context.cluster, context.self)),
      current_(home_) {
  if (!usable_leaves(context.cluster, context.self).empty()) {
    leaf_.emplace(context, greeter_);
  }
}

void SwitchLink::subscribe(const Subscription& extra) {
  if (extra != extra_) {
    extra_ = extra;
    greeter_.subscription = base_;
    greeter_.subscription.add(extra);
    greeter_.changed_at = kNever;
  }
}

void SwitchLink::subscribe_own(const OwnTopicSet& topics) {
  Subscription extra;
  extra.add(topics);
  subscribe(extra);
}

std::optional<RangeRequest> SwitchLink::observe(NodeId from, const Frame& frame, Time now) {
  if (frame.kind() == Kind::kWelcome) {
    context_->with<Welcome>(frame, [&](const Welcome& welcome) { on_welcome(from, welcome, now); });
    return std::nullopt;
  }
  if (frame.kind() == Kind::kPartialWelcome && role_of(from) != Role::kSwitch) {
    context_->with<PartialWelcome>(frame, [&](const PartialWelcome& welcome) { on_leaf_welcome(from, welcome, now); });
    return std::nullopt;
  }
  if (role_of(from) == Role::kLeaf) {
    hear_leaf(now);
  } else if (role_of(from) != Role::kSwitch) {
    return std::nullopt;
  }
  if (frame.kind() == Kind::kEcho && leaf_) {
    leaf_->on_echo(now);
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

bool SwitchLink::is_news(const Frame& update) const {
  const Stamp stamp = update.stamp();
  const std::size_t topic = raw(update.topic());
  return stamp.epoch != Epoch{} && std::ranges::none_of(switches_, [&](const Switch& known) {
           return known.latest.epoch == stamp.epoch && topic < known.sequences.size() &&
                  stamp.sequence <= known.sequences[topic];
         });
}

void SwitchLink::hear_unread(NodeId from, const Stamp& stamp, Time now) {
  if (role_of(from) == Role::kLeaf) {
    hear_leaf(now);
  } else {
    switches_[index_of(from)].doubted = now + kQuiet;
  }
  for (Switch& known : switches_) {
    if (known.latest.epoch == stamp.epoch && known.may_show(stamp.time_us, now)) {
      known.passed_on_at = stamp.time_us > known.passed_on_us ? now : known.passed_on_at;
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
  // A switch that is silent may be idle. One whose frames keep coming late is behind a slow link. Its answers are late
  // too, so since() would come to take the delay for usual.
  const auto made = [&](const Stamp& stamp) {
    return earliest(stamp.epoch, stamp.time_us).value_or(now - since(stamp, now));
  };
  for (const Switch& known : switches_) {
    const Duration waited = now - known.passed_on_at;
    const Stamp stamp{.epoch = known.latest.epoch, .time_us = known.passed_on_us + (waited / 1us)};
    if (waited < kStillComing && made(stamp) < made(newest)) {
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

void SwitchLink::doubt_all(Time now) {
  for (Switch& known : switches_) {
    known.doubted = std::min(known.doubted, now);
  }
}

void SwitchLink::doubt_switches(Time now) {
  if (now - doubted_at_ >= kHelloInterval) {
    doubted_at_ = now;
    doubt_all(now);
  }
}

void SwitchLink::on_leaf_welcome(NodeId from, const PartialWelcome& welcome, Time now) {
  if (!leaf_) {
    return;
  }
  const std::uint16_t lacked = leaf_->lacks();
  leaf_->on_welcome(from, welcome, lead_of({.epoch = welcome.epoch, .time_us = welcome.time_us}, now), outlook(now),
                    now);
  // Only a switch's own answer tells a lost link from a dead switch.
  for (std::size_t index = 0; index < switches_.size() && leaf_->lacks() != lacked; ++index) {
    switches_[index].hello_due = leaf_lacks(index) ? now : switches_[index].hello_due;
  }
}

void SwitchLink::on_welcome(NodeId from, const Welcome& welcome, Time now) {
  if (role_of(from) == Role::kLeaf) {
    on_leaf_welcome(from, {welcome.run, welcome.sent_ns, 0, welcome.epoch, welcome.time_us}, now);
    return;
  }
  const Time sent{Duration(welcome.sent_ns)};
  Switch& source = switches_.at(index_of(from));
  if (welcome.run != greeter_.run || sent > now || sent <= source.answered) {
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
  source.hello_due = leaf_ || sent >= greeter_.changed_at ? now + kHelloInterval : source.hello_due;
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
  const bool home_is_back = index_of(from) == home_ && sent > moved_at_ && now - source.answering_since > kResubscribed;
  // Hellos may leave together every time, so that the current switch's answer always seems to be on its way.
  const Switch& current = switches_[current_];
  const bool had_time = current.hello_sent + timeout() < now || answered_before > current.answered + kUnanswered;
  if ((home_is_back || (!answers(current_, now) && had_time)) && !leaf_lacks(index_of(from))) {
    current_ = index_of(from);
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

bool SwitchLink::leaf_lacks(std::size_t index) const { return leaf_ && (leaf_->lacks() & bit_of(index)) != 0; }

bool SwitchLink::usable(std::size_t index, Time now) const { return answers(index, now) && !leaf_lacks(index); }

std::uint16_t SwitchLink::unheard(Time now) const {
  std::uint16_t silent = leaf_ ? leaf_->lacks() : 0;
  for (std::size_t index = 0; index < switches_.size(); ++index) {
    const Time answered = leaf_ ? leaf_->last_word() : switches_[index].answer_came;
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

Time SwitchLink::poll(Time now) {
  if (greeter_.changed_at == kNever) {
    greeter_.changed_at = now;
    for (Switch& known : switches_) {
      known.hello_due = leaf_ ? known.hello_due : now;
    }
    if (leaf_) {
      leaf_->resubscribe(now);
    }
  }
  Time next = leaf_ ? leaf_->poll(outlook(now), now) : kNever;
  // A leaf asks all switches if it asks one, so that it can say whether it has lost one or all.
  if (role_of(context_->self) == Role::kLeaf &&
      std::ranges::any_of(switches_, [now](const Switch& known) { return known.is_newly_doubted(now); })) {
    doubt_all(now);
  }
  for (std::size_t index = 0; index < switches_.size(); ++index) {
    next = std::min(next, poll_switch(index, now));
  }
  if (lost(current_, now) || leaf_lacks(current_)) {
    move(now);
  }
  return std::min(next, role_of(context_->self) != Role::kWitness ? poll_detour(now) : kNever);
}

Time SwitchLink::poll_switch(std::size_t index, Time now) {
  Switch& known = switches_[index];
  // This node may have been paused, so the switch's time starts only when it is asked.
  if (known.is_newly_doubted(now)) {
    known.doubted = known.hello_due = now;
  }
  const bool in_doubt = known.doubted <= now && !lost(index, now);
  if (now >= known.hello_due) {
    if (leaf_) {
      greeter_.probe(node_id(Role::kSwitch, index), now);
    } else {
      greeter_.subscribe(node_id(Role::kSwitch, index), now);
    }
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

LeafChoice::Outlook SwitchLink::outlook(Time now) const {
  LeafChoice::Outlook outlook{.timeout = timeout()};
  if (const Stamp own = newest(now); own.time_us > 0) {
    outlook.late = since(own, now) - batch_;
  }
  for (std::size_t index = 0; leaf_ && index < switches_.size(); ++index) {
    const Switch& known = switches_[index];
    // The leaves find a restarted switch one after another.
    if (leaf_lacks(index) && known.answered >= leaf_->lacks_since() && answers(index, now) &&
        now - known.answering_since > (2 * kHelloRetry) + timeout()) {
      outlook.falls_short = true;
    }
  }
  return outlook;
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
