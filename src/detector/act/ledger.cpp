#include "detector/act/ledger.hpp"

#include <algorithm>
#include <utility>

namespace tallycast::act {

Ledger::Ledger(Variable variable, std::vector<std::uint16_t> actors, std::size_t rank)
    : variable_(variable), actors_(std::move(actors)), first_key_(rank * kBankSize) {
  for (std::uint32_t key = 0; key < kMaxActors * kBankSize; ++key) {
    keys_.push_back(Key{key});
  }
}

std::optional<View> Ledger::read(Duration oldest) {
  const Time now = Clock::now();
  const std::optional<Reading> reading = variable_.read(keys_);
  if (!reading) {
    return std::nullopt;
  }
  const Freshness& freshness = reading->freshness();
  const std::vector<Counts>& totals = reading->even_if_stale();
  View view{.fresh = freshness.fresh || (freshness.age && *freshness.age <= oldest)};
  for (std::size_t rank = 0; rank < kMaxActors; ++rank) {
    view.silent[rank] = rank >= actors_.size() || std::ranges::count(freshness.silent_publishers, actors_[rank]) > 0;
    std::ranges::move(decode(rank, std::span(totals).subspan(rank * kBankSize, kBankSize)),
                      std::back_inserter(view.records));
  }
  const auto bank = totals.begin() + static_cast<std::ptrdiff_t>(first_key_);
  seen_.assign(bank, bank + kBankSize);
  // This reading holds all that this life has published. Any difference is a late update from the previous life.
  if (!outcome_.valid() && freshness.age && now - *freshness.age > last_outcome_) {
    for (auto& [slot, state] : written_) {
      state.saved = seen_[slot];
    }
  }
  return view;
}

void Ledger::write(std::size_t slot, const std::optional<Record>& record) {
  for (const Counts& counts : record ? encode(*record) : std::vector<Counts>(1)) {
    written_.try_emplace(slot, Slot{.saved = seen_.at(slot)}).first->second.wanted = counts;
    ++slot;
  }
}

void Ledger::flush(Duration limit) {
  collect(limit);
  if (outcome_.valid()) {
    return;
  }
  sent_.clear();
  for (const auto& [slot, state] : written_) {
    if (state.wanted != state.saved) {
      sent_.push_back({keys_[first_key_ + slot],
                       {state.wanted.bytes - state.saved.bytes, state.wanted.packets - state.saved.packets}});
    }
  }
  if (!sent_.empty()) {
    outcome_ = variable_.publish(sent_);
    collect(limit);
  }
}

void Ledger::collect(Duration limit) {
  if (!outcome_.valid() || outcome_.wait_for(limit) != std::future_status::ready) {
    return;
  }
  last_outcome_ = Clock::now();
  if (outcome_.get().outcome != Outcome::kRefused) {
    for (const Entry& entry : sent_) {
      written_.at(raw(entry.key) - first_key_).saved += entry.counts;
    }
  }
}

}  // namespace tallycast::act
