// The desired state: the bans and routes that a board calls for. Equal boards and settings give equal plans.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "detector/act/board.hpp"

namespace tallycast::act {

/// Why no output may cover a prefix, or empty.
using Veto = std::function<std::optional<std::string>(const ingest::Prefix&)>;

struct Plan {
  struct Item {
    bool by_hand = false;
    bool blackhole = false;
    /// They count only where there is no blackhole.
    std::set<TrafficKind> filters;
    std::uint64_t since = UINT64_MAX;
    std::uint32_t packets_per_s = 0;
    /// The wish with the highest rate, if there is any.
    std::optional<Subject> wish;
  };

  std::map<Target, Item> bans;
  /// Each with its route_id().
  std::map<Route, std::uint64_t> routes;
  /// The routes that wait for room, oldest first.
  std::vector<Route> waiting;

  /// With no `max_routes`, the bans call for no routes.
  static Plan of(const Board& board, const Veto& veto, std::optional<std::size_t> max_routes);
};

}  // namespace tallycast::act
