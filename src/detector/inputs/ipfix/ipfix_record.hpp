// What a record of IPFIX or NetFlow says, once its template is known.
#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "detector/inputs/ipfix/ipfix.hpp"
#include "detector/packets/packet.hpp"
#include "detector/packets/reader.hpp"
#include "tallycast/types.hpp"

namespace tallycast::ingest {

/// A flow, or one sampled header.
struct FlowRecord {
  Packet packet;
  bool is_header = false;
  /// It was measured as it left the router.
  bool departs = false;
  /// Its exporter has repeated its template.
  bool has_old_template = false;
  /// Its rate is the input's, and may be too high.
  bool has_doubtful_rate = false;
  std::uint16_t template_id = 0;
  /// How many packets each of its own stands for. Zero if that is not known.
  std::uint32_t rate = 0;
  /// The ports by which it came and left. Zero unless it names one.
  std::uint32_t input = 0;
  std::uint32_t output = 0;
  std::optional<std::uint64_t> sampler;
  /// At most this long before the time in its datagram's header, its first packet passed.
  std::optional<Duration> age;
  /// From its first packet to its last. A record may show this and no age.
  Duration length{};
  /// Of its bytes.
  std::uint64_t hash = 0;
};

/// Steps through the records of a set. The template and the bytes must outlive it.
class RecordCursor {
 public:
  RecordCursor(const FlowTemplate& layout, Bytes records) : layout_(&layout), reader_(records) {}

  /// False if there is no further record.
  bool next();
  /// After the last: whether the records filled the set, as they do if the template is theirs.
  [[nodiscard]] bool is_whole() const { return reader_.ok() && is_padding(reader_.rest()); }

  [[nodiscard]] bool has(Element element) const { return !bytes(element).empty(); }
  /// Zero if the record has none.
  [[nodiscard]] std::uint64_t number(Element element) const;
  /// The sampling rate that it states, or zero.
  [[nodiscard]] std::uint32_t rate() const;
  /// `boot_ms` is when the exporter's uptime began, by its options, or zero.
  [[nodiscard]] FlowRecord flow(const FlowHeader& header, std::uint64_t boot_ms) const;
  /// The traffic that went the other way, if the record has any.
  [[nodiscard]] std::optional<FlowRecord> reverse_flow(const FlowHeader& header, std::uint64_t boot_ms) const;

 private:
  /// Of the first and the last packet, in milliseconds before the header's time.
  struct Ages {
    std::int64_t first = 0;
    std::int64_t last = 0;
  };

  [[nodiscard]] Bytes bytes(Element element) const { return values_.at(raw(element)); }
  [[nodiscard]] Packet from_section() const;
  [[nodiscard]] Packet from_fields() const;
  [[nodiscard]] std::optional<Counts> counts() const;
  [[nodiscard]] std::optional<Ages> ages(const FlowHeader& header, std::uint64_t boot_ms, bool is_header) const;
  [[nodiscard]] std::int64_t ms_until(Element uptime, std::uint64_t later_ms) const;

  const FlowTemplate* layout_;
  Reader reader_;
  Bytes record_;
  std::array<Bytes, raw(Element::kCount)> values_;
  std::array<Bytes, raw(Element::kCount)> reverse_values_;
};

}  // namespace tallycast::ingest
