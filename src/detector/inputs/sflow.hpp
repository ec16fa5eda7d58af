// The sFlow version 5 datagram.
#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <vector>

#include "detector/inputs/measurement.hpp"
#include "detector/packets/bytes.hpp"
#include "detector/packets/packet.hpp"

namespace tallycast::detector {

/// One sequence of datagrams.
struct SflowAgent {
  Address address;
  std::uint32_t sub_agent = 0;
  friend auto operator<=>(const SflowAgent&, const SflowAgent&) = default;
};

struct FlowSample {
  Packet packet;
  /// How many packets it stands for.
  std::uint32_t rate = 0;
  /// The port or other data source. Since it started, it has taken `sequence` samples of `pool` packets, and dropped
  /// `drops` more.
  std::uint64_t source = 0;
  std::uint32_t sequence = 0;
  std::uint32_t pool = 0;
  std::uint32_t drops = 0;
  Passage passage;
  /// All of the sample.
  Bytes bytes;
  /// The frame's length as the exporter gives it, and whether that is only the length of the sampled header.
  std::uint32_t frame_bytes = 0;
  bool frame_is_header = false;
};

struct SflowDatagram {
  SflowAgent agent;
  std::uint32_t sequence = 0;
  std::uint32_t uptime_ms = 0;
  /// One for each flow sample, however many records describe it. They point into the bytes that were parsed.
  std::vector<FlowSample> samples;
  /// If it was cut short, it has only the samples before the damage, and lacks this many of those that it announced.
  std::uint32_t lacking = 0;
};

/// Negative if `to_ms` is the earlier. An uptime wraps after 49 days.
inline std::chrono::nanoseconds uptime_between(std::uint32_t from_ms, std::uint32_t to_ms) {
  return std::chrono::milliseconds(static_cast<std::int32_t>(to_ms - from_ms));
}

/// For telling a datagram or a sample from others.
std::uint64_t hash_of(Bytes bytes);

/// Empty if the bytes do not begin as sFlow version 5.
std::optional<SflowDatagram> parse_sflow(Bytes bytes);

}  // namespace tallycast::detector
