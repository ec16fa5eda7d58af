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

#include "detector/act/crew.hpp"

namespace tallycast::act {

/// Whether this actor's rules uphold an order or a wish for a prefix.
using Upholds = std::function<bool(const Record&)>;

struct Plan {
  struct Item {
    bool by_hand = false;
    bool blackhole = false;
    /// They count only where there is no blackhole.
    std::set<TrafficKind> filters;
    std::uint64_t since = UINT64_MAX;
    /// When the last of its wishes lapses.
    Time until;
    /// Whether all of its wishes linger, and the largest rate among them as a multiple of the limit.
    bool lingers = true;
    double size = 0;
    std::uint32_t packets_per_s = 0;
    /// The wish with the highest rate, if there is any.
    std::optional<Subject> wish;
  };

  /// What the board calls for, what this actor's rules uphold of that, and what every actor's rules do.
  std::set<ingest::Prefix> called_for;
  std::set<ingest::Prefix> upheld;
  std::map<Target, Item> bans;
  /// Each with its route_id().
  std::map<Route, std::uint64_t> routes;
  /// The routes that wait for room, next in line first.
  std::vector<Route> waiting;

  /// With no `max_routes`, the bans call for no routes.
  static Plan of(const Board& board, const Upholds& upholds, const Crew::Dissent& dissent,
                 std::optional<std::size_t> max_routes);
};

}  // namespace tallycast::act
