#include "protocol/nodes/ticker.hpp"

#include <algorithm>
#include <array>
#include <utility>

#include "protocol/exact/shards/sharded_replica.hpp"
#include "protocol/fast/ingress/target_signaller.hpp"
#include "protocol/wire/subscription.hpp"

namespace tallycast {

namespace {

constexpr int kLeastPartOfTick = 10;
/// A signal waits for the coding of this many entries, about 0.1 ms, to share one send with them.
constexpr std::size_t kMostBeforeSignal = 8192;
/// A tick that begins later than the first of these shows that its host is full, and the second that it is nearly so.
constexpr Duration kLongestWaitForCore = std::chrono::microseconds(2500);
constexpr Duration kLongestWaitOfBacklog = std::chrono::milliseconds(1);
/// A backlog then gives way. If its tick is light, that spares about as many frames as would carry so many entries.
constexpr std::size_t kMostOfLightTick = 4096;
constexpr std::size_t kFramesOfLightTick = 12;

void hold_all(ShardedReplica& replica, std::uint32_t variable, PackedAdds adds) {
  std::array<Entry, 2048> entries;
  for (std::size_t at = 0; at < adds.size(); at += entries.size()) {
    const std::span part = std::span(entries).first(std::min(entries.size(), adds.size() - at));
    std::ranges::generate(part, [&adds, nth = at]() mutable { return adds[nth++]; });
    replica.hold(variable, part);
  }
}

/// It comes first, since it causes most other weaknesses.
void add_overload(NodeStatus& status, Duration late) {
  // The switches are silent to a replica that has no time to greet them, or to read their answers.
  const bool is_deaf =
      std::erase_if(status.weaknesses, [](const Weakness& one) { return one.cause == "no_switch"; }) > 0;
  std::erase_if(status.problems,
                [](const std::string& text) { return text.starts_with("No switch") || text.starts_with("Switch"); });
  status.weaken("overloaded",
                "This replica's ticks end late, because its host has too little processor time for its counts. So "
                "floods are flagged late or missed, and other nodes may seem late from here. Give it more cores, or "
                "sample its inputs.",
                is_deaf || late > timers::kTooOld ? std::nullopt : std::optional(Counts{}));
  std::ranges::rotate(status.problems, status.problems.end() - 1);
  std::ranges::rotate(status.weaknesses, status.weaknesses.end() - 1);
}

}  // namespace

Ticker::Ticker(Context& context, Host& host, Time now)
    : context_(&context),
      host_(&host),
      lane_(context, now),
      signaller_(context, now),
      length_(context.cluster.tuning.tick),
      phase_(length_ * (context.cluster.tuning.aligned_ticks ? 0 : tick_phase(index_of(context.self))) / 65'536),
      due_(due_after(now)) {}

Time Ticker::due_after(Time now) const {
  const Duration common = now.time_since_epoch() + lane_.ways(now).common.offset;
  return now + length_ - ((common + length_ - phase_) % length_);
}

Time Ticker::end_of_bin(Time within, Time now) const {
  return within + kBin - ((within.time_since_epoch() + lane_.ways(now).common.offset) % kBin);
}

TargetSignaller& Ticker::targets(Time now) {
  if (!owned_targets_) {
    // A tick that is ending now may have read the clock already.
    owned_targets_ = std::make_shared<TargetSignaller>(*context_, signaller_.run(), now - length_);
    targets_.store(owned_targets_.get(), std::memory_order_release);
  }
  return *owned_targets_;
}

void Ticker::add(std::uint32_t variable, PackedAdds adds, Period passed, Lanes lanes) {
  // The heavy keys of a long backlog would pile up, and could be in no rate.
  const bool is_too_old = began_ != kNever && passed.to != Time{} && passed.to < began_ - timers::kTooOld;
  if (replica_ != nullptr && is_too_old && lanes != Lanes::kFastOnly && adds.size() > kMostOfLightTick) {
    hold_all(*replica_, variable, adds);
    signaller_.note_omitted(variable);
    host_->on_long_tick();
    return;
  }
  while (replica_ != nullptr && adds.size() > signaller_.counts(variable).room(kMostAdds)) {
    const std::size_t room = signaller_.counts(variable).room(kMostAdds);
    signaller_.add_packed(variable, {adds.words.first(room), adds.wide}, passed, lanes);
    adds.words = adds.words.subspan(room);
    thin(variable);
    host_->on_long_tick();
  }
  signaller_.add_packed(variable, adds, passed, lanes);
}

void Ticker::thin(std::uint32_t variable) {
  has_thinned_ = true;
  signaller_.thin(variable, [this, variable](std::span<const Entry> light) { replica_->hold(variable, light); });
}

/// One tick that begins late is a pause, which the meters report.
void Ticker::note_work(Time now) {
  const Duration late = now - std::min(ending_due_, now);
  if (late > timers::kLateSignal && (last_was_late_ || now - began_ > timers::kFastBeat)) {
    overload_.note(late, now);
  }
}

void Ticker::end_tick(Time now) {
  note_work(now);
  const Time due = std::min(std::exchange(ending_due_, kNever), now);
  last_was_late_ = now - due > timers::kLateSignal;
  // Only the signal has any use for a sort of counts that will be held back.
  for (std::uint32_t variable = 0; replica_ != nullptr && variable < replica_->variables(); ++variable) {
    if (signaller_.counts(variable).room(kMostOfLightTick) == 0 && replica_->holds_back(variable)) {
      thin(variable);
    }
  }
  Ways ways = lane_.ways(now);
  ways.count = is_silent_ ? 0 : ways.count;
  signaller_.end_tick(ways, now);
  if (TargetSignaller* const targets = targets_.load(std::memory_order_acquire)) {
    if (targets->adder().waiting() > kMostBeforeSignal) {
      host_->flush();
    }
    targets->end_tick(ways, now);
  }
  // A small step of the common time must not end the same tick again.
  due_ = due_after(now + (length_ / kLeastPartOfTick));
  if (replica_ != nullptr) {
    publish(due, now);
  }
}

void Ticker::publish(Time due, Time now) {
  const std::uint32_t variables = replica_->variables();
  std::size_t entries = 0;
  for (std::uint32_t variable = 0; variable < variables; ++variable) {
    entries += signaller_.ended(variable).size();
  }
  if (entries > kMostBeforeSignal || !replica_->holds_nothing()) {
    host_->flush();
  }
  const bool is_heavy = std::exchange(has_thinned_, false) || entries > kMostOfLightTick;
  replica_->note_added_until(host_->added_until(), now);
  if (host_->may_publish() && !replica_->superseded()) {
    const std::size_t spared = is_heavy ? 0 : kFramesOfLightTick;
    replica_->begin_tick(due, now, waited_ > kLongestWaitOfBacklog ? spared : SIZE_MAX);
    for (std::uint32_t variable = 0; variable < variables; ++variable) {
      replica_->lend(variable, signaller_.ended(variable));
    }
    replica_->end_tick(now);
  } else {
    for (std::uint32_t variable = 0; variable < variables; ++variable) {
      replica_->hold(variable, signaller_.ended(variable));
    }
  }
  ended_at_ = now;
  replica_due_ = kLongAgo;
}

void Ticker::receive(NodeId from, Bytes datagram, Time now) {
  lane_.on_any_frame(from, now);
  if (replica_ == nullptr || Frame::is_for_fast_lane(datagram)) {
    lane_.receive(from, datagram, now);
  } else {
    replica_->receive(from, datagram, std::max(now, ended_at_));
    replica_due_ = kLongAgo;
  }
}

void Ticker::set_lag(PageLag lag) {
  for (std::uint8_t shard = 0; shard < replica_->map().shards(); ++shard) {
    replica_->board(shard)->lag = lag;
  }
  replica_due_ = kLongAgo;
}

void Ticker::poll_replica(Time now) {
  const bool is_stirred = is_stirred_.load(std::memory_order_relaxed) && is_stirred_.exchange(false);
  if (is_stirred || now >= replica_due_) {
    // The host reads the clock again for end_tick.
    if (host_->may_publish()) {
      replica_->publish_early(std::max(now, ended_at_));
    }
    replica_due_ = replica_->poll(std::max(now, ended_at_));
    replica_dozes_ = replica_->dozes();
    if (!replica_dozes_ && length_ <= timers::kFastDoze && !host_->awaits_acknowledgment() && !wake_ups_.allow(now)) {
      replica_dozes_ = true;
      replica_due_ = kNever;
    }
    lane_.set_open(replica_->may_flag());
  }
}

bool Ticker::has_queued() const { return waited_ > kLongestWaitForCore; }

bool Ticker::dozes() const {
  return lane_.dozes() && (replica_ == nullptr || (replica_dozes_ && !host_->awaits_acknowledgment()));
}

/// Where other threads fill the cores in real time, one that has given it up gets none, and its ingress falls silent.
/// A tick that waits even in real time shows that beforehand.
void Ticker::note_wait(Time now) {
  waited_ = context_->metrics.real_time_refused == 0 ? now - due_ : Duration{};
  if (gives_way() && now - due_ > timers::kFastSilence) {
    keeps_real_time_until_ = now + timers::kLossKept;
  } else if (!gives_way() && now - due_ > kLongestWaitForCore) {
    keeps_real_time_until_ = std::max(keeps_real_time_until_, now + timers::kFastSilence);
  }
  keeps_real_time_ = now < keeps_real_time_until_;
}

Time Ticker::poll(Time now) {
  // Hellos leave just before a tick, so that they cost no wake-up, and no queue behind the tick skews their round trip.
  if (now >= due_ && lane_.greet_early(now)) {
    host_->flush();
  }
  if (now >= due_) {
    host_->anticipate();
    signaller_.anticipate();
    note_wait(now);
    began_ = now;
    ending_due_ = std::exchange(due_, kNever);
    host_->on_due(ending_due_, now);
  } else if (now >= bin_ends_) {
    host_->collect_undated(now);
  }
  bin_ends_ = host_->has_undated() ? end_of_bin(now, now) : kNever;
  if (replica_ != nullptr) {
    poll_replica(now);
  }
  return std::min({lane_.poll(now), due_, bin_ends_, replica_ != nullptr ? replica_due_ : kNever});
}

NodeStatus Ticker::status(Time now) const {
  NodeStatus fast = lane_.status(now);
  signaller_.add_status(fast, now);
  NodeStatus status = replica_ != nullptr ? replica_->status(now) : fast;
  if (replica_ != nullptr) {
    add_fast_status(status, fast);
  }
  if (const Duration late = overload_.worst(now); late > Duration{}) {
    add_overload(status, late);
  }
  return status;
}

}  // namespace tallycast
