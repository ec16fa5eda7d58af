// A witness's part in `tallycast found` and `tallycast accept-loss`.
#pragma once

#include "detector/http/http.hpp"
#include "tallycast/node.hpp"

namespace tallycast::detector {

/// The cluster and the node must outlive them.
HttpRoutes witness_routes(const Cluster& cluster, std::uint16_t id, Node& witness);

}  // namespace tallycast::detector
