// The counts of one variable in one tick, and when they passed.
#pragma once

#include <algorithm>
#include <array>
#include <functional>
#include <span>
#include <utility>
#include <vector>

#include "protocol/base/fast_timers.hpp"
#include "protocol/fast/ingress/add_words.hpp"
#include "protocol/fast/ingress/sieve.hpp"
#include "protocol/fast/signal/signal.hpp"
#include "protocol/fast/signal/sum_groups.hpp"

namespace tallycast {

/// The counts of Variable::publish reach the exact lane by themselves. kUnsampled is kBoth, for counts that are never
/// estimates, whatever else their tick has.
enum class Lanes : std::uint8_t { kBoth, kFastOnly, kUnsampled };

/// How a tick's end lies among the bins of the common clock.
struct BinGrid {
  /// When the bin in which the tick ends will end, on this node's clock.
  Time newest_ends;
  /// How many bins are open, counting back from that one.
  std::size_t open = 0;
  /// An interval that begins up to kHeadStart before a bin, or ends up to `overhang` after it, is taken not to.
  /// A window may be one bin, so the two must add less than a ninth to that, or 0.9 of a limit could pass the limit.
  static constexpr Duration kHeadStart = std::chrono::microseconds(50);
  Duration overhang{};
};

/// Sums and sorts a tick once, for both lanes. Only the few keys that go into a signal are then split by time.
class TickCounts {
 public:
  static constexpr std::size_t kMostBins = timers::kTooOld / kBin / kBinsInSlice * kBinsInSlice;
  struct Amount {
    float bytes = 0;
    float packets = 0;
  };
  /// Bins in a row. They count back from the tick's newest.
  struct Bins {
    /// Added to `newest` for the estimates of a tick that has unsampled counts too. They are kept apart like intervals.
    static constexpr std::uint16_t kOfSamples = 1U << 15U;

    std::uint16_t count = 0;
    std::uint16_t newest = 0;

    [[nodiscard]] bool is_plain() const { return count == 1 && newest < kOfSamples; }
    friend auto operator<=>(const Bins&, const Bins&) = default;
  };
  /// What one key had.
  struct Split {
    /// In each open bin, newest first, as far back as it has any. It is whole slices.
    std::span<const Amount> by_bin;
    /// At unknown moments in several bins.
    std::span<const std::pair<Bins, Amount>> across_bins;
  };
  /// What one key had in the three bins of a slice: in the first, in the first two, and in all.
  struct InSlice {
    static constexpr std::uint32_t kNoSlice = UINT32_MAX;

    /// The slice's last bin.
    std::uint32_t newest = kNoSlice;
    Amount first;
    Amount first_two;
    Amount all;
  };
  /// How well the tick's counts are dated.
  struct Dating {
    /// The longest interval that lies across bins, and the number of different Bins that such intervals have.
    Duration longest{};
    std::size_t intervals = 0;
    /// Some counts have times, and yet can be in no rate.
    bool omits = false;
    /// The tick has samples, but only where its Bins say so.
    bool is_mixed = false;
  };

  /// Takes counts for the exact lane, in no order.
  using Spill = std::function<void(std::span<const Entry>)>;

  explicit TickCounts(std::uint32_t keys) : keys_(keys) {}

