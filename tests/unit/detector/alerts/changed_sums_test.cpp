// What a sum remembers when the members of groups change.
#include <gtest/gtest.h>

#include "unit/detector/alerts/rig.hpp"

namespace tallycast::detector {
namespace {

TEST(ChangedSums, ASumForgetsTheTrafficOfFormerMembers) {
  for (const bool is_replaced : {true, false}) {
    Rules rules{.sums = {group("customer", {kLimit}, {Key{1}})}};
    Rig rig({.rules = rules});
    const auto report = [&](std::uint16_t ingress, Key key, Time end) {
      const auto bytes = static_cast<std::uint64_t>(0.7 * kLimit / 8 * 10);
      rig.apply(unmarked({ingress, end - 10s, end, end, {{key, {bytes, bytes / 1000}}}}));
      rig.apply({ingress, end, end + 100ms, end + 100ms});
    };
    report(0, Key{1}, kStart + 10s);
    rules.sums[0].keys = is_replaced ? std::vector{Key{2}} : std::vector{Key{1}, Key{2}};
    rig.detector.set_rules(rules);
    report(1, Key{2}, kStart + 11s);
    EXPECT_EQ(rig.started.size(), is_replaced ? 0U : 1U);
  }
}

TEST(ChangedSums, ASumKeepsItsTrafficWhenOthersChange) {
  Rules rules{.sums = {group("customer", {kLimit}, {Key{1}})}};
  rules.sums[0].rule.window = 1s;
  Rig rig({.rules = rules});
  const std::vector<Flow> flood = flows_on({Key{1}}, 1.5 * kLimit);
  rig.run(flood, 550ms, {.ingresses = 1});
  rules.sums.insert(rules.sums.begin(), group("other", {kLimit}, {Key{2}}));
  rig.detector.set_rules(rules);
  rig.run(flood, 550ms, {.ingresses = 1});
  ASSERT_EQ(rig.started.size(), 1U);
  EXPECT_EQ(rig.started[0].rule, "customer");
}

}  // namespace
}  // namespace tallycast::detector
