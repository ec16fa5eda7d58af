// What an actor has done, in the form of one key's two counters.
#pragma once

#include <compare>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <string_view>

#include "tallycast/types.hpp"

namespace tallycast::act {

/// Each actor has this many keys of claims_variable(), which it alone writes.
inline constexpr std::size_t kBankSize = 4096;

/// What is attacked.
struct Target {
  /// False: `id` is a key. True: it is a hash of the name of a group.
  bool is_sum = false;
  std::uint32_t id = 0;
  friend auto operator<=>(const Target&, const Target&) = default;
};

Target sum_target(std::string_view group);

/// One thing that can be in force.
struct Subject {
  Target target;
  /// For a route: the rank of the first actor on the host whose ExaBGP has it. Empty for a ban (script and JSON line).
  std::optional<std::uint8_t> speaker;
  friend auto operator<=>(const Subject&, const Subject&) = default;
};

struct Record {
  Subject subject;
  /// Of all actors' records on a subject, the highest version says how things stand.
  std::uint32_t version = 0;
  bool in_force = false;
  /// At the time of the ban, for the script's arguments when it is lifted.
  std::uint32_t packets_per_s = 0;
  /// Written ahead of the action, and not yet confirmed. It may or may not be in force.
  bool unsure = false;
  friend bool operator==(const Record&, const Record&) = default;
};

/// Rounds a rate to what a Record holds.
std::uint32_t whole_packets(double per_s);

Counts encode(const Record& record);
/// Empty for a free key, and for one spoilt by a late update from its actor's previous life.
std::optional<Record> decode(const Counts& counts);

}  // namespace tallycast::act
