// Which replica holds each router, as the first shard's register records it.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>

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

struct RouterHolding {
  /// Only this replica counts the sender.
  std::uint16_t holder = 0;
  /// The declared owner, once it hears the router and keeps its datagrams.
  std::optional<std::uint16_t> heir;
  /// Its owner is stopping or has stopped, so its standby is to hold it.
  bool is_lent = false;
  /// The holder may not count yet, since the last one did not answer, and may still have a grant.
  bool is_forced = false;
  /// The last holder's, for as long as datagrams from before it may be on their way. Its times are Unix times.
  std::optional<OwnerCut> cut;
  /// Until a holder has taken it.
  std::optional<Will> will;
  friend bool operator==(const RouterHolding&, const RouterHolding&) = default;
};

struct OwnerTable {
  /// An empty cell has none. Throws Error for damage, or a later format.
  static OwnerTable decode(const Cell& cell);
  /// The value that follows `cell`. Where the room is short, cuts lose their streams, and say only when they were made.
  [[nodiscard]] std::string encode(const Cell& cell) const;
  friend bool operator==(const OwnerTable&, const OwnerTable&) = default;

  /// The latest by which a replica has changed it. One with an earlier revision changes nothing.
  RevisionId revision;
  std::map<Sender, RouterHolding> holdings;
  Forcings forcings;
};

/// The cell in which releases up to 0.9.2 recorded the owner of this sender.
std::string old_owners_cell(const Sender& sender);
/// The replica that last counted it by that cell's value, if any.
std::optional<std::uint16_t> old_owner_in(std::string_view value, const Sender& sender);

}  // namespace tallycast::detector
