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

#include "detector/bans/crew.hpp"
#include "detector/policy/config.hpp"

namespace tallycast::detector {

/// A question to this actor's rules, about such a ban of a prefix.
using Holds = std::function<bool(const Prefix&, const Handling&)>;

/// When the exemptions end, those that have ended included.
class ExemptionEnds {
 public:
  ExemptionEnds() = default;
  ExemptionEnds(const OrderSet& orders, Time now);

  /// The last end among those that overlap the target, or kLongAgo.
  /// A diversion drops nothing, so of those inside it only the unbans of such a diversion count.
  [[nodiscard]] Time of(const BanTarget& target, const Handling& handling) const;
  [[nodiscard]] bool voids(const Lease& lease) const {
    return lease.flood.proved_from <= of(lease.remedy.target, lease.remedy.handling);
  }

 private:
  struct End {
    Time time;
    /// As Order::handling.
    Handling lifted;
  };

  std::map<Prefix, End> ends_;
  std::set<unsigned> lengths_;
};

struct Plan {
  /// This actor's rules. They can only veto a lease.
  struct Basis {
    Holds may_ban;
    /// Whether it may not only because this actor has yet to read the changes of prefixes.
    Holds is_undecided;
    /// The response that drops a prefix's traffic where its order names none, or empty.
    std::function<std::string(const Prefix&)> dropping_response;
    const ActionConfig* config = nullptr;
    /// It upholds them for the others, and has no route.
    bool withholds_bans = false;
  };
  struct Item {
    /// The prefix of the order that decides its route, if it is by hand.
    std::optional<Prefix> ordered;
    /// Those of all its orders, by their stamps.
    std::map<std::uint64_t, Prefix> orders;
    /// It has a route that drops all of its traffic.
    bool blackhole = false;
    Handling handling;
    /// They count only where there is no blackhole.
    std::set<TrafficKind> filters;
    std::uint64_t since = UINT64_MAX;
    /// When an order with a time ends.
    std::optional<Time> ordered_until;
    /// Whether all of its leases linger, and the largest rate among the most current of them as a multiple of the
    /// limit.
    bool lingers = true;
    double size = 0;
    std::uint32_t packets_per_s = 0;
    /// The lease with the highest rate, and the oldest, if there is any.
    std::optional<Lease::Key> lease;
    std::optional<Lease::Key> first_lease;
  };

  /// What the board calls for, what this actor's rules uphold of that, and what every actor's rules do.
  std::set<Prefix> called_for;
  BanSet upheld;
  BanSet agreed;
  /// The bans that this actor cannot judge yet. It upholds them for the others, but has no route.
  BanSet undecided;
  std::map<BanTarget, Item> bans;
  /// Each with its route_id().
  std::map<Route, std::uint64_t> routes;
  /// For those of the routes that are no usual blackholes.
  std::map<Prefix, Response> responses;
  /// The routes that wait for room, next in line first.
  std::vector<Route> waiting;
  ExemptionEnds exemption_ends;
  /// When the first lease begins to linger or a ban by hand ends, and with that this plan.
  Time lasts_until = Time::max();

  /// That of rules that name no outputs. It only knows which bans by hand are called for.
  static Plan for_watching(const BanBoard& board, Time now);
  static Plan of(const BanBoard& board, const Basis& basis, const ActorCrew::Dissent& dissent, Time now);
};

}  // namespace tallycast::detector
