// What a key's samples, and its counts that no window holds, prove about its true rate.
#pragma once

#include <cstdint>
#include <vector>

#include "protocol/fast/rates/amount.hpp"
#include "protocol/machine/machine.hpp"

namespace tallycast::rates {

/// Sampling noise passes a bound of this strength with a chance below e to the minus strength, at each look.
/// A strong one starts an alert, and a weak one is enough to keep it.
inline constexpr float kStrongProof = 18;
inline constexpr float kWeakProof = 5;
/// Each sample is taken to be at least a full packet. That only understates the evidence.
inline constexpr float kFullPacket = 1500;

/// The share of an observed mean that this many samples prove.
double proven_share(double samples, double strength);
/// How many entries of equal size have this sum and sum of squares, from 1 to kMaxMinSamples.
std::uint8_t comparable_entries(float sum, float squares);
/// How many full packets a second reach the limit.
double packets_at(const Rate& limit);

/// A mean rate over some recent span, and the least that its samples prove.
struct Estimate {
  Rate mean;
  Rate proven;
  /// The longest interval of its counts, or less if only a small part of them have such.
  Duration interval{};
  /// As RatePeak::samples.
  std::uint8_t entries = 0;
};

/// Sums of traffic by the earliest time at which it may have passed. A span runs from one of those times to the latest
/// of all, so it holds the whole interval of each count in it. It is rounded up to whole windows, and a mean above the
/// limit then implies a window above it. A large flood is proved by a short span, and a small one by a long span.
class Evidence {
 public:
  /// Traffic is kept for the longer of these.
  static constexpr int kWindowsKept = 4096;
  static constexpr int kIntervalsKept = 64;

  struct Sum {
    std::int64_t first_bin = 0;
    Amount amount;
    /// Each amount times the size of the samples in it.
    Amount variance;
    /// Of each entry.
    Amount squares;
    /// Each amount times the bins of its interval, and the most bins.
    Amount intervals;
    float longest = 0;
    /// Its traffic had all passed when this began.
    std::int64_t end_bin = 0;

    void add(const Sum& other);
  };

  explicit Evidence(Duration window) : window_bins_(in_whole_bins(window) / kBin) {}

  void add(const Sum& sum);
  /// Spans may also end here. Those that run to the present lack all that a far region has had since.
  void set_far_end(std::int64_t end_bin) { far_end_ = end_bin; }
  /// For each counter, the span that proves the most. No span begins before `first_bin`, even if its traffic may have.
  [[nodiscard]] Estimate estimate(float strength, std::int64_t first_bin = INT64_MIN) const;
  [[nodiscard]] std::int64_t end_bin() const { return end_bin_; }
  void clear() { sums_.clear(); }

 private:
  /// Sums are merged while their times differ by under this part of their age, so an hour takes under 200 of them.
  static constexpr std::uint64_t kMergedPart = 8;
  static constexpr std::size_t kMergedEvery = 16;

  void merge();

  std::int64_t window_bins_;
  std::int64_t kept_bins_ = kWindowsKept * window_bins_;
  std::int64_t end_bin_ = 0;
  std::int64_t far_end_ = INT64_MAX;
  /// Oldest first.
  std::vector<Sum> sums_;
  std::size_t made_ = 0;
};

/// The most that any one sample has stood for, over at least some length of time. It lets a window prove a rate by
/// itself, where the newer counts of a quicker ingress would lengthen every span of the evidence.
class LargestSample {
 public:
  explicit LargestSample(Duration kept) : kept_(kept) {}

  /// A sample stands for `sampling` packets of up to `bytes`.
  void note(std::uint32_t sampling, float bytes, Time now);
  [[nodiscard]] Rate proven(Amount amount, Duration window) const;

 private:
  Duration kept_;
  /// In the period that began then, and in the one before it.
  Time began_ = kLongAgo;
  Amount present_{1, 1};
  Amount earlier_;
};

/// Judges a subject some of whose counts are estimates from samples, or have intervals that lie across bins.
class InexactProof {
 public:
  explicit InexactProof(Duration window) : all_(window), fresh_(window) {}

  /// For one of the slice's records. The next two are as in TickLabel. A far ingress is of another region.
  void add(DatedCounts record, const Slice& slice, std::uint32_t sampling, std::uint32_t largest_sample,
           std::uint16_t ingress, bool is_far = false);
  /// Lowers a peak to what the evidence proves. A flood that was proved may go on if it is within `unseen` of its
  /// limit. `by_window` is what is proved of the peak without it.
  void weigh(RatePeak& peak, float unseen, Time now, const Rate& by_window = {});
  /// On the common clock.
  [[nodiscard]] Time end() const { return Time(kBin * all_.end_bin()); }

 private:
  Evidence all_;
  /// What has come since the rate last may have been over the limit, and where the evidence then ended.
  Evidence fresh_;
  std::int64_t fresh_from_ = INT64_MIN;
  /// Set once a flood is proved: when it is over, unless fresh counts show that it goes on. It is then forgotten, so
  /// that an old flood proves nothing of the present.
  Time flood_ends_ = kNever;
  /// The ingress that reports most seldom. The first count of a flood there may be short, but the next will not be.
  struct {
    std::uint16_t ingress = 0;
    std::uint16_t bins = 0;
    std::int64_t until_bin = 0;
  } slowest_;
};

}  // namespace tallycast::rates
