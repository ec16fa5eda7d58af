// Variables that are added and grown while nodes fail. Every check of the simulator holds for the new keys too.
#include <gtest/gtest.h>

#include "sim/world/runs.hpp"

namespace tallycast::sim {
namespace {

class Growth : public testing::TestWithParam<Trial> {};

TEST_P(Growth, KeepsEveryPromise) {
  for (std::uint64_t seed = 1; seed <= TALLYCAST_SEEDS / 60; ++seed) {
    ASSERT_EQ(run_seed(seed, {.trial = GetParam(), .grows = true}).violation, "") << "--grow --seed " << seed;
  }
}

INSTANTIATE_TEST_SUITE_P(Runs, Growth,
                         testing::Values(Trial::kFaults, Trial::kSums, Trial::kOldFolders, Trial::kLostSite));

}  // namespace
}  // namespace tallycast::sim
