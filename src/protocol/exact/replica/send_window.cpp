#include "protocol/exact/replica/send_window.hpp"

#include <algorithm>
#include <utility>

#include "protocol/base/early_room.hpp"

namespace tallycast {
namespace {

/// Sent or not. As much again may be on its way for each such step of a journey.
constexpr std::size_t kMostUnsavedBytes = std::size_t{2} << 20U;
constexpr Duration kJourneyStep = std::chrono::milliseconds(100);
/// No shard's witnesses take more than a gigabyte a second.
constexpr Duration kByteOfFastestStream = std::chrono::nanoseconds(1);
constexpr std::size_t kMostSpareFrames = 64;
/// So few updates are no load, however long they wait.
constexpr std::size_t kFewUpdates = 16;
/// After this many probes for saving, the switch is suspected of stamping without reaching two witnesses.
constexpr unsigned kProbesBeforeMoving = 3;
/// Leaving a dead switch or leaf takes up to this long. What is lost with it says nothing of how much a path carries.
constexpr Duration kFailover = std::chrono::milliseconds(50);
/// Probes that are closer together than this have some other cause.
constexpr Duration kFailoversApart = std::chrono::milliseconds(400);
constexpr Duration kReorderingRemembered = std::chrono::seconds(2);

void mark_holding(Context& context, Buffer& frame) {
  std::optional<Update> update = Update::open(frame);
  if (!update || update->header.holding()) {
    return;
  }
  update->header.flags |= UpdateHeader::kHolding;
  Buffer marked;
  Context::begin(marked, update->frame.topic());
  Writer writer(marked);
  writer(update->header);
  writer.append(update->block);
  context.finish(marked, Kind::kUpdate);
  frame = std::move(marked);
}

}  // namespace

SendWindow::SendWindow(Context& context, SwitchLink& link, Observer& observer, Life life)
    : context_(&context),
      link_(&link),
      observer_(&observer),
      life_(life),
      credit_(context),
      saved_(context.cluster.tuning.counters_start) {}

Bytes SendWindow::find(const UpdateId& id) const {
  if (id.publisher == index_of(context_->self) && id.life == life_ && id.number <= saved_) {
    return kept_.find(saved_ - id.number);
  }
  const std::uint64_t index = id.number - saved_ - 1;
  return index < sent_ && id == id_at(index) ? Bytes(updates_[index].frame) : Bytes{};
}

SendWindow::State SendWindow::state(Time now) const {
  const Duration waited = updates_.empty() ? Duration{} : now - updates_.front().made;
  if (waited > timers::kSavingStalled) {
    return State::kStalled;
  }
  const bool overdue = std::min(waited, now - saved_at_) > timers::kReceiptsOverdue + (2 * usual_saving());
  return overdue && updates_.size() >= kFewUpdates ? State::kShut : State::kOpen;
}

bool SendWindow::unheard(Time now) const {
  const auto oldest = std::ranges::find_if_not(updates_, &Outgoing::is_stamped);
  return oldest != updates_.end() &&
         now - std::max(heard_at_, oldest->made) > std::max(timers::kReceiptsOverdue, 2 * patience_in_silence());
}

std::size_t SendWindow::most_bytes() const {
  return kMostUnsavedBytes + (kMostUnsavedBytes * journey() / kJourneyStep);
}

bool SendWindow::accepting(Time now) const {
  const State present = state(now);
  return has_sent_all() && bytes_ < most_bytes() &&
         (present == State::kOpen || (present == State::kShut && !unheard(now)));
}

/// Close by, a loss is mended before much is held back, so a stall has some other cause.
bool SendWindow::is_stalled_by_loss(Time now) const {
  const bool is_far = std::min({usual_saving(), link_->timeout(), link_->last_round_trip()}) > timers::kReceiptsOverdue;
  return state(now) == State::kStalled && is_far && updates_.front().resends > 0 &&
         answered_until_ > updates_.front().first_sent;
}

std::size_t SendWindow::begin_tick(Duration span, Time now) {
  if (is_stalled_by_loss(now)) {
    credit_.on_stalled_by_loss();
  }
  const std::size_t frames = credit_.begin_tick(span, updates_.size(), usual_saving(), journey());
  const bool is_open = state(now) == State::kOpen && has_sent_all();
  const std::size_t free = is_open ? most_bytes() - std::min(bytes_, most_bytes()) : 0;
  return std::min(frames, free / kMaxDatagram);
}

Buffer SendWindow::spare_frame() {
  Buffer frame;
  if (!spare_frames_.empty()) {
    frame = std::move(spare_frames_.back());
    spare_frames_.pop_back();
  }
  return frame;
}

void SendWindow::push(Buffer frame, Time due) {
  const std::optional<Update> update = Update::open(frame);
  // A heartbeat is no call, and must not lift the limit that losses have set.
  if (update && !update->block.empty()) {
    credit_.spend();
  }
  bytes_ += frame.size();
  ++context_->metrics.updates_published;
  updates_.push_back({.frame = std::move(frame), .made = due, .goes_on = update && update->header.rest() > 0});
}

/// A digest comes by way of a witness. It may wait there for the disks, and as long again for another speaker.
Duration SendWindow::patience_in_silence() const {
  if (!relies_on_digests()) {
    return patience();
  }
  return std::max({link_->timeout() + second_word(), telling_.timeout(), 2 * timers::kDigestHold});
}

/// On a path that reorders, a digest may leave between two updates of one tick.
bool SendWindow::is_overtaken(const Outgoing& update, Time now) const {
  return now - reordered_at_ < kReorderingRemembered ? update.sent < answered_until_ : update.sent <= answered_until_;
}

SendWindow::Outgoing* SendWindow::find_unstamped(std::uint64_t number) {
  const std::uint64_t index = number - saved_ - 1;
  return index < sent_ && !updates_[index].is_stamped() ? &updates_[index] : nullptr;
}

void SendWindow::set_stamp(Outgoing& update, const Stamp& stamp, Time now) {
  update.stamp = stamp;
  heard_at_ = now;
  probes_ = &update == &updates_.front() ? 0 : probes_;
  // It was stamped before any resend was due, so only the word of that was late.
  if (update.resends > 0 && now - link_->since(update.stamp, now) < update.first_sent + patience()) {
    credit_.on_needless(update.resends);
    reordered_at_ = probed_at_ < update.first_sent ? now : reordered_at_;
  }
}

void SendWindow::on_returned(std::uint64_t number, const Frame& frame, Time now) {
  Outgoing* const update = find_unstamped(number);
  if (update == nullptr) {
    return;
  }
  if (frame.stamp().epoch == Epoch{}) {
    // The witness has it from this node, and no switch may have seen it.
    if (update->is_fetched()) {
      resend(*update, now);
    }
    return;
  }
  set_stamp(*update, frame.stamp(), now);
  if (frame.kind() == Kind::kUpdate) {
    returned_at_ = now;
    if (on_stamped(*update, now)) {
      link_->sample_round_trip(update->first_sent, now);
    }
  } else if (update->is_fetched() && update->fetched_at == asked_at_) {
    reassured_at_ = now;
  }
  acknowledge(now);
}

bool SendWindow::on_stamped(const Outgoing& update, Time now) {
  const std::optional<Time> stamped = link_->earliest(update.stamp.epoch, update.stamp.time_us);
  strikes_ = update.stamp.epoch == link_->latest(link_->current()).epoch ? 0 : strikes_;
  // A resend goes through another switch if there is one, so the epoch usually tells which sending has this stamp.
  const bool is_first = update.resends == 0 || link_->latest(update.through).epoch != update.stamp.epoch;
  // Several probes leave during one journey, so there only the stamp's time tells.
  if (update.resends > 0 && journey() > Duration{} && link_->knows(update.stamp.epoch)) {
    answered_until_ =
        std::max(answered_until_, std::min(update.sent, now - link_->since(update.stamp, now) - link_->timeout()));
    recovery_due_ = now;
  }
  const Time sent = is_first ? update.first_sent : update.sent;
  recovery_due_ = is_first ? recovery_due_ : now;
  answered_until_ = std::max(answered_until_, is_first ? sent : std::min(sent, stamped.value_or(kLongAgo)));
  // If two sendings went through that switch, it may be the stamp of either.
  if (is_first || update.resends == 1) {
    credit_.on_stamped(sent, stamped.value_or(sent), now);
  }
  return is_first && update.resends <= 1;
}

void SendWindow::on_row(const DigestRow& row, Time now) {
  for (StampReader stamps(row.stamps); const std::optional<NumberedStamp> told = stamps.next();) {
    if (Outgoing* const update = find_unstamped(told->number)) {
      set_stamp(*update, told->stamp, now);
      const Stamp& stamp = told->stamp;
      const bool is_first = on_stamped(*update, now);
      // One digest is one sample.
      if (told_at_ < now) {
        const auto began = is_first ? update->first_sent : link_->earliest(stamp.epoch, stamp.time_us);
        telling_.sample(began.value_or(update->first_sent), now);
      }
      told_at_ = now;
    }
  }
  for (std::size_t witness = 0; witness < kWitnesses; ++witness) {
    // The witnesses have heard this node, even if it has missed its stamps.
    if (row.disks[witness] > disks_.of(witness)) {
      heard_at_ = now;
      recovery_due_ = recovery_due_ == kNever ? kNever : now;
      disks_.state(witness, row.disks[witness]);
    }
  }
  acknowledge(now);
}

void SendWindow::acknowledge(Time now) {
  while (!updates_.empty() && updates_.front().is_stamped() && saved_ < disks_.of_two()) {
    const Outgoing& update = updates_.front();
    const Ack ack{id_at(0), Frame(update.frame).topic(), update.stamp.epoch, update.stamp.sequence};
    bytes_ -= update.frame.size();
    sent_bytes_ -= update.frame.size() + kEarlyOverhead;
    saving_.observe(now - update.made, now);
    saved_at_ = now;
    credit_.on_saved();
    ++context_->metrics.updates_saved;
    kept_.add(std::move(updates_.front().frame), now, [this](Buffer frame) {
      if (spare_frames_.size() < kMostSpareFrames) {
        spare_frames_.push_back(std::move(frame));
      }
    });
    updates_.pop_front();
    ++saved_;
    --sent_;
    probes_ = 0;
    observer_->on_saved(ack, now);
  }
}

Time SendWindow::poll(Time now) {
  if (journey() > Duration{}) {
    watch_switch(now);
  }
  if (now >= recovery_due_) {
    recover_stamps(now);
  }
  const Time next = std::min(watch_saving(now), probe(now));
  send_new(now);
  return std::min(next, recovery_due_);
}

/// A probe would take a whole journey to find that the switch has died, but a Hello finds it at once. The switch took
/// with it both updates and the digests of earlier ones, and sending all those again is quicker than asking which.
void SendWindow::watch_switch(Time now) {
  const auto end = updates_.begin() + static_cast<std::ptrdiff_t>(sent_);
  if (const NodeId left = std::exchange(watched_, link_->current()); left != watched_ && link_->is_lost(left)) {
    credit_.on_silence(now);
    for (auto update = updates_.begin(); update != end; ++update) {
      if (!update->is_stamped() && update->through == left) {
        send_again(*update, watched_, now);
      }
    }
  }
  const Duration gap = timers::kLoneDigests + timers::kDigestHold;
  if (now - told_at_ < gap || doubted_at_ > told_at_) {
    return;
  }
  const auto oldest = std::ranges::find_if_not(updates_.begin(), end, &Outgoing::is_stamped);
  if (oldest != end && now - oldest->sent > telling_.timeout()) {
    doubted_at_ = now;
    link_->doubt_switches(now);
  }
}

/// Finding another way for digests takes a few round trips and a repeat, so it begins before any probe is due.
Time SendWindow::watch_saving(Time now) {
  if (sent_ == 0 || !updates_.front().is_stamped() || doubted_for_ > saved_) {
    return kNever;
  }
  if (const Time due = updates_.front().sent + patience() + usual_saving(); now < due) {
    return due;
  }
  doubted_for_ = saved_ + 1;
  link_->doubt_switches(now);
  return now;
}

std::size_t SendWindow::sendable() const {
  // Whatever is lost, the witnesses should be able to keep all that comes behind it. Demand differs twentyfold, so a
  // busy publisher may pass its equal part of their room, up to the part that it would have of the fastest stream.
  const Cluster& cluster = context_->cluster;
  const std::size_t room = early_room(cluster.tuning.witness_retain_bytes);
  const std::size_t share = room / cluster.replicas.size();
  const double earned = credit_.saved_in((kByteOfFastestStream * room) + (2 * journey()));
  std::size_t end = sent_;
  for (std::size_t bytes = sent_bytes_; end < updates_.size(); ++end) {
    bytes += updates_[end].frame.size() + kEarlyOverhead;
    // No part of a call is saved before the last has come, so the rest could wait for room for ever.
    const bool is_within_call = end > 0 && updates_[end - 1].goes_on;
    if (static_cast<double>(end) > earned && bytes > share && !is_within_call) {
      break;
    }
  }
  return end;
}

void SendWindow::send_new(Time now) {
  for (const std::size_t end = sendable(); sent_ < end; ++sent_) {
    Outgoing& update = updates_[sent_];
    sent_bytes_ += update.frame.size() + kEarlyOverhead;
    update.through = link_->current();
    update.first_sent = update.sent = now;
    transmit(update, now);
  }
}

/// Each sending gets a new stamp, which is all that a node that has just started can date it by. So an old update must
/// not go on saying that nothing is held back.
void SendWindow::transmit(Outgoing& update, Time now) {
  if (now - update.made > timers::kSilent) {
    mark_holding(*context_, update.frame);
  }
  context_->network.send(update.through, update.frame);
  recovery_due_ = std::min(recovery_due_, now + patience());
}

bool SendWindow::resend(Outgoing& update, Time now) {
  const bool fails_over = now - failed_at_ < kFailover && !credit_.has_met_queue();
  if (!fails_over) {
    if (!credit_.may_resend()) {
      return false;
    }
    credit_.spend_again();
  }
  if (fails_over || now - heard_at_ > timers::kReceiptsOverdue) {
    credit_.on_silence(now);
  } else if (!update.is_stamped()) {
    credit_.on_loss(update.sent, now);
  }
  if (!update.is_stamped() && strikes_ == 0 && update.through == link_->current()) {
    credit_.on_dropped(now);
  }
  send_again(update, link_->after(update.through, now), now);
  return true;
}

void SendWindow::send_again(Outgoing& update, NodeId through, Time now) {
  update.through = through;
  update.sent = now;
  ++update.resends;
  transmit(update, now);
  ++context_->metrics.updates_resent;
}

void SendWindow::strike(Time now) {
  // No stamp can answer the last one sooner.
  if (now - struck_at_ < second_word()) {
    return;
  }
  struck_at_ = now;
  if (++strikes_ >= 2) {
    strikes_ = 0;
    link_->move(now);
  }
}

/// Every subscriber pays for a resend, so a witness that has the update is first asked for its stamp.
void SendWindow::recover_stamps(Time now) {
  std::size_t witness = context_->random() % kWitnesses;
  for (std::size_t other = 0; other < kWitnesses; ++other) {
    witness = disks_.of(other) > disks_.of(witness) ? other : witness;
  }
  recovery_due_ = kNever;
  RepairRequest fetch;
  bool resent = false;
  for (std::size_t index = 0; index < sent_; ++index) {
    Outgoing& update = updates_[index];
    if (update.is_stamped()) {
      continue;
    }
    if (const Mark id = id_at(index); now < update.tried() + patience()) {
      // Its stamp may yet come.
    } else if (!update.is_fetched() && id.number <= disks_.of(witness) && fetch.runs.size() < RepairRequest::kMaxRuns) {
      fetch.runs.push_back({id, 1});
      update.fetched_at = now;
    } else if (is_overtaken(update, now)) {
      resent = resend(update, now) || resent;
    }
    const Time due = update.tried() + patience();
    recovery_due_ = std::min(recovery_due_, due > now ? due : now + patience());
  }
  if (!fetch.runs.empty()) {
    context_->send(node_id(Role::kWitness, witness), fetch);
    context_->metrics.stamps_fetched += fetch.runs.size();
  }
  if (resent || !fetch.runs.empty()) {
    strike(now);
  }
}

/// Only the digests may have been lost, or their speaker, which is the first witness while that works.
void SendWindow::ask_listener(std::size_t index, Time now) {
  RepairRequest fetch;
  fetch.runs.push_back({id_at(index), 1});
  context_->send(node_id(Role::kWitness, disks_.of(1) > disks_.of(2) ? 1 : 2), fetch);
  ++context_->metrics.stamps_fetched;
  updates_[index].fetched_at = asked_at_ = now;
  link_->doubt_switches(now);
}

/// While nothing is answered, one update at a time goes through another switch, at a falling rate. It is the oldest
/// that lacks its stamp, or else the newest, which shows the witnesses all that they may have missed.
Time SendWindow::probe(Time now) {
  if (sent_ == 0) {
    return kNever;
  }
  const auto sent_end = updates_.begin() + static_cast<std::ptrdiff_t>(sent_);
  const auto unstamped = std::ranges::find_if_not(updates_.begin(), sent_end, &Outgoing::is_stamped);
  const bool for_stamp = unstamped != sent_end && !is_overtaken(*unstamped, now);
  const Duration first_wait = for_stamp ? patience_in_silence() : timers::kDigestRepeat + patience() + usual_saving();
  // A region that was cut off must not wait a journey more to find that it no longer is.
  const Duration least_wait = probes_ > 0 && journey() > timers::kHeartbeat ? timers::kHeartbeat : first_wait;
  const Duration wait = std::clamp(timers::kHeartbeat, least_wait, least_wait * std::max(probes_, 2U) / 2);
  const Time answered = std::max({told_at_, returned_at_, reassured_at_});
  const Time due =
      std::max(std::max(for_stamp ? std::max(unstamped->sent, answered) : updates_.front().sent, probed_at_) + wait,
               for_stamp ? unstamped->fetched_at + link_->timeout() : kLongAgo);
  if (now < due) {
    return due;
  }
  // No digest is repeated for a lone update, so its stamp alone would not help.
  if (for_stamp && sent_ > 1 && relies_on_digests() && asked_at_ < answered) {
    ask_listener(static_cast<std::size_t>(unstamped - updates_.begin()), now);
    return now + link_->timeout();
  }
  failed_at_ = for_stamp && now - probed_at_ > kFailoversApart ? now : failed_at_;
  if (!resend(unstamped != sent_end ? *unstamped : updates_[sent_ - 1], now)) {
    return now + patience();
  }
  probed_at_ = now;
  ++probes_;
  // What is lost may as well be the digests.
  link_->doubt_switches(now);
  if (for_stamp) {
    strike(now);
  } else if (probes_ % kProbesBeforeMoving == 0) {
    link_->move(now);
  }
  return now + wait;
}

}  // namespace tallycast
