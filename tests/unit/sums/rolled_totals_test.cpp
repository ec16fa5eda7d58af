#include "protocol/sums/rolled_totals.hpp"

#include <gtest/gtest.h>

#include "unit/state/rig.hpp"

namespace tallycast {
namespace {

/// After it has adopted this many rollups, each with a base of its own.
bool folds_little(std::uint32_t keys, std::uint64_t rollups) {
  const rig::Peer replica(rig::small_cluster(keys), rig::replica(0));
  const Segments segments(replica.context.layout);
  RolledTotals totals(segments, std::vector(segments.all().size(), false));
  RollupHead head;
  head.pages.resize(segments.all().size());
  for (head.from_digest = 0; head.from_digest < rollups; ++head.from_digest) {
    totals.adopt(Rollup(totals.pool(), head.from_digest, 1, 1), head);
  }
  return totals.folds_little();
}

TEST(RolledTotals, FoldingIsNotLightWithManyKeysOrManyRollups) {
  EXPECT_TRUE(folds_little(2'000'000, 2));
  EXPECT_FALSE(folds_little(2'000'000, 5));
  EXPECT_TRUE(folds_little(16'000'000, 1));
  EXPECT_FALSE(folds_little(16'000'000, 2));
}

}  // namespace
}  // namespace tallycast
