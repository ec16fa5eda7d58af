// What an operator asks of the actors, and how that ends.
#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "detector/bans/author.hpp"
#include "detector/prefixes/prefix.hpp"
#include "tallycast/types.hpp"

namespace tallycast::detector {

inline constexpr Duration kDefaultExemption = std::chrono::minutes(10);
inline constexpr Duration kLongestOrder = std::chrono::days(365);

struct Command {
  bool ban = false;
  /// Empty: resume every ban that a restore has suspended, or lift every ban.
  std::optional<Prefix> prefix;
  /// The same for each attempt at one order, so that a second attempt changes nothing, and ends as the first did.
  std::string request;
  /// For an unban, in place of kDefaultExemption. With it, a prefix that is exempt already only gets a new end.
  /// A ban without it lasts until it is lifted.
  std::optional<Duration> lasts;
  /// For a ban, in place of what drops the prefix's traffic under the rules.
  std::string response;
  Author author;
  /// It only resumes the prefix's suspended ban, or moves the end of its exemption, and is refused if there is none.
  bool amends = false;
};

struct CommandResult {
  enum class Outcome : std::uint8_t { kDone, kRefused, kNotBanned, kUnavailable, kUnconfirmed };
  Outcome outcome = Outcome::kDone;
  /// With kDone, what else it has undone and why it has not had all of its effect, or empty.
  std::string cause;
  /// After an unban, when the last exemption that holds the prefix ends, unless it has.
  std::optional<Time> exempt_until;
  /// What a ban with a response announces.
  std::vector<Prefix> announced;
  /// With kUnconfirmed, the nodes that lack an order which is in force at the others, such as "replica 2".
  std::vector<std::string> lacking;
};

}  // namespace tallycast::detector
