// The rules that an actor has lately had. It has no I/O and no clock.
#pragma once

#include <deque>
#include <string>

#include "detector/proof/ban_rules.hpp"
#include "detector/proof/verdict.hpp"

namespace tallycast::detector {

/// A proof can come long after its traffic. It starts a ban only if the rules of that traffic's time would have.
class PastRules {
 public:
  /// Of the rules before `start` nothing is known, so the traffic of that time proves no ban.
  explicit PastRules(Time start) : known_from_(start) {}

  /// These have been in force until now.
  void note_replaced(const BanRules& rules, Time now);
  /// The flood was proved under `present`. `group` is that of a flood on a sum.
  [[nodiscard]] bool allow(const Conviction& flood, const std::string& group, const BanRules& present) const;

 private:
  struct Past {
    Policy policy;
    ActionConfig config;
    Duration window;
    Time until;
  };

  Time known_from_;
  /// Oldest first.
  std::deque<Past> past_;
};

}  // namespace tallycast::detector
