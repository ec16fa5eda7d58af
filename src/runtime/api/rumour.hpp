// A running replica's part in spreading the fast lane's rumour.
#pragma once

#include <optional>

#include "protocol/fast/signal/rumour.hpp"
#include "tallycast/node.hpp"

namespace tallycast {

/// Adds `own` to what the node tells the switches, and gives the whole. Empty while no switch answers. From any thread.
/// It waits for a turn of the fast thread.
std::optional<Rumour> exchange_rumour(const Node& node, const Rumour& own);

}  // namespace tallycast
