// Any bytes, as a frame of each link type.
#include <cstdlib>

#include "detector/packets/packet.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using tallycast::detector::Link;
  using tallycast::detector::Packet;
  using tallycast::detector::Tunnel;
  for (const Link link :
       {Link::kEthernet, Link::kRawIp, Link::kMpls, Link::kLinuxCooked, Link::kLinuxCooked2, Link::kBsdLoopback}) {
    for (const std::uint32_t wire_bytes : {0U, 1500U, ~0U}) {
      for (const Tunnel tunnel : {Tunnel::kNone, Tunnel::kErspan, Tunnel::kGre, Tunnel::kVxlan}) {
        const Packet outer = parse_packet(link, {data, size}, wire_bytes);
        const Packet packet = inside(tunnel, outer).value_or(outer);
        if (packet.kind == Packet::Kind::kIp && (packet.ip_bytes < 20 || packet.ip_bytes > packet.stated_bytes ||
                                                 packet.source.family != packet.destination.family)) {
          std::abort();
        }
      }
    }
  }
  return 0;
}
