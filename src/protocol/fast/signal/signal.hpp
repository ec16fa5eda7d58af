// What a replica tells the meters of a tick. docs/internals/wire.md describes it.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <chrono>
#include <cstdint>
#include <string_view>
#include <vector>

#include "protocol/fast/signal/common_clock.hpp"
#include "protocol/fast/signal/messages.hpp"

namespace tallycast {

/// Traffic is dated in bins of this length, which begin at its multiples on the common clock.
inline constexpr Duration kBin = std::chrono::milliseconds(5);
/// Two clocks that each err by more than this can make 0.9 of the limit read as all of it.
inline constexpr Duration kMostClockError = std::chrono::milliseconds(1);
/// Where most clocks are unsure, a meter takes all to be wrong by this much.
inline constexpr Duration kGeneralClockError = std::chrono::milliseconds(4);
/// A tick of 10 ms touches this many.
inline constexpr std::size_t kBinsInSlice = 3;

/// A survey takes counts with a shorter interval than this for traffic of its present second.
inline constexpr Duration kLastingInterval = std::chrono::milliseconds(1200);

inline constexpr std::size_t kMostSignalFrames = 128;
/// A tick's largest entries are sent again with each of this many later ticks.
inline constexpr std::size_t kTicksRepeated = 3;

/// One key's traffic in the bins of a slice, in 64 bits. The counts are rounded down, so that a rate is a lower bound:
/// bytes by up to 0.4%, and packets past 128 by up to 1.6%. A key may have several records.
class DatedCounts {
 public:
  static constexpr std::size_t kBytes = 8;
  /// A share is a number of these parts.
  static constexpr std::uint32_t kParts = 63;
  /// A count is up to this many times what its record says.
  static constexpr double kMostRounding = 1 + 0x1p-6;
  /// A record has room for this many.
  static constexpr float kMostPackets = 0x1.FCp27F;

  explicit DatedCounts(std::uint64_t word) : word_(word) {}
  /// Of the counts, `first` parts passed in the first bin, and `first_two` in it or the next.
  DatedCounts(Key key, float bytes, float packets, std::uint32_t first, std::uint32_t first_two)
      : word_(raw(key) | (shrink<kBytesBits>(bytes) << kBytesAt) | (shrink<kPacketsBits>(packets) << kPacketsAt) |
              (std::uint64_t{first} << kFirstAt) | (std::uint64_t{first_two} << kFirstTwoAt)) {}

  [[nodiscard]] std::uint64_t word() const { return word_; }
  /// The sum of a group has kMaxKeys, plus the group's position.
  [[nodiscard]] Key key() const { return Key{field(0, kBytesAt)}; }
  [[nodiscard]] float bytes() const { return expand<kBytesBits>(field(kBytesAt, kBytesBits)); }
  [[nodiscard]] float packets() const { return expand<kPacketsBits>(field(kPacketsAt, kPacketsBits)); }
  /// These two are at most kParts, and the second is never the smaller.
  [[nodiscard]] std::uint32_t first() const { return std::min(field(kFirstAt, kShareBits), first_two()); }
  [[nodiscard]] std::uint32_t first_two() const { return field(kFirstTwoAt, kShareBits); }
  /// By bin. They add up to 1.
  [[nodiscard]] std::array<float, kBinsInSlice> shares() const {
    constexpr float kPart = 1.0F / kParts;
    return {static_cast<float>(first()) * kPart, static_cast<float>(first_two() - first()) * kPart,
            static_cast<float>(kParts - first_two()) * kPart};
  }

 private:
  static constexpr unsigned kBytesBits = 14;
  static constexpr unsigned kPacketsBits = 11;
  static constexpr unsigned kShareBits = 6;
  static constexpr unsigned kBytesAt = 27;
  static constexpr unsigned kPacketsAt = kBytesAt + kBytesBits;
  static constexpr unsigned kFirstAt = kPacketsAt + kPacketsBits;
  static constexpr unsigned kFirstTwoAt = kFirstAt + kShareBits;

