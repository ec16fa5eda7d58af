// Notes in the history what is done about each attack, for as long as its bans stand.
#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <span>
#include <string>

#include "detector/attacks/attack_history.hpp"
#include "detector/bans/ban.hpp"

namespace tallycast::detector {

/// The most prefixes whose actions the history lists for one attack.
inline constexpr std::size_t kMostNoted = 64;

/// For one thread.
class ActionNotes {
 public:
  /// What was proved to be over the limit.
  struct Convicted {
    std::set<Prefix> prefixes;
    /// The name of a group, if it was its sum.
    std::string sum;
  };

  /// The entry with this serial takes the place of earlier ones of its subject, which get no more actions.
  void follow(std::uint64_t serial, const std::string& subject, Convicted convicted, Time now);
  [[nodiscard]] bool empty() const { return followed_.empty(); }
  /// `bans` are in order of prefix.
  void note(std::span<const Ban> bans, const Groups& groups, AttackHistory& history, Time now);

 private:
  struct Followed {
    std::uint64_t serial = 0;
    Convicted convicted;
    Time renewed;
    Json actions = Json::array();
  };

  /// By subject.
  std::map<std::string, Followed> followed_;
  Time next_round_;
};

}  // namespace tallycast::detector
