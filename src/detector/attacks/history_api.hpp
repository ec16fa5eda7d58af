// The calls on past attacks and their packets, which any node answers from the actors' histories.
#pragma once

#include <functional>
#include <memory>

#include "detector/attacks/history_keeper.hpp"
#include "detector/config/configuration.hpp"

namespace tallycast::detector {

/// /v1/attacks and /v1/sample.
void add_history_routes(HttpRoutes& routes, const HttpPeers& peers,
                        const std::function<std::shared_ptr<const Configuration>()>& configuration);

/// A replica's side of those calls.
struct HistoryHost {
  const HistoryKeeper* history = nullptr;
  std::shared_ptr<const Configuration> configuration;
  /// It is an actor that hears most of the actors, or the witnesses.
  bool is_in_touch = false;
};
/// `keeper` throws HttpError while the replica is starting.
void add_keeper_routes(HttpRoutes& routes, const std::function<HistoryHost()>& keeper);

}  // namespace tallycast::detector
