// Finds the outermost IP header of a captured frame.
#pragma once

#include <cstdint>

#include "detector/ingest/bytes.hpp"
#include "detector/ingest/prefix.hpp"

namespace tallycast::ingest {

/// What a frame begins with.
enum class Link : std::uint8_t { kEthernet, kRawIp, kMpls, kLinuxCooked, kLinuxCooked2, kBsdLoopback };

struct Packet {
  enum class Kind : std::uint8_t {
    kIp,
    kNotIp,
    /// Cut off before the destination address, or with an impossible IP header.
    kMalformed,
  };
  Kind kind = Kind::kMalformed;
  /// The rest is set only for kIp.
  std::uint32_t ip_bytes = 0;
  Address source;
  Address destination;
};

/// Looks through VLAN tags, MPLS labels and PPPoE, but not into tunnels. `wire_bytes` is the frame's length before
/// the capture cut it, and stands in for a length field that segmentation offload left at zero.
Packet parse_packet(Link link, Bytes frame, std::uint32_t wire_bytes);

}  // namespace tallycast::ingest
