// The calls that list, add and grow variables.
#pragma once

#include <span>

#include "detector/config/node_name.hpp"
#include "detector/config/roster.hpp"
#include "detector/config/settings.hpp"
#include "detector/http/http.hpp"
#include "tallycast/replica.hpp"

namespace tallycast::detector {

inline constexpr const char* kVariablesPath = "/v1/variables";
inline constexpr const char* kDeclarePath = "/v1/declare";
/// How long either waits for the witnesses.
inline constexpr Duration kVariablesLimit = std::chrono::seconds(3);

/// Only replicas and the first shard's witnesses list and declare. The roster and the node must outlive the routes.
void add_variable_routes(HttpRoutes& routes, const Settings& settings, const Roster& roster, NodeName self, Node& node);

/// Throws Error for a variable whose keys only the detector may use.
void refuse_detectors_variable(std::string_view name);

/// One that has all these keys. It asks the witnesses only if the replica knows of none. Throws HttpError.
Variable variable_with(Replica& replica, std::string_view name, std::span<const Key> keys);

}  // namespace tallycast::detector
