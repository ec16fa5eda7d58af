// Memory for threads in real time, which takes no lock.
#pragma once

#include <cstddef>
#include <cstdint>

namespace tallycast::real_time_heap {

// The C library's heaps have locks, which threads share when there are more threads than heaps, or when one frees what
// another allocated. A thread that loses its core with such a lock stops a thread in real time for as long.
//
// So a thread that has joined gets its blocks from a region of their own, and never calls free(). This works only in a
// program whose operators new and delete are the two functions below. The library leaves those to its host program.

/// Larger blocks come from malloc(). Only tables that are growing need them.
inline constexpr std::size_t kLargestBlock = std::size_t{4} << 20U;

/// The thread that makes it has joined until it ends.
class Membership {
 public:
  /// It touches the next `touched_bytes` of the region, so that those bring no page faults in real time.
  explicit Membership(std::size_t touched_bytes = 0);
  Membership(const Membership&) = delete;
  Membership& operator=(const Membership&) = delete;
  ~Membership();

  /// False if the program does not allocate through allocate().
  [[nodiscard]] static bool holds();
};

/// Null if there is no memory.
[[nodiscard]] void* allocate(std::size_t bytes);
void release(void* block);

/// How many blocks have been allocated by a thread that has joined and freed by one that has not, and the reverse.
/// With the C library's heaps, each would have been a chance to stop a thread in real time.
struct Crossings {
  std::uint64_t from_real_time = 0;
  std::uint64_t to_real_time = 0;
};
[[nodiscard]] Crossings crossings();
/// How many blocks the calling thread has allocated, if it has joined.
[[nodiscard]] std::uint64_t allocations();

}  // namespace tallycast::real_time_heap
