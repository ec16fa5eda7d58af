// What the header of an exporter's datagram says, which is all that its owner needs to know of it.
#pragma once

#include <cstdint>
#include <optional>

#include "detector/inputs/router.hpp"
#include "detector/packets/bytes.hpp"

namespace tallycast::detector {

/// A datagram's place among those that its router numbers together. It is the same at every replica that gets it.
struct DatagramMark {
  /// IPFIX and NetFlow 5 number their records, and the others their datagrams.
  [[nodiscard]] bool numbers_records() const { return part >> 32U == 10 || part >> 32U == 5; }
  /// Negative if this one's is the lower.
  [[nodiscard]] std::int32_t numbers_past(const DatagramMark& other) const {
    return static_cast<std::int32_t>(number - other.number);
  }
  [[nodiscard]] std::int64_t ms_past(const DatagramMark& other) const {
    return static_cast<std::int32_t>(clock_ms - other.clock_ms);
  }

  /// A sub-agent of sFlow, or an observation domain below its protocol's version.
  std::uint64_t part = 0;
  std::uint32_t number = 0;
  /// The router's uptime, or the time of export. It wraps.
  std::uint32_t clock_ms = 0;
  /// Of what follows the header, since a router may read its clock anew for each collector.
  std::uint32_t print = 0;
  friend bool operator==(const DatagramMark&, const DatagramMark&) = default;
};

struct DatagramHeader {
  /// Only sFlow has one. It is 0.0.0.0 if the router names none.
  std::optional<Address> agent;
  DatagramMark mark;
};

/// Empty if the bytes do not begin as that protocol.
std::optional<DatagramHeader> read_header(ExportProtocol protocol, Bytes bytes);

}  // namespace tallycast::detector
