#include "detector/inputs/kept_datagrams.hpp"

#include <algorithm>
#include <iterator>
#include <ranges>

namespace tallycast::detector {
namespace {

/// Anyone who can send as a router can invent streams. The rest share the last.
constexpr std::size_t kMostPiles = 128;
/// They take a millisecond or two.
constexpr std::size_t kSettledAtOnce = 32'768;

bool has_counts(const std::shared_ptr<KeptDatagram>& kept) {
  return !kept->sums.counts.empty() || kept->pool != nullptr;
}

}  // namespace

bool KeptSums::sum(const KeptCount& count, bool may_grow) {
  const std::pair name(count.key, count.is_signalled);
  if (const auto found = places.find(name); found != places.end()) {
    counts[found->second].samples += count.samples;
    counts[found->second].counts += count.counts;
    return true;
  }
  if (may_grow) {
    places.emplace(name, counts.size());
    counts.push_back(count);
  }
  return may_grow;
}

void KeptSums::move_keys(const KeyMove& move) {
  const bool is_summed = !std::exchange(places, {}).empty();
  for (KeptCount count : std::exchange(counts, {})) {
    count.key = count.key == kNoKey ? kNoKey : move(count.key).value_or(kNoKey);
    if (!is_summed || !sum(count)) {
      counts.push_back(count);
    }
  }
}

KeptRoom::Decided KeptRoom::take_decided() {
  Decided some;
  for (std::size_t taken = 0; !decided_.empty() && taken < kSettledAtOnce; decided_.pop_front()) {
    auto& [fate, sums] = decided_.front();
    taken += some.emplace_back(fate, std::move(sums.counts)).second.size();
  }
  return some;
}

void KeptRoom::move_keys(const KeyMove& move) {
  for (KeptPool& pool : pools_) {
    std::ranges::for_each(pool.shares, [&](KeptSums& sums) { sums.move_keys(move); });
  }
  std::ranges::for_each(decided_, [&](auto& one) { one.second.move_keys(move); });
}

KeptPool& KeptRoom::join_pool(std::uint32_t kind) {
  const auto open = std::ranges::find_if(pools_, [kind](const KeptPool& one) { return one.kind == kind && !one.fate; });
  KeptPool& pool = open != pools_.end() ? *open : pools_.emplace_back(KeptPool{.kind = kind});
  ++pool.undecided;
  return pool;
}

void KeptRoom::settle(KeptDatagram& kept, Fate fate) {
  const auto queue = [this](Fate of_all, KeptSums& sums) {
    if (!sums.counts.empty()) {
      decided_.emplace_back(of_all, std::exchange(sums, {}));
    }
  };
  kept.fate = fate;
  queue(fate, kept.sums);
  if (KeptPool* const pool = std::exchange(kept.pool, nullptr)) {
    const Fate common = pool->fate.value_or(fate) == fate ? fate : Fate::kLeftOut;
    pool->fate = common;
    if (--pool->undecided == 0) {
      std::ranges::for_each(pool->shares, [&](KeptSums& sums) { queue(common, sums); });
      pools_.remove_if([pool](const KeptPool& one) { return &one == pool; });
    }
  }
}

std::shared_ptr<KeptDatagram> KeptDatagrams::add(const Arrived& datagram, std::size_t most_bytes, std::uint32_t kind) {
  if (singles_.empty()) {
    began_ = datagram.time;
  } else {
    // Only now has the last one all its counts.
    KeptDatagram& last = *singles_.back();
    last.bytes = sizeof last + (last.sums.counts.capacity() * sizeof(KeptCount));
    bytes_ += last.bytes;
    room_->bytes_ += last.bytes;
  }
  for (int piled = 0; piled < 2 && room_->bytes_ > most_bytes && bytes_ > most_bytes / room_->routers; ++piled) {
    pile_up_oldest(kind);
  }
  return singles_.emplace_back(std::make_shared<KeptDatagram>(KeptDatagram{datagram, datagram}));
}

void KeptDatagrams::pile_up_oldest(std::uint32_t kind) {
  const std::shared_ptr<KeptDatagram> oldest = std::move(singles_.front());
  singles_.pop_front();
  bytes_ -= oldest->bytes;
  room_->bytes_ -= oldest->bytes;
  const bool is_late = oldest->first.time > began_ + (2 * kPathsDiffer);
  std::pair name(is_late, oldest->first.stream);
  name.second = piles_.size() < kMostPiles || piles_.contains(name) ? name.second : UINT32_MAX;
  const auto [found, is_new] = piles_.try_emplace(name, oldest);
  KeptDatagram& pile = *found->second;
  oldest->pile = is_new ? nullptr : found->second;
  pile.last = oldest->last;
  for (const KeptCount& count : std::exchange(oldest->sums.counts, {})) {
    const std::size_t before = pile.sums.counts.size();
    if (!pile.sums.sum(count, sums_ < room_->most_sums / room_->routers)) {
      pile.pool = pile.pool != nullptr ? pile.pool : &room_->join_pool((2 * kind) + (is_late ? 1 : 0));
      pile.pool->shares.at(raw(count.key) % pile.pool->shares.size()).sum(count);
    }
    sums_ += pile.sums.counts.size() - before;
  }
}

void KeptDatagrams::decide(const std::function<Fate(const Arrived&)>& judge) {
  if (empty()) {
    return;
  }
  for (const auto& [name, pile] : std::exchange(piles_, {})) {
    const Fate of_first = judge(pile->first);
    room_->settle(*pile, pile->last == pile->first || judge(pile->last) == of_first ? of_first : Fate::kLeftOut);
  }
  for (const std::shared_ptr<KeptDatagram>& single : std::exchange(singles_, {})) {
    room_->settle(*single, judge(single->first));
  }
  room_->bytes_ -= std::exchange(bytes_, 0);
  sums_ = 0;
}

void KeptDatagrams::move_keys(const KeyMove& move) {
  const auto move_in = [&](const std::shared_ptr<KeptDatagram>& kept) { kept->sums.move_keys(move); };
  std::ranges::for_each(std::views::values(piles_), move_in);
  std::ranges::for_each(singles_, move_in);
}

std::vector<Arrived> KeptDatagrams::arrivals() const {
  std::vector<Arrived> all;
  for (const std::shared_ptr<KeptDatagram>& pile : std::views::values(piles_)) {
    all.push_back(pile->first);
    if (pile->last != pile->first) {
      all.push_back(pile->last);
    }
  }
  std::ranges::sort(all, {}, &Arrived::time);
  std::ranges::transform(singles_, std::back_inserter(all), &KeptDatagram::first);
  return all;
}

std::optional<Time> KeptDatagrams::counts_since() const {
  const auto single = std::ranges::find_if(singles_, has_counts);
  std::optional<Time> since = single == singles_.end() ? std::nullopt : std::optional((*single)->first.time);
  for (const std::shared_ptr<KeptDatagram>& pile : std::views::values(piles_) | std::views::filter(has_counts)) {
    since = std::min(since.value_or(Time::max()), pile->first.time);
  }
  return since;
}

}  // namespace tallycast::detector
