#include "detector/inputs/sflow.hpp"

#include <algorithm>
#include <string_view>

#include "detector/packets/reader.hpp"

namespace tallycast::detector {
namespace {

/// No datagram of an ordinary size has more, whatever it announces.
constexpr std::uint32_t kMostSamples = 100;
constexpr std::uint32_t kVersion = 5;

constexpr std::uint32_t kFlowSample = 1;
constexpr std::uint32_t kExpandedFlowSample = 3;

constexpr std::uint32_t kHeaderRecord = 1;
constexpr std::uint32_t kEthernetRecord = 2;
constexpr std::uint32_t kIpv4Record = 3;
constexpr std::uint32_t kIpv6Record = 4;

constexpr std::size_t kChecksumBytes = 4;
/// The device itself. Linux agents write it for the port that they cannot see.
constexpr std::uint32_t kInternalPort = 0x3FFF'FFFF;
/// The kind of an output that gives the reason for a discard. The next stands for several ports.
constexpr std::uint32_t kDiscard = 1;

std::optional<Link> link_of(std::uint32_t protocol) {
  switch (protocol) {
    case 1:
      return Link::kEthernet;
    case 11:
    case 12:
      return Link::kRawIp;
    case 13:
      return Link::kMpls;
    default:
      return std::nullopt;
  }
}

void read_header_record(FieldReader record, FlowSample& sample) {
  const std::optional<Link> link = link_of(record.word());
  sample.frame_bytes = record.word();
  const std::uint32_t stripped = std::min(record.word(), sample.frame_bytes);
  const Bytes header = record.opaque();
  if (!record.ok() || !link) {
    sample.packet = {.kind = Packet::Kind::kMalformed};
    return;
  }
  sample.frame_is_header = sample.frame_bytes - stripped <= header.size() + kChecksumBytes;
  sample.packet = parse_packet(*link, header, sample.frame_bytes - stripped);
  // Exporters disagree on whether the frame's length includes what they stripped.
  if (sample.packet.stated_bytes - sample.packet.ip_bytes <= stripped) {
    sample.packet.trust_stated_length();
  }
}

/// A length, a protocol, the two addresses, the two ports and the TCP flags, which the exporter has parsed itself.
Packet from_ip_record(Bytes record, Family family) {
  const std::size_t address_bytes = family == Family::kIpv4 ? 4 : 16;
  if (record.size() < 8 + 2 * address_bytes) {
    return {.kind = Packet::Kind::kMalformed};
  }
  const auto address_at = family == Family::kIpv4 ? ipv4_at : ipv6_at;
  const std::uint32_t stated = u32_at(record, 0);
  // With no frame to go by, a length that no link carries counts as that of a bare header.
  Packet packet{Packet::Kind::kIp, family == Family::kIpv4 ? 20U : 40U, address_at(record, 8),
                address_at(record, 8 + address_bytes), stated};
  packet.trust_stated_length();
  FieldReader rest(record.subspan(8 + 2 * address_bytes));
  if (const std::uint32_t protocol = u32_at(record, 4); protocol <= UINT8_MAX) {
    packet.fields.protocol = static_cast<std::uint8_t>(protocol);
  }
  packet.fields.lacks.fragment = true;
  packet.fields.source_port = static_cast<std::uint16_t>(rest.word());
  packet.fields.destination_port = static_cast<std::uint16_t>(rest.word());
  packet.fields.tcp_flags = static_cast<std::uint8_t>(rest.word());
  return packet;
}

/// The sampled header decides if it shows IP, since it holds the outermost header for certain.
void read_records(FieldReader& reader, FlowSample& sample) {
  sample.packet = {.kind = Packet::Kind::kMalformed};
  Packet from_fields{.kind = Packet::Kind::kNotIp};
  std::uint32_t ethernet_bytes = ~std::uint32_t{0};
  for (std::uint32_t left = reader.word(); left > 0 && reader.ok(); --left) {
    const std::uint32_t format = reader.word();
    const Bytes record = reader.opaque();
    if (format == kHeaderRecord && sample.packet.kind != Packet::Kind::kIp) {
      read_header_record(FieldReader(record), sample);
    } else if ((format == kIpv4Record || format == kIpv6Record) && from_fields.kind != Packet::Kind::kIp) {
      from_fields = from_ip_record(record, format == kIpv4Record ? Family::kIpv4 : Family::kIpv6);
    } else if (format == kEthernetRecord && record.size() >= 4) {
      ethernet_bytes = u32_at(record, 0);
    }
  }
  if (sample.packet.kind != Packet::Kind::kIp && from_fields.kind != Packet::Kind::kNotIp) {
    sample.packet = from_fields;
    sample.packet.ip_bytes = std::min(from_fields.ip_bytes, ethernet_bytes);
  }
}

/// A data source, an input or an output.
struct Port {
  std::uint32_t kind = 0;
  std::uint32_t value = 0;

