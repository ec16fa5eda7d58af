#include "runtime/config/sizing.hpp"

#include <fmt/format.h>
#include <gtest/gtest.h>

namespace tallycast {
namespace {

constexpr std::size_t kMebibyte = std::size_t{1} << 20U;

Tuning sized(std::size_t replicas, std::size_t hosts, Takes takes = Takes::kUpdates) {
  Cluster cluster;
  for (std::size_t i = 0; i < replicas; ++i) {
    const std::size_t host = i % hosts;
    cluster.replicas.push_back({.address = fmt::format("10.0.{}.{}:{}", host / 256, host % 256, i), .takes = takes});
  }
  size_retention(cluster);
  return cluster.tuning;
}

TEST(SizingTest, OnlyLargeClustersGetAggregators) {
  EXPECT_EQ(default_aggregators(8), 0U);
  EXPECT_EQ(default_aggregators(400), 3U);
}

TEST(SizingTest, AWitnessRetainsSecondsOfABusyNetwork) {
  constexpr std::size_t kBytesPerSecond = 175'000'000;
  EXPECT_GT(sized(400, 400).witness_retain_bytes, 3 * kBytesPerSecond);
  EXPECT_EQ(sized(3, 3).witness_retain_bytes, 32 * kMebibyte);
}

TEST(SizingTest, ReplicasThatShareAHostShareItsMemory) {
  EXPECT_EQ(sized(400, 400).replica_retain_bytes, 64 * kMebibyte);
  EXPECT_EQ(sized(400, 1).replica_retain_bytes, 10 * kMebibyte);
  EXPECT_EQ(sized(400, 1, Takes::kSums).replica_retain_bytes, 64 * kMebibyte);
}

}  // namespace
}  // namespace tallycast
