#include "runtime/os/heap_reserve.hpp"

#include <gtest/gtest.h>
#include <malloc.h>

#include <thread>

namespace tallycast {
namespace {

std::size_t mapped_by_allocator() { return mallinfo2().arena + mallinfo2().hblkhd; }

bool backlog_changes_mappings() {
  const std::size_t before = mapped_by_allocator();
  std::vector<std::vector<char>> backlog(4000, std::vector<char>(1400));
  backlog.emplace_back(std::size_t{4} << 20U);
  const std::size_t during = mapped_by_allocator();
  backlog.clear();
  return during != before || mapped_by_allocator() != before;
}

TEST(HeapReserve, ABacklogComesAndGoesWithNoChangeOfMappings) {
  std::jthread([] {
    if (!backlog_changes_mappings()) {
      GTEST_SKIP() << "this allocator shows no change even with no reserve";
    }
    const HeapReserve reserve;
    EXPECT_FALSE(backlog_changes_mappings());
  }).join();
}

}  // namespace
}  // namespace tallycast
