#include "protocol/exact/witness/receipts.hpp"

#include <algorithm>
#include <utility>

namespace tallycast {

Receipts::Receipts(Context& context, SwitchLink& link, const Streams& streams, const KnownLives& lives)
    : context_(&context),
      link_(&link),
      streams_(&streams),
      lives_(&lives),
      detours_(context, link),
      digests_(context, link, detours_, streams, lives) {}

/// On a lossy network some node is always asking, so each gets no more than it reads.
void Receipts::on_detour(NodeId from, Topic topic, const Detour& detour, Time now) {
  const std::optional<Topic> block =
      role_of(from) == Role::kReplica ? std::optional(digests_.topic_of(index_of(from))) : std::nullopt;
  if (block && topic == kProgressTopic) {
    detours_.add(detour, kProgressTopic, now);
  }
  // Whoever asks for a new one is waiting.
  if (detours_.add(detour, block, now)) {
    digests_.repeat(block, kLongAgo);
  }
}

void Receipts::on_frame(NodeId from, const Frame& frame, Time now) {
  const Kind kind = frame.kind();
  if (const std::optional<Update> update = Update::open(frame)) {
    digests_.on_update(*update, now);
  } else if (frame.sender() == context_->self) {
    unreturned_since_ = from == link_->current() ? kNever : unreturned_since_;
  } else if (kind == Kind::kDigest) {
    context_->with<BlockDigest>(frame,
                                [&](const BlockDigest& digest) { digests_.on_digest(from, frame, digest, now); });
  } else if (kind == Kind::kDisk || kind == Kind::kVectorPage) {
    digests_.on_disks();
  } else if (kind == Kind::kDetour) {
    context_->with<Detour>(frame, [&](const Detour& detour) { on_detour(from, frame.topic(), detour, now); });
  }
}

void Receipts::on_passed(NodeId from, const Frame& frame, Time now) {
  if (frame.kind() == Kind::kEcho && role_of(from) == Role::kSwitch && frame.topic() < rollup_topic(true, 0)) {
    digests_.on_page(from, now);
  }
}

Time Receipts::poll(const BlockDigest& head, Telling progress, Time synced_until, Time now) {
  const bool with_progress = progress != Telling::kNone;
  if (unreturned_since_ != kNever && now - unreturned_since_ >= link_->timeout()) {
    const NodeId left = link_->current();
    link_->move(now);
    if (link_->current() != left && now - std::exchange(moved_at_, now) > timers::kDigestRepeat) {
      digests_.repeat(std::nullopt, unreturned_since_);
    }
    unreturned_since_ = kNever;
  }
  const Time digests_due = digests_.poll(head, now);
  if (digests_.take_went_straight()) {
    unreturned_since_ = std::min(unreturned_since_, now);
  }
  if (with_progress && now >= progress_due_) {
    send_progress(progress == Telling::kDated, synced_until, now);
  }
  return std::min({digests_due, with_progress ? progress_due_ : kNever,
                   unreturned_since_ == kNever ? kNever : unreturned_since_ + link_->timeout()});
}

/// Detours take every other turn, so that they add nothing. Most nodes hear all switches, and miss none.
void Receipts::send_progress(bool is_dated, Time synced_until, Time now) {
  Detours::Switches switches =
      went_straight_ ? detours_.around(link_->current(), kProgressTopic, now) : Detours::Switches{};
  went_straight_ = switches.empty();
  if (went_straight_) {
    switches.push_back(link_->current());
    unreturned_since_ = std::min(unreturned_since_, now);
  }
  Progress receipt{.lives = lives_->all(),
                   .unsynced_us = static_cast<std::uint32_t>((now - synced_until) / std::chrono::microseconds(1))};
  streams_->describe(receipt, low_bits_, max_body(context_->cluster.tuning));
  for (const NodeId through : switches) {
    const Stamp date = is_dated ? link_->latest(through) : Stamp{};
    receipt.epoch = date.epoch;
    receipt.tau_us = date.time_us;
    context_->send(through, receipt, kProgressTopic);
  }
  progress_due_ = now + (context_->has_takers_of_updates() ? timers::kProgressInterval : timers::kUnreadProgress);
}

}  // namespace tallycast
