// A report of rates on the wire. docs/wire.md describes it.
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

}  // namespace tallycast::rates