  /// Zero unless it is one interface.
  [[nodiscard]] std::uint32_t index() const {
    return kind != 0 || value == kInternalPort || value == UINT32_MAX ? 0 : value;
  }
};

/// The compact form has the kind above the value's bits.
Port read_port(FieldReader& reader, bool expanded, unsigned value_bits) {
  const std::uint32_t first = reader.word();
  return expanded ? Port{first, reader.word()} : Port{first >> value_bits, first & ((1U << value_bits) - 1)};
}

Passage passage_of(const Port& source, const Port& input, const Port& output) {
  Passage passage{.input = input.index(),
                  .sampled_at = source.index(),
                  .lacks_output = output.kind == 0 && output.index() == 0,
                  .is_discarded = output.kind == kDiscard};
  if (passage.sampled_at != 0 && passage.sampled_at == output.index()) {
    passage.way = passage.sampled_at == passage.input ? MeasuredWay::kTurn : MeasuredWay::kDeparture;
  } else if (passage.sampled_at != 0 && passage.sampled_at == passage.input) {
    passage.way = MeasuredWay::kArrival;
  }
  return passage;
}

FlowSample read_flow_sample(Bytes bytes, bool expanded) {
  FieldReader reader(bytes);
  FlowSample sample{.bytes = bytes};
  sample.sequence = reader.word();
  const Port source = read_port(reader, expanded, 24);
  sample.source = std::uint64_t{source.kind} << 32U | source.value;
  sample.rate = reader.word();
  sample.pool = reader.word();
  sample.drops = reader.word();
  const Port input = read_port(reader, expanded, 30);
  sample.passage = passage_of(source, input, read_port(reader, expanded, 30));
  read_records(reader, sample);
  return reader.ok() && sample.rate != 0 ? sample : FlowSample{};
}

}  // namespace

std::uint64_t hash_of(Bytes bytes) {
  return std::hash<std::string_view>()({reinterpret_cast<const char*>(bytes.data()), bytes.size()});
}

std::optional<SflowDatagram> parse_sflow(Bytes bytes) {
  FieldReader reader(bytes);
  const std::uint32_t version = reader.word();
  const std::uint32_t family = reader.word();  // 0 is unknown, 1 IPv4, 2 IPv6.
  const Bytes agent = reader.take(family == 2 ? 16 : std::size_t{family} * 4);
  SflowDatagram datagram{.agent = {.sub_agent = reader.word()}, .sequence = reader.word(), .uptime_ms = reader.word()};
  if (version != kVersion || family > 2 || !reader.ok()) {
    return std::nullopt;
  }
  if (family != 0) {
    datagram.agent.address = family == 1 ? ipv4_at(agent, 0) : ipv6_at(agent, 0);
  }
  std::uint32_t left = reader.word();
  for (; left > 0 && reader.ok(); --left) {
    const std::uint32_t format = reader.word();
    const Bytes sample = reader.opaque();
    if (reader.ok() && (format == kFlowSample || format == kExpandedFlowSample)) {
      datagram.samples.push_back(read_flow_sample(sample, format == kExpandedFlowSample));
    }
  }
  datagram.lacking = reader.ok() ? 0 : std::min(left + 1, kMostSamples);
  return datagram;
}

}  // namespace tallycast::detector
