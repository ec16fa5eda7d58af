// What a node's status says once the witnesses have gone on without its history.
#pragma once

#include <string_view>

namespace tallycast {

inline constexpr std::string_view kOutlived =
    "The witnesses have gone on under another identity, as after a restore or an accepted loss, and refuse this node.";

}  // namespace tallycast
