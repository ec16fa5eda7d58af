#include "detector/packets/packet.hpp"

#include <netinet/in.h>

#include <algorithm>
#include <array>
#include <bit>

namespace tallycast::detector {
namespace {

constexpr Packet kNotIp{.kind = Packet::Kind::kNotIp};
constexpr Packet kMalformed{.kind = Packet::Kind::kMalformed};

constexpr std::uint32_t kIpv4HeaderBytes = 20;
constexpr std::uint32_t kIpv6HeaderBytes = 40;
constexpr std::uint8_t kNoNextHeader = 59;
/// What may follow a packet in its frame: padding, the checksum and a tap's timestamp.
constexpr std::uint32_t kLongestTrailer = 24;
/// How the addresses of NAT64 begin.
constexpr std::uint64_t kTranslated = 0x0064'FF9B;
/// The EtherTypes of a link's own chatter and of storage, which hide no IP. Any other might, so it is reported.
constexpr std::array<std::uint16_t, 17> kTypesWithoutIp{0x0806, 0x0842, 0x22F4, 0x6002, 0x8035, 0x8808,
                                                        0x8809, 0x8863, 0x8870, 0x888E, 0x88CC, 0x88F7,
                                                        0x8902, 0x8906, 0x8914, 0x8915, 0x9000};
/// A lower value is the length of an 802.3 frame.
constexpr std::uint16_t kFirstEtherType = 0x0600;

/// The part of a frame that is still to be read.
struct Rest {
  Bytes captured;
  /// What the capture cut from the frame's end.
  std::uint32_t missing;
  bool in_pseudowire = false;

