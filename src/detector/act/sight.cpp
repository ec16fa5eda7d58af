#include "detector/act/sight.hpp"

#include <algorithm>
#include <ranges>

namespace tallycast::act {
namespace {

/// A shorter one cannot pass for a lull.
constexpr Duration kShortestSpell = kLull / 2;
/// An exporter may hold its samples for a second, and the first after an outage may have no date.
constexpr Duration kTimeToShow = std::chrono::seconds(3);
/// Every answer of an ingress names its last outage again, each with a slightly different time.
constexpr Duration kSameLoss = kShortestSpell / 4;
constexpr std::size_t kMostLosses = 32;

bool began_at(const Spell& spell, Time time) { return std::chrono::abs(spell.from - time) < kLull; }

void add_loss(std::set<Time>& losses, Time loss) {
  if (!has_near(losses, loss, kSameLoss)) {
    losses.insert(loss);
  }
  if (losses.size() > kMostLosses) {
    losses.erase(std::next(losses.begin()));
  }
}

}  // namespace

bool has_near(const std::set<Time>& times, Time time, Duration within) {
  const auto next = times.upper_bound(time - within);
  return next != times.end() && *next < time + within;
}

bool Spell::is_recent(Time now) const { return now - kTimeToShow < to; }

void Sight::follow(std::span<const std::uint16_t> silent, Time now) {
  if (followed_ && now - *followed_ > kShortestSpell) {
    absence_ = {*followed_, now};
  }
  followed_ = now;
  const std::set<std::uint16_t> still(silent.begin(), silent.end());
  for (auto next = silent_from_.begin(); next != silent_from_.end();) {
    if (const std::uint16_t ingress = next++->first; !still.contains(ingress)) {
      hear(ingress, now);
    }
  }
  for (const std::uint16_t ingress : still) {
    silent_from_.try_emplace(ingress, now);
  }
}

void Sight::hear(std::uint16_t ingress, Time now) {
  if (const auto silence = silent_from_.extract(ingress)) {
    note(ingress, {silence.mapped(), now});
  }
}

void Sight::note(std::uint16_t ingress, Spell spell) {
  if (spell.to - spell.from < kShortestSpell) {
    return;
  }
  Spell& known = spells_.try_emplace(ingress, spell).first->second;
  if (spell.from > known.to + kLull) {
    known = spell;
    losses_[ingress] = {spell.from};
  } else if (spell.to + kLull >= known.from) {
    known = {std::min(known.from, spell.from), std::max(known.to, spell.to)};
    add_loss(losses_[ingress], spell.from);
  }
}

std::set<Time> Sight::unseen_from(const std::set<std::uint16_t>& ingresses, Time shown) const {
  std::set<Time> from;
  for (const auto& [ingress, spell] : spells_) {
    if (ingresses.contains(ingress) && spell.from < shown && spell.is_recent(shown)) {
      const std::set<Time>& losses = losses_.at(ingress);
      from.insert(losses.begin(), losses.lower_bound(shown));
    }
  }
  return from;
}

bool Sight::hides(Time last_over, Time now) const {
  const auto does = [&](const Spell& spell) { return began_at(spell, last_over) && spell.is_recent(now); };
  return (absence_ && does(*absence_)) || std::ranges::any_of(std::views::values(spells_), does) ||
         std::ranges::any_of(std::views::values(silent_from_), [&](Time from) { return does({from, now}); });
}

}  // namespace tallycast::act
