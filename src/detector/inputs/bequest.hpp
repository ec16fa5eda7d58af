// Flow records that still wait for their template when the replica that is to count them stops reading.
#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <vector>

#include "detector/inputs/kept_datagrams.hpp"

namespace tallycast::detector {

/// A set of such records. Its name is the same at every replica that got its datagram, and it has none if another
/// replica could not count it without a guess.
struct UnreadSet {
  DatagramTicket ticket;
  std::optional<std::uint64_t> name;
};

/// What one replica leaves to the router's next holder, which counts the named sets if it has had them too.
struct Bequest {
  /// A Unix time, which tells it from others.
  Time made;
  /// With those that have no name.
  std::uint64_t sets = 0;
  std::multiset<std::uint64_t> names;
  friend bool operator==(const Bequest&, const Bequest&) = default;
};

/// For one router at one replica.
struct Estate {
  /// They become a bequest once the witnesses have decided their datagrams.
  std::vector<UnreadSet> unread;
  /// Until the witnesses have it.
  std::optional<Bequest> leaving;
  /// To whom it first tried to leave that. The try may have taken effect, so no other may get the names.
  std::optional<std::uint16_t> heir;
  /// The last that it got, less the sets that it has found.
  Bequest inherited;
  /// What is left of that is then lost.
  Time sought_until;
};

}  // namespace tallycast::detector
