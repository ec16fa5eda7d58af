// What a sample or a flow record says, in whatever protocol it came.
#pragma once

#include <algorithm>
#include <cstdint>
#include <string_view>

#include "detector/packets/packet.hpp"

namespace tallycast::detector {

/// The cause for a router that does not do what its [[exporter]] says.
inline constexpr std::string_view kMisdeclared = "exporter_misdeclared";

/// What it shows of where its router measured it.
enum class MeasuredWay : std::uint8_t {
  kUnshown,
  kArrival,
  kDeparture,
  /// It came and left by the port that sampled it, so it may be either.
  kTurn,
};

struct Passage {
  MeasuredWay way = MeasuredWay::kUnshown;
  /// The port by which it came, or zero.
  std::uint32_t input = 0;
  /// The port that sampled it, or zero.
  std::uint32_t sampled_at = 0;
  /// It does not say where the packet went, so its router's arrivals never look like turns.
  bool lacks_output = false;
  /// The router dropped it, so it has no departure.
  bool is_discarded = false;
};

/// How many packets each measured one stands for, by the router's own word. Both are zero if it has said nothing, and
/// they differ where several of its statements may be meant.
struct StatedRate {
  double least = 0;
  double most = 0;
  /// Whole flows are sampled, each with all its packets (RFC 7014).
  bool of_flows = false;

  friend bool operator==(const StatedRate&, const StatedRate&) = default;
  static StatedRate exactly(double one_in) { return {one_in, one_in}; }
  [[nodiscard]] bool is_known() const { return least != 0; }
  void include(const StatedRate& other) {
    least = is_known() && other.is_known() ? std::min(least, other.least) : std::max(least, other.least);
    most = std::max(most, other.most);
    of_flows = of_flows || other.of_flows;
  }
};

struct Measurement {
  Packet packet;
  Passage passage;
  StatedRate rate;
  /// It has counted at this rate before its own was known, so only the rest is left, for the totals.
  std::uint32_t counted_at = 0;
};

}  // namespace tallycast::detector