  [[nodiscard]] bool has(std::size_t bytes) const { return captured.size() >= bytes; }
  [[nodiscard]] Rest after(std::size_t bytes) const { return {captured.subspan(bytes), missing, in_pseudowire}; }
  [[nodiscard]] std::uint32_t wire_bytes() const { return static_cast<std::uint32_t>(captured.size()) + missing; }
  [[nodiscard]] unsigned ip_version() const { return captured[0] >> 4U; }
  /// The sender writes the stated length, so it cannot be believed beyond the frame.
  [[nodiscard]] Packet packet(std::uint32_t stated, const Address& source, const Address& destination) const {
    return {Packet::Kind::kIp, std::min(stated, wire_bytes()), source, destination, stated, captured};
  }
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
  return rest.packet(ip_bytes, ipv4_at(rest.captured, 12), ipv4_at(rest.captured, 16));
}

Packet from_ipv6(Rest rest) {
  if (!rest.has(kIpv6HeaderBytes) || rest.ip_version() != 6) {
    return kMalformed;
  }
  const std::uint32_t payload = u16_at(rest.captured, 4);
  const bool unstated = payload == 0 && rest.captured[6] != kNoNextHeader && rest.wire_bytes() > 0xFFFF;
  return rest.packet(unstated ? rest.wire_bytes() : payload + kIpv6HeaderBytes, ipv6_at(rest.captured, 8),
                     ipv6_at(rest.captured, 24));
}

/// For carriers that do not name their payload.
Packet from_ip(Rest rest) {
  if (!rest.has(1)) {
    return kMalformed;
  }
  if (rest.ip_version() == 4) {
    return from_ipv4(rest);
  }
  return rest.ip_version() == 6 ? from_ipv6(rest) : kMalformed;
}

Packet from_typed_header(Rest rest, std::size_t header_bytes, std::size_t type_offset);

/// Whether it is more than some other bytes that begin like an IP header. IPv6 has no checksum, so its destination
/// must be one that is routed.
bool is_sound(const Packet& packet) {
  if (packet.kind != Packet::Kind::kIp) {
    return false;
  }
  if (packet.destination.family == Family::kIpv6) {
    const unsigned first = packet.captured[24];
    return first >> 5U == 1 || first >= 0xFC || packet.destination.high >> 32U == kTranslated;
  }
  const std::size_t header_bytes = std::size_t{packet.captured[0] & 0xFU} * 4;
  std::uint32_t sum = 0;
  for (std::size_t at = 0; at < header_bytes && at + 2 <= packet.captured.size(); at += 2) {
    sum += u16_at(packet.captured, at);
  }
  return sum % 0xFFFF == 0;
}

/// Labels do not say whether IP follows or a pseudowire's Ethernet frame, whose address may begin like an IP header.
/// The sender of an IP packet can make it read as both, so a checksum or a length that fits decides for IP.
// NOLINTNEXTLINE(misc-no-recursion): only one pseudowire is opened.
Packet from_labelled(Rest rest) {
  const Packet as_ip = from_ip(rest);
  const bool is_ip = is_sound(as_ip);
  if (!rest.has(1) || rest.in_pseudowire) {
    return is_ip ? as_ip : kMalformed;
  }
  rest.in_pseudowire = true;
  if (as_ip.kind == Packet::Kind::kIp) {
    const Packet inner = from_typed_header(rest, 14, 12);
    const bool fits = as_ip.stated_bytes == as_ip.ip_bytes && rest.wire_bytes() - as_ip.ip_bytes <= kLongestTrailer;
    const bool is_certain = is_ip && (rest.ip_version() == 4 || fits);
    if (!is_certain && is_sound(inner)) {
      return inner;
    }
    return is_ip ? as_ip : kMalformed;
  }
  const std::size_t control_word = rest.ip_version() == 0 ? 4 : 0;
  for (const std::size_t skipped : {control_word, std::size_t{0}}) {
    if (const Packet inner = from_typed_header(rest, skipped + 14, skipped + 12); inner.kind == Packet::Kind::kIp) {
      return inner;
    }
  }
  const bool is_chatter =
      rest.ip_version() == 1 || (control_word != 0 && from_typed_header(rest, 18, 16).kind == Packet::Kind::kNotIp);
  return is_chatter ? kNotIp : kMalformed;
}

// NOLINTNEXTLINE(misc-no-recursion)
Packet from_mpls(Rest rest) {
  for (; rest.has(4); rest = rest.after(4)) {
    const bool bottom_of_stack = (rest.captured[2] & 1U) != 0;
    if (bottom_of_stack) {
      return from_labelled(rest.after(4));
    }
  }
  return kMalformed;
}

Packet from_pppoe(Rest rest) {
  if (!rest.has(8)) {
    return kMalformed;
  }
  const std::uint16_t protocol = u16_at(rest.captured, 6);
  if (protocol == 0x0021 || protocol == 0x0057) {
    return from_ip(rest.after(8));
  }
  return protocol >= 0x8000 ? kNotIp : kMalformed;  // Those are PPP's control protocols.
}

/// For a link header of `header_bytes` that has an EtherType at `type_offset`.
// NOLINTNEXTLINE(misc-no-recursion)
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
      case 0x9200:
        header_bytes = 4;
        break;
      case 0x8926:  // Cisco's VN-Tag.
        header_bytes = 6;
        break;
      case 0x893F:  // The E-Tag of 802.1BR, and Cisco's metadata.
      case 0x8909:
        header_bytes = 8;
        break;
      case 0x88E7:  // The I-Tag of 802.1ah, with the customer's two addresses.
        header_bytes = 18;
        break;
      default:
        return type < kFirstEtherType || std::ranges::binary_search(kTypesWithoutIp, type) ? kNotIp : kMalformed;
    }
    type_offset = header_bytes - 2;
  }
  return kMalformed;
}

/// For a frame with two tags, Linux gives the type of its load, but leaves the inner tag in front of that.
Packet from_cooked(Rest rest, std::size_t header_bytes, std::size_t type_offset) {
  const Packet packet = from_typed_header(rest, header_bytes, type_offset);
  if (is_sound(packet) || !rest.has(header_bytes + 4) ||
      u16_at(rest.captured, header_bytes + 2) != u16_at(rest.captured, type_offset)) {
    return packet;
  }
  const Packet tagged = from_typed_header(rest.after(header_bytes), 4, 2);
  return is_sound(tagged) ? tagged : packet;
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
  const Rest rest{frame, wire_bytes - static_cast<std::uint32_t>(std::min<std::size_t>(wire_bytes, frame.size()))};
  switch (link) {
    case Link::kEthernet:
      return from_typed_header(rest, 14, 12);
    case Link::kLinuxCooked:
      return from_cooked(rest, 16, 14);
    case Link::kLinuxCooked2:
      return from_cooked(rest, 20, 0);
    case Link::kBsdLoopback:
      return rest.has(4) ? from_ip(rest.after(4)) : kMalformed;
    case Link::kMpls:
      return from_mpls(rest);
    case Link::kRawIp:
      break;
  }
  return from_ip(rest);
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
