// The records that wait for a meter's sectors.
#pragma once

#include <span>
#include <vector>

#include "protocol/fast/meter/reception.hpp"
#include "protocol/wire/instructions.hpp"

namespace tallycast::rates {

/// How keys are shared among 1 or kMostSectors sectors.
struct Division {
  static constexpr unsigned kMostBits = 2;
  static constexpr std::size_t kMostSectors = 1U << kMostBits;

  /// Keys that differ only in so many low bits are in different sectors, so a sector's tables can leave those out.
  unsigned bits = 0;

  [[nodiscard]] std::uint32_t sectors() const { return 1U << bits; }
  /// For one key or a vector of them. Those of a carpet are shared evenly, whatever their stride.
  [[gnu::always_inline]] void to_sectors(auto& keys) const {
    keys = (keys + (((keys >> kMostBits) * 0x9E37'79B1U) >> (32 - kMostBits))) & (sectors() - 1);
  }
  [[nodiscard]] std::uint32_t sector_of(Key key) const {
    std::uint32_t sector = raw(key);
    to_sectors(sector);
    return sector;
  }
};

/// One thread appends to it, and then each sector picks out its own. Dealing the records at once would keep that thread
/// waiting for cache lines that the sectors' cores hold.
class Intake {
 public:
  /// A piece without its records, and where those are.
  struct Run {
    Piece piece;
    std::size_t begin = 0;
    std::size_t end = 0;
    std::uint16_t ingress = 0;
  };

  /// Another meter's sums, and the piece that their records make.
  struct Import {
    Piece piece;
    std::size_t begin = 0;
    std::size_t end = 0;
  };

  /// pick() may write so many records past those that it counts.
  static constexpr std::size_t kSlack = 8;

  explicit Intake(Instructions instructions = best_instructions()) : instructions_(instructions) {}

  void add(const Piece& piece, std::uint16_t ingress);
  void add(const Piece& piece, std::span<const RegionalSum> sums);
  void clear();
  /// In records. A sum is as much work as one for each bin.
  [[nodiscard]] std::size_t size() const { return records() + (kBinsInSlice * sums_.size()); }
  [[nodiscard]] std::span<const Run> runs() const { return runs_; }
  [[nodiscard]] std::span<const Import> imports() const { return imports_; }
  [[nodiscard]] std::span<const RegionalSum> sums_of(const Import& import) const {
    return std::span(sums_).first(import.end).subspan(import.begin);
  }

  /// Writes those of a run's records that the `nth` sector has to `out`, and counts them.
  std::size_t pick(const Run& run, Division division, std::uint32_t nth, std::uint8_t* out) const;

 private:
  [[nodiscard]] std::size_t records() const { return runs_.empty() ? 0 : runs_.back().end; }

  Instructions instructions_;
  /// It only grows.
  Buffer records_;
  std::vector<Run> runs_;
  std::vector<RegionalSum> sums_;
  std::vector<Import> imports_;
};

}  // namespace tallycast::rates
