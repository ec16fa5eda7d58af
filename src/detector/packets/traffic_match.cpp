#include "detector/packets/traffic_match.hpp"

#include <netinet/in.h>

#include <algorithm>

namespace tallycast::detector {
namespace {

bool has_ports(std::uint8_t protocol) { return protocol == IPPROTO_TCP || protocol == IPPROTO_UDP; }

MatchedFields as_given(const Packet& packet) {
  const ParsedFields& given = packet.fields;
  MatchedFields fields{.protocol = given.protocol.value_or(kUnknownProtocol),
                       .fragment = given.fragment,
                       .lacks = {.fragment = given.lacks.fragment},
                       .shows_protocol = given.protocol.has_value(),
                       .is_of_flow = given.is_of_flow,
                       .lacks_protocol = !given.protocol};
  if (fields.lacks_protocol) {
    fields.lacks = {true, true, true, given.lacks.fragment};
  }
  if (!has_ports(fields.protocol)) {
    return fields;
  }
  // Exporters give zeros for the ports and flags that they did not see, as in a later fragment.
  fields.shows_ports = given.source_port != 0 || given.destination_port != 0;
  const bool may_be_later_fragment = !fields.shows_ports && (given.fragment || given.lacks.fragment) &&
                                     (!given.lacks.source_port || !given.lacks.destination_port);
  if (!may_be_later_fragment || !given.fragment) {
    fields.lacks = given.lacks;
  }
  fields.source_port = given.source_port;
  fields.destination_port = given.destination_port;
  if (fields.protocol == IPPROTO_TCP && !given.lacks.tcp_flags && (given.tcp_flags != 0 || !may_be_later_fragment)) {
    fields.tcp_flags = given.tcp_flags;
  }
  return fields;
}

}  // namespace

MatchedFields MatchedFields::of(const Packet& packet) {
  constexpr std::size_t kFlagsOffset = 13;
  if (packet.captured.empty()) {
    return as_given(packet);
  }
  const std::optional<Transport> transport = transport_of(packet.captured);
  const auto [protocol, fragment, header] = transport.value_or(Transport{kUnknownProtocol});
  MatchedFields fields{.protocol = protocol, .fragment = fragment, .shows_protocol = transport.has_value()};
  if (has_ports(protocol) && header.size() >= 4) {
    fields.shows_ports = true;
    fields.source_port = u16_at(header, 0);
    fields.destination_port = u16_at(header, 2);
  }
  if (protocol == IPPROTO_TCP && header.size() > kFlagsOffset) {
    fields.tcp_flags = header[kFlagsOffset];
  }
  // A later fragment has no such fields.
  const bool may_have_more = !transport || (has_ports(protocol) && header.data() != nullptr);
  if (header.size() <= kFlagsOffset && may_have_more && packet.captured.size() < packet.ip_bytes) {
    fields.lacks = {.tcp_flags = true, .source_port = header.size() < 4, .destination_port = header.size() < 4};
    fields.lacks_protocol = !transport;
  }
  return fields;
}

KindFit TrafficMatch::fit(const MatchedFields& packet) const {
  const auto by = [](bool is_same, bool lacks) {
    const KindFit otherwise = lacks ? KindFit::kUnknown : KindFit::kNo;
    return is_same ? KindFit::kSure : otherwise;
  };
  const auto lists = [](const std::vector<std::uint16_t>& ports, std::uint16_t port) {
    return ports.empty() || std::ranges::binary_search(ports, port);
  };
  const KindFit of_protocol = by(protocol.value_or(packet.protocol) == packet.protocol, packet.lacks_protocol);
  if (of_protocol == KindFit::kNo) {
    return KindFit::kNo;
  }
  const bool only_seems = (tcp_flags && packet.may_join(kFlagsCompared)) || (fragment && packet.lacks.fragment);
  return std::min({of_protocol, by(fragment.value_or(packet.fragment) == packet.fragment, packet.lacks.fragment),
                   by(!tcp_flags || (packet.tcp_flags && (*packet.tcp_flags & kFlagsCompared) == *tcp_flags),
                      packet.lacks.tcp_flags),
                   by(lists(source_ports, packet.source_port), packet.lacks.source_port),
                   by(lists(destination_ports, packet.destination_port), packet.lacks.destination_port),
                   only_seems ? KindFit::kSeeming : KindFit::kSure});
}

}  // namespace tallycast::detector
