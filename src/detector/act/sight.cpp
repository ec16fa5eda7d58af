#include "detector/act/sight.hpp"

#include <algorithm>
#include <ranges>

namespace tallycast::act {
namespace {

/// A shorter one cannot pass for a lull.
constexpr Duration kShortestSpell = kLull / 2;
/// An exporter may hold its samples for a second, and the first after an outage may have no date.
constexpr Duration kTimeToShow = std::chrono::seconds(3);

bool began_at(const Spell& spell, Time time) { return std::chrono::abs(spell.from - time) < kLull; }

}  // namespace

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
  } else if (spell.to + kLull >= known.from) {
    known = {std::min(known.from, spell.from), std::max(known.to, spell.to)};
  }
}

std::optional<Time> Sight::unseen_from(const std::set<std::uint16_t>& ingresses, Time shown) const {
  std::optional<Time> from;
  for (const auto& [ingress, spell] : spells_) {
    if (ingresses.contains(ingress) && spell.from < shown && spell.is_recent(shown)) {
      from = std::min(from.value_or(spell.from), spell.from);
    }
  }
  return from;
}

bool Sight::hides(Time last_over, Time now) const {
  const auto does = [&](const Spell& spell) { return began_at(spell, last_over) && spell.is_recent(now); };
  return (absence_ && does(*absence_)) || std::ranges::any_of(std::views::values(spells_), does) ||
         std::ranges::any_of(std::views::values(silent_from_), [&](Time from) { return does({from, now}); });
}

std::optional<Time> Sight::may_move_until(std::uint16_t ingress, Time last_over, Time now) const {
  const auto took_it = [&](const Spell& spell) {
    return began_at(spell, last_over) && spell.to - spell.from >= kShortestSpell;
  };
  const bool was_lost = (silent_from_.contains(ingress) && took_it({silent_from_.at(ingress), now})) ||
                        (spells_.contains(ingress) && took_it(spells_.at(ingress)));
  return was_lost ? std::optional(last_over + kLull + kTimeToShow) : std::nullopt;
}

}  // namespace tallycast::act
