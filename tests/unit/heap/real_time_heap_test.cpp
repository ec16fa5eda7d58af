#include "runtime/os/real_time_heap.hpp"

#include <gtest/gtest.h>
#include <malloc.h>

#include <algorithm>
#include <array>
#include <barrier>
#include <bit>
#include <optional>
#include <random>
#include <set>
#include <span>
#include <thread>
#include <utility>
#include <vector>

namespace tallycast::real_time_heap {
namespace {

class RealTimeHeap : public testing::Test {
 protected:
  RealTimeHeap() { release(allocate(1)); }
};

std::span<std::uint8_t> filled(std::size_t bytes) {
  const std::span block(static_cast<std::uint8_t*>(allocate(bytes)), bytes);
  std::ranges::fill(block, static_cast<std::uint8_t>(bytes));
  return block;
}

bool is_intact(std::span<const std::uint8_t> block) {
  return std::cmp_equal(std::ranges::count(block, static_cast<std::uint8_t>(block.size())), block.size());
}

TEST_F(RealTimeHeap, AMemberTakesNothingFromTheCLibrary) {
  std::vector<std::span<std::uint8_t>> blocks;
  blocks.reserve(1000);
  const Membership membership;
  ASSERT_TRUE(Membership::holds());
  const std::size_t before = mallinfo2().uordblks + mallinfo2().hblkhd;
  for (std::size_t bytes = 0; bytes <= kLargestBlock; bytes += 1 + (bytes / 9)) {
    blocks.push_back(filled(bytes));
  }
  EXPECT_EQ(mallinfo2().uordblks + mallinfo2().hblkhd, before);
  for (const std::span<std::uint8_t> block : blocks) {
    EXPECT_EQ(std::bit_cast<std::uintptr_t>(block.data()) % alignof(std::max_align_t), 0);
    EXPECT_TRUE(is_intact(block)) << block.size();
    release(block.data());
  }
}

TEST_F(RealTimeHeap, WhatAMemberFreesOfTheCLibraryWaitsForAnOrdinaryThread) {
  constexpr std::size_t kBytes = 2 * kLargestBlock;
  const auto in_use = [] { return mallinfo2().uordblks + mallinfo2().hblkhd; };
  const std::size_t before = in_use();
  void* const block = allocate(kBytes);
  const std::size_t taken = in_use() - before;
  {
    const Membership membership;
    release(block);
    EXPECT_EQ(in_use(), before + taken);
  }
  release(allocate(1));
  EXPECT_LT(in_use(), before + (kBytes / 2));
}

/// Each round, every thread frees the blocks of its neighbour. Two threads are members and one is not.
TEST_F(RealTimeHeap, BlocksThatPassBetweenThreadsStayIntactAndAreUsedAgain) {
  constexpr std::size_t kThreads = 3;
  constexpr std::size_t kBlocks = 200;
  constexpr std::array<std::size_t, 3> kSizes{24, 1472, 70'000};
  std::array<std::array<std::span<std::uint8_t>, kBlocks>, kThreads> blocks;
  std::array<std::set<const void*>, kThreads> seen;
  std::barrier turn(kThreads);
  const auto work = [&](std::size_t own) {
    std::optional<Membership> membership;
    if (own > 0) {
      membership.emplace();
    }
    std::mt19937 random(own);
    for (int round = 0; round < 40; ++round) {
      for (std::span<std::uint8_t>& block : blocks.at(own)) {
        block = filled(kSizes.at(random() % kSizes.size()));
        seen.at(own).insert(block.data());
      }
      turn.arrive_and_wait();
      for (const std::span<std::uint8_t> block : blocks.at((own + 1) % kThreads)) {
        EXPECT_TRUE(is_intact(block));
        release(block.data());
      }
      turn.arrive_and_wait();
    }
  };
  {
    const std::jthread first(work, 1);
    const std::jthread second(work, 2);
    work(0);
  }
  seen[1].merge(seen[2]);
  EXPECT_LT(seen[1].size(), 8 * kBlocks);
}

}  // namespace
}  // namespace tallycast::real_time_heap
