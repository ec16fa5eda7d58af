// A running node's way to the witnesses' registers.
#pragma once

#include <cstdint>

#include "protocol/control/register.hpp"
#include "tallycast/node.hpp"

namespace tallycast {

/// It lives as long as the node. A replica or aggregator reaches every shard, and a witness only its own: any other
/// throws Error. Calls are answered once the node has started and learned its history, and only from that history.
/// They end at once, with no answer, when the node stops.
ControlRegister& register_of(const Node& node, std::uint8_t shard);

}  // namespace tallycast
