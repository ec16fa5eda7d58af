#include "detector/inputs/datagram_mark.hpp"

#include <zlib.h>

#include <cstddef>

namespace tallycast::detector {
namespace {

std::uint32_t print_of(Bytes body) { return static_cast<std::uint32_t>(crc32_z(0, body.data(), body.size())); }

std::optional<DatagramHeader> read_sflow(Bytes bytes) {
  // 0 is unknown, 1 IPv4 and 2 IPv6.
  const std::uint32_t family = u32_at(bytes, 4);
  const std::size_t rest = 8 + (family == 2 ? 16 : std::size_t{family} * 4);
  if (u32_at(bytes, 0) != 5 || family > 2 || bytes.size() < rest + 12) {
    return std::nullopt;
  }
  Address agent;
  if (family != 0) {
    agent = family == 1 ? ipv4_at(bytes, 8) : ipv6_at(bytes, 8);
  }
  // The agent is left out, since a router may name another to each collector.
  return DatagramHeader{
      agent,
      {u32_at(bytes, rest), u32_at(bytes, rest + 4), u32_at(bytes, rest + 8), print_of(bytes.subspan(rest + 12))}};
}

std::optional<DatagramHeader> read_flows(Bytes bytes) {
  const std::uint16_t version = u16_at(bytes, 0);
  const auto header = [&](std::uint32_t domain, std::size_t number_at, std::size_t seconds_at, std::size_t size) {
    return DatagramHeader{.mark = {(std::uint64_t{version} << 32U) | domain, u32_at(bytes, number_at),
                                   u32_at(bytes, seconds_at) * 1000, print_of(bytes.subspan(size))}};
  };
  if (version == 10) {
    return header(u32_at(bytes, 12), 8, 4, 16);
  }
  if (version == 9 && bytes.size() >= 20) {
    return header(u32_at(bytes, 16), 12, 8, 20);
  }
  if (version == 5 && bytes.size() >= 24) {
    return header(u16_at(bytes, 20), 16, 8, 24);
  }
  return std::nullopt;
}

}  // namespace

std::optional<DatagramHeader> read_header(ExportProtocol protocol, Bytes bytes) {
  constexpr std::size_t kShortestHeader = 16;
  if (bytes.size() < kShortestHeader) {
    return std::nullopt;
  }
  return protocol == ExportProtocol::kSflow ? read_sflow(bytes) : read_flows(bytes);
}

}  // namespace tallycast::detector
