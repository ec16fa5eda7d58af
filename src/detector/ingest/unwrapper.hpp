// Decides whether a packet in a tunnel is a mirror's copy, or traffic to the address on its outside.
#pragma once

#include <array>
#include <cstdint>

#include "detector/ingest/packet.hpp"
#include "detector/ingest/tally.hpp"

namespace tallycast::ingest {

/// Anyone can send what looks like the tunnel, or like a later fragment of it. So a packet to a tracked address counts
/// for that address, unless its two ends have shown that they are a mirror's by carrying a packet to another.
class Unwrapper {
 public:
  explicit Unwrapper(Tunnel tunnel) : tunnel_(tunnel) {}

  [[nodiscard]] Tunnel tunnel() const { return tunnel_; }
  /// The packet to count in place of `outer`.
  Packet unwrap(const Packet& outer, const Tally& tally) {
    return tunnel_ == Tunnel::kNone ? outer : look_inside(outer, tally);
  }

 private:
  Packet look_inside(const Packet& outer, const Tally& tally);

  Tunnel tunnel_;
  /// Hashes of the mirrors' two ends. One that loses its place gets it back with its next tracked packet.
  std::array<std::uint64_t, 1024> mirrors_{};
};

}  // namespace tallycast::ingest
