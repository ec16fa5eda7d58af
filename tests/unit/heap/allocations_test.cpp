// In a program that embeds the library, each allocation could make a fast thread wait for the lock of a heap.
#include <atomic>

#include "runtime/os/real_time_heap.hpp"
#include "unit/library/fixture.hpp"

namespace tallycast {
namespace {

struct Load {
  std::uint32_t adds = 0;
  bool is_held = false;
};

class Allocations : public Unstarted, public testing::WithParamInterface<Load> {};

// Once a second it hands over its mark and probes the way to a switch, and those do allocate.
TEST_P(Allocations, NoneComeOfThirtyTicksInARowWithTheirDigestsAndHellos) {
  cluster.aggregators.resize(1);
  cluster = rig::on_loopback(cluster, ports, scratch.path);
  cluster.replicas[0].takes = Takes::kSums;
  start_nodes();
  std::atomic<bool> has_had_thirty{false};
  Replica replica(cluster, 0, {.holds_counts = GetParam().is_held});
  Adder& adder = replica.variable("traffic").make_adder();
  adder.mark(Time{});
  replica.before_tick([&, ticks = 0, before = std::uint64_t{0}, key = 0U](Time /*due*/, Time now) mutable {
    const std::uint64_t count = real_time_heap::allocations();
    ticks = std::exchange(before, count) == count && count > 0 ? ticks + 1 : 0;
    has_had_thirty = has_had_thirty || ticks == 30;
    adder.mark(now);
    for (std::uint32_t left = GetParam().adds; left > 0; --left) {
      key += 7919;
      EXPECT_TRUE(adder.add(Key{key % kKeys}, {64 + (key % 1400), 1}));
    }
  });
  replica.start();
  ASSERT_TRUE(eventually([&] { return replica.status().ready; }));
  has_had_thirty = false;
  EXPECT_TRUE(eventually([&] { return has_had_thirty.load(); }));
  replica.release(0);
}

INSTANTIATE_TEST_SUITE_P(HealthyOrSprayed, Allocations, testing::Values(Load{1000}, Load{110'000, true}));

}  // namespace
}  // namespace tallycast
