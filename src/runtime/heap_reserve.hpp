// Keeps the fast thread's allocations clear of the kernel's lock on the address space.
#pragma once

#include <array>
#include <cstddef>
#include <cstring>
#include <memory>
#include <span>
#include <vector>

namespace tallycast {

/// A heap grows and shrinks under a lock of the whole process, which a starved thread can hold for a second. So this
/// leaves 32 MiB free in the calling thread's heap, nearly all of it untouched.
class HeapReserve {
 public:
  HeapReserve() {
    std::vector<std::unique_ptr<Block>> blocks(kBytes / sizeof(Block));
    for (std::unique_ptr<Block>& block : blocks) {
      block = std::make_unique_for_overwrite<Block>();
    }
    for (const std::unique_ptr<Block>& block : std::span(blocks).first(kTouched / sizeof(Block))) {
      explicit_bzero(block.get(), sizeof(Block));
    }
    last_ = std::move(blocks.back());
  }

 private:
  static constexpr std::size_t kBytes = std::size_t{32} << 20U;
  /// For the updates that a busy publisher keeps, so that the start of traffic brings no page faults in real time.
  static constexpr std::size_t kTouched = std::size_t{2} << 20U;
  /// The allocator would give a larger one a mapping of its own.
  using Block = std::array<std::byte, std::size_t{120} << 10U>;

  /// A heap shrinks only from its end.
  std::unique_ptr<Block> last_;
};

}  // namespace tallycast
