#include "runtime/os/real_time_heap.hpp"

#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <cstdlib>
#include <new>
#include <utility>

#include "runtime/os/process_limits.hpp"

namespace tallycast::real_time_heap {
namespace {

/// Only what is used takes memory, which is never given back. Past its end, blocks come from malloc().
constexpr std::size_t kMostRegionBytes = std::size_t{2} << 30U;
/// Each holds blocks of one size, or a part of one block.
constexpr std::size_t kChunkBytes = std::size_t{32} << 10U;

/// Sizes go in steps of 16 bytes up to 128, and then in four steps to each doubling.
constexpr std::size_t step_bits(std::size_t bytes) { return std::max<std::size_t>(std::bit_width(bytes - 1), 7) - 3; }
constexpr std::size_t class_of(std::size_t bytes) {
  return (4 * (step_bits(bytes) - 4)) + ((bytes - 1) >> step_bits(bytes));
}
constexpr std::size_t rounded(std::size_t bytes) { return (((bytes - 1) >> step_bits(bytes)) + 1) << step_bits(bytes); }
constexpr std::size_t kClasses = class_of(kLargestBlock) + 1;
static_assert(rounded(1) == 16 && rounded(129) == 160 && class_of(129) == class_of(128) + 1);

struct Block {
  Block* next;
};

/// Any thread may push. Whoever takes, takes all, so no block is mistaken for one that has come back meanwhile.
class Stack {
 public:
  void push(void* memory) {
    auto* const block = new (memory) Block{top_.load(std::memory_order_relaxed)};
    while (!top_.compare_exchange_weak(block->next, block, std::memory_order_release, std::memory_order_relaxed)) {
    }
  }
  Block* take() {
    return top_.load(std::memory_order_relaxed) != nullptr ? top_.exchange(nullptr, std::memory_order_acquire)
                                                           : nullptr;
  }

 private:
  std::atomic<Block*> top_{nullptr};
};

/// A thread's blocks of one size.
struct Shelf {
  Block* free = nullptr;
  /// It keeps no more than it has given out, or one that frees another's blocks would gather them without bound.
  std::size_t given_out = 0;
  std::byte* unused = nullptr;
  std::size_t unused_bytes = 0;
};

std::atomic<bool> is_installed{false};
std::atomic<std::byte*> region{nullptr};
/// It is set before `region`.
std::atomic<std::size_t> region_bytes{0};
std::atomic<std::size_t> region_used{0};
std::array<std::uint8_t, kMostRegionBytes / kChunkBytes> class_of_chunk;
std::array<Stack, kClasses> returned;
/// Blocks of malloc(), which the next ordinary thread frees.
Stack left_to_free;
std::atomic<std::uint64_t> from_real_time{0};
std::atomic<std::uint64_t> to_real_time{0};

thread_local bool has_joined = false;
thread_local std::uint64_t allocated = 0;
thread_local std::array<Shelf, kClasses> shelves;

void* carve(Shelf& shelf, std::size_t size) {
  if (shelf.unused_bytes < size) {
    const std::size_t bytes = (size + kChunkBytes - 1) / kChunkBytes * kChunkBytes;
    const std::size_t offset = region_used.fetch_add(bytes, std::memory_order_relaxed);
    if (offset + bytes > region_bytes.load(std::memory_order_relaxed)) {
      return std::malloc(size);
    }
    class_of_chunk[offset / kChunkBytes] = static_cast<std::uint8_t>(class_of(size));
    shelf.unused = region.load(std::memory_order_relaxed) + offset;
    shelf.unused_bytes = bytes;
  }
  shelf.unused_bytes -= size;
  shelf.unused += size;
  return shelf.unused - size;
}

void free_with_those_left(void* block) {
  std::free(block);
  for (Block* left = left_to_free.take(); left != nullptr;) {
    std::free(std::exchange(left, left->next));
  }
}

}  // namespace

Membership::Membership(std::size_t touched_bytes) {
  if (!is_installed) {
    return;
  }
  static const std::size_t bytes = std::min(kMostRegionBytes, std::bit_floor(mapping_limit() / kPartForRealTime));
  static void* const mapped =
      ::mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (mapped != MAP_FAILED) {
    region_bytes = bytes;
    region = static_cast<std::byte*>(mapped);
    touched_bytes = std::min(touched_bytes, bytes);
    std::byte* const next = region + std::min(region_used.load(), bytes - touched_bytes);
    // Each size of block has a chunk of its own, so a tick's few blocks would lie on as many small pages.
    ::madvise(next, touched_bytes, MADV_HUGEPAGE);
    ::madvise(next, touched_bytes, MADV_POPULATE_WRITE);
    has_joined = true;
  }
}

Membership::~Membership() {
  has_joined = false;
  for (std::size_t size_class = 0; size_class < kClasses; ++size_class) {
    for (Block*& block = shelves[size_class].free; block != nullptr;) {
      returned[size_class].push(std::exchange(block, block->next));
    }
  }
}

bool Membership::holds() { return has_joined; }

void* allocate(std::size_t bytes) {
  bytes = std::max(bytes, sizeof(Block));
  allocated += has_joined ? 1 : 0;
  if (!has_joined || bytes > kLargestBlock) {
    if (!is_installed.load(std::memory_order_relaxed)) {
      is_installed = true;
    }
    return std::malloc(bytes);
  }
  Shelf& shelf = shelves[class_of(bytes)];
  ++shelf.given_out;
  Block* const block = shelf.free != nullptr ? shelf.free : returned[class_of(bytes)].take();
  if (block == nullptr) {
    return carve(shelf, rounded(bytes));
  }
  shelf.free = block->next;
  return block;
}

void release(void* block) {
  if (block == nullptr) {
    return;
  }
  const auto start = std::bit_cast<std::uintptr_t>(region.load(std::memory_order_relaxed));
  const std::uintptr_t offset = std::bit_cast<std::uintptr_t>(block) - start;
  if (start != 0 && offset < region_bytes.load(std::memory_order_relaxed)) {
    const std::size_t size_class = class_of_chunk[offset / kChunkBytes];
    if (!has_joined) {
      from_real_time.fetch_add(1, std::memory_order_relaxed);
    } else if (Shelf& shelf = shelves[size_class]; shelf.given_out > 0) {
      --shelf.given_out;
      shelf.free = new (block) Block{shelf.free};
      return;
    }
    returned[size_class].push(block);
  } else if (has_joined) {
    to_real_time.fetch_add(1, std::memory_order_relaxed);
    left_to_free.push(block);
  } else {
    free_with_those_left(block);
  }
}

std::uint64_t allocations() { return allocated; }

Crossings crossings() { return {from_real_time, to_real_time}; }

}  // namespace tallycast::real_time_heap
