#include "runtime/waiters.hpp"

#include <algorithm>
#include <utility>

namespace tallycast {

void PublishCall::end_part(Outcome outcome, std::span<const Ack> acks) {
  const Outcome so_far = outcome_.value_or(outcome) == outcome ? outcome : Outcome::kUnknown;
  outcome_ = so_far;
  acks_.insert(acks_.end(), acks.begin(), acks.end());
  if (--parts_left_ == 0) {
    promise_.set_value({so_far, so_far == Outcome::kSaved ? std::move(acks_) : std::vector<Ack>{}});
  }
}

void Waiters::add(std::uint32_t variable, std::span<const Entry> entries, std::uint64_t number,
                  std::shared_ptr<PublishCall> call) {
  Waiter& waiter = unpublished_.emplace_back();
  waiter.variable = variable;
  waiter.number = number;
  std::ranges::transform(entries, std::back_inserter(waiter.keys), &Entry::key);
  std::ranges::sort(waiter.keys);
  waiter.call = std::move(call);
}

void Waiters::on_published(const PublishedUpdate& update) {
  if (std::exchange(life_, update.id.life) != update.id.life) {
    abandon(false);
  }
  const auto from = [this](std::uint64_t number) {
    return std::ranges::lower_bound(unpublished_, number, {}, &Waiter::number);
  };
  for (Waiter& waiter : std::span(from(update.first_call), from(update.end_call))) {
    if (waiter.variable == update.variable) {
      const auto key = std::ranges::lower_bound(waiter.keys, update.entries.front().key);
      if (key != waiter.keys.end() && *key <= update.entries.back().key) {
        waiter.numbers.push_back(update.id.number);
      }
    }
  }
}

void Waiters::end_turn() {
  const auto moved =
      std::ranges::stable_partition(unpublished_, [](const Waiter& waiter) { return waiter.numbers.empty(); });
  std::ranges::move(moved, std::back_inserter(published_));
  unpublished_.erase(moved.begin(), moved.end());
}

void Waiters::on_saved(const Ack& ack) {
  std::erase_if(published_, [&ack](Waiter& waiter) {
    if (waiter.numbers[waiter.acks.size()] == ack.update.number) {
      waiter.acks.push_back(ack);
    }
    if (waiter.acks.size() < waiter.numbers.size()) {
      return false;
    }
    waiter.call->end_part(Outcome::kSaved, waiter.acks);
    return true;
  });
}

void Waiters::abandon(bool all) {
  for (Waiter& waiter : published_) {
    waiter.call->end_part(Outcome::kUnknown);
  }
  published_.clear();
  if (all) {
    for (Waiter& waiter : unpublished_) {
      waiter.call->end_part(Outcome::kRefused);
    }
    unpublished_.clear();
  }
}

}  // namespace tallycast
