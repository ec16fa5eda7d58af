// Decides whether a packet in a tunnel is a mirror's copy, or traffic to the address on its outside.
#pragma once

#include <utility>
#include <vector>

#include "detector/ingest/packet.hpp"
#include "detector/ingest/tally.hpp"

namespace tallycast::ingest {

/// The tunnel in which an input's copies arrive.
struct Mirror {
  Tunnel tunnel = Tunnel::kNone;
  /// The tunnel's two ends. Either both are given, or neither.
  std::vector<Prefix> from;
  std::vector<Prefix> to;
};

/// Anyone can send what looks like the tunnel, so only its named ends make a packet a copy for certain. Where none are
/// named, a packet to a tracked address counts for that address, and what any other carries is hearsay.
class Unwrapper {
 public:
  explicit Unwrapper(Mirror mirror) : mirror_(std::move(mirror)) {}

  /// The packet to count in place of `outer`.
  [[nodiscard]] Packet unwrap(const Packet& outer, const Tally& tally) const {
    return mirror_.tunnel == Tunnel::kNone ? outer : look_inside(outer, tally);
  }

 private:
  [[nodiscard]] Packet look_inside(const Packet& outer, const Tally& tally) const;

  Mirror mirror_;
};

}  // namespace tallycast::ingest
