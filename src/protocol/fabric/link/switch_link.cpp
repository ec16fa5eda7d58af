#include "protocol/fabric/link/switch_link.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <span>
#include <utility>

#include "protocol/fabric/link/probe.hpp"

namespace tallycast {
namespace {

using namespace std::chrono_literals;

/// Replicas are many, so they give a leaf time to restart before they burden the switches.
constexpr Duration kReplicaUnfed = 3s;
/// A region's switch has a part of the frames, and each of its batches costs as many wake-ups as a lone switch's.
constexpr Duration kShortestBatchOnMap = 1ms;

constexpr SwitchSet bit_of(std::size_t index) { return static_cast<SwitchSet>(1U << index); }
constexpr SwitchSet all_of(std::size_t switches) { return static_cast<SwitchSet>((1U << switches) - 1); }

/// Without leaves, each switch in use wakes every subscriber. With them, a second costs little, and halves what one
/// link carries and what its loss disturbs.
std::size_t place_in_deal(const Context& context) {
  const bool spread = context.cluster.tuning.spread_over_switches.value_or(!context.cluster.leaves.empty());
  return spread ? context.id_of(context.self) : 0;
}

std::vector<std::uint16_t> order_of_switches(const Context& context) {
  return context.places.order_from(context.places.region_of(context.self), Role::kSwitch, place_in_deal(context));
}

/// How many switches the nearest region has that has any.
std::size_t nearest_switches(const Context& context) {
  const Places& places = context.places;
  return places.nodes_in(places.region_of(node_id(Role::kSwitch, order_of_switches(context).front())), Role::kSwitch)
      .size();
}

/// One cycle through all switches, nearest first. Nodes with the same home enter the rest of its region at different
/// places, so that a dead switch's load is shared by all the others.
std::vector<std::size_t> make_successors(const Context& context) {
  std::vector<std::uint16_t> order = order_of_switches(context);
  if (const std::span rest = std::span(order).subspan(1, nearest_switches(context) - 1); !rest.empty()) {
    const std::size_t entry = place_in_deal(context) / (rest.size() + 1) % rest.size();
    std::ranges::rotate(rest, rest.begin() + static_cast<std::ptrdiff_t>(entry));
  }
  std::vector<std::size_t> successors(order.size());
  for (std::size_t step = 0; step < order.size(); ++step) {
    successors[order[step]] = order[(step + 1) % order.size()];
  }
  return successors;
}

/// A node that subscribes at the switches, or proves freshness by their clocks, has no spare ones.
unsigned spare_thinning(const Context& context) {
  const Cluster& cluster = context.cluster;
  const bool has_spares = role_of(context.self) == Role::kReplica && cluster.leaves.size() > 1 &&
                          cluster.replicas[index_of(context.self)].takes == Takes::kSums;
  return has_spares && nearest_switches(context) > 3 ? static_cast<unsigned>(nearest_switches(context)) - 2 : 1;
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
    if (replica.takes == Takes::kUpdates) {
      interval += replica.serves_peers ? 12us : 5us;
    }
  }
  return std::clamp<Duration>(interval, cluster.paths.empty() ? timers::kShortestBatch : kShortestBatchOnMap,
                              timers::kLongestBatch);
}

Duration stamping_interval(const Context& context) {
  const Duration batch = batch_interval(context.cluster);
  const bool can_wait = context.places.regions() > 1 && !context.has_takers_of_updates();
  return can_wait ? batch * std::max<std::int64_t>((timers::kLongestBatch - (batch / 2)) / batch, 1) : batch;
}

SwitchLink::SwitchLink(Context& context, Interest interest, const Buffer& groups)
    : context_(&context),
      run_(context.random()),
      base_(subscription_for(context, interest, groups)),
      reach_(context, stamping_interval(context)),
      greets_all_(base_.takes_data()),
      home_(order_of_switches(context).front()),
      current_(home_),
      successors_(make_successors(context)),
      spare_thinning_(spare_thinning(context)) {
  for (std::size_t index = 0; index < context.cluster.switches.size(); ++index) {
    switches_.push_back({.contact{context, run_, node_id(Role::kSwitch, index)}, .clock = SwitchClock()});
  }
  if (!usable_leaves(context.cluster, context.self).empty()) {
    leaf_.emplace(context, run_);
  }
  send_subscription();
}

void SwitchLink::subscribe(const Subscription& extra) {
  if (extra != extra_) {
    extra_ = extra;
    send_subscription();
  }
}

void SwitchLink::subscribe_own(const OwnTopicSet& topics) {
  Subscription extra;
  extra.add(topics);
  subscribe(extra);
}

void SwitchLink::send_subscription() {
  Subscription subscription = base_;
  subscription.add(extra_);
  const Subscription direct = leaf_ ? Subscription{} : subscription;
  if (leaf_) {
    leaf_->subscribe(subscription);
  }
  for (std::size_t index = 0; index < switches_.size(); ++index) {
    const bool is_witness = role_of(context_->self) == Role::kWitness;
    Subscription wanted = is_witness || reach_.includes(index) ? direct : Subscription{};
    if (index == current_ && !is_witness && !leaf_ && context_->places.regions() > 1) {
      wanted.add_imports();
    }
    switches_[index].contact.subscribe(wanted);
  }
}

void SwitchLink::use(std::size_t index) {
  if (std::exchange(current_, index) != index && context_->places.regions() > 1) {
    send_subscription();
  }
}

SwitchSet SwitchLink::within_reach() const {
  SwitchSet within = 0;
  for (std::size_t index = 0; index < switches_.size(); ++index) {
    within |= reach_.includes(index) ? bit_of(index) : 0;
  }
  return within;
}

void SwitchLink::follow_reach(SwitchSet before, Time now) {
  for (std::size_t index = 0; index < switches_.size(); ++index) {
    if ((before & bit_of(index)) != 0 && !greets(index)) {
      switches_[index].contact.leave(now);
    }
  }
  send_subscription();
}

std::optional<std::size_t> SwitchLink::find(Epoch epoch) const {
  const auto found = std::ranges::find(switches_, epoch, [](const Switch& known) { return known.clock.epoch(); });
  return found == switches_.end() || epoch == Epoch{} ? std::nullopt
                                                      : std::optional<std::size_t>(found - switches_.begin());
}

std::optional<RangeRequest> SwitchLink::observe(NodeId from, const Frame& frame, Time now) {
  if ((role_of(from) != Role::kSwitch && role_of(from) != Role::kLeaf) || frame.kind() == Kind::kRepair) {
    return std::nullopt;
  }
  if (frame.kind() == Kind::kProbe) {
    answer_probe(*context_, frame);
    return std::nullopt;
  }
  if (frame.kind() == Kind::kWelcome) {
    context_->with<Welcome>(frame, [&](const Welcome& welcome) { on_welcome(from, welcome, now); });
    return std::nullopt;
  }
  hear_ignored(from, now);
  if (leaf_ && frame.kind() == Kind::kUpdate) {
    leaf_->on_update(from, now);
  }
  const std::optional<std::size_t> index = find(frame.stamp().epoch);
  if (!index) {
    // A node that greets only some switches gets the stamps of others all the time.
    if (greets_all_ || context_->places.regions() == 1) {
      ask_for_epochs(now);
    }
    return std::nullopt;
  }
  Switch& source = switches_[*index];
  source.clock.see(frame.stamp().time_us, now);
  return frame.kind() == Kind::kUpdate ? source.sequences.follow(frame, *context_) : std::nullopt;
}

/// Some switch has restarted. If one has been down, the spare ones that answer need not be asked as well.
void SwitchLink::ask_for_epochs(Time now) {
  bool any_down = false;
  for (std::size_t index = 0; index < switches_.size(); ++index) {
    any_down = any_down || !answers(index, now);
  }
  for (std::size_t index = 0; index < switches_.size(); ++index) {
    if (!any_down || thinning_of(index) == 1 || !answers(index, now)) {
      // The answer to the last Hello may be on its way.
      if (Contact& contact = switches_[index].contact; now - contact.asked() > timeout_of(index)) {
        contact.ask_again(now);
      }
    }
  }
}

void SwitchLink::hear_relayed(NodeId from, const Frame& frame, Time now) {
  const Stamp stamp = frame.stamp();
  if (leaf_) {
    leaf_->hear(from, now);
  } else if (frame.kind() == Kind::kProgress || frame.kind() == Kind::kDigest) {
    // Only receipts come steadily, so only their end is a sign of anything.
    const Duration gap = context_->has_takers_of_updates() ? Duration{} : timers::kUnreadProgress;
    switches_.at(index_of(from)).relayed_at = now;
    switches_[index_of(from)].contact.hear(now + gap + timers::kSuspectedAfter);
  }
  if (const std::optional<std::size_t> index = find(stamp.epoch); index && (!leaf_ || from == leaf_->source())) {
    judge_delay(*index, stamp.time_us, now);
  }
}

void SwitchLink::judge_delay(std::size_t index, std::uint64_t time_us, Time now) {
  const Switch& known = switches_[index];
  if (const std::optional<Time> stamped = known.clock.earliest(time_us)) {
    const bool is_late = now - *stamped - timers::kLateFrames > known.round_trips.least();
    late_ = is_late ? late_ | bit_of(index) : late_ & ~bit_of(index);
  } else if (known.clock.since(time_us, now) > timers::kLateFrames) {
    late_ |= bit_of(index);
  }
}

bool SwitchLink::is_light() const { return role_of(context_->self) == Role::kReplica && !base_.takes(kProgressTopic); }

Duration SwitchLink::longest_gap() const { return (is_light() ? 2 : 1) * timers::kSuspectedAfter; }

void SwitchLink::doubt_switches(Time now) {
  doubted_at_ = now;
  for (std::size_t index = 0; index < switches_.size(); ++index) {
    const Duration quiet = now - switches_[index].heard_at;
    if (reach_.includes(index) && !is_spare(index) && quiet >= longest_gap() &&
        (quiet < timers::kUnanswered || index == current_ || leaf_)) {
      switches_[index].contact.expect_by(now);
    }
  }
  if (leaf_) {
    leaf_->suspect(now);
  }
}

void SwitchLink::on_welcome(NodeId from, const Welcome& welcome, Time now) {
  if (role_of(from) == Role::kSwitch) {
    on_switch_welcome(index_of(from), welcome, now);
  } else if (leaf_ || bypassed_) {
    on_leaf_welcome(from, welcome, now);
  }
}

void SwitchLink::on_leaf_welcome(NodeId from, const Welcome& welcome, Time now) {
  LeafChoice& choice = leaf_ ? *leaf_ : *bypassed_;
  const NodeId source = choice.source();
  Welcome of_reach = welcome;
  of_reach.unheard &= within_reach();
  choice.on_welcome(from, of_reach, outlook(now), now);
  late_ = choice.source() == source ? late_ : 0;
  if (from == choice.source() && choice.is_up(timeout(), now) && choice.unheard() != within_reach()) {
    unfed_since_ = kNever;
    if (bypassed_) {
      swap_tiers();
    }
  }
}

void SwitchLink::swap_tiers() {
  std::swap(leaf_, bypassed_);
  late_ = 0;
  send_subscription();
}

void SwitchLink::on_switch_welcome(std::size_t index, const Welcome& welcome, Time now) {
  Switch& source = switches_.at(index);
  const Time answered_before = source.contact.answered();
  if (!source.contact.on_welcome(welcome, now)) {
    return;
  }
  const Time sent = source.contact.answered();
  if (welcome.epoch != source.clock.epoch()) {
    source.clock = SwitchClock(welcome.epoch);
    source.sequences = {};
    source.running_since = now;
    late_ &= ~bit_of(index);
  }
  source.clock.sample(sent, welcome.time_us, now);
  source.round_trips.observe(now - sent, now);
  reach_.sample(index, sent, now);
  if (!reach_.includes(index)) {
    return;
  }
  const Duration gap = sent - std::exchange(any_answered_, std::max(any_answered_, sent));
  if (leaf_) {
    unfed_since_ = gap > timers::kUnanswered + timeout() ? now : std::min(unfed_since_, now);
    if (sent - unfed_since_ > (role_of(context_->self) == Role::kLeaf ? timers::kUnanswered : kReplicaUnfed)) {
      swap_tiers();
    }
  }
  if (role_of(context_->self) == Role::kLeaf && !leaf_) {
    judge_delay(index, welcome.time_us, now);
    // An answer does not show that its frames will come again.
    if (now - source.relayed_at < timers::kHelloInterval) {
      source.contact.expect_by(now + timers::kUnreadProgress + timers::kSuspectedAfter);
    }
  }
  const bool is_known_to_all = now - source.running_since > timers::kUnanswered;
  const bool home_is_back = index == home_ && sent > moved_at_ && is_known_to_all;
  // Hellos may leave together every time, so that the current switch's answer always seems to be on its way.
  const Contact& in_use = switches_[current_].contact;
  const bool had_time = in_use.asked() + timeout() < now || answered_before > in_use.answered() + timers::kUnanswered;
  if ((home_is_back || (!answers(current_, now) && had_time)) && !leaf_cannot_hear(index)) {
    use(index);
  }
  if (const SwitchSet before = within_reach(); is_known_to_all && !leaf_cannot_hear(index) && reach_.narrow(index)) {
    current_ = reach_.includes(current_) ? current_ : index;
    follow_reach(before, now);
  }
}

std::optional<Time> SwitchLink::earliest(Epoch epoch, std::uint64_t time_us) const {
  const std::optional<std::size_t> index = find(epoch);
  return index ? switches_[*index].clock.earliest(time_us) : std::nullopt;
}

Duration SwitchLink::since(const Stamp& stamp, Time now) const {
  const std::optional<std::size_t> index = find(stamp.epoch);
  return index ? switches_[*index].clock.since(stamp.time_us, now) : Duration{};
}

Duration SwitchLink::timeout_of(std::size_t index) const {
  return context_->backlogged ? timers::kLongestTimeout : reach_.round_trip(index).timeout();
}

Duration SwitchLink::backoff(unsigned times) const {
  return std::clamp(timers::kMostBackoff, timeout(), timeout() * times);
}

bool SwitchLink::answers(std::size_t index, Time now) const {
  return switches_[index].contact.is_up(timeout_of(index), now);
}

bool SwitchLink::leaf_cannot_hear(std::size_t index) const { return leaf_ && (leaf_->unheard() & bit_of(index)) != 0; }

bool SwitchLink::usable(std::size_t index, Time now) const {
  return reach_.includes(index) && answers(index, now) && !leaf_cannot_hear(index);
}

SwitchSet SwitchLink::unheard(Time now) const {
  if (leaf_) {
    return leaf_->is_up(timeout(), now) ? leaf_->unheard() : all_of(switches_.size());
  }
  return silent(now) == within_reach() ? all_of(switches_.size()) : silent(now);
}

SwitchSet SwitchLink::silent(Time now) const {
  SwitchSet silent = 0;
  for (std::size_t index = 0; index < switches_.size(); ++index) {
    silent |= reach_.includes(index) && !answers(index, now) ? bit_of(index) : 0;
  }
  return silent;
}

LeafChoice::Outlook SwitchLink::outlook(Time now) const {
  LeafChoice::Outlook outlook{.timeout = timeout()};
  for (std::size_t index = 0; leaf_ && index < switches_.size(); ++index) {
    const Switch& known = switches_[index];
    if (!reach_.includes(index) || !answers(index, now) ||
        known.contact.round_trip() - timers::kLateFrames > known.round_trips.least()) {
      continue;
    }
    outlook.prompt |= bit_of(index);
    outlook.is_lossy = outlook.is_lossy || now - known.contact.repeated() < timers::kUnanswered;
    // The leaves find a restarted switch one after another.
    const bool is_known_to_all = now - known.running_since > timers::kHelloInterval + timeout();
    outlook.confirmed |= is_known_to_all && known.contact.answered() >= leaf_->lacks_since() ? bit_of(index) : 0;
  }
  return outlook;
}

bool SwitchLink::is_spare(std::size_t index) const {
  return leaf_ && spare_thinning_ > 1 && reach_.is_nearest(index) && index != home_ && index != current_ &&
         index != successors_[current_];
}

/// At a replica, all the switches beyond its reach together get as many Hellos as one that is in use.
unsigned SwitchLink::thinning_of(std::size_t index) const {
  if (!reach_.includes(index) && role_of(context_->self) == Role::kReplica) {
    return static_cast<unsigned>(switches_.size()) - static_cast<unsigned>(std::popcount(within_reach()));
  }
  return is_spare(index) ? spare_thinning_ : 1;
}

NodeId SwitchLink::after(NodeId last, Time now) const {
  for (std::size_t index = successors_[index_of(last)]; index != index_of(last); index = successors_[index]) {
    if (usable(index, now)) {
      return node_id(Role::kSwitch, index);
    }
  }
  return current();
}

void SwitchLink::move(Time now) {
  const std::size_t next = index_of(after(current(), now));
  context_->metrics.switch_moves += next != current_ ? 1 : 0;
  use(next);
  moved_at_ = now;
}

bool SwitchLink::suspects() const {
  return (leaf_ && leaf_->is_suspected()) || std::ranges::any_of(switches_, [this](const Switch& known) {
           return known.contact.state() == Contact::State::kSuspected &&
                  reach_.includes(index_of(known.contact.node()));
         });
}

Time SwitchLink::poll(Time now) {
  Time next = bypassed_ ? bypassed_->poll(outlook(now), now) : kNever;
  if (leaf_) {
    const NodeId source = leaf_->source();
    leaf_->set_late(late_, now);
    next = leaf_->poll(outlook(now), now);
    late_ = leaf_->source() == source ? late_ : 0;
  }
  if (const SwitchSet before = within_reach(); reach_.widen(answers(current_, now) || silent(now) != before, now)) {
    follow_reach(before, now);
  }
  const bool suspects_any =
      role_of(context_->self) == Role::kLeaf && std::ranges::any_of(switches_, [&](const Switch& known) {
        return known.contact.is_overdue(now) && greets(index_of(known.contact.node()));
      });
  for (std::size_t index = 0; index < switches_.size(); ++index) {
    if (!greets(index)) {
      continue;
    }
    Contact& contact = switches_[index].contact;
    contact.set_thinning(thinning_of(index));
    // Only a switch's own answer tells a leaf's lost link from a dead switch.
    if (leaf_ && !is_spare(index) && (leaf_->lacks() & bit_of(index)) != 0 && contact.asked() < leaf_->lacks_since()) {
      contact.ask();
    }
    // A leaf asks all switches if it asks one, so that it can say whether it has lost one or all.
    if (suspects_any) {
      contact.expect_by(now);
    }
    next = std::min(next, contact.poll(timeout_of(index), now));
  }
  const std::size_t polled = current_;
  if (is_lost(current()) || leaf_cannot_hear(current_)) {
    move(now);
  }
  // The new switch must be asked for the imports.
  next = current_ != polled && context_->places.regions() > 1 ? now : next;
  return std::min(next, role_of(context_->self) != Role::kWitness ? poll_detour(now) : kNever);
}

/// Each witness sends its receipts through one switch, which may be one that this node cannot hear. Every subscriber
/// gets the further copy, so only such a witness sends one.
/// Nodes behind a leaf leave the asking to it, but for a switch that it hears and whose clock they cannot read.
Time SwitchLink::poll_detour(Time now) {
  Detour detour{.through_switch = static_cast<std::uint16_t>(current_)};
  if (!leaf_) {
    detour.avoided = silent(now);
    // A light replica gets one datagram a tick, and a loss or two is no sign that it is deaf to a switch.
    const Duration gap = (is_light() ? 3 : 1) * longest_gap();
    for (std::size_t left = home_; left != current_; left = successors_[left]) {
      detour.avoided |= now - switches_[left].heard_at >= gap ? bit_of(left) : 0;
    }
  } else if (role_of(context_->self) == Role::kReplica && base_.takes(kProgressTopic)) {
    detour.avoided = silent(now) & ~leaf_->unheard();
  }
  // Replicas are many, so one begins to ask only when it has missed something, or cannot read a switch's clock.
  const bool is_needed = role_of(context_->self) != Role::kReplica || leaf_ ||
                         (base_.takes(kProgressTopic) && silent(now) != 0) || detour_.avoided != 0 ||
                         now - doubted_at_ < timers::kUnanswered;
  if (detour.avoided == 0 || !is_needed || !answers(current_, now)) {
    detour_ = {};
    return kNever;
  }
  const Time due = detour_asked_at_ + (detour == detour_ ? timers::kHelloInterval : timers::kDigestRepeat);
  if (now < due) {
    return due;
  }
  const Topic topic = is_light() ? Topic{} : kProgressTopic;
  for (std::size_t witness = 0; witness < kWitnesses; ++witness) {
    // The others' receipts come as imports, which follow the current switch.
    if (const NodeId node = node_id(Role::kWitness, witness); context_->places.same_region(node, current())) {
      context_->send(node, detour, topic);
    }
  }
  detour_ = detour;
  detour_asked_at_ = now;
  return now + timers::kHelloInterval;
}

void SwitchLink::add_problems(std::vector<std::string>& problems, Time now) const {
  if (bypassed_ && role_of(context_->self) == Role::kReplica) {
    problems.emplace_back(
        "No leaf answers that hears a switch, so the switches must feed this replica themselves. Check the leaves.");
  }
  for (std::size_t index = 0; index < switches_.size(); ++index) {
    // A short queue on the way can make a switch count as lost, and is nothing for an operator to check.
    const bool is_needed = reach_.includes(index) || role_of(context_->self) == Role::kWitness;
    if (is_needed && !answers(index, now) && now - switches_[index].contact.answered() >= timers::kUnanswered) {
      problems.push_back(
          fmt::format("Switch {} does not answer. Check that it runs, that UDP reaches {}, and that its cluster file "
                      "has this node and the same variables.",
                      index, context_->cluster.switches[index].address));
    }
  }
}

}  // namespace tallycast
