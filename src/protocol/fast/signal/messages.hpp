// The fast lane's messages. docs/internals/wire.md describes them.
#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <optional>
#include <vector>

#include "protocol/fast/signal/common_clock.hpp"
#include "protocol/fast/signal/rumour.hpp"
#include "protocol/wire/frame.hpp"

namespace tallycast {

/// What a node asks a switch or a leaf for, a bit each.
enum Feeds : std::uint16_t {
  kNoFeed = 0,
  kSignalFeed = 1,
  kRateFeed = 2,
  kRepeatFeed = 4,
  /// A new keeper of the time. The one that the Hello names has restarted, and has left the node unsure.
  kNewKeeper = 8,
  /// The switches that carry the other copies of this one's signals answer the node, as this one does. See Halves.
  kHearsNeighbours = 16,
  /// This switch's answers have stopped, so what it passes on may not arrive either.
  kIsDeaf = 32,
  /// The other meters' sums.
  kSumsFeed = 64,
  /// All switches of this one's region answer the node.
  kHearsAll = 128,
  /// The rises that have lately passed this switch. The node's own switches were dead.
  kPastRises = 256,
  /// An end to all feeds, without the wait for them to lapse.
  kLeave = 512,
};

/// As Listeners::missing().
inline constexpr std::uint16_t kNoMeter = UINT16_MAX;

struct FastHello {
  static constexpr Kind kKind = Kind::kFastHello;
  std::uint64_t run = 0;
  Time asked;
  std::uint16_t feeds = kNoFeed;
  /// As in Context.
  std::uint16_t route_bytes = kMaxDatagram;
  /// The common time against the clock of this run of the switch. The epoch is zero if it has not answered lately.
  Epoch epoch{};
  Reckoning time;
  /// Since its last Hello the node's time has made a step that no error foretold, so the others' may be wrong too.
  bool stepped = false;
  Rumour rumour;
  static void fields(auto& io, auto& m) {
    wide_fields(io, m.run, m.asked);
    io(m.feeds, m.route_bytes, m.epoch, m.time, m.stepped, m.rumour);
  }
};

/// Returns a Hello's first two fields, with the clocks of the switch. A leaf has none, and its epoch is zero.
struct FastWelcome {
  static constexpr Kind kKind = Kind::kFastWelcome;
  std::uint64_t run = 0;
  Time asked;
  Epoch epoch{};
  /// Its line is at the moment of the answer.
  Reckoning time;
  HostClock host;
  /// How long the Hello lay in the switch's socket, which is no part of the path.
  Duration held{};
  /// Another node has stepped, so this one should measure its path again without waiting for its beat.
  bool greet_again = false;
  /// At a leaf, a bit for each switch whose frames cannot come there. At a switch, as Listeners::missing() says.
  std::uint16_t unheard = 0;
  Rumour rumour;
  /// Counts the Hellos that have asked this switch for kPastRises. Its meters send those when this changes.
  std::uint32_t recalls = 0;
  static void fields(auto& io, auto& m) {
    wide_fields(io, m.run, m.asked);
    io(m.epoch, m.time, m.host.synchronised);
    wide_fields(io, m.host.offset, m.host.error, m.host.worst_error, m.held);
    io(m.greet_again, m.unheard, m.rumour, m.recalls);
  }
};

/// A moment in the common time. It is signed, so a recorded frame shows its true age.
struct Moment {
  std::uint32_t era = 0;
  std::uint64_t time_us = 0;

  static Moment of(Time at, const CommonTime& common) {
    return {common.era,
            static_cast<std::uint64_t>((at.time_since_epoch() + common.offset) / std::chrono::microseconds(1))};
  }
  /// On this node's clock, if it is of the node's era.
  [[nodiscard]] std::optional<Time> local(const CommonTime& common) const {
    return common.basis != ClockBasis::kNone && era == common.era
               ? std::optional(Time(std::chrono::microseconds(time_us) - common.offset))
               : std::nullopt;
  }
  static void fields(auto& io, auto& m) { io(m.era, U48(m.time_us)); }
};

/// Each frame goes through this many switches at once, so that nobody has to notice a dead one.
inline constexpr std::size_t kWays = 2;

struct Single {
  std::uint32_t bits = 0;

  static Single of(double value) { return {std::bit_cast<std::uint32_t>(static_cast<float>(value))}; }
  /// Zero for what is negative or not a number.
  [[nodiscard]] float value() const { return std::bit_cast<float>(bits) > 0 ? std::bit_cast<float>(bits) : 0; }
  static void fields(auto& io, auto& m) { io(m.bits); }
};

/// Of Kind::kRates, Kind::kRatesAgain or Kind::kRatesLater.
struct RatesFrame {
  static constexpr std::size_t kFixedBytes = 14;
  Moment made;
  /// A part of a report, whose times count back from that.
  Bytes part;
  static void fields(auto& io, auto& m) { io(m.made, m.part); }
};

}  // namespace tallycast
