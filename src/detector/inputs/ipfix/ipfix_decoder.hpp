// Reads one exporter's records by the templates and options that it has sent. It has no I/O and no clock.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "detector/inputs/ipfix/ipfix.hpp"
#include "detector/inputs/ipfix/ipfix_memo.hpp"
#include "detector/inputs/ipfix/ipfix_options.hpp"
#include "detector/inputs/measuring.hpp"

namespace tallycast::detector {

struct DecodedFlows {
  FlowOrigin origin;
  /// Those whose rate nothing has stated have none.
  std::vector<FlowRecord> records;
  /// The sets whose templates have not come.
  std::vector<FlowSet> unread;
  /// So many sets do not fit their templates.
  std::uint32_t misfits = 0;
  std::uint32_t options = 0;
  std::uint32_t templates = 0;
  /// So many of the records are only the reverse halves of others.
  std::uint32_t reverses = 0;

  [[nodiscard]] bool has_traffic() const { return !records.empty() || !unread.empty(); }
  /// How many of the datagram's records were read.
  [[nodiscard]] std::uint32_t size() const { return static_cast<std::uint32_t>(records.size()) - reverses + options; }
};

class FlowDecoder {
 public:
  /// The pools are as Quota's. One counts bytes, and the other sessions. The declaration must outlive it.
  FlowDecoder(const Measuring& declared, QuotaPool& bytes, QuotaPool& sessions)
      : declared_(&declared), sessions_(sessions), definitions_(bytes) {}

  /// For each datagram but a copy. `port` is the UDP port that sent it. The result points into the bytes that were
  /// parsed.
  DecodedFlows decode(const FlowMessage& message, std::uint16_t port);
  /// For sets that were unread.
  DecodedFlows decode(std::span<const FlowSet> sets, const FlowOrigin& origin);
  /// By the options so far.
  StatedRate rate_of(const FlowRecord& record, const FlowOrigin& origin);
  /// It grows whenever something that lacked a template or a rate may have got one.
  [[nodiscard]] std::uint64_t revision() const { return definitions_.revision() + sessions_.revivals(); }

  [[nodiscard]] std::vector<FlowMemo> memos() const;
  /// Before the first datagram, which has the header `next`. Rates are not recalled, since they may change at any time.
  void recall(std::span<const FlowMemo> memos, const FlowHeader& next);

 private:
  void define(std::uint16_t template_id, const FlowTemplate& layout, const FlowOrigin& origin);
  /// Null if there is none. It lasts until the next definition.
  const FlowDefinitions::Version* template_of(std::uint16_t template_id, const FlowOrigin& origin);
  void read(const FlowSet& set, DecodedFlows& decoded);
  void read_options(const FlowTemplate& layout, Bytes records, DecodedFlows& decoded);

  const Measuring* declared_;
  FlowSessions sessions_;
  FlowDefinitions definitions_;
  FlowOptions options_{definitions_};
};

}  // namespace tallycast::detector
