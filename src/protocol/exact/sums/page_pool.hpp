// Memory for the frames of rollups.
#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <memory>
#include <vector>

#include "protocol/base/pages.hpp"
#include "protocol/wire/frame.hpp"

namespace tallycast {

/// Touching fresh memory is slow, and every replica gets a rollup in the same instant. So the usual need is taken at
/// the start and used again and again. What exceeds it comes from the heap and goes back there.
class PagePool {
 public:
  static constexpr std::size_t kPagesInChunk = 32;
  struct alignas(64) Chunk {
    std::array<std::array<std::uint8_t, kMaxDatagram>, kPagesInChunk> frames;
  };
  /// The pool must outlive it.
  using Lease = std::unique_ptr<Chunk, std::function<void(Chunk*)>>;

  explicit PagePool(std::size_t bytes) : chunks_(bytes / sizeof(Chunk), Touch::kNow) {
    for (Chunk& chunk : chunks_.all()) {
      free_.push_back(&chunk);
    }
  }

  [[nodiscard]] std::size_t chunks() const { return chunks_.size(); }
  [[nodiscard]] std::size_t free_chunks() const { return free_.size(); }
  Lease take() {
    if (free_.empty()) {
      return std::make_unique_for_overwrite<Chunk>();
    }
    Lease lease(free_.back(), [this](Chunk* chunk) { free_.push_back(chunk); });
    free_.pop_back();
    return lease;
  }

 private:
  Pages<Chunk> chunks_;
  std::vector<Chunk*> free_;
};

}  // namespace tallycast
