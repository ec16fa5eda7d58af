#include "runtime/os/waiters.hpp"

#include <algorithm>
#include <bit>
#include <utility>

namespace tallycast {

void Waiters::Waiter::end(Outcome outcome) {
  if (on_fork.is_pending()) {
    on_fork.cancel([&] {
      promise.set_value({outcome, outcome == Outcome::kSaved ? std::move(acks) : std::vector<Ack>{}, in_rates});
    });
  }
}

bool Waiters::add(std::uint32_t variable, std::span<const Entry> entries, std::promise<PublishResult>& promise,
                  absl::FunctionRef<std::optional<Taken>()> commit) {
  auto waiter = std::make_shared<Waiter>();
  waiter->variable = variable;
  waiter->keys.resize(entries.size());
  std::ranges::transform(entries, waiter->keys.begin(), &Entry::key);
  std::ranges::sort(waiter->keys);
  unpublished_.reserve(std::bit_ceil(unpublished_.size() + 1));
  const std::optional<Taken> taken = commit();
  if (taken) {
    waiter->number = taken->number;
    waiter->in_rates = taken->in_rates;
    waiter->promise.swap(promise);
    unpublished_.push_back(std::move(waiter));
  }
  return taken.has_value();
}

void Waiters::on_published(const PublishedUpdate& update) {
  if (std::exchange(life_, update.id.life) != update.id.life) {
    abandon(false);
  }
  const auto from = [this](std::uint64_t number) {
    return std::ranges::lower_bound(unpublished_, number, {}, &Waiter::number);
  };
  for (const std::shared_ptr<Waiter>& waiter : std::span(from(update.first_call), from(update.end_call))) {
    if (waiter->variable == update.variable) {
      const auto key = std::ranges::lower_bound(waiter->keys, update.entries.front().key);
      if (key != waiter->keys.end() && *key <= update.entries.back().key) {
        awaited_.emplace_back(update.id.number, waiter);
        waiter->last_update = update.id.number;
      }
    }
  }
}

void Waiters::end_turn() {
  std::erase_if(unpublished_, [](const std::shared_ptr<Waiter>& waiter) { return waiter->last_update.has_value(); });
}

void Waiters::on_saved(const Ack& ack) {
  for (; !awaited_.empty() && awaited_.front().first == ack.update.number; awaited_.pop_front()) {
    Waiter& waiter = *awaited_.front().second;
    waiter.acks.push_back(ack);
    if (waiter.last_update == ack.update.number) {
      waiter.end(Outcome::kSaved);
    }
  }
}

void Waiters::abandon(bool all) {
  end_turn();
  for (; !awaited_.empty(); awaited_.pop_front()) {
    awaited_.front().second->end(Outcome::kUnknown);
  }
  if (all) {
    end_unpublished(Outcome::kRefused);
  }
}

void Waiters::doubt_all() {
  abandon(false);
  end_unpublished(Outcome::kUnknown);
}

void Waiters::end_unpublished(Outcome outcome) {
  for (const std::shared_ptr<Waiter>& waiter : std::exchange(unpublished_, {})) {
    waiter->end(outcome);
  }
}

}  // namespace tallycast
