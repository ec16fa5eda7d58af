// How a coordinator learns what the rules say.
#pragma once

#include <memory>

#include "detector/actor/actions.hpp"
#include "detector/bans/coordinator.hpp"

namespace tallycast::detector {

/// What the ways between the actors, and from them to the witnesses, add to a wait. Zero within one region.
Duration travel_of(const ActionSettings& settings);

Coordinator::Rules rules_of(const std::shared_ptr<const ActionSettings>& settings);

}  // namespace tallycast::detector
