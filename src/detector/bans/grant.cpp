#include "detector/bans/grant.hpp"

#include <algorithm>

namespace tallycast::detector {

void Grant::note_witnesses(Time asked) { witnesses_ = std::max(witnesses_.value_or(asked), asked); }

void Grant::note_actor(std::uint16_t actor, Time asked) {
  Time& latest = actors_.try_emplace(actor, asked).first->second;
  latest = std::max(latest, asked);
}

bool Grant::holds(const std::vector<std::uint16_t>& actors, std::uint16_t self, Time now) const {
  const auto is_recent = [now](Time asked) { return now - asked < kLength; };
  const auto has_answered = [&](std::uint16_t actor) {
    return actor == self || (actors_.contains(actor) && is_recent(actors_.at(actor)));
  };
  return (witnesses_ && is_recent(*witnesses_)) || 2 * std::ranges::count_if(actors, has_answered) > std::ssize(actors);
}

}  // namespace tallycast::detector
