// The running sums of every key's windows, for one length of window.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "protocol/base/pages.hpp"
#include "protocol/fast/rates/amount.hpp"
#include "protocol/wire/instructions.hpp"

namespace tallycast::rates {

/// Which of a cell's records the meter wants to hear of.
enum class CellBar : std::uint8_t {
  /// Those that leave a window warm. A new cell has this bar.
  kWarm,
  kLimit,
  kAll,
  kNone,
};

/// One key's sums for kWindows windows in a row, which are called a page.
struct alignas(64) Cell {
  static constexpr std::int64_t kWindows = 7;

  std::array<Amount, kWindows> sums{};
  /// The key, and the low bits of the page's number.
  std::uint32_t tag = 0;
  /// From the top: how many cells before this one the last with the same slot of the index was made, kSampled, the bar.
  std::uint32_t word = 0;

  static constexpr std::uint32_t kSampled = 4;
  static constexpr unsigned kBackAt = 3;

  [[nodiscard]] CellBar bar() const { return static_cast<CellBar>(word % kSampled); }
  void set_bar(CellBar bar) { word += raw(bar) - (word % kSampled); }
  /// Whether some of the sums are estimates from samples.
  [[nodiscard]] bool is_sampled() const { return (word & kSampled) != 0; }
};

/// Windows are numbered by when they begin: at every bin, or about every fifth of their length. A cell is made when a
/// key first has traffic in a page, and is kept for as long as a signal may be late. So memory follows use, a late
/// record counts like any other, and nothing is ever swept. All times are on the common clock.
class Cells {
 public:
  static constexpr std::uint32_t kMostCells = 1U << 22U;

  /// A record has taken its cell past the bar.
  struct Alarm {
    Cell* cell = nullptr;
    std::int64_t page = 0;
    std::uint32_t record = 0;
  };
  /// The most of each counter in any of some windows, and the end of the one with the highest share of the limit.
  struct Peak {
    float share = 0;
    Amount amount;
    Time end;
  };
  /// So many records are added in one call.
  static constexpr std::size_t kBatch = 256;

  struct Room {
    /// Keys past this many share slots of the index.
    std::uint32_t keys = 1;
    /// The memory for this many cells is touched now, and the index too unless this is zero.
    std::uint32_t reserved = 0;
    /// Past the first of these it grows only for pages that are needed, and past the second not at all.
    std::uint32_t cheap = 1U << 18U;
    std::uint32_t most = kMostCells;
    /// No two of its keys differ only in so many low bits.
    unsigned skipped_bits = 0;
    /// If this is more than `keys`, the index has slots for these too, in memory that it leaves untouched.
    std::uint32_t later_keys = 0;
    /// Records come for up to 2^`page_bits` pages at a time.
    unsigned page_bits = 1;
  };

  /// The time between the beginnings of two windows. A flood that is 10 ms longer than one fills nine tenths of some.
  static constexpr Duration stride_of(Duration window) {
    const std::int64_t bins = in_whole_bins(window) / kBin;
    return kBin * std::clamp<std::int64_t>((bins + 1) / 4, 1, (bins + 4) / 5);
  }

  Cells(Duration window, Room room, Instructions instructions = best_instructions());

  /// A record counts in the windows that hold all of its time. `scales` has one for each record, or one for all. The
  /// alarms are valid until the next call.
  std::span<const Alarm> add(const Slice& slice, std::span<const Scale> scales, bool sampled);
  /// As shares of a key's limit.
  void set_bars(float warm, float limit);
  /// Frees the pages whose windows all end before `useful`. Those that end before `needed` give way to new ones.
  void forget_before(Time useful, Time needed);
  /// Whether a record has come for a page that was forgotten for lack of room, since the last call.
  bool take_overflow() { return std::exchange(overflowed_, false); }

