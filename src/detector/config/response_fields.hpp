// The keys of a rules file that say which routes a ban gets.
#pragma once

#include "detector/policy/config.hpp"
#include "detector/policy/groups.hpp"
#include "runtime/config/cluster_file_section.hpp"

namespace tallycast::detector {

/// The next hops and the communities.
void read_route(Section& section, Response& response);
/// Every [[response]]. The rest of `exabgp` must have been read.
void read_responses(Section& top, ExabgpConfig& exabgp);
/// A group's `response` and `on_sum`. The rest of the group must have been read.
void read_choice_of_responses(Section& section, const ExabgpConfig& exabgp, Group& group);

}  // namespace tallycast::detector
