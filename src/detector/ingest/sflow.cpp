#include "detector/ingest/sflow.hpp"

namespace tallycast::ingest {
namespace {

constexpr std::uint32_t kVersion = 5;

constexpr std::uint32_t kFlowSample = 1;
constexpr std::uint32_t kExpandedFlowSample = 3;

constexpr std::uint32_t kHeaderRecord = 1;
constexpr std::uint32_t kIpv4Record = 3;
constexpr std::uint32_t kIpv6Record = 4;

/// Reads XDR. Past the end it gives zeros and empty spans, and stays failed.
class Reader {
 public:
  explicit Reader(Bytes bytes) : rest_(bytes) {}

  [[nodiscard]] bool ok() const { return ok_; }

  Bytes take(std::size_t size) {
    ok_ = ok_ && size <= rest_.size();
    if (!ok_) {
      return {};
    }
    const Bytes taken = rest_.first(size);
    rest_ = rest_.subspan(size);
    return taken;
  }

  std::uint32_t word() {
    const Bytes bytes = take(4);
    return ok_ ? u32_at(bytes, 0) : 0;
  }

  void skip_words(std::size_t count) { take(count * 4); }

  /// Bytes with their length in front. Padding may be missing where nothing follows.
  Bytes opaque() {
    const Bytes bytes = take(word());
    if (!rest_.empty()) {
      take((4 - bytes.size() % 4) % 4);
    }
    return bytes;
  }

 private:
  Bytes rest_;
  bool ok_ = true;
};

Packet from_header_record(Reader record) {
  const std::uint32_t protocol = record.word();
  const std::uint32_t frame_bytes = record.word();
  const std::uint32_t stripped = record.word();
  const Bytes header = record.opaque();
  if (!record.ok()) {
    return {.kind = Packet::Kind::kMalformed};
  }
  const std::uint32_t wire_bytes = frame_bytes > stripped ? frame_bytes - stripped : 0;
  switch (protocol) {
    case 1:
      return parse_packet(Link::kEthernet, header, wire_bytes);
    case 11:
    case 12:
      return parse_packet(Link::kRawIp, header, wire_bytes);
    case 13:
      return parse_packet(Link::kMpls, header, wire_bytes);
    default:
      return {.kind = Packet::Kind::kNotIp};
  }
}

/// A length, a protocol and the two addresses, which the exporter has parsed itself.
Packet from_ip_record(Bytes record, Family family) {
  const std::size_t address_bytes = family == Family::kIpv4 ? 4 : 16;
  if (record.size() < 8 + 2 * address_bytes) {
    return {.kind = Packet::Kind::kMalformed};
  }
  const auto address_at = family == Family::kIpv4 ? ipv4_at : ipv6_at;
  return {Packet::Kind::kIp, u32_at(record, 0), address_at(record, 8), address_at(record, 8 + address_bytes)};
}

/// The sampled header decides if it shows IP, since it holds the outermost header for certain.
Packet from_records(Reader& sample) {
  Packet from_header{.kind = Packet::Kind::kNotIp};
  Packet from_fields{.kind = Packet::Kind::kNotIp};
  for (std::uint32_t left = sample.word(); left > 0 && sample.ok(); --left) {
    const std::uint32_t format = sample.word();
    const Bytes record = sample.opaque();
    if (format == kHeaderRecord && from_header.kind != Packet::Kind::kIp) {
      from_header = from_header_record(Reader(record));
    } else if ((format == kIpv4Record || format == kIpv6Record) && from_fields.kind != Packet::Kind::kIp) {
      from_fields = from_ip_record(record, format == kIpv4Record ? Family::kIpv4 : Family::kIpv6);
    }
  }
  return from_header.kind == Packet::Kind::kIp || from_fields.kind == Packet::Kind::kNotIp ? from_header : from_fields;
}

void read_flow_sample(Reader sample, bool expanded, const SampleHandler& handle) {
  sample.skip_words(expanded ? 3 : 2);  // The sequence number and the source.
  const std::uint32_t rate = sample.word();
  sample.skip_words(expanded ? 6 : 4);  // The pool, the drops and the two interfaces.
  const Packet packet = from_records(sample);
  handle(sample.ok() && rate != 0 ? packet : Packet{.kind = Packet::Kind::kMalformed}, rate);
}

}  // namespace

bool parse_sflow(Bytes datagram, const SampleHandler& handle) {
  Reader reader(datagram);
  const std::uint32_t version = reader.word();
  const std::uint32_t agent_family = reader.word();  // 0 is unknown, 1 IPv4, 2 IPv6.
  if (version != kVersion || agent_family > 2) {
    return false;
  }
  reader.skip_words(agent_family == 2 ? 4 : agent_family);
  reader.skip_words(3);  // The sub-agent, the sequence number and the uptime.
  for (std::uint32_t left = reader.word(); left > 0 && reader.ok(); --left) {
    const std::uint32_t format = reader.word();
    const Bytes sample = reader.opaque();
    if (reader.ok() && (format == kFlowSample || format == kExpandedFlowSample)) {
      read_flow_sample(Reader(sample), format == kExpandedFlowSample, handle);
    }
  }
  return reader.ok();
}

}  // namespace tallycast::ingest
