// A report of rates on the wire. docs/wire.md describes it.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "protocol/wire/frame.hpp"
#include "tallycast/rates.hpp"

namespace tallycast::rates {

/// The moment of a report on one switch's clock.
struct Anchor {
  Epoch epoch{};
  std::uint64_t time_us = 0;
  static void fields(auto& io, auto& m) { io(m.epoch, U48(m.time_us)); }
};

/// A receiver needs one anchor whose switch it knows.
inline constexpr std::size_t kMostAnchors = 3;

struct RatesFrame {
  std::vector<Anchor> anchors;
  /// A part of a report, whose times count back from the anchors.
  Bytes part;
  static void fields(auto& io, auto& m) { io(m.anchors, m.part); }
};

/// The first sending of what has risen wakes every replica. The other kind waits for a replica's next tick.
template <Kind kOfKind>
struct RatesMessage : RatesFrame {
  static constexpr Kind kKind = kOfKind;
};

/// Cuts a report that was made at `made` into parts that each fit a frame and mean something alone: each part of a list
/// covers its own range of subjects.
std::vector<Buffer> encode(const RateReport& report, Time made);
/// `made` is the same moment on the receiver's clock. Empty if the part is malformed.
std::optional<RateReport> decode(Bytes part, Time made);

}  // namespace tallycast::rates
