// Whether the inputs can do what the limits ask of them.
#pragma once

#include "detector/config/settings.hpp"
#include "detector/inputs/router.hpp"
#include "detector/policy/target_rules.hpp"

namespace tallycast::detector {

/// Throws Error for a limit that a flood at one of these routers could pass unseen.
void require_provable(const TargetRules& limits, const Routers& routers);
/// Throws Error for an input that cannot drop packets. A flood there would pass, and cost the other ingresses their
/// share.
void require_dropping(const Settings& settings);

}  // namespace tallycast::detector
