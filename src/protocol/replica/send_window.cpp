#include "protocol/replica/send_window.hpp"

#include <algorithm>
#include <utility>

namespace tallycast {
namespace {

using namespace std::chrono_literals;

constexpr Duration kWindowTime = 1s;
constexpr std::size_t kWindowBytes = std::size_t{2} << 20U;
/// Past kWindowTime, all publishers together have no more unsaved than this, since subscribers must keep it.
constexpr std::size_t kStalledBytesOfAll = std::size_t{128} << 20U;
constexpr std::size_t kMostStalledUpdates = 1024;
/// Longer than a move to another switch takes. All that goes into an outage must be resent before the present can be
/// heard, so after this silence only a few updates may wait.
constexpr Duration kSilence = 60ms;
constexpr std::size_t kMostUnheard = 20;
constexpr Duration kEchoOverdue = 30ms;
constexpr Duration kReceiptOverdue = 100ms;
/// A disk that always takes long is no sign of overload, up to this.
constexpr Duration kSlowestDisk = 400ms;
constexpr std::size_t kMostUnechoed = 256;
constexpr double kFramesPerSecond = 40'000;
constexpr double kFrameBurst = 160;
/// Resends may add a tenth to the load, or congestion would feed itself.
constexpr double kResendShare = 0.1;
constexpr double kResendsPerSecond = 200;
constexpr double kResendBurst = 128;
/// A resend that is echoed shows that the path works again, so the backlog goes out at a doubling pace.
constexpr double kEarnedByEchoedResend = 2;
/// An overdue echo may only be late, or be all that was lost. Every subscriber pays for a resend, so those that may be
/// needless are few, unless their echoes show that they help.
constexpr double kDoubtfulPerSecond = 25;
constexpr double kDoubtfulBurst = 10;
/// After this many unanswered offers, the switch is suspected of echoing without reaching the witnesses.
constexpr unsigned kOffersBeforeMoving = 4;

}  // namespace

SendWindow::SendWindow(Context& context, SwitchLink& link, Observer& observer, Life life)
    : context_(&context),
      link_(&link),
      observer_(&observer),
      life_(life),
      saved_(context.cluster.tuning.counters_start),
      pace_(kFramesPerSecond, kFrameBurst),
      resends_(kResendsPerSecond, kResendBurst),
      doubtful_(kDoubtfulPerSecond, kDoubtfulBurst) {}

void SendWindow::push(Buffer frame, Time now) {
  bytes_ += frame.size();
  ++context_->metrics.updates_published;
  updates_.push_back({.frame = std::move(frame), .made = now});
}

Bytes SendWindow::find(const UpdateId& id) const {
  const std::uint64_t index = id.number - saved_ - 1;
  return index < sent_ && id == id_at(index) ? Bytes(updates_[index].frame) : Bytes{};
}

Duration SendWindow::wait_for_echo(Time now) const {
  const auto oldest = unechoed_ == 0 ? updates_.end() : std::ranges::find_if_not(updates_, &Outgoing::is_echoed);
  return oldest == updates_.end() ? Duration{} : now - oldest->made - link_->timeout();
}

bool SendWindow::stalled(Time now) const { return !updates_.empty() && now - updates_.front().made > kWindowTime; }

bool SendWindow::unheard(Time now) const { return now - heard_at_ > kSilence && wait_for_echo(now) > kSilence; }

SendWindow::Room SendWindow::room(Time now) const {
  if (updates_.empty()) {
    return Room::kAmple;
  }
  const Outgoing& oldest = updates_.front();
  if ((unheard(now) && unechoed_ >= kMostUnheard) || bytes_ > kWindowBytes || updates_.size() - sent_ > kMostUnechoed ||
      (stalled(now) &&
       (bytes_ > kStalledBytesOfAll / context_->cluster.replicas.size() || updates_.size() > kMostStalledUpdates))) {
    return Room::kNone;
  }
  if (stalled(now) || unheard(now) || sent_ < updates_.size() || bytes_ > kWindowBytes / 2) {
    return Room::kHeavyOnly;
  }
  // Until the first echo, nothing is known of the distance to the switch.
  const bool echo_overdue = last_echoed_ != 0 && wait_for_echo(now) > kEchoOverdue;
  const Duration usual = std::min(saving_.least(), kSlowestDisk);
  const bool receipt_overdue = oldest.is_echoed() && now - oldest.echoed > kReceiptOverdue + (2 * usual);
  return echo_overdue || receipt_overdue ? Room::kOverdue : Room::kAmple;
}

SendWindow::Outgoing* SendWindow::in_flight(std::uint64_t number) {
  const std::uint64_t index = number - saved_ - 1;
  return index < sent_ && !updates_[index].is_echoed() ? &updates_[index] : nullptr;
}

void SendWindow::on_echo(NodeId from, std::uint64_t number, const Stamp& stamp, Time now) {
  if (from == link_->current()) {
    strikes_ = 0;
  }
  Outgoing* const update = in_flight(number);
  if (update == nullptr || stamp.epoch == Epoch{}) {
    return;
  }
  update->stamp = stamp;
  update->echoed = now;
  heard_at_ = now;
  last_echoed_ = std::max(last_echoed_, number);
  if (update->resends == 0) {
    link_->sample_round_trip(update->sent, now);
    answered_until_ = std::max(answered_until_, update->sent);
  } else if (const Time stamped = link_->earliest(stamp.epoch, stamp.time_us).value_or(kLongAgo);
             stamped >= update->sent - ((update->sent - update->sent_before) / 2)) {
    resends_.earn(kEarnedByEchoedResend);
    doubtful_.earn(1);
    answered_until_ = std::max(answered_until_, update->sent);
  }
  if (--unechoed_ == 0) {
    resend_due_ = kNever;
  }
  acknowledge(now);
}

void SendWindow::on_disk(std::size_t witness, std::uint64_t number, Time now) {
  // The witnesses have heard this node, even if it misses its echoes.
  heard_at_ = number > disks_.of(witness) ? now : heard_at_;
  disks_.state(witness, number);
  acknowledge(now);
}

void SendWindow::acknowledge(Time now) {
  while (!updates_.empty() && updates_.front().is_echoed() && saved_ < disks_.of_two()) {
    const Outgoing& update = updates_.front();
    const Ack ack{id_at(0), Frame(update.frame).topic(), update.stamp.epoch, update.stamp.sequence};
    bytes_ -= update.frame.size();
    saving_.observe(now - update.echoed, now);
    ++context_->metrics.updates_saved;
    updates_.pop_front();
    ++saved_;
    --sent_;
    offers_ = 0;
    observer_->on_saved(ack, now);
  }
}

Time SendWindow::poll(Time now) {
  if (now >= resend_due_) {
    resend(now);
  }
  const Time more = send_new(now);
  return std::min({more, resend_due_, offer(now)});
}

Time SendWindow::send_new(Time now) {
  while (sent_ < updates_.size() && unechoed_ < kMostUnechoed) {
    if (!pace_.spend(1, now)) {
      return now + 1ms;
    }
    Outgoing& update = updates_[sent_++];
    update.through = link_->current();
    context_->network.send(update.through, update.frame);
    update.sent = now;
    ++unechoed_;
    resends_.earn(kResendShare);
    resend_due_ = std::min(resend_due_, now + link_->timeout());
  }
  return kNever;
}

void SendWindow::resend(Time now) {
  resend_due_ = kNever;
  bool overdue = false;
  for (std::size_t index = 0; index < sent_; ++index) {
    Outgoing& update = updates_[index];
    if (update.is_echoed()) {
      continue;
    }
    const auto due = [&] { return update.sent + link_->backoff(std::clamp(update.resends / 2, 1U, 8U)); };
    const bool surely_lost = update.sent <= answered_until_ && id_at(index).number > disks_.of_two();
    if (due() <= now && (surely_lost ? resends_ : doubtful_).spend(1, now)) {
      update.through = link_->after(update.through, now);
      context_->network.send(update.through, update.frame);
      ++update.resends;
      ++context_->metrics.updates_resent;
      update.sent_before = std::exchange(update.sent, now);
      overdue = true;
    }
    resend_due_ = std::min(resend_due_, std::max(due(), now + 1ms));
  }
  if (overdue && ++strikes_ >= 2) {
    strikes_ = 0;
    link_->move(now);
  }
}

void SendWindow::offer_to_those_without(std::uint64_t number) {
  for (std::size_t witness = 0; witness < kWitnesses; ++witness) {
    if (disks_.of(witness) < number) {
      context_->send(node_id(Role::kWitness, witness), Offer{{id_at(last_echoed_ - saved_ - 1)}});
    }
  }
}

Time SendWindow::offer(Time now) {
  if (updates_.empty() || !updates_.front().is_echoed()) {
    return kNever;
  }
  const Duration patience = (10ms + (2 * link_->timeout())) * std::clamp(offers_, 1U, 4U);
  if (const Time due = std::max(updates_.front().echoed, offered_) + patience; now < due) {
    return due;
  }
  offer_to_those_without(saved_ + 1);
  offered_ = now;
  link_->doubt_switches(now);
  if (++offers_ % kOffersBeforeMoving == 0) {
    link_->move(now);
  }
  return now + patience;
}

}  // namespace tallycast
