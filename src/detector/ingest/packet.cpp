#include "detector/ingest/packet.hpp"

#include <algorithm>

namespace tallycast::ingest {
namespace {

constexpr Packet kNotIp{.kind = Packet::Kind::kNotIp};
constexpr Packet kMalformed{.kind = Packet::Kind::kMalformed};

constexpr std::uint32_t kIpv4HeaderBytes = 20;
constexpr std::uint32_t kIpv6HeaderBytes = 40;
constexpr std::uint8_t kNoNextHeader = 59;

/// The part of a frame that is still to be read.
struct Rest {
  Bytes captured;
  /// What the capture cut from the frame's end.
  std::uint32_t missing;

  [[nodiscard]] bool has(std::size_t bytes) const { return captured.size() >= bytes; }
  [[nodiscard]] Rest after(std::size_t bytes) const { return {captured.subspan(bytes), missing}; }
  [[nodiscard]] std::uint32_t wire_bytes() const { return static_cast<std::uint32_t>(captured.size()) + missing; }
  [[nodiscard]] unsigned ip_version() const { return captured[0] >> 4U; }
};

Packet from_ipv4(Rest rest) {
  if (!rest.has(kIpv4HeaderBytes) || rest.ip_version() != 4) {
    return kMalformed;
  }
  const std::uint32_t header_bytes = (rest.captured[0] & 0xFU) * 4;
  const std::uint32_t stated = u16_at(rest.captured, 2);
  const std::uint32_t ip_bytes = stated != 0 ? stated : rest.wire_bytes();
  if (header_bytes < kIpv4HeaderBytes || ip_bytes < header_bytes) {
    return kMalformed;
  }
  return {Packet::Kind::kIp, ip_bytes, ipv4_at(rest.captured, 12), ipv4_at(rest.captured, 16)};
}

Packet from_ipv6(Rest rest) {
  if (!rest.has(kIpv6HeaderBytes) || rest.ip_version() != 6) {
    return kMalformed;
  }
  const std::uint32_t payload = u16_at(rest.captured, 4);
  const bool unstated = payload == 0 && rest.captured[6] != kNoNextHeader && rest.wire_bytes() > 0xFFFF;
  return {Packet::Kind::kIp, unstated ? rest.wire_bytes() : payload + kIpv6HeaderBytes, ipv6_at(rest.captured, 8),
          ipv6_at(rest.captured, 24)};
}

/// For carriers that do not name their payload.
Packet from_ip(Rest rest) {
  if (!rest.has(1)) {
    return kMalformed;
  }
  if (rest.ip_version() == 4) {
    return from_ipv4(rest);
  }
  return rest.ip_version() == 6 ? from_ipv6(rest) : kNotIp;
}

Packet from_mpls(Rest rest) {
  for (; rest.has(4); rest = rest.after(4)) {
    const bool bottom_of_stack = (rest.captured[2] & 1U) != 0;
    if (bottom_of_stack) {
      return from_ip(rest.after(4));
    }
  }
  return kMalformed;
}

Packet from_pppoe(Rest rest) {
  if (!rest.has(8)) {
    return kMalformed;
  }
  const std::uint16_t protocol = u16_at(rest.captured, 6);
  return protocol == 0x0021 || protocol == 0x0057 ? from_ip(rest.after(8)) : kNotIp;
}

/// For a link header of `header_bytes` that has an EtherType at `type_offset`.
Packet from_typed_header(Rest rest, std::size_t header_bytes, std::size_t type_offset) {
  while (rest.has(header_bytes)) {
    const std::uint16_t type = u16_at(rest.captured, type_offset);
    rest = rest.after(header_bytes);
    switch (type) {
      case 0x0800:
        return from_ipv4(rest);
      case 0x86DD:
        return from_ipv6(rest);
      case 0x8847:
      case 0x8848:
        return from_mpls(rest);
      case 0x8864:
        return from_pppoe(rest);
      case 0x8100:  // A VLAN tag is one more such header.
      case 0x88A8:
      case 0x9100:
        header_bytes = 4;
        type_offset = 2;
        break;
      default:
        return kNotIp;
    }
  }
  return kMalformed;
}

}  // namespace

Packet parse_packet(Link link, Bytes frame, std::uint32_t wire_bytes) {
  const Rest rest{frame, wire_bytes - static_cast<std::uint32_t>(std::min<std::size_t>(wire_bytes, frame.size()))};
  switch (link) {
    case Link::kEthernet:
      return from_typed_header(rest, 14, 12);
    case Link::kLinuxCooked:
      return from_typed_header(rest, 16, 14);
    case Link::kLinuxCooked2:
      return from_typed_header(rest, 20, 0);
    case Link::kBsdLoopback:
      return rest.has(4) ? from_ip(rest.after(4)) : kMalformed;
    case Link::kMpls:
      return from_mpls(rest);
    case Link::kRawIp:
      break;
  }
  return from_ip(rest);
}

}  // namespace tallycast::ingest
