#include "detector/policy/traffic_kind.hpp"

#include <netinet/in.h>

#include <algorithm>
#include <array>
#include <string_view>

namespace tallycast::detector {

TrafficKind TrafficKind::of(const MatchedFields& packet) {
  if (!packet.shows_protocol) {
    return {};
  }
  if (packet.fragment) {
    return {.protocol = packet.protocol, .fragment = true};
  }
  TrafficKind kind{.protocol = packet.protocol};
  if (packet.shows_ports && !packet.lacks.source_port) {
    kind.source_port = packet.source_port;
  }
  if (packet.shows_ports && !packet.lacks.destination_port) {
    kind.destination_port = packet.destination_port;
  }
  if (packet.tcp_flags && !packet.may_join(*packet.tcp_flags)) {
    kind.tcp_flags = packet.tcp_flags;
  }
  return kind;
}

bool TrafficKind::covers(const TrafficKind& other) const {
  return protocol == other.protocol && (!source_port || source_port == other.source_port) &&
         (!tcp_flags || tcp_flags == other.tcp_flags) && (!fragment || other.fragment) &&
         (!destination_port || destination_port == other.destination_port);
}

// By RFC 8956, a rule names the first header that is not one of IANA's extension headers, among which ESP is not.
bool TrafficKind::can_match(Family family) const {
  constexpr std::array<std::uint8_t, 10> kExtensions{0, 43, 44, 51, 60, 135, 139, 140, 253, 254};
  return protocol && (family == Family::kIpv4 || std::ranges::count(kExtensions, *protocol) == 0);
}

std::vector<TrafficKind> joined_filters(std::vector<TrafficKind> filters, const std::vector<TrafficKind>& more) {
  if (filters.empty() || more.empty()) {
    return {};
  }
  const auto join = [&filters](const TrafficKind& kind) {
    if (std::ranges::none_of(filters, [&](const TrafficKind& filter) { return filter.covers(kind); })) {
      std::erase_if(filters, [&](const TrafficKind& filter) { return kind.covers(filter); });
      filters.push_back(kind);
    }
  };
  std::ranges::for_each(more, join);
  const auto rules_of_protocol = [&filters](const TrafficKind& kind) {
    return std::ranges::count(filters, kind.protocol, &TrafficKind::protocol);
  };
  while (filters.size() > kMostFilters) {
    const TrafficKind commonest = std::ranges::max(filters, {}, rules_of_protocol);
    if (rules_of_protocol(commonest) == 1) {
      return {};
    }
    join({.protocol = commonest.protocol});
  }
  return filters;
}

std::string protocol_name(std::uint8_t protocol) {
  switch (protocol) {
    case IPPROTO_ICMP:
      return "icmp";
    case IPPROTO_TCP:
      return "tcp";
    case IPPROTO_UDP:
      return "udp";
    case IPPROTO_GRE:
      return "gre";
    case IPPROTO_ESP:
      return "esp";
    case IPPROTO_ICMPV6:
      return "icmpv6";
    default:
      return std::to_string(protocol);
  }
}

std::string flag_letters(std::uint8_t flags) {
  constexpr std::string_view kLetters = "FSRP.UEW";
  std::string letters;
  for (unsigned bit = 0; bit < kLetters.size(); ++bit) {
    letters += kLetters.substr(bit, flags >> bit & 1U);
  }
  return letters.empty() ? "none" : letters;
}

}  // namespace tallycast::detector
