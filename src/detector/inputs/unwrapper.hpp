// Decides whether a packet in a tunnel is a mirror's copy, or traffic to the address on its outside.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "detector/inputs/pulse.hpp"
#include "detector/inputs/tally.hpp"
#include "detector/packets/packet.hpp"

namespace tallycast::detector {

/// The tunnel in which an input's copies arrive.
struct Mirror {
  Tunnel tunnel = Tunnel::kNone;
  /// The tunnel's two ends. Either both are given, or neither.
  std::vector<Prefix> from;
  std::vector<Prefix> to;
  friend bool operator==(const Mirror&, const Mirror&) = default;
};

/// Anyone can send what looks like the tunnel, so only its named ends make a packet a copy for certain. Where none are
/// named, a packet to a tracked address counts for that address, and what any other carries is hearsay.
class Unwrapper {
 public:
  explicit Unwrapper(Mirror mirror) : mirror_(std::move(mirror)) {}

  [[nodiscard]] const Mirror& mirror() const { return mirror_; }
  /// The packet to count in place of `outer`.
  [[nodiscard]] Packet unwrap(const Packet& outer, const TrafficTally& tally) {
    return mirror_.tunnel == Tunnel::kNone ? outer : look_inside(outer, tally);
  }
  /// The packets that are unwrapped from now on belong to the pull of this time.
  void begin_pull(Time now);
  /// A router whose copies have stopped coming, or "any router". One that was never heard may mirror elsewhere.
  [[nodiscard]] std::optional<std::string> silent_end() const;

 private:
  [[nodiscard]] Packet look_inside(const Packet& outer, const TrafficTally& tally);

  Mirror mirror_;
  Time now_;
  Pulse pulls_;
  /// The copies from each router. Where the ends are not named, all are under one address.
  std::map<Address, Pulse> copies_;
};

}  // namespace tallycast::detector
