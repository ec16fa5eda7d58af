// What sort of packets an attack is made of.
#pragma once

#include <compare>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "detector/packets/traffic_match.hpp"
#include "detector/prefixes/prefix.hpp"

namespace tallycast::detector {

/// A field is empty where the packets differ in it, do not have it, or were captured without it.
struct TrafficKind {
  std::optional<std::uint8_t> protocol;
  std::optional<std::uint16_t> source_port;
  std::optional<std::uint8_t> tcp_flags;
  /// Fragments have no port or flags here, since only the first of each packet shows them.
  bool fragment = false;
  std::optional<std::uint16_t> destination_port;

  static TrafficKind of(const MatchedFields& packet);
  /// Whether a filter of this kind drops the packets of that one.
  [[nodiscard]] bool covers(const TrafficKind& other) const;
  /// Whether a router's Flowspec rule of this kind would match its packets.
  [[nodiscard]] bool can_match(Family family) const;
  friend auto operator<=>(const TrafficKind&, const TrafficKind&) = default;
};

/// A victim that would need more Flowspec rules than this is blackholed.
inline constexpr std::size_t kMostFilters = 4;

/// What filters drop only grows while a ban lasts, and a blackhole, which has none, stays one. Where they would be too
/// many, those of one protocol give way to a rule for all of it.
std::vector<TrafficKind> joined_filters(std::vector<TrafficKind> filters, const std::vector<TrafficKind>& more);

/// As "udp", or the number for one that is rare.
std::string protocol_name(std::uint8_t protocol);
/// As tcpdump writes them, such as "S." for SYN and ACK.
std::string flag_letters(std::uint8_t flags);

}  // namespace tallycast::detector