  /// A count is the middle of an IEEE single: the low bits of its exponent, and the high 8 or 6 of its fraction. That
  /// reaches from a sixteenth, which stands for zero, to 2^60 bytes and 2^28 packets.
  template <unsigned kBits>
  static constexpr unsigned kDropped = 23 - (kBits == kBytesBits ? 8 : 6);
  static constexpr std::int32_t kZero = std::bit_cast<std::int32_t>(1.0F / 16);

  template <unsigned kBits>
  static std::uint64_t shrink(float count) {
    const std::int32_t above = std::bit_cast<std::int32_t>(count) - kZero;
    return std::min(static_cast<std::uint32_t>(std::max(above, 0)) >> kDropped<kBits>, (1U << kBits) - 1);
  }
  template <unsigned kBits>
  static float expand(std::uint32_t code) {
    return code == 0 ? 0 : std::bit_cast<float>(kZero + (code << kDropped<kBits>));
  }
  [[nodiscard]] std::uint32_t field(unsigned at, unsigned bits) const {
    return static_cast<std::uint32_t>(word_ >> at) & ((1U << bits) - 1);
  }

  std::uint64_t word_;
};

/// Traffic that passed in kBinsInSlice bins in a row, or else in an interval that ends with the last of those.
struct Slice {
  static constexpr std::size_t kFixedBytes = 17;

  /// The common time at which that bin begins, over kBin.
  std::uint64_t first_bin = 0;
  /// In no set order.
  Bytes records;
  /// If not zero, the records passed at unknown moments in so many bins, and their shares mean nothing.
  std::uint16_t interval_bins = 0;
  /// The names of the records' keys, as KeyNames writes them.
  Bytes labels;
  /// None of its records is an estimate, though its tick has samples.
  bool is_unsampled = false;

  [[nodiscard]] std::uint64_t last_bin() const { return first_bin + kBinsInSlice - 1; }
  [[nodiscard]] Duration interval() const { return kBin * interval_bins; }
  [[nodiscard]] std::size_t size() const { return records.size() / DatedCounts::kBytes; }
  [[nodiscard]] DatedCounts operator[](std::size_t index) const {
    return DatedCounts(load<DatedCounts::kBytes>(&records[index * DatedCounts::kBytes]));
  }
  static void fields(auto& io, auto& m) { io(U48(m.first_bin), m.records, m.interval_bins, m.labels, m.is_unsampled); }
};

/// A clock errs by at most kMostClockError, by at most kGeneralClockError, or by more.
enum class ClockClass : std::uint8_t { kSure, kUnsure, kLost };
inline constexpr std::size_t kClockClasses = 3;

constexpr ClockClass class_of(Duration error) {
  return static_cast<ClockClass>(static_cast<int>(error > kMostClockError) +
                                 static_cast<int>(error > kGeneralClockError));
}

/// How much of the time before a tick's end its ingress may date again. Meters thin what a lost clock has dated, until
/// it can fall on any other traffic and do no harm.
constexpr Duration open_part(Duration error) { return class_of(error) == ClockClass::kLost ? error : Duration{}; }

/// Nodes whose files differ may number the regions differently, so a frame names one by this. It is FNV-1a.
constexpr std::uint32_t digest_of_region(std::string_view name) {
  std::uint32_t digest = 0x811C'9DC5;
  for (const char letter : name) {
    digest = (digest ^ static_cast<std::uint8_t>(letter)) * 0x0100'0193;
  }
  return digest;
}

/// Says which tick some records are of.
struct TickLabel {
  /// Counts the ticks that this run has signalled.
  std::uint64_t number = 0;
  /// The tick's length. Its traffic may be from before it began.
  std::uint32_t span_us = 0;
  /// The most packets that one sample stands for.
  std::uint32_t sampling = 1;
  /// Counts the tick's frames, over all variables.
  std::uint8_t frame = 0;
  /// No sampled packet has more bytes than this, unless it has at most 1,500.
  std::uint16_t largest_sample = 0;
  /// Of the clock that dated it.
  ClockClass clock_class = ClockClass::kSure;
  /// As in Ways, when it was first sent.
  std::uint16_t detour = 0;
  static void fields(auto& io, auto& m) {
    io(U48(m.number), m.span_us, m.sampling, m.frame, m.largest_sample, m.clock_class, m.detour);
  }
};

/// The few largest records of a tick. They stand apart, so that they count once whichever copy comes.
struct TickHead {
  static constexpr std::size_t kFixedBytes = 28;
  /// Each record has at least this share of its key's whole limit. Smaller ones are of floods that come through so many
  /// ingresses that one lost tick costs next to nothing.
  static constexpr float kLeastShare = 0.02F;

