// Learns an exporter's options, and finds those that hold for a record. It has no I/O and no clock.
#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "detector/inputs/ipfix/ipfix_definitions.hpp"

namespace tallycast::detector {

class FlowOptions {
 public:
  /// The definitions must outlive it.
  explicit FlowOptions(FlowDefinitions& definitions) : definitions_(&definitions) {}

  void learn(const RecordCursor& option, const FlowOrigin& origin);
  /// The record's own, or else that of the narrowest scope which holds it. It began at most `age` before it was sent.
  StatedRate rate_of(const FlowRecord& record, const FlowOrigin& origin, Duration age);
  /// When the exporter's uptime began, or zero.
  std::uint64_t boot_ms(const FlowOrigin& origin);

 private:
  void learn_rate(const RecordCursor& option, const FlowOrigin& origin);
  void note_lender(const std::shared_ptr<FlowSession>& session);
  StatedRate rate_under(FlowDefinitions::Key key, const FlowRecord& record, const FlowOrigin& origin, Duration age);

  FlowDefinitions* definitions_;
  /// A bit for each shape that a rate's scope has had.
  std::uint32_t shapes_ = 0;
  /// The sessions whose options may hold for others.
  std::vector<std::shared_ptr<FlowSession>> lenders_;
};

}  // namespace tallycast::detector
