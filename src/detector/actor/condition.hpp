// What an actor's metrics and status say of it at present.
#pragma once

#include <string>
#include <vector>

#include "detector/bans/coordinator.hpp"
#include "detector/routes/announcer.hpp"

namespace tallycast::detector {

/// What the actor's threads have found.
struct Troubles {
  /// Why the board cannot be written, why the script could not run, and why no line could be written.
  std::string disk;
  std::string script;
  std::string lines;
  /// Why the last exchange with the register failed, for the orders and for the log of ban scripts.
  std::string orders;
  std::string script_log;
  /// Each says what has not come about for some seconds.
  std::vector<std::string> stalls;
};

Condition condition_of(Coordinator& coordinator, const ExabgpConfig& exabgp, const Announcer::State& speaker,
                       const Troubles& troubles, Time now);

}  // namespace tallycast::detector
