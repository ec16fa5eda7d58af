// A report of rates on the wire. docs/internals/wire.md describes it.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "protocol/wire/frame.hpp"
#include "tallycast/rates.hpp"

namespace tallycast::rates {

/// Cuts a report that was made at `made` into parts that each fit a frame and mean something alone: each part of a list
/// covers its own range of subjects.
std::vector<Buffer> encode(const RateReport& report, Time made);
/// `made` is the same moment on the receiver's clock. Empty if the part is malformed.
std::optional<RateReport> decode(Bytes part, Time made);

/// A part as a node has received it. It takes a tenth of its report's memory, so what has to wait does so in this form.
struct Received {
  Buffer part;
  /// On this node's clock, which may be wrong by `error`.
  Time dated;
  Duration error{};
  Time now;
  std::uint16_t source = 0;
  Duration freshness_bound{};

  /// Fills in the report, and keeps the memory that it has. False if the part is malformed.
  bool open(RateReport& report) const;
};

}  // namespace tallycast::rates
