// The counts of one variable in one tick, and when they passed.
#pragma once

#include <array>
#include <span>
#include <vector>

#include "protocol/fast/signal.hpp"
#include "protocol/fast/sum_groups.hpp"
#include "protocol/fast/timers.hpp"
#include "protocol/tick/gatherer.hpp"

namespace tallycast {

/// The counts of Variable::publish reach the exact lane by themselves.
enum class Lanes : bool { kBoth, kFastOnly };

/// How a tick's end lies among the bins of the common clock.
struct BinGrid {
  /// When the bin in which the tick ends will end, on this node's clock.
  Time newest_ends;
  /// How many bins are open, counting back from that one.
  std::size_t open = 0;
};

/// Sums and sorts a tick once, for both lanes. Only the few keys that go into a signal are then split by time.
class TickCounts {
 public:
  static constexpr std::size_t kMostBins = timers::kTooOld / kBin / kBinsInSlice * kBinsInSlice;
  struct Amount {
    float bytes = 0;
    float packets = 0;
  };

  explicit TickCounts(std::uint32_t keys) : keys_(keys) {}

  /// As Gatherer::make_room. Only while it is empty.
  void make_room(std::size_t adds) {
    gathered_.make_room(adds);
    run_of_.resize(adds);
    run_of_.clear();
  }
  /// Also adds them to their groups' sums, whose keys follow the variable's.
  void add(std::span<const Entry> entries, Period passed, Lanes lanes, const SumGroups& groups);
  [[nodiscard]] bool empty() const { return gathered_.empty(); }

  /// Ends the adding. Returns one entry for each key and each sum, in key order.
  std::span<const Entry> finish(const BinGrid& grid);
  /// What the nth of those had in each open bin, newest first, as far back as it has any. It is whole slices, and valid
  /// until the next call.
  std::span<const Amount> split(std::size_t nth);
  /// Those of the variable's own keys.
  [[nodiscard]] std::span<const Entry> of_keys() const;
  /// Their sum, less what is dated before `since`. It keeps one packet of that, to show that the tick was not empty.
  [[nodiscard]] Counts total_since(Time since) const;
  /// Starts the next tick. Returns what the last had for the exact lane, in key order, until the next finish().
  std::span<const Entry> take();

 private:
  /// Adds that came together.
  struct Run {
    Period passed;
    Lanes lanes = Lanes::kBoth;
    /// The same period in bins back from BinGrid::newest_ends.
    float newest = 0;
    float oldest = 0;
  };

  void add_to_sums(std::span<const Entry> entries, const SumGroups& groups);

  std::uint32_t keys_;
  Gatherer gathered_;
  std::vector<Run> runs_;
  /// By add: a position in `runs_`.
  std::vector<std::uint32_t> run_of_;
  std::span<const Entry> summed_;
  std::size_t open_bins_ = 0;

  /// Scratch space.
  std::vector<Counts> sums_;
  std::vector<std::uint32_t> touched_sums_;
  std::array<Amount, kMostBins> bins_{};
  std::size_t used_bins_ = 0;
  Gatherer exact_;
};

}  // namespace tallycast
