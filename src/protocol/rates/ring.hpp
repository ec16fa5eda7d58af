// The latest entries that a meter has had.
#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "protocol/rates/piece.hpp"
#include "protocol/state/entry_queue.hpp"
#include "protocol/state/sampler.hpp"

namespace tallycast::rates {

/// Keeps every entry for a short while, and shows the meter only a sample and the keys that it has marked. A key that
/// turns out to be busy has its past recalled.
class Ring {
 public:
  Ring(std::uint32_t keys, std::size_t capacity) : keys_(keys), queue_(capacity), sampler_(keys) {}

  /// Returns the entries that pass the sampler, which are valid until the next call. A malformed block has none.
  std::span<const Entry> push(const Piece& piece, Bytes block) {
    queue_.make_room(decoded_);
    if (!decode_block(block, {0, keys_}, decoded_)) {
      decode_block({}, {}, decoded_);
    }
    sampler_.take(decoded_);
    queue_.push(decoded_);
    latest_end_ = std::max(latest_end_, piece.end);
    rows_[count_++ % kKept] = {piece, latest_end_};
    __builtin_prefetch(&rows_[(count_ + 8) % kKept], 1);
    return sampler_.passed(decoded_);
  }
  /// All entries of the last push.
  [[nodiscard]] const Columns& last() const { return decoded_; }
  [[nodiscard]] Time latest_end() const { return latest_end_; }
  [[nodiscard]] Sampler& sampler() { return sampler_; }

  /// Gives `take` each entry of these keys that may have passed after `since`, oldest first. The entries of one piece
  /// come together, with the same reference to it.
  void recall(std::span<const Key> keys, Time since, const auto& take) const {
    std::size_t pieces = 0;
    for (std::size_t step = kKept; step > 0; step /= 2) {
      pieces += pieces + step <= std::min(count_, kKept) && row(pieces + step - 1).latest_end > since ? step : 0;
    }
    queue_.recall(keys, pieces, [&](std::size_t distance, const Entry& entry) { take(row(distance).piece, entry); });
  }

 private:
  static constexpr std::size_t kKept = 32'768;

  struct Row {
    Piece piece;
    /// Of this piece and all before it.
    Time latest_end;
  };

  /// The newest is at distance 0.
  [[nodiscard]] const Row& row(std::size_t distance) const { return rows_[(count_ - 1 - distance) % kKept]; }

  std::uint32_t keys_;
  EntryQueue queue_;
  Columns decoded_;
  Sampler sampler_;
  std::vector<Row> rows_{kKept};
  std::size_t count_ = 0;
  Time latest_end_ = Time::min();
};

}  // namespace tallycast::rates
