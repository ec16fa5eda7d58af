// Each region's sums of a sector's keys: what this meter has heard, what others have told it, and what it owes them.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>

#include <algorithm>
#include <array>
#include <span>
#include <vector>

#include "protocol/fast/meter/reception.hpp"
#include "protocol/fast/meter/regional_sums.hpp"
#include "protocol/fast/meter/sum_keys.hpp"

namespace tallycast::rates {

/// A region's sum for a key and a bin is a lower bound that only grows, at every meter that hears any of the region.
/// So the greatest of them is one too, and the cells get only what raises that. Copies, losses and two meters of one
/// region then need no agreement. Replicas that are on a detour count as a region of their own.
class RegionTally {
 public:
  /// Sums that grow slowly cross this seldom.
  static constexpr Duration kSweep = std::chrono::milliseconds(20);
  /// For lack of room a sum waits up to this long, and is then given up.
  static constexpr Duration kLongestWait = 4 * kSweep;

  struct Outgoing {
    SumsLabel label;
    RegionalSum sum;
  };
  /// Since the last call of take_strain().
  struct Strain {
    /// The most that was given up of any sum, as a share of its limit.
    float cut = 0;
    /// Counts have found no room at all.
    bool is_full = false;

    void include(const Strain& other) { *this = {std::max(cut, other.cut), is_full || other.is_full}; }
  };

  /// It is one of 2^`sector_bits`.
  explicit RegionTally(unsigned sector_bits) : most_rows_(kMostRows >> sector_bits) {}

  /// Both must outlive their use.
  void set_table(const Table& table, const SumKeys& sum_keys);
  /// These keys cross even if they have no limit.
  void show(std::span<const Key> keys);
  /// Only together with the cells, which would otherwise get some counts again.
  void forget();

  /// Adds a signal's records. Writes to `out` what the cells lack of them, and counts that: up to kBinsInSlice for
  /// each.
  std::size_t hear(const Piece& piece, std::uint16_t ingress, std::uint8_t* out);
  /// Takes another meter's sums. Appends to `out` the records that the cells lack of them, and an ingress for each.
  void learn(const Heading& heading, std::span<const RegionalSum> sums, Buffer& out,
             std::vector<std::uint16_t>& ingresses);

  /// Replaces outgoing() with up to `most` of the sums that are due, the largest first. Those of a flood that
  /// `is_known` wait for a sweep, and go last.
  void pick(std::size_t most, bool sweeps, absl::FunctionRef<bool(Key)> is_known, Time now);
  /// Sends all that it has heard of these bins again, in the room that other sums leave.
  void replay(std::uint64_t first_bin, std::uint64_t last_bin);
  [[nodiscard]] std::span<const Outgoing> outgoing() const { return outgoing_; }
  [[nodiscard]] std::size_t due() const { return due_.size() + (replayed_.page < replay_end_ ? 1 : 0); }
  [[nodiscard]] std::size_t unswept() const { return unswept_.size(); }
  Strain take_strain() { return std::exchange(strain_, {}); }

 private:
  /// In a page, for the signals of all sectors. Other meters' sums may take as many again.
  static constexpr std::size_t kMostRows = std::size_t{1} << 16U;
  /// They span all the dates that a meter accepts, and a step of its clock.
  static constexpr std::size_t kPagesKept = 88;

  struct Sheet {
    Heading heading;
    std::uint32_t error_us = 0;
    /// Growth by this weight makes a sum cross at once.
    float urgent = 0;
    /// The cells have had records that no row holds, so a new row could not tell what they lack.
    bool is_closed = false;
  };
  /// Weights are in seconds of the key's limit.
  struct alignas(64) Row {
    BinSums heard{};
    /// The cells have had the greater of the two.
    BinSums told{};
    /// The weight of what has not been sent.
    float growth = 0;
    /// It is positive while nearly all is of counts that are over the limit by themselves.
    float wholeness = 0;
    std::uint32_t key : 27 = 0;
    std::uint32_t is_told : 1 = 0;
    std::uint32_t is_due : 1 = 0;
    /// How many more sweeps look at it. It is in `unswept_` unless that is none.
    std::uint32_t sweeps : 2 = 0;
    std::uint16_t sheet = 0;
    std::uint16_t ingress = 0;
  };
  /// All headings whose first bins lie in one stretch of kBinsInSlice.
  struct Page {
    std::uint64_t number = 0;
    std::vector<Sheet> sheets;
    std::vector<Row> rows;
    absl::flat_hash_map<Heading, std::uint16_t> sheet_of;
    /// A table of the rows, at most half full. A slot has a name_of() above the row's position plus one, or is zero.
    std::vector<std::uint64_t> slots = std::vector<std::uint64_t>(2);

    void reset(std::uint64_t next);
    [[nodiscard]] std::size_t first_slot(std::uint64_t name) const {
      return ((name * 0x9E37'79B9'7F4A'7C15U) >> 32U) & (slots.size() - 1);
    }
    /// The name's, or else the free one that it would get.
    std::uint64_t& slot_of(std::uint64_t name);
    void grow();
  };
  /// Where the rows of a heading are. The page is null if there is no room for it.
  struct Place {
    Page* page = nullptr;
    std::uint16_t sheet = 0;

    void anticipate(Key key) const;
  };
  struct Waiting {
    std::uint64_t page = 0;
    std::uint32_t row = 0;
    /// These two are set only when sums compete for room.
    float favour = 0;
    float rank = 0;
    Time since = kNever;
  };

  Place open(const Heading& heading);
  Place open_for(const Piece& piece, std::uint64_t first_bin);
  /// Its position, or kNoRow if it has none and can get none. It asks for the row's memory.
  std::uint32_t row_of(Place place, Key key, std::size_t most_rows);
  /// Null once its page has gone.
  Row* find(const Waiting& waiting);
  /// Adds the bins, and leaves in them what the cells lack. True if that is all of them.
  bool add(Place place, std::uint32_t position, BinSums& bins, Scale weight, bool is_whole, std::uint16_t ingress);
  /// Appends what the cells lack of the sum.
  void learn(Row& row, const RegionalSum& sum, std::size_t bins, Buffer& out) const;
  void put_out(const Page& page, const Row& row);
  void replay_up_to(std::size_t most);
  void sweep();
  /// Puts the `most` that should go now last in `due_`.
  void rank(std::size_t most, absl::FunctionRef<bool(Key)> is_known, Time now);
  /// The weight of a byte and of a packet.
  [[nodiscard]] Scale weight_of(Key key) const;

  std::size_t most_rows_;
  const Table* table_ = nullptr;
  const SumKeys* sum_keys_ = nullptr;
  /// Of Table::windows.
  std::array<float, kMaxWindows> seconds_{};
  absl::flat_hash_set<Key> shown_;
  /// By number, modulo their count.
  std::array<Page, kPagesKept> pages_;
  std::vector<Waiting> due_;
  std::vector<Waiting> unswept_;
  std::vector<Outgoing> outgoing_;
  /// The next row to send again, and the page at which that ends.
  Waiting replayed_;
  std::uint64_t replay_end_ = 0;
  /// Of the records or sums in hand. Finding all before using any lets their cache misses overlap.
  std::vector<std::uint32_t> positions_;
  Strain strain_;
  std::uint32_t draw_ = 0;
};

}  // namespace tallycast::rates
