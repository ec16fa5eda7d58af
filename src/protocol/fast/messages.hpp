// The fast lane's messages. docs/wire.md describes them.
#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <vector>

#include "protocol/wire/frame.hpp"

namespace tallycast {

/// What a node asks a switch or a leaf for, a bit each.
enum Feeds : std::uint8_t {
  kNoFeed = 0,
  kSignalFeed = 1,
  kRateFeed = 2,
  kRepeatFeed = 4,
  /// Signals, but only if the switch's MeterPool chooses this replica.
  kPoolFeed = 8,
  /// With that: it has been getting them, and greets at the quicker pace.
  kIsMetering = 16,
};

struct FastHello {
  static constexpr Kind kKind = Kind::kFastHello;
  std::uint64_t run = 0;
  std::int64_t sent_ns = 0;
  std::uint8_t feeds = kNoFeed;
  static void fields(auto& io, auto& m) { io(m.run, m.sent_ns, m.feeds); }
};

/// Returns a Hello's first two fields, with the clock of the switch. A leaf has no clock, and its epoch is zero.
struct FastWelcome {
  static constexpr Kind kKind = Kind::kFastWelcome;
  std::uint64_t run = 0;
  std::int64_t sent_ns = 0;
  Epoch epoch{};
  std::uint64_t time_us = 0;
  static void fields(auto& io, auto& m) { io(m.run, m.sent_ns, m.epoch, U48(m.time_us)); }
};

/// A moment on one switch's clock, as the sender estimates it. It is signed, so a recorded frame shows its true age.
struct Anchor {
  Epoch epoch{};
  std::uint64_t time_us = 0;
  std::uint16_t error_us = 0;
  static void fields(auto& io, auto& m) { io(m.epoch, U48(m.time_us), m.error_us); }
};

/// Each frame goes through this many switches at once, so that nobody has to notice a dead one.
inline constexpr std::size_t kWays = 2;
/// The same moment on the clock of each of those switches.
using Anchors = std::array<Anchor, kWays>;

struct Single {
  std::uint32_t bits = 0;

  static Single of(double value) { return {std::bit_cast<std::uint32_t>(static_cast<float>(value))}; }
  /// Zero for what is negative or not a number.
  [[nodiscard]] float value() const { return std::bit_cast<float>(bits) > 0 ? std::bit_cast<float>(bits) : 0; }
  static void fields(auto& io, auto& m) { io(m.bits); }
};

inline constexpr std::size_t kMostSignalFrames = 64;
/// A tick's largest entries are sent again with each of this many later ticks.
inline constexpr std::size_t kTicksRepeated = 3;

/// Says which tick some entries are of.
struct TickLabel {
  /// Counts the ticks that this run has signalled.
  std::uint64_t number = 0;
  /// The traffic's span on the publisher's clock.
  std::uint64_t end_us = 0;
  std::uint32_t span_us = 0;
  /// The most packets that one sample stands for.
  std::uint32_t sampling = 1;
  /// Counts the tick's frames, over all variables.
  std::uint8_t frame = 0;
  static void fields(auto& io, auto& m) { io(U48(m.number), U48(m.end_us), m.span_us, m.sampling, m.frame); }
};

/// The few largest entries of a tick. They are a block of their own, so that they count once whichever copy comes.
struct TickHead {
  TickLabel tick;
  Bytes block;
  static void fields(auto& io, auto& m) { io(m.tick, m.block); }
};

/// One frame of what a replica says of a tick. The sum of a group is an entry whose key is the variable's number of
/// keys, plus the group's position.
struct Signal {
  static constexpr Kind kKind = Kind::kSignal;
  static constexpr std::size_t kFixedBytes = 114;

  std::uint32_t run = 0;
  TickLabel tick;
  /// Of the tick's end.
  Anchors anchors{};
  std::uint32_t variable = 0;
  /// Counts the frames of this variable in this tick. Those with larger entries come first.
  std::uint8_t rank = 0;
  /// The largest entry that is in neither this frame nor an earlier one: as a share of its key's limit, and as the
  /// bits and packets a second of a key with the general limit.
  Single cut_share;
  Single cut_bits;
  Single cut_packets;
  /// Of the groups whose sums are among the entries.
  std::uint32_t sums_digest = 0;
  /// All of the tick's entries added up, in the frame of rank 0.
  Counts totals;
  /// In the frame of rank 0: this tick's, and those of the ticks before it.
  std::vector<TickHead> heads;
  Bytes block;

  static void fields(auto& io, auto& m) {
    io(m.run, m.tick, m.anchors, m.variable, m.rank, m.cut_share, m.cut_bits, m.cut_packets, m.sums_digest,
       m.totals.bytes, m.totals.packets, m.heads, m.block);
  }
};

/// Of Kind::kRates, or of Kind::kRatesAgain for a repeat.
struct RatesFrame {
  static constexpr std::size_t kFixedBytes = 36;
  Anchors anchors{};
  /// A part of a report, whose times count back from the anchors.
  Bytes part;
  static void fields(auto& io, auto& m) { io(m.anchors, m.part); }
};

}  // namespace tallycast
