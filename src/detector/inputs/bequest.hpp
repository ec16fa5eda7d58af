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
  /// With those that have no name. It is 0 in the holder's *answer*, which names the sets that it will never count.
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
  /// It has seen the table before, so no earlier life of this replica can have gone by a bequest that comes now.
  bool has_looked = false;
  bool owes_answer = false;
  /// It stands in the table for a while.
  std::optional<Bequest> answer;
  /// When it made its latest bequest, and the latest answer that it has had.
  Time left;
  Bequest returned;
};

}  // namespace tallycast::detector
