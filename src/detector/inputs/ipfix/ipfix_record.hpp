// What a record of IPFIX or NetFlow says, once its template is known.
#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "detector/inputs/ipfix/ipfix.hpp"
#include "detector/inputs/measurement.hpp"
#include "detector/packets/reader.hpp"
#include "tallycast/types.hpp"

namespace tallycast::detector {

/// A line card, metering process, observation point, chain of selectors and direction. Each is zero if it is not named.
using FlowParts = std::array<std::uint32_t, 5>;

/// A flow, or one sampled header.
struct FlowRecord : Measurement {
  bool is_header = false;
  /// It has more in elements 23 and 24 than its own packets would give as they leave.
  bool has_surplus = false;
  bool is_reverse = false;
  std::uint16_t template_id = 0;
  /// The port by which it left. Zero unless it names one.
  std::uint32_t output = 0;
  std::optional<std::uint64_t> sampler;
  FlowParts parts{};
  /// The packets that a malformed record seems to have.
  std::uint32_t unread_packets = 0;
  /// At most this long before the time in its datagram's header, its first packet passed.
  std::optional<Duration> age;
  /// From its first packet to its last. A record may show this and no age.
  Duration length{};
  /// Of its bytes.
  std::uint64_t hash = 0;

  /// Whether it is marked as a departure even by an exporter that sees each packet once. softflowd marks a flow so if
  /// its source is the higher address, and the answers in a biflow that arrives have no other record.
  [[nodiscard]] bool only_seems_to_depart() const {
    return passage.way == MeasuredWay::kDeparture &&
           (is_reverse || (passage.input == output && packet.source > packet.destination));
  }
};

/// Steps through the records of a set. The template and the bytes must outlive it.
class RecordCursor {
 public:
  RecordCursor(const FlowTemplate& layout, Bytes records)
      : layout_(&layout), reader_(records), is_aligned_(records.size() % 4 == 0) {}

  /// False if there is no further record.
  bool next();
  /// After the last: whether the records filled the set, as they do if the template is theirs.
  [[nodiscard]] bool is_whole() const;

  [[nodiscard]] bool has(Element element) const { return !bytes(element).empty(); }
  /// Zero if the record has none.
  [[nodiscard]] std::uint64_t number(Element element) const;
  [[nodiscard]] bool is_scope(Element element) const { return (layout_->scopes & FlowTemplate::bit_of(element)) != 0; }
  /// The sampling that it states.
  [[nodiscard]] StatedRate rate() const;
  [[nodiscard]] FlowParts parts() const;
  /// `boot_ms` is when the exporter's uptime began, by its options, or zero.
  [[nodiscard]] FlowRecord flow(const FlowHeader& header, std::uint64_t boot_ms) const;
  /// The traffic that went the other way, if the record has any. With `is_in_out_counts`, elements 23 and 24 have it.
  [[nodiscard]] std::optional<FlowRecord> reverse_flow(const FlowHeader& header, std::uint64_t boot_ms,
                                                       bool is_in_out_counts) const;

 private:
  /// Of the first and the last packet, in milliseconds before the header's time.
  struct Ages {
    std::int64_t first = 0;
    std::int64_t last = 0;
  };

  [[nodiscard]] Bytes bytes(Element element) const { return values_.at(raw(element)); }
  [[nodiscard]] double probability() const;
  [[nodiscard]] MeasuredWay way() const;
  [[nodiscard]] Packet from_section() const;
  [[nodiscard]] Packet from_fields() const;
  [[nodiscard]] std::optional<Counts> counts() const;
  [[nodiscard]] std::optional<Ages> ages(const FlowHeader& header, std::uint64_t boot_ms, bool is_header) const;
  [[nodiscard]] std::int64_t ms_until(Element uptime, std::uint64_t later_ms) const;

  const FlowTemplate* layout_;
  FieldReader reader_;
  bool is_aligned_;
  Bytes record_;
  std::array<Bytes, raw(Element::kCount)> values_;
  std::array<Bytes, raw(Element::kCount)> reverse_values_;
};

}  // namespace tallycast::detector
