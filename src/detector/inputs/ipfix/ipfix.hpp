// The datagrams of IPFIX (RFC 7011), NetFlow 9 (RFC 3954) and NetFlow 5, as far as they can be read with no template.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include "detector/packets/bytes.hpp"

namespace tallycast::detector {

inline constexpr std::uint16_t kNetflow5 = 5;
inline constexpr std::uint16_t kNetflow9 = 9;
inline constexpr std::uint16_t kIpfix = 10;

/// The information elements that are used. Several of IANA's may mean the same one.
enum class Element : std::uint8_t {
  kIgnored,
  kBytes,
  kPackets,
  kBytesOut,
  kPacketsOut,
  /// Packets that are not those of one flow since its last record.
  kOtherPackets,
  kSourceV4,
  kDestinationV4,
  kSourceV6,
  kDestinationV6,
  kProtocol,
  kTcpFlags,
  kSourcePort,
  kDestinationPort,
  kFragmentOffset,
  kFragmentFlags,
  kFrameSection,
  kFrameSize,
  kIpSection,
  kIpSize,
  /// What follows a packet's MPLS labels.
  kLabelledSection,
  /// A part of a packet that has no address.
  kOtherSection,
  kSectionOffset,
  kInput,
  kOutput,
  kDirection,
  kStartUptime,
  kEndUptime,
  kStartSeconds,
  kEndSeconds,
  kStartMs,
  kEndMs,
  kStartNtp,
  kEndNtp,
  kStartAgeUs,
  kSeenMs,
  kSeenNtp,
  kBootMs,
  kSampler,
  kSamplerName,
  kTemplate,
  kDomain,
  /// NetFlow 9's scope for a port, which has no direction.
  kPort,
  kLineCard,
  kMeter,
  kPoint,
  kChain,
  /// Scopes that hold all of a session's flows, and those that are not understood.
  kExporter,
  kUnreadScope,
  /// The parameters of sampling are kept apart, since a router may write those of several algorithms.
  kOneIn,
  kSamplerOneIn,
  kAlgorithm,
  kTaken,
  kSkipped,
  kSampleSize,
  kPopulation,
  kProbability,
  kFlowAlgorithm,
  kFlowsTaken,
  kFlowsSkipped,
  kCount,
};

struct FlowTemplate {
  /// Each record gives the size of such a field.
  static constexpr std::uint16_t kVariable = 0xFFFF;

  struct Field {
    Element element = Element::kIgnored;
    std::uint16_t size = 0;
    /// It is about the packets that went the other way, in a biflow (RFC 5103).
    bool is_reverse = false;
    friend bool operator==(const Field&, const Field&) = default;
  };

  /// Of an element that comes twice only the first is kept, which is that of the outermost header.
  void add(Field field);
  [[nodiscard]] bool has(Element element) const { return (elements & bit_of(element)) != 0; }
  static constexpr std::uint64_t bit_of(Element element) { return std::uint64_t{1} << static_cast<unsigned>(element); }
  friend bool operator==(const FlowTemplate&, const FlowTemplate&) = default;

  /// Its records describe the exporter, and no traffic.
  bool is_options = false;
  std::vector<Field> fields;
  /// Of a record. It is not zero in a template that has been parsed.
  std::size_t least_bytes = 0;
  /// A bit for each element among the forward fields, the reverse ones and the scopes.
  std::uint64_t elements = 0;
  std::uint64_t reverse_elements = 0;
  std::uint64_t scopes = 0;
  /// From its id on, as its exporter wrote it. NetFlow 5 writes none.
  std::vector<std::uint8_t> written;
};

struct FlowHeader {
  std::uint16_t version = 0;
  /// The observation domain, source id or engine.
  std::uint32_t domain = 0;
  std::uint32_t sequence = 0;
  /// When the datagram left, by its exporter's clock. Only NetFlow 5 gives more than whole seconds.
  std::int64_t unix_ms = 0;
  /// IPFIX has none.
  std::optional<std::uint32_t> uptime_ms;
  /// Only NetFlow 5 may give its sampling rate here.
  std::uint32_t rate = 0;
};

/// One template, or some records of one.
struct FlowSet {
  std::uint16_t template_id = 0;
  std::optional<FlowTemplate> definition;
  /// They point into the bytes that were parsed.
  Bytes records;
};

struct FlowMessage {
  FlowHeader header;
  /// In their order. NetFlow 5 reads as if it sent its fixed template each time.
  std::vector<FlowSet> sets;

  [[nodiscard]] bool has_records() const;
};

/// A set may be filled to a multiple of 8 bytes.
inline constexpr std::size_t kLongestPadding = 7;

/// Whether these bytes, which end a set or a datagram, may be there only to fill it.
bool is_padding(Bytes bytes);

/// Adds the templates in the body of a set to a message that has its header. False if they are damaged.
bool parse_templates(Bytes bytes, bool is_options, FlowMessage& message);

/// Empty if the bytes are none of the three, or are damaged anywhere outside their records.
std::optional<FlowMessage> parse_ipfix(Bytes bytes);

}  // namespace tallycast::detector
