// A witness's part in `tallycast found` and `tallycast accept-loss`.
#pragma once

#include "detector/http/http.hpp"
#include "tallycast/node.hpp"

namespace tallycast::service {

/// The cluster and the node must outlive them.
Routes witness_routes(const Cluster& cluster, std::uint16_t id, Node& witness);

}  // namespace tallycast::service
