// Keeps the fast thread's allocations clear of the kernel's lock on the address space.
#pragma once

#include <array>
#include <cstddef>
#include <cstring>
#include <memory>
#include <span>
#include <vector>

#include "runtime/os/real_time_heap.hpp"

namespace tallycast {

/// A heap grows and shrinks under a lock of the whole process, which a starved thread can hold for a second. So this
/// has the calling thread join the real-time heap. In a program without that, it leaves 32 MiB free in the thread's
/// own.
class HeapReserve {
 public:
  /// For a publisher's first ticks and flags of a carpet, and for a meter's reports of 10,000 floods at once.
  static constexpr std::size_t kForUpdates = std::size_t{3} << 20U;
  static constexpr std::size_t kForCarpet = std::size_t{16} << 20U;

  /// It touches the first `touched_bytes`, so that those bring no page faults in real time.
  explicit HeapReserve(std::size_t touched_bytes = kForUpdates) : membership_(touched_bytes) {
    if (real_time_heap::Membership::holds()) {
      return;
    }
    std::vector<std::unique_ptr<Block>> blocks(kBytes / sizeof(Block));
    for (std::unique_ptr<Block>& block : blocks) {
      block = std::make_unique_for_overwrite<Block>();
    }
    for (const std::unique_ptr<Block>& block : std::span(blocks).first(touched_bytes / sizeof(Block))) {
      explicit_bzero(block.get(), sizeof(Block));
    }
    last_ = std::move(blocks.back());
  }

 private:
  static constexpr std::size_t kBytes = std::size_t{32} << 20U;
  /// The allocator would give a larger one a mapping of its own.
  using Block = std::array<std::byte, std::size_t{120} << 10U>;

  real_time_heap::Membership membership_;
  /// A heap shrinks only from its end.
  std::unique_ptr<Block> last_;
};

}  // namespace tallycast
