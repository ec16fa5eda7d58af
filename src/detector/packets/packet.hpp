// Finds the outermost IP header of a captured frame.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string_view>

#include "detector/packets/bytes.hpp"
#include "detector/prefixes/prefix.hpp"
#include "tallycast/types.hpp"

namespace tallycast::detector {

/// What a frame begins with.
enum class Link : std::uint8_t { kEthernet, kRawIp, kMpls, kLinuxCooked, kLinuxCooked2, kBsdLoopback };

/// A wrapping in which mirrored traffic can arrive.
enum class Tunnel : std::uint8_t { kNone, kErspan, kGre, kVxlan };
/// As the cluster file spells them, in the order of Tunnel.
inline constexpr std::array<std::string_view, 4> kTunnelNames{"", "erspan", "gre", "vxlan"};

/// A number that IANA reserves. It stands in for a protocol that is not shown, but a packet may have it too.
inline constexpr std::uint8_t kUnknownProtocol = 255;

/// The fields that a packet may have, and its record or capture does not show. They read as zero.
struct LackingFields {
  bool tcp_flags = false;
  bool source_port = false;
  bool destination_port = false;
  bool fragment = false;
};

/// What an exporter says of a packet whose header it does not send.
struct ParsedFields {
  std::optional<std::uint8_t> protocol;
  std::uint8_t tcp_flags = 0;
  std::uint16_t source_port = 0;
  std::uint16_t destination_port = 0;
  /// Any part of a fragmented packet. Few exporters say so.
  bool fragment = false;
  LackingFields lacks;
  /// The flags are those of several packets together.
  bool is_of_flow = false;
};

struct Packet {
  enum class Kind : std::uint8_t {
    kIp,
    kNotIp,
    /// Cut off before the destination address, with an impossible IP header, or in an unknown wrapping.
    kMalformed,
  };
  Kind kind = Kind::kMalformed;
  /// The rest is set only for kIp. This is what the header states, but no more than the frame had room for.
  std::uint32_t ip_bytes = 0;
  Address source;
  Address destination;
  std::uint32_t stated_bytes = 0;
  /// What was captured from the IP header on. It lasts as long as the frame.
  Bytes captured;
  /// Only where nothing was captured.
  ParsedFields fields;
  /// The part of `ip_bytes` for which there is only the sender's word. No ban rests on it.
  std::uint32_t claimed_bytes = 0;
  /// It was inside a tunnel that anybody could have sent, so no ban rests on it at all.
  bool is_hearsay = false;
  /// Under the limits for hosts and kinds it may stand for so many packets, or for none.
  std::uint8_t weight_in_targets = 1;
  /// A flow's record is one packet of the mean size, and these others.
  Counts rest_of_flow;

  /// What it adds to a total, if one packet in `rate` was measured.
  [[nodiscard]] Counts counts(std::uint32_t rate) const {
    return {(ip_bytes + rest_of_flow.bytes) * rate, (1 + rest_of_flow.packets) * rate};
  }
  /// For a length that a router vouches for. Even then, no packet is larger than a jumbo frame.
  void trust_stated_length() { ip_bytes = stated_bytes <= 9216 ? stated_bytes : ip_bytes; }
  /// For a frame that is known to have been cut on its way, from a length that nobody has measured.
  void assume_stated_length() {
    const std::uint32_t measured = ip_bytes;
    trust_stated_length();
    claimed_bytes += ip_bytes - measured;
  }
};

/// Looks through tags, MPLS labels, pseudowires and PPPoE, but not into IP tunnels. `wire_bytes` is the frame's length
/// before the capture cut it, and stands in for a length field that segmentation offload left at zero.
Packet parse_packet(Link link, Bytes frame, std::uint32_t wire_bytes);

/// What follows the IP header and its extensions.
struct Transport {
  std::uint8_t protocol = 0;
  /// Any part of a fragmented packet.
  bool fragment = false;
  /// Empty for a fragment after the first.
  Bytes captured;
};

/// `ip` is what a packet of the kind kIp has captured. Empty if the capture ends among the extensions.
std::optional<Transport> transport_of(Bytes ip);

/// What the kernel says of a frame in which offload has joined the packets of one flow.
struct Merger {
  /// Empty if it does not say.
  std::optional<std::uint8_t> protocol;
  /// Of the load of each but the last.
  std::uint16_t segment_bytes = 0;
  /// Zero if it does not say.
  std::uint16_t segments = 0;
};
/// Makes it stand for those packets, as they were on the wire. False if the joined ones lie deeper, as in a tunnel,
/// or are those of the tunnel that an inner packet was taken from.
bool unmerge(Packet& packet, Merger merger, bool is_inner);

Tunnel tunnel_of(Bytes ip);
/// What `outer` carries, if it could be in that tunnel. A later fragment shows only its protocol, and carries kNotIp,
/// because the first one counts for the whole of the packet inside.
std::optional<Packet> inside(Tunnel tunnel, const Packet& outer);

}  // namespace tallycast::detector
