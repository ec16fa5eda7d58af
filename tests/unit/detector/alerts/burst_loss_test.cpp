// A loss that is too brief to show in the mean can still hide a flood.
#include <gmock/gmock.h>

#include "unit/detector/alerts/rig.hpp"

namespace tallycast::detector {
namespace {

/// A flood of 30 ms comes through 90 ingresses, which all lose the tick in its middle.
void flood_with_burst(Rig& rig, double bits_per_s) {
  rig.loses = [](const Signal& signal) { return signal.tick.number == 202; };
  rig.run({{kVictim, bits_per_s, 2s, 30ms}}, 2500ms, {.ingresses = 90, .aligned = true});
}

TEST(BurstLoss, OneTickThatAllIngressesLoseIsReportedWithARateThatIsSure) {
  Rig missed;
  flood_with_burst(missed, 1.7 * kLimit);
  ASSERT_THAT(missed.started, testing::IsEmpty());
  ASSERT_THAT(missed.weaknesses(), testing::Contains(testing::Pair("lost_signals", testing::Lt(4 * kLimit))));
  Rig flagged;
  flood_with_burst(flagged, missed.weaknesses().at("lost_signals"));
  EXPECT_EQ(flagged.started.size(), 1U);
  missed.run({}, 2s, {.ingresses = 90, .aligned = true});
  EXPECT_THAT(missed.weaknesses(), testing::IsEmpty());
}

}  // namespace
}  // namespace tallycast::detector
