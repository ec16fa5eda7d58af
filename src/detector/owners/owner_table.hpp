// Which replica holds each router, as the first shard's register records it.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "detector/config/revision.hpp"
#include "detector/inputs/bequest.hpp"
#include "detector/inputs/handover.hpp"
#include "protocol/control/register.hpp"

namespace tallycast::detector {

inline constexpr std::string_view kOwnersCell = "routers/owners";

/// By replica: how often routers have been forced from it.
using Forcings = std::map<std::uint16_t, std::uint64_t>;

struct Will {
  /// The holder when it was written.
  std::uint16_t heir = 0;
  Bequest bequest;
  friend bool operator==(const Will&, const Will&) = default;
};

/// For one router, or for those of its senders that have another past than the rest.
struct RouterHolding {
  [[nodiscard]] bool is_held_by(std::uint16_t id) const { return holder == id && !is_vacant; }

  /// At least one. None overlaps another holding's.
  std::vector<Sender> senders;
  /// Only this replica counts them.
  std::uint16_t holder = 0;
  /// The declared owner, once it hears the router and keeps its datagrams.
  std::optional<std::uint16_t> heir;
  /// Its owner is stopping or has stopped, so its standby is to hold it.
  bool is_lent = false;
  /// The holder may not count yet, since the last one did not answer, and may still have a grant.
  bool is_forced = false;
  /// The last holder stopped before an heir had asked. Nobody has a grant, so whoever is to hold it may take it.
  bool is_vacant = false;
  /// The last holder's, for as long as datagrams from before it may be on their way. Its times are Unix times.
  std::optional<OwnerCut> cut;
  /// Until a holder has taken it.
  std::optional<Will> will;
  friend bool operator==(const RouterHolding&, const RouterHolding&) = default;
};

struct OwnerTable {
  /// In all cuts together, so that the table fits its cell with any routers that can be declared. Further routers move
  /// when there is room again.
  static constexpr std::size_t kMostEnds = 40'000;
  /// For each router, the places of the holdings that overlap it, beginning with its first sender's.
  using Places = std::vector<std::vector<std::size_t>>;

  /// An empty cell has none. Throws Error for damage, or a later format.
  static OwnerTable decode(const Cell& cell);
  /// The value that follows `cell`.
  [[nodiscard]] std::string encode(const Cell& cell) const;
  /// Gives each of these routers its holdings, and keeps no others of the replicas that have `let_go` of them.
  void enter(const Routers& routers, const std::function<bool(std::uint16_t)>& has_let_go);
  [[nodiscard]] Places places_of(const Routers& routers) const;
  /// Takes it from a holder that may still have a grant.
  void force(RouterHolding& holding, std::uint16_t heir);
  [[nodiscard]] std::size_t ends() const;
  friend bool operator==(const OwnerTable&, const OwnerTable&) = default;

  /// The latest by which a replica has changed it. One with an earlier revision changes nothing.
  RevisionId revision;
  std::vector<RouterHolding> holdings;
  Forcings forcings;
};

}  // namespace tallycast::detector
