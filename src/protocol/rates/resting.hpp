// The keys whose records are left out for now.
#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "protocol/fast/signal.hpp"
#include "protocol/state/pages.hpp"

namespace tallycast::rates {

/// A bit for each key fits a cache that the cells of thousands of floods do not.
class Resting {
 public:
  void add(Key key) {
    if (!has(key)) {
      flip(key);
      keys_.push_back(key);
    }
  }
  void wake_if(const auto& wakes) {
    std::erase_if(keys_, [&](Key key) { return wakes(key) && flip(key); });
  }

  /// The records of the other keys, valid until the next call.
  Bytes awake(const Slice& slice) {
    if (keys_.empty()) {
      return slice.records;
    }
    kept_.resize(std::max(kept_.size(), slice.records.size()));
    const Slice all = slice;
    std::uint8_t* const first = kept_.data();
    std::size_t size = 0;
    for (std::size_t index = 0; index < all.size(); ++index) {
      const DatedCounts record = all[index];
      store<DatedCounts::kBytes>(first + size, record.word());
      size += DatedCounts::kBytes * static_cast<std::size_t>(!has(record.key()));
    }
    return {first, size};
  }

 private:
  /// As many as a record can name.
  static constexpr std::size_t kKeys = std::size_t{1} << 27U;

  [[nodiscard]] bool has(Key key) const { return ((bits_[raw(key) / 64] >> (raw(key) % 64)) & 1U) != 0; }
  bool flip(Key key) {
    bits_[raw(key) / 64] ^= std::uint64_t{1} << (raw(key) % 64);
    return true;
  }

  Pages<std::uint64_t> bits_{kKeys / 64, Touch::kLater};
  std::vector<Key> keys_;
  Buffer kept_;
};

}  // namespace tallycast::rates