  [[nodiscard]] std::uint32_t keys() const { return keys_; }
  /// Not between finish() and take().
  void grow(std::uint32_t keys) {
    adds_.raise_keys(Key{keys_}, keys - keys_);
    keys_ = keys;
  }
  void make_room(std::size_t adds) { adds_.make_room(adds); }
  void anticipate() const {
    adds_.anticipate();
    __builtin_prefetch(runs_.data());
  }
  /// Also adds them to their groups' sums, whose keys follow the variable's.
  /// `Adds` is PackedAdds, or a span of entries.
  template <typename Adds>
  void add(Adds adds, Period passed, Lanes lanes, const SumGroups& groups);
  [[nodiscard]] bool empty() const { return runs_.empty() && thinned_last_ == 0; }
  [[nodiscard]] std::size_t size() const { return adds_.size(); }
  /// How many more adds it takes to have `adds`, and twice what thin() has kept, which makes another call worth while.
  [[nodiscard]] std::size_t room(std::size_t adds) const {
    return std::max({adds, 2 * kept_, adds_.size()}) - adds_.size();
  }
  /// Takes out the adds of the light keys, which then cost no sort, and can be in no signal.
  void thin(Sieve& sieve, const KeyLimits& limits, const Sieve::Terms& terms, const Spill& spill);
  /// For a caller that thins the adds itself: it has left out up to this weight of any key.
  void note_thinned(float level) { thinned_before_ += std::exchange(thinned_last_, level); }
  /// The most weight that any key lacks in a signal, if that leaves out no more than `cut` of what finish() gave.
  [[nodiscard]] float most_lacking(float cut) const { return thinned_before_ + std::max(thinned_last_, cut); }

  /// Ends the adding. Returns one entry for each key and each sum, in key order.
  std::span<const Entry> finish(const BinGrid& grid, bool has_samples = false);
  /// The bins of the nth of those, if it is one add, and otherwise none. It is far cheaper than split().
  [[nodiscard]] Bins bins_if_lone(std::size_t nth) const {
    const std::span words = adds_.of_sum(nth);
    return words.size() == 1 ? runs_[adds_.open(words.front()).tag].bins : Bins{};
  }
  /// What the nth had, if one slice can hold it all. This too is far cheaper than split().
  void put_in_slice(std::size_t nth, InSlice& in) const;
  /// What the nth had. It is valid until the next call.
  Split split(std::size_t nth);
  [[nodiscard]] const Dating& dating() const { return dating_; }
  /// Those of the variable's own keys.
  [[nodiscard]] std::span<const Entry> of_keys() const;
  /// Their sums, for Signal::totals and Signal::lasting. The first keeps a packet, to show that the tick was not empty.
  [[nodiscard]] std::pair<Counts, LastingTotals> totals() const;
  /// Starts the next tick. Returns what the last had for the exact lane, in key order, until the next finish().
  std::span<const Entry> take();

 private:
  /// Adds that came together.
  struct Run {
    Period passed;
    Lanes lanes = Lanes::kBoth;
    /// Those that hold all of the period. None if it is in no rate.
    Bins bins;
    /// The bit for its one bin. It has all bits unless that is one of the newest 32.
    std::uint32_t bit = 0;
    /// Of the variable's own keys, the light ones included.
    Counts total;
  };

  void add_to_sums(const auto& adds, const SumGroups& groups);
  [[nodiscard]] bool has_fast_only() const { return std::ranges::count(runs_, Lanes::kFastOnly, &Run::lanes) > 0; }
  /// Whether the exact lane is to get it from here.
  [[nodiscard]] bool is_exact(AddWords::Word word) const {
    return raw(AddWords::key_of(word)) < keys_ && runs_[adds_.open(word).tag].lanes != Lanes::kFastOnly;
  }

  std::uint32_t keys_;
  /// An add's tag is a position in `runs_`.
  AddWords adds_;
  std::vector<Run> runs_;
  std::span<const Entry> summed_;
  Dating dating_;
  /// How many adds thin() last kept, the most that it took from any key then, and the same added up over its earlier
  /// calls in this tick. A key that it kept last time may have lost those.
  std::size_t kept_ = 0;
  float thinned_last_ = 0;
  float thinned_before_ = 0;

  /// Scratch space.
  std::vector<Counts> sums_;
  std::vector<std::uint32_t> touched_sums_;
  std::array<Amount, kMostBins> bins_{};
  std::size_t used_bins_ = 0;
  std::vector<std::pair<Bins, Amount>> across_bins_;
  std::vector<Bins> intervals_;
  AddWords exact_;
};

}  // namespace tallycast
