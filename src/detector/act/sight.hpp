// When an actor could not see an ingress's traffic. A flood that is away only for such a spell has had no lull. It has
// no I/O and no clock.
#pragma once

#include <chrono>
#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <span>

#include "tallycast/types.hpp"

namespace tallycast::act {

/// A flood that has been seen to be away for this long is another when it returns.
inline constexpr Duration kLull = std::chrono::seconds(2);

bool has_near(const std::set<Time>& times, Time time, Duration within);

struct Spell {
  Time from;
  Time to;

  /// A flood that it hid may not have shown again yet.
  [[nodiscard]] bool is_recent(Time now) const;
};

class Sight {
 public:
  /// Call it several times a second, with the replicas whose updates do not arrive.
  void follow(std::span<const std::uint16_t> silent, Time now);
  /// The ingress has shown traffic, so its silence is over.
  void hear(std::uint16_t ingress, Time now);
  /// For a spell that is over, in which it did not answer or lost its input.
  void note(std::uint16_t ingress, Spell spell);

  /// If a flood first showed as one of its ingresses came back into sight: each time that those had gone out of it.
  [[nodiscard]] std::set<Time> unseen_from(const std::set<std::uint16_t>& ingresses, Time shown) const;
  /// Whether a flood that was last seen then vanished as a recent spell began, of an ingress or of this actor's own.
  [[nodiscard]] bool hides(Time last_over, Time now) const;

 private:
  std::map<std::uint16_t, Time> silent_from_;
  /// The latest that is over, for each ingress.
  std::map<std::uint16_t, Spell> spells_;
  /// When each of the spells began that are joined in that one. A flood may have shown between them.
  std::map<std::uint16_t, std::set<Time>> losses_;
  std::optional<Spell> absence_;
  std::optional<Time> followed_;
};

}  // namespace tallycast::act
