// What a node has measured of its way to the switches.
#pragma once

#include "tallycast/types.hpp"

namespace tallycast {

/// As SwitchLink has them, for a thread that does not own the link.
struct PathTimes {
  Duration timeout{};
  Duration last_round_trip{};
};

}  // namespace tallycast