  /// Null if the key has had no traffic in the page.
  [[nodiscard]] Cell* find(Key key, std::int64_t page) const;
  void prefetch(Key key) const { __builtin_prefetch(&slot(raw(key), 0)); }
  /// Of the windows from `first` on.
  [[nodiscard]] Peak fullest(const Cell& cell, std::int64_t page, std::int64_t first, Scale scale) const;
  /// When the window begins that follows the last one with over this share of the limit.
  [[nodiscard]] Time calm_from(const Cell& cell, std::int64_t page, Scale scale, float share) const;
  /// A lower bound on what the cell has had, such that the cells of a key add up to no more than its traffic.
  [[nodiscard]] std::pair<Period, Amount> passed(const Cell& cell, std::int64_t page) const;
  /// The first and the last window that hold a bin.
  [[nodiscard]] std::int64_t first_window(std::uint64_t bin) const { return last_window(bin - bins_) + 1; }
  [[nodiscard]] std::int64_t last_window(std::uint64_t bin) const {
    return (static_cast<std::int64_t>(bin) + kBias) / stride_;
  }
  /// The first and the last in which a slice counts. If there is none, the first is the later.
  [[nodiscard]] std::pair<std::int64_t, std::int64_t> windows_of(const Slice& slice) const {
    return slice.interval_bins == 0
               ? std::pair(first_window(slice.first_bin), last_window(slice.last_bin()))
               : std::pair(first_window(slice.last_bin()), last_window(slice.last_bin() + 1 - slice.interval_bins));
  }
  [[nodiscard]] bool can_hold(const Slice& slice) const {
    return slice.interval_bins == 0 || windows_of(slice).first <= windows_of(slice).second;
  }
  [[nodiscard]] Duration window() const { return kBin * bins_; }
  [[nodiscard]] std::size_t size() const { return next_ - oldest_; }

 private:
  /// In bins. It keeps the numbers of windows positive.
  static constexpr std::int64_t kBias = 1 << 20;
  static constexpr std::uint32_t kPagesKept = 32;
  static constexpr std::uint32_t kChunk = 1024;

  struct Page {
    std::int64_t number = 0;
    /// No cell of it was made before this position.
    std::uint32_t from = 0;
  };
  struct Batch;

  template <typename Floats>
  void add_with(const Slice& slice, std::span<const Scale> scales, bool sampled);
  template <typename Floats, std::size_t kPages>
  void add_to_pages(const Batch& batch, std::int64_t first_page);
  void add_plain(const Slice& slice, std::span<const Scale> scales, bool sampled);
  void add_avx2(const Slice& slice, std::span<const Scale> scales, bool sampled);
  void add_avx512(const Slice& slice, std::span<const Scale> scales, bool sampled);
  /// Returns Page::from.
  std::uint32_t open(std::int64_t page);
  Cell* place(std::uint32_t& latest, std::uint32_t from, std::uint32_t tag);
  Cell& find_or_make(Key key, std::int64_t page);
  void make_room();
  void free_chunks();

  [[nodiscard]] Time end_of(std::int64_t window) const { return Time(kBin * ((window * stride_) + bins_ - kBias)); }
  [[nodiscard]] Cell& at(std::uint32_t position) const {
    return chunks_[position / kChunk % chunks_.size()][position % kChunk];
  }
  /// Neighbouring pages have a slot each, so that the cell that is wanted is nearly always the first of its chain.
  [[nodiscard]] std::uint32_t& slot(std::uint32_t key, std::int64_t page) const {
    return index_[slot_of(key >> room_.skipped_bits, index_bits_, room_.page_bits) + turn_of(page)];
  }
  static std::uint32_t slot_of(std::uint32_t key, unsigned bits, unsigned page_bits) {
    return ((key + ((key >> bits) * 0x9E37'79B1U)) & ((1U << bits) - 1)) << page_bits;
  }
  [[nodiscard]] std::uint32_t turn_of(std::int64_t page) const {
    return static_cast<std::uint32_t>(page) & ((1U << room_.page_bits) - 1);
  }
  [[nodiscard]] Time end_of_page(std::int64_t page) const { return end_of(((page + 1) * Cell::kWindows) - 1); }

  std::int64_t bins_;
  std::int64_t stride_;
  Room room_;
  unsigned index_bits_;
  Instructions instructions_;
  std::array<float, 4> bars_{};
  /// By number, modulo their count. Number 0 is no page.
  std::array<Page, kPagesKept> pages_{};
  /// The position of the latest cell that was made for each slot.
  Pages<std::uint32_t> index_;
  Pages<Cell> memory_;
  /// Cells have positions in the order in which they were made. Those from `oldest_` to `ready_` have a chunk.
  std::array<Cell*, kMostCells / kChunk> chunks_{};
  std::vector<Cell*> free_;
  /// How much of `memory_` has been touched.
  std::uint32_t used_ = 0;
  Time needed_ = Time::min();
  std::uint32_t oldest_ = kChunk;
  std::uint32_t next_ = kChunk;
  std::uint32_t ready_ = kChunk;
  std::int64_t lost_page_ = 0;
  bool overflowed_ = false;
  std::vector<Alarm> alarms_;
};

}  // namespace tallycast::rates
