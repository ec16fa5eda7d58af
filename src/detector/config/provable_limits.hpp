// Whether what the routers are declared to send can prove the limits.
#pragma once

#include "detector/inputs/router.hpp"
#include "detector/policy/target_rules.hpp"

namespace tallycast::service {

/// Throws Error for a limit that a flood at one of these routers could pass unseen.
void require_provable(const act::TargetRules& limits, const ingest::Routers& routers);

}  // namespace tallycast::service
