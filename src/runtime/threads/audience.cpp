#include "runtime/threads/audience.hpp"

#include <algorithm>
#include <utility>

namespace tallycast {

bool Audience::Relay::try_to_tell(const auto& call) {
  Audience& audience = *audience_;
  if (audience.observers_.empty()) {
    return true;
  }
  if (!audience.are_prompt_ || audience.is_calling_.test_and_set(std::memory_order_acquire)) {
    return false;
  }
  const absl::Cleanup end = [&audience] { audience.is_calling_.clear(std::memory_order_release); };
  audience.calls_.run();
  std::ranges::for_each(audience.observers_, call);
  return true;
}

void Audience::Relay::leave(std::function<void()> event) {
  audience_->events_.leave(std::move(event));
  has_left_events_ = true;
}

void Audience::Relay::on_published(const PublishedUpdate& update) {
  const auto with_copy = [&](auto use) {
    return [use, copy = update, entries = std::vector(update.entries.begin(), update.entries.end())]() mutable {
      copy.entries = entries;
      use(copy);
    };
  };
  Audience& audience = *audience_;
  if (!try_to_tell([&](Observer* observer) { observer->on_published(update); })) {
    audience.calls_.leave(
        with_copy([&audience](const PublishedUpdate& kept) { audience.call(&Observer::on_published, kept); }));
  }
  if (audience.is_awaited()) {
    leave(with_copy([&audience](const PublishedUpdate& kept) { audience.waiters_[kept.id.shard].on_published(kept); }));
  }
}

void Audience::Relay::on_saved(const Ack& ack, Time now) {
  Audience& audience = *audience_;
  if (!try_to_tell([&](Observer* observer) { observer->on_saved(ack, now); })) {
    audience.calls_.leave([&audience, ack, now] { audience.call(&Observer::on_saved, ack, now); });
  }
  if (audience.is_awaited()) {
    leave([&audience, ack] {
      // Observers hear of an acknowledgment before its caller does.
      audience.make_calls();
      audience.waiters_[ack.update.shard].on_saved(ack);
    });
  }
}

/// A turn of the first thread ends with on_turn, so waking it tells the observers.
void Audience::Relay::on_turn(Time now) {
  if (has_left_events_) {
    leave([audience = audience_] { audience->end_publishing(); });
  }
  if (std::exchange(has_left_events_, false) || !try_to_tell([now](Observer* observer) { observer->on_turn(now); })) {
    audience_->wake_();
  }
}

void Audience::add(Observer& observer) {
  observers_.push_back(&observer);
  are_prompt_ = are_prompt_ && observer.is_prompt();
}

void Audience::recount_calls() { is_awaited_ = !std::ranges::all_of(waiters_, &Waiters::empty); }

void Audience::end_publishing() {
  std::ranges::for_each(waiters_, &Waiters::end_turn);
  recount_calls();
}

void Audience::make_calls() {
  if (calls_.size() > 0) {
    alone([this] { calls_.run(); });
  }
}

void Audience::take_events() {
  make_calls();
  events_.run();
}

/// A call whose update has left must not pass for refused, so the events come first.
void Audience::abandon_calls() {
  take_events();
  for (Waiters& waiters : waiters_) {
    waiters.abandon(true);
  }
  recount_calls();
}

void Audience::on_published(const PublishedUpdate& update) {
  waiters_[update.id.shard].on_published(update);
  tell(&Observer::on_published, update);
}

void Audience::on_saved(const Ack& ack, Time now) {
  tell(&Observer::on_saved, ack, now);
  waiters_[ack.update.shard].on_saved(ack);
}

}  // namespace tallycast
