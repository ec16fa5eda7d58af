#include "detector/inputs/kept_datagrams.hpp"

#include <algorithm>
#include <ranges>
#include <utility>

namespace tallycast::detector {
namespace {

/// Each may come to hold every key, and anyone who can send as a router can invent streams. The rest share the last.
constexpr std::size_t kMostPiles = 64;

}  // namespace

void KeptDatagram::add(const KeptCount& count) {
  counts.push_back(count);
  if (counts.size() < sum_at) {
    return;
  }
  const auto kind = [](const KeptCount& one) { return std::pair(one.key, one.is_signalled); };
  std::ranges::sort(counts, {}, kind);
  std::vector<KeptCount> sums;
  for (const KeptCount& one : counts) {
    if (sums.empty() || kind(sums.back()) != kind(one)) {
      sums.push_back(one);
    } else {
      sums.back().samples += one.samples;
      sums.back().counts += one.counts;
    }
  }
  counts = std::move(sums);
  sum_at = std::max(sum_at, 2 * counts.size());
}

std::shared_ptr<KeptDatagram> KeptDatagrams::add(const Arrived& datagram) {
  return singles_.emplace_back(std::make_shared<KeptDatagram>(KeptDatagram{datagram, datagram}));
}

void KeptDatagrams::pile_up_oldest() {
  const std::shared_ptr<KeptDatagram> oldest = std::move(singles_.front());
  singles_.pop_front();
  const std::uint64_t stream = oldest->first.mark.stream;
  const auto [found, is_new] =
      piles_.try_emplace(piles_.size() < kMostPiles || piles_.contains(stream) ? stream : UINT64_MAX, oldest);
  if (!is_new) {
    oldest->pile = found->second;
    oldest->pile->last = oldest->last;
    for (const KeptCount& count : std::exchange(oldest->counts, {})) {
      oldest->pile->add(count);
    }
  }
}

void KeptDatagrams::decide(const std::function<Fate(const Arrived&)>& judge, Decided& decided) {
  const auto settle = [&](KeptDatagram& kept, Fate fate) {
    kept.fate = fate;
    for (const KeptCount& count : std::exchange(kept.counts, {})) {
      decided.emplace_back(fate, count);
    }
  };
  for (const auto& [stream, pile] : std::exchange(piles_, {})) {
    const Fate of_first = judge(pile->first);
    settle(*pile, pile->last == pile->first || judge(pile->last) == of_first ? of_first : Fate::kLeftOut);
  }
  for (const std::shared_ptr<KeptDatagram>& single : std::exchange(singles_, {})) {
    settle(*single, judge(single->first));
  }
}

void KeptDatagrams::move_keys(const std::function<std::optional<Key>(Key)>& move) {
  const auto move_in = [&](const std::shared_ptr<KeptDatagram>& kept) {
    for (KeptCount& count : kept->counts) {
      count.key = count.key == kNoKey ? kNoKey : move(count.key).value_or(kNoKey);
    }
  };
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
  const auto has_counts = [](const std::shared_ptr<KeptDatagram>& kept) { return !kept->counts.empty(); };
  const auto single = std::ranges::find_if(singles_, has_counts);
  std::optional<Time> since = single == singles_.end() ? std::nullopt : std::optional((*single)->first.time);
  for (const std::shared_ptr<KeptDatagram>& pile : std::views::values(piles_) | std::views::filter(has_counts)) {
    since = std::min(since.value_or(Time::max()), pile->first.time);
  }
  return since;
}

}  // namespace tallycast::detector
