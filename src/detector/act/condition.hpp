// What an actor's metrics and status say of it at present.
#pragma once

#include <string>

#include "detector/act/announcer.hpp"
#include "detector/act/coordinator.hpp"

namespace tallycast::act {

/// `disk_trouble` says why the board cannot be written, if so.
Condition condition_of(Coordinator& coordinator, const ExabgpConfig& exabgp, const Announcer::State& speaker,
                       const std::string& disk_trouble, Time now);

}  // namespace tallycast::act
