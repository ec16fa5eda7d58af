// What a node knows of a switch or a leaf, for the fast lane.
#pragma once

#include <algorithm>

#include "protocol/base/fast_timers.hpp"
#include "protocol/fast/signal/peer_clock.hpp"

namespace tallycast {

struct FastSource {
  NodeId node{};
  /// When it last answered. Time in which this node was late, or had yet to greet it, is added, so it may lie ahead.
  /// Answers come a beat apart at any distance, so the waits that count from here allow for its round trip.
  Time heard;
  /// When the last Hello of the beat that it answered left.
  Time asked = kLongAgo;
  /// When it last turned out that a Hello of the beat, or its answer, was lost.
  Time lost = kLongAgo;
  PeerClock clock;
  /// Its run's name, if that last said that it keeps the time.
  std::uint32_t keeper = 0;

  /// The rest is of a switch. When a leaf last said that it hears it, and last lacked it no more than this node.
  Time relayed = kLongAgo;
  Time matched = heard;
  /// When a frame of any kind last came from it.
  Time carried = kLongAgo;
  /// When this node last learned that it had dropped signals, by restarting or for want of a meter.
  Time lapsed = kLongAgo;
  /// As in its last Welcome.
  std::uint16_t missing = 0;
  std::uint32_t recalls = 0;
  /// It is asked for kPastRises until it answers a Hello of this time or later.
  Time owes_rises_from = kNever;

  [[nodiscard]] bool answers(Time now) const { return now - heard <= timers::kFastSilence; }
  [[nodiscard]] bool is_prompt(Time now) const { return now - heard <= timers::kMissedBeat; }
  /// One whose other frames still come is more likely busy than dead, and a second way would add to the load.
  [[nodiscard]] Time overdue() const {
    return std::clamp(carried + timers::kOverdue, heard + timers::kFastBeat + timers::kOverdue,
                      heard + timers::kFastSilence);
  }
  /// As far as this node knows, the signals that have lately gone through it got to a meter.
  [[nodiscard]] bool works(Time now) const {
    return now < overdue() && missing != kNoMeter && now - lapsed > timers::kFastBeat;
  }
};

}  // namespace tallycast