  TickLabel tick;
  std::vector<Slice> slices;
  /// The share of the largest such record for which it has no room, or zero.
  Single cut_share;
  static void fields(auto& io, auto& m) { io(m.tick, m.slices, m.cut_share); }
};

/// The end of a tick on the common clock, as its sender has it. It is signed, so a recorded frame shows its true age.
struct SignalClock {
  Moment end;
  std::uint32_t error_us = 0;
  ClockBasis basis = ClockBasis::kNone;
  /// As in CommonTime.
  std::uint16_t keeper = 0;
  static void fields(auto& io, auto& m) { io(m.end, m.error_us, m.basis, m.keeper); }
};

/// The counts of a tick whose intervals are at least kLastingInterval, added up.
struct LastingTotals {
  Single bytes;
  Single packets;
  /// The mean of those intervals.
  std::uint16_t bins = 0;
  static void fields(auto& io, auto& m) { io(m.bytes, m.packets, m.bins); }
};

/// One frame of what a replica says of a tick.
struct Signal {
  static constexpr Kind kKind = Kind::kSignal;
  /// In this tick or one of the kTicksRepeated before it, some of this variable's counts were left out of every rate.
  static constexpr std::uint32_t kOmits = 1U << 31U;
  /// The same for publishes that gave no times.
  static constexpr std::uint32_t kUntimed = 1U << 30U;
  /// The same for a report that its inputs have lost some traffic, though they would still show a flood.
  static constexpr std::uint32_t kLapsed = 1U << 29U;

  std::uint32_t run = 0;
  TickLabel tick;
  SignalClock clock;
  /// How many variables the tick has frames of.
  std::uint8_t variables = 1;
  /// The longest interval of this variable's counts that lies across bins. The top three bits are those above.
  std::uint32_t interval_us = 0;
  std::uint32_t variable = 0;
  /// Counts the frames of this variable in this tick. Those with larger entries come first.
  std::uint8_t rank = 0;
  /// The largest entry that is in neither this frame nor an earlier one: as a share of its key's limit, and as the
  /// bits and packets a second of a key with the general limit.
  Single cut_share;
  Single cut_bits;
  Single cut_packets;
  /// Of the groups whose sums are among the records.
  std::uint32_t sums_digest = 0;
  /// In the frame of rank 0: all that the tick has for rates, added up, less `lasting`.
  Counts totals;
  LastingTotals lasting;
  /// In the frame of rank 0: this tick's, and those of the ticks before it.
  std::vector<TickHead> heads;
  std::vector<Slice> slices;
  /// The sender's own. Its traffic counts under that, whichever meter hears it.
  std::uint32_t region = 0;

  [[nodiscard]] Duration interval() const { return std::chrono::microseconds(interval_us % kLapsed); }
  [[nodiscard]] bool omits() const { return (interval_us & kOmits) != 0; }
  [[nodiscard]] bool has_untimed() const { return (interval_us & kUntimed) != 0; }
  [[nodiscard]] bool has_lapsed() const { return (interval_us & kLapsed) != 0; }

  static void fields(auto& io, auto& m) {
    io(m.run, m.tick, m.clock, m.variables, m.interval_us, m.variable, m.rank, m.cut_share, m.cut_bits, m.cut_packets,
       m.sums_digest, m.totals.bytes, m.totals.packets, m.lasting, m.heads, m.slices, m.region);
  }
};

}  // namespace tallycast
