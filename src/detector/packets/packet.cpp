#include "detector/packets/packet.hpp"

#include <netinet/in.h>

#include <algorithm>
#include <array>
#include <bit>

#include "detector/kernel/link_headers.hpp"

namespace tallycast::detector {
namespace {

constexpr Packet kNotIp{.kind = Packet::Kind::kNotIp};
constexpr Packet kMalformed{.kind = Packet::Kind::kMalformed};

using kernel::kIpv6HeaderBytes;
constexpr std::uint8_t kNoNextHeader = 59;
/// The EtherTypes of a link's own chatter and of storage, which hide no IP. Any other might, so it is reported.
constexpr std::array<std::uint16_t, 17> kTypesWithoutIp{0x0806, 0x0842, 0x22F4, 0x6002, 0x8035, 0x8808,
                                                        0x8809, 0x8863, 0x8870, 0x888E, 0x88CC, 0x88F7,
                                                        0x8902, 0x8906, 0x8914, 0x8915, 0x9000};
/// A lower value is the length of an 802.3 frame.
constexpr std::uint16_t kFirstEtherType = 0x0600;

/// A frame as kernel/link_headers.hpp wants it.
struct LinkBytes {
  Bytes captured;
  std::uint32_t wire_bytes;

  [[nodiscard]] bool has(std::size_t bytes) const { return captured.size() >= bytes; }
  [[nodiscard]] std::uint32_t size() const { return wire_bytes; }
  [[nodiscard]] std::uint32_t half_at(std::size_t offset) const {
    return has(offset + 2) ? u16_at(captured, offset) : 0;
  }
  [[nodiscard]] kernel::Load carried(kernel::Load load) const { return kernel::carried(*this, load); }
  [[nodiscard]] kernel::Likeness judged(kernel::Load load) const { return kernel::judged(*this, load); }
};

Packet packet_at(const LinkBytes& frame, kernel::Load load) {
  if (!kernel::is_ip(frame, load)) {
    return load.type < kFirstEtherType || std::ranges::binary_search(kTypesWithoutIp, load.type) ? kNotIp : kMalformed;
  }
  const Bytes ip = frame.captured.subspan(load.at);
  const std::uint32_t framed = frame.wire_bytes - load.at;
  // The sender writes the stated length, so it cannot be believed beyond the frame.
  const auto packet = [&](std::uint32_t stated, const Address& source, const Address& destination) {
    return Packet{Packet::Kind::kIp, std::min(stated, framed), source, destination, stated, ip};
  };
  if (load.type == kernel::kTypeIpv4) {
    const std::uint32_t stated = u16_at(ip, 2);
    return packet(stated != 0 ? stated : framed, ipv4_at(ip, 12), ipv4_at(ip, 16));
  }
  const std::uint32_t payload = u16_at(ip, 4);
  const bool is_unstated = payload == 0 && ip[6] != kNoNextHeader && framed > 0xFFFF;
  return packet(is_unstated ? framed : payload + kIpv6HeaderBytes, ipv6_at(ip, 8), ipv6_at(ip, 24));
}

/// For a frame with two tags, Linux gives the type of its load, but leaves the inner tag in front of that.
kernel::Load in_cooked(const LinkBytes& frame, std::uint32_t header_bytes, std::uint32_t type_offset) {
  const auto is_sound = [&](kernel::Load load) { return frame.judged(load) >= kernel::Likeness::kSound; };
  const std::uint32_t type = frame.half_at(type_offset);
  const kernel::Load load = kernel::innermost(frame, {header_bytes, type});
  if (is_sound(load) || frame.half_at(header_bytes + 2) != type) {
    return load;
  }
  const kernel::Load tagged = kernel::innermost(frame, {header_bytes + 4, type});
  return is_sound(tagged) ? tagged : load;
}

kernel::Load load_of(const LinkBytes& frame, Link link) {
  switch (link) {
    case Link::kEthernet:
      return kernel::innermost(frame, {14, frame.half_at(12)});
    case Link::kLinuxCooked:
      return in_cooked(frame, 16, 14);
    case Link::kLinuxCooked2:
      return in_cooked(frame, 20, 0);
    case Link::kBsdLoopback:
      return kernel::ip_at(frame, 4);
    case Link::kMpls:
      return kernel::innermost(frame, {0, kernel::kTypeMpls});
    case Link::kRawIp:
      break;
  }
  return kernel::ip_at(frame, 0);
}

/// Where a tunnel's load begins, counted from the end of the IP header.
struct Wrapping {
  Tunnel tunnel = Tunnel::kNone;
  std::size_t bytes = 0;
  Link link = Link::kEthernet;
  /// The mirror says that it cut the frame short.
  bool truncated = false;
};

Wrapping gre_wrapping(Bytes gre) {
  constexpr unsigned kOptionalWords = 0xB0;  // The checksum, the key and the sequence number.
  constexpr unsigned kSequenced = 0x10;
  const std::size_t bytes = 4 + 4 * std::popcount(gre[0] & kOptionalWords);
  const bool has_erspan_header = gre.size() >= bytes + 12;
  const bool truncated = has_erspan_header && (gre[bytes + 2] & 4U) != 0;
  switch (u16_at(gre, 2)) {
    case 0x88BE:  // Type I has no sequence number and no header of its own. Type II has both.
      return (gre[0] & kSequenced) == 0 ? Wrapping{Tunnel::kErspan, bytes}
                                        : Wrapping{Tunnel::kErspan, bytes + 8, Link::kEthernet, truncated};
    case 0x22EB: {  // Type III names its frame's type, and may have a platform's subheader.
      const unsigned word = has_erspan_header ? u16_at(gre, bytes + 10) : 0;
      return {Tunnel::kErspan, bytes + 12 + std::size_t{8} * (word & 1U),
              (word >> 10U & 0x1FU) == 2 ? Link::kRawIp : Link::kEthernet, truncated};
    }
    case 0x0800:
    case 0x86DD:
      return {Tunnel::kGre, bytes, Link::kRawIp};
    case 0x8847:
      return {Tunnel::kGre, bytes, Link::kMpls};
    case 0x6558:  // Bridged Ethernet.
      return {Tunnel::kGre, bytes};
    default:
      return {};
  }
}

Wrapping wrapping_of(const Transport& transport) {
  const Bytes header = transport.captured;
  if (header.size() < 8) {
    return {};
  }
  if (transport.protocol == IPPROTO_GRE) {
    return gre_wrapping(header);
  }
  // The assigned port, and the one that Linux uses by default.
  const bool is_vxlan = transport.protocol == IPPROTO_UDP && (u16_at(header, 2) == 4789 || u16_at(header, 2) == 8472);
  const bool has_identifier = header.size() > 8 && (header[8] & 0x08U) != 0;
  return is_vxlan && has_identifier ? Wrapping{Tunnel::kVxlan, 16} : Wrapping{};
}

/// Whether a datagram's load is one large packet, in a tunnel of any kind, and not the loads of many datagrams.
bool carries_one_packet(const Packet& packet, const Transport& udp) {
  const std::size_t begin = packet.captured.size() - udp.captured.size();
  for (std::size_t at = begin + 8; at + 6 <= packet.captured.size(); at += 2) {
    const unsigned version = packet.captured[at] >> 4U;
    const std::size_t stated = version == 4 ? u16_at(packet.captured, at + 2)
                                            : u16_at(packet.captured, at + 4) + std::size_t{kIpv6HeaderBytes};
    if ((version == 4 || version == 6) && at + stated == packet.ip_bytes) {
      return true;
    }
  }
  return wrapping_of(udp).tunnel != Tunnel::kNone;
}

}  // namespace

Packet parse_packet(Link link, Bytes frame, std::uint32_t wire_bytes) {
  const LinkBytes captured{frame, std::max(wire_bytes, static_cast<std::uint32_t>(frame.size()))};
  return packet_at(captured, load_of(captured, link));
}

std::optional<Transport> transport_of(Bytes ip) {
  const auto from = [&](std::size_t offset) { return ip.subspan(std::min(offset, ip.size())); };
  if (ip[0] >> 4U == 4) {
    const unsigned fragment = u16_at(ip, 6) & 0x3FFFU;
    return Transport{ip[9], fragment != 0, (fragment & 0x1FFFU) == 0 ? from(std::size_t{ip[0] & 0xFU} * 4) : Bytes()};
  }
  Transport transport{ip[6], false, from(kIpv6HeaderBytes)};
  for (std::size_t at = kIpv6HeaderBytes;; transport.captured = from(at)) {
    const std::uint8_t next = transport.protocol;
    if (next != IPPROTO_HOPOPTS && next != IPPROTO_ROUTING && next != IPPROTO_DSTOPTS && next != IPPROTO_FRAGMENT) {
      return transport;
    }
    if (transport.captured.size() < 4) {
      return std::nullopt;
    }
    transport.protocol = ip[at];
    // An atomic fragment, with no offset and no more to come, is a whole packet.
    transport.fragment = transport.fragment || (next == IPPROTO_FRAGMENT && (u16_at(ip, at + 2) & 0xFFF9U) != 0);
    if (next == IPPROTO_FRAGMENT && u16_at(ip, at + 2) >= 8) {
      return Transport{transport.protocol, true};
    }
    at += next == IPPROTO_FRAGMENT ? 8 : 8 + std::size_t{ip[at + 1]} * 8;
  }
}

bool unmerge(Packet& packet, Merger merger, bool is_inner) {
  constexpr std::size_t kTcpLengthAt = 12;
  const std::optional<Transport> transport = transport_of(packet.captured);
  if (!transport || transport->protocol != merger.protocol.value_or(transport->protocol) || merger.segment_bytes == 0 ||
      packet.claimed_bytes != 0) {
    return false;
  }
  const bool is_tcp = transport->protocol == IPPROTO_TCP;
  if (transport->captured.size() <= (is_tcp ? kTcpLengthAt : 0) ||
      (!is_tcp && (transport->protocol != IPPROTO_UDP || is_inner || carries_one_packet(packet, *transport)))) {
    return false;
  }
  const auto headers = static_cast<std::uint32_t>(packet.captured.size() - transport->captured.size()) +
                       (is_tcp ? (transport->captured[kTcpLengthAt] >> 4U) * 4U : 8U);
  if (const std::uint32_t first = headers + merger.segment_bytes; packet.ip_bytes > first) {
    const std::uint64_t load = packet.ip_bytes - first;
    const std::uint64_t others = (load + merger.segment_bytes - 1) / merger.segment_bytes;
    packet.rest_of_flow = {load + (others * headers), others};
    packet.ip_bytes = packet.stated_bytes = first;
  }
  // An inner packet that is no longer than a segment was not what offload joined.
  return merger.protocol ||
         ((!is_inner || packet.rest_of_flow.packets != 0) && packet.counts(1).packets >= merger.segments);
}

Tunnel tunnel_of(Bytes ip) { return wrapping_of(transport_of(ip).value_or(Transport{})).tunnel; }

std::optional<Packet> inside(Tunnel tunnel, const Packet& outer) {
  if (tunnel == Tunnel::kNone || outer.captured.empty()) {
    return std::nullopt;
  }
  const Transport transport = transport_of(outer.captured).value_or(Transport{});
  if (transport.fragment && transport.captured.empty() &&
      transport.protocol == (tunnel == Tunnel::kVxlan ? IPPROTO_UDP : IPPROTO_GRE)) {
    return kNotIp;
  }
  const Wrapping wrapping = wrapping_of(transport);
  if (wrapping.tunnel != tunnel) {
    return std::nullopt;
  }
  const std::size_t headers = outer.captured.size() - transport.captured.size() + wrapping.bytes;
  const std::size_t end = std::min<std::size_t>(outer.captured.size(), outer.ip_bytes);
  if (headers > end) {
    return kMalformed;
  }
  Packet packet = parse_packet(wrapping.link, outer.captured.subspan(headers, end - headers),
                               outer.ip_bytes - static_cast<std::uint32_t>(headers));
  if (wrapping.truncated || transport.fragment) {
    packet.assume_stated_length();
  }
  return packet;
}

}  // namespace tallycast::detector
