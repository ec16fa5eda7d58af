#include "runtime/os/waiters.hpp"

#include <algorithm>
#include <utility>

namespace tallycast {

void Waiters::Waiter::end(Outcome outcome) {
  on_fork.cancel([&] {
    promise.set_value({outcome, outcome == Outcome::kSaved ? std::move(acks) : std::vector<Ack>{}, in_rates});
  });
}

std::future<PublishResult> Waiters::add(std::uint32_t variable, std::span<const Entry> entries, std::uint64_t number,
                                        bool in_rates) {
  Waiter& waiter = *unpublished_.emplace_back(std::make_shared<Waiter>());
  waiter.variable = variable;
  waiter.number = number;
  std::ranges::transform(entries, std::back_inserter(waiter.keys), &Entry::key);
  std::ranges::sort(waiter.keys);
  waiter.in_rates = in_rates;
  return waiter.promise.get_future();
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
        waiter->last_update = update.id.number;
        awaited_.emplace_back(update.id.number, waiter);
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
  for (const auto& [number, waiter] : std::exchange(awaited_, {})) {
    if (waiter->last_update == number) {
      waiter->end(Outcome::kUnknown);
    }
  }
  if (all) {
    for (const std::shared_ptr<Waiter>& waiter : std::exchange(unpublished_, {})) {
      waiter->end(Outcome::kRefused);
    }
  }
}

}  // namespace tallycast
