// What a meter tells the others of the regions that it hears. docs/internals/wire.md describes it.
#pragma once

#include <array>
#include <bit>
#include <compare>
#include <cstdint>
#include <vector>

#include "protocol/fast/rates/amount.hpp"
#include "protocol/fast/signal/signal.hpp"

namespace tallycast::rates {

/// What keeps sums apart. It follows from a signal alone, so that no two meters put one count under different headings.
struct Heading {
  /// Signal::region plus TickLabel::detour.
  std::uint32_t region = 0;
  /// As in Slice. Without an interval it is a multiple of kBinsInSlice.
  std::uint64_t first_bin = 0;
  std::uint16_t interval_bins = 0;
  /// These three are as in TickLabel.
  std::uint32_t sampling = 1;
  std::uint16_t largest_sample = 0;
  ClockClass clock_class = ClockClass::kSure;

  friend auto operator<=>(const Heading&, const Heading&) = default;
  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const Heading& m) {  // NOLINT(readability-identifier-naming): Abseil's name.
    return Hash::combine(std::move(hash), m.region, m.first_bin, m.interval_bins, m.sampling, m.largest_sample,
                         m.clock_class);
  }
  static void fields(auto& io, auto& m) {
    io(m.region, U48(m.first_bin), m.interval_bins, m.sampling, m.largest_sample, m.clock_class);
  }
};

/// By bin. Counts with an interval are all in the first.
using BinSums = std::array<Amount, kBinsInSlice>;

inline Amount sum_of(const BinSums& bins) {
  return {bins[0].bytes + bins[1].bytes + bins[2].bytes, bins[0].packets + bins[1].packets + bins[2].packets};
}

/// All that a meter has heard so far of one key under one heading, unweighted.
struct RegionalSum {
  /// On the wire it follows the key's label.
  static constexpr std::size_t kBytes = 2 + (4 * kBinsInSlice);

  Key key{};
  /// The source of one of the latest counts, drawn by their sizes. So many sums together give each ingress its share.
  std::uint16_t ingress = 0;
  BinSums bins{};

  void write(Writer& out) const {
    std::array<std::uint8_t, kBytes> bytes{};
    store<2>(bytes.data(), ingress);
    for (std::size_t bin = 0; bin < kBinsInSlice; ++bin) {
      store<4>(&bytes.at(2 + (4 * bin)), shrink(bins.at(bin).bytes) | (shrink(bins.at(bin).packets) << 16U));
    }
    out.append(bytes);
  }
  void read(Reader& in) {
    const Bytes bytes = in.take(kBytes);
    for (std::size_t bin = 0; bin < kBinsInSlice && !bytes.empty(); ++bin) {
      bins.at(bin) = {expand(load<2>(&bytes[2 + (4 * bin)])), expand(load<2>(&bytes[4 + (4 * bin)]))};
    }
    ingress = bytes.empty() ? 0 : static_cast<std::uint16_t>(load<2>(bytes.data()));
  }

 private:
  /// As in DatedCounts, with ten bits of the fraction. So a count is rounded down by up to 0.1%.
  static constexpr unsigned kDropped = 13;
  static constexpr std::int32_t kZero = std::bit_cast<std::int32_t>(1.0F / 16);

  static std::uint32_t shrink(float count) {
    const std::int32_t above = std::bit_cast<std::int32_t>(count) - kZero;
    return std::min<std::uint32_t>(static_cast<std::uint32_t>(std::max(above, 0)) >> kDropped, UINT16_MAX);
  }
  static float expand(std::uint64_t code) {
    return code == 0 ? 0 : std::bit_cast<float>(kZero + static_cast<std::uint32_t>(code << kDropped));
  }
};

/// What some sums have in common.
struct SumsLabel {
  Heading heading;
  /// The most by which the clock of any of their ingresses may be wrong, unless all are sure.
  std::uint32_t error_us = 0;
  /// Nearly all of each is of counts that are over the limit by themselves, which no clock's error thins.
  bool is_whole = false;

  friend auto operator<=>(const SumsLabel&, const SumsLabel&) = default;
  static void fields(auto& io, auto& m) { io(m.heading, m.error_us, m.is_whole); }
};

struct SumsRun {
  static constexpr std::size_t kFixedBytes = 28;

  SumsLabel label;
  Bytes sums;
  static void fields(auto& io, auto& m) { io(m.label, m.sums); }
};

/// One that loses far more of its signals than the others do.
struct LossyIngress {
  std::uint16_t replica = 0;
  Single loss;
  static void fields(auto& io, auto& m) { io(m.replica, m.loss); }
};

/// How well the sender hears one region, or that region's survey.
struct RegionalReport {
  /// As in Signal.
  std::uint32_t region = 0;
  /// How many of its replicas the sums cover, by the class of their clocks.
  std::array<std::uint16_t, kClockClasses> heard{};
  Single mean_loss;
  std::vector<LossyIngress> lossy;
  /// A part of a RateReport with no peaks.
  Bytes part;
  /// As in Reception::Review.
  bool is_detour = false;
  static void fields(auto& io, auto& m) { io(m.region, m.heard, m.mean_loss, m.lossy, m.part, m.is_detour); }
};

/// The body of Kind::kSums.
struct SumsFrame {
  std::uint32_t variable = 0;
  Moment made;
  /// When the sender made its first frame of this variable, and how many it has made since.
  std::uint64_t began_us = 0;
  std::uint64_t number = 0;
  std::vector<SumsRun> runs;
  std::vector<RegionalReport> reports;
  /// As in CommonTime, and whether the sender has had no other since the oldest traffic that it may still send.
  std::uint16_t keeper = 0;
  bool is_settled = true;
  static void fields(auto& io, auto& m) {
    io(m.variable, m.made, U48(m.began_us), U48(m.number), m.runs, m.reports, m.keeper, m.is_settled);
  }
};

/// How a meter's keys are named between meters.
class Naming {
 public:
  static constexpr std::size_t kLongestLabel = 21;

  /// Appends a label, or returns false if the key is nobody's.
  virtual bool write(Key key, Writer& out) const = 0;
  /// Reads a label and its sum. False if that does not count here.
  virtual bool read(Reader& in, RegionalSum& sum, Time now) = 0;
  /// It differs between meters that do not measure the same things by the same limits.
  [[nodiscard]] virtual std::uint64_t digest() const = 0;
  /// What was kept from the meter for lack of keys, as a share of a limit, or kNoFloor.
  [[nodiscard]] virtual double hidden(Time now) const = 0;
  virtual ~Naming() = default;
};

}  // namespace tallycast::rates
