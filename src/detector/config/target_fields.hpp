// The keys of a rules file that limit hosts and kinds of traffic.
#pragma once

#include "detector/policy/policy.hpp"
#include "runtime/config/cluster_file_section.hpp"

namespace tallycast::detector {

/// Reads `host_pps`, `host_mbps`, `host_v6_length` and each `limit` of [detect] into the policy, whose hold is known.
void read_target_limits(Section& detect, Policy& policy);
/// The same for a group whose other keys have been read, after [detect].
void read_target_limits(Section& section, Group& group, Policy& policy);

}  // namespace tallycast::detector
