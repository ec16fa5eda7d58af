#include "witness/receipts.hpp"

#include <algorithm>

namespace tallycast {
namespace {

using namespace std::chrono_literals;

constexpr Duration kProgressInterval = 2500us;

}  // namespace

Receipts::Receipts(Context& context, SwitchLink& link, const Streams& streams, const KnownLives& lives)
    : context_(&context), link_(&link), streams_(&streams), lives_(&lives) {}

void Receipts::on_echo(NodeId from) {
  if (from == link_->current()) {
    unechoed_since_ = kNever;
  }
}

Time Receipts::poll(bool with_progress, Time now) {
  if (unechoed_since_ != kNever && now - unechoed_since_ >= link_->timeout()) {
    link_->move(now);
    unechoed_since_ = kNever;
    progress_due_ = now;
  }
  send_saved();
  if (with_progress && now >= progress_due_) {
    const Stamp latest = link_->latest();
    Progress receipt{.lives = lives_->all(), .epoch = latest.epoch, .tau_us = latest.time_us};
    streams_->describe(receipt, low_bits_);
    context_->send(link_->current(), receipt, kProgressTopic);
    unechoed_since_ = std::min(unechoed_since_, now);
    progress_due_ = now + kProgressInterval;
  }
  return std::min(with_progress ? progress_due_ : kNever,
                  unechoed_since_ == kNever ? kNever : unechoed_since_ + link_->timeout());
}

void Receipts::send_saved() {
  std::ranges::sort(listed_);
  listed_.erase(std::ranges::unique(listed_).begin(), listed_.end());
  Saved receipt{.lives = lives_->all()};
  for (const std::uint16_t publisher : listed_) {
    // Naming only the newest life is what stops the earlier ones from being acknowledged.
    const Stream& newest = *streams_->lives_of(publisher).back();
    receipt.marks.push_back(newest.at(newest.on_disk));
    if (receipt.marks.size() == Saved::kMaxMarks || publisher == listed_.back()) {
      context_->send(link_->current(), receipt, kSavedTopic);
      receipt.marks.clear();
    }
  }
  listed_.clear();
}

}  // namespace tallycast
