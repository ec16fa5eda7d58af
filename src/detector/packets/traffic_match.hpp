// Which packets a limit for a kind of traffic counts.
#pragma once

#include <bit>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "detector/packets/packet.hpp"

namespace tallycast::detector {

/// From what was captured, or else as its exporter gave them. A port that is not known is zero.
struct MatchedFields {
  std::uint8_t protocol = kUnknownProtocol;
  bool fragment = false;
  std::optional<std::uint8_t> tcp_flags;
  std::uint16_t source_port = 0;
  std::uint16_t destination_port = 0;
  LackingFields lacks;
  /// False too for a whole packet that ends among its extensions.
  bool shows_protocol = false;
  /// Unless it lacks them, ports of zero are then the packet's own.
  bool shows_ports = false;
  /// The flags are those of several packets together.
  bool is_of_flow = false;
  bool lacks_protocol = false;

  static MatchedFields of(const Packet& packet);
  /// True if no one packet need have had all of its flags that are among these.
  [[nodiscard]] bool may_join(unsigned among) const {
    return is_of_flow && std::popcount(tcp_flags.value_or(0) & among) > 1;
  }
};

enum class KindFit : std::uint8_t {
  kNo,
  /// The packet lacks a field that would decide.
  kUnknown,
  /// It fits as far as it shows, which proves nothing.
  kSeeming,
  kSure,
};

/// A packet must fit every field that is set, and one item of each list that is not empty. The lists are sorted.
struct TrafficMatch {
  /// The two for congestion say nothing of an attack, and are passed over.
  static constexpr std::uint8_t kFlagsCompared = 0x3F;

  std::optional<std::uint8_t> protocol;
  std::vector<std::uint16_t> source_ports;
  std::vector<std::uint16_t> destination_ports;
  std::optional<std::uint8_t> tcp_flags;
  std::optional<bool> fragment;

  [[nodiscard]] bool is_all() const { return *this == TrafficMatch{}; }
  [[nodiscard]] KindFit fit(const MatchedFields& packet) const;
  friend bool operator==(const TrafficMatch&, const TrafficMatch&) = default;
};

}  // namespace tallycast::detector
