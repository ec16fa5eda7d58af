// How a coordinator learns what the rules say.
#pragma once

#include <memory>

#include "detector/actor/actions.hpp"
#include "detector/bans/coordinator.hpp"

namespace tallycast::act {

Coordinator::Rules rules_of(const std::shared_ptr<const ActionSettings>& settings);

}  // namespace tallycast::act
