// The keys whose records are left out for now.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <vector>

#include "protocol/base/pages.hpp"
#include "protocol/fast/signal/signal.hpp"

namespace tallycast::rates {

/// A bit for each key fits a cache that the cells of thousands of floods do not.
class Resting {
 public:
  /// On a map, every region measures a resting key for the same bins, once in this time.
  static constexpr Duration kCycle = 48 * kBin;

  /// No two of its keys differ only in the low `skipped_bits`.
  explicit Resting(unsigned skipped_bits) : skipped_bits_(skipped_bits) {}

  void add(Key key) {
    if (!has(key)) {
      flip(key);
      keys_.push_back(key);
    }
  }
  [[nodiscard]] bool has(Key key) const {
    const std::uint32_t place = raw(key) >> skipped_bits_;
    return ((bits_[place / 64] >> (place % 64)) & 1U) != 0;
  }
  /// On a map, for a slice that begins with this bin.
  [[nodiscard]] bool leaves_out(Key key, std::uint64_t first_bin) const {
    return !keys_.empty() && has(key) && ((turns_at(first_bin) >> turn_of(key)) & 1U) == 0;
  }
  void wake_if(const auto& wakes) {
    std::erase_if(keys_, [&](Key key) { return wakes(key) && flip(key); });
  }

  /// Moves the records of the other keys to the front, and returns them. With their slice's `first_bin`, those whose
  /// turn that is stay too.
  [[nodiscard]] std::span<std::uint8_t> keep_awake(std::span<std::uint8_t> records,
                                                   std::optional<std::uint64_t> first_bin) const {
    if (keys_.empty()) {
      return records;
    }
    const Slice all{.records = records};
    const std::uint32_t turns = first_bin ? turns_at(*first_bin) : 0;
    std::size_t size = 0;
    for (std::size_t first = 0; first < all.size(); first += 64) {
      // No store comes between these loads, so they overlap.
      std::uint64_t awake = 0;
      for (std::size_t index = std::min(first + 64, all.size()); index-- > first;) {
        const Key key = all[index].key();
        awake = (2 * awake) + (static_cast<std::uint64_t>(!has(key)) | ((turns >> turn_of(key)) & 1U));
      }
      for (; awake != 0; awake &= awake - 1, size += DatedCounts::kBytes) {
        store<DatedCounts::kBytes>(&records[size], all[first + std::countr_zero(awake)].word());
      }
    }
    return records.first(size);
  }

 private:
  /// As many as a record can name.
  static constexpr std::size_t kKeys = std::size_t{1} << 27U;

  static constexpr std::uint32_t kTurns = kCycle / kBin / kBinsInSlice;
  /// Slices that begin in so many bins in a row hold all of a window of 25 ms, and lie in three pages of a RegionTally.
  static constexpr std::uint64_t kBinsOfTurn = 7;

  static std::uint32_t turn_of(Key key) { return (raw(key) * 0x85EB'CA6BU) / ((UINT32_MAX / kTurns) + 1); }
  /// Of a slice's first bin, a bit for each turn that it is in.
  static std::uint32_t turns_at(std::uint64_t first_bin) {
    std::uint32_t turns = 0;
    for (std::uint64_t before = first_bin % kBinsInSlice; before < kBinsOfTurn; before += kBinsInSlice) {
      turns |= 1U << ((first_bin - before) / kBinsInSlice % kTurns);
    }
    return turns;
  }
  bool flip(Key key) {
    const std::uint32_t place = raw(key) >> skipped_bits_;
    bits_[place / 64] ^= std::uint64_t{1} << (place % 64);
    return true;
  }

  unsigned skipped_bits_;
  Pages<std::uint64_t> bits_{kKeys / 64, Touch::kLater};
  std::vector<Key> keys_;
};

}  // namespace tallycast::rates
