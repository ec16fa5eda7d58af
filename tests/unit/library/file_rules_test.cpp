// The [[limit]] sections of a cluster file, at a node that lacks some of their keys.
#include "detector/alerts/file_rules.hpp"

#include <gmock/gmock.h>

namespace tallycast::detector {
namespace {

TEST(KnownRules, AKeyIsJudgedByItsOwnLimitBeforeTheNodeHasLearnedOfIt) {
  Rules rules;
  rules.fallback.limit.packets_per_s = 10'000;
  rules.each.push_back({{.name = "busy", .limit = {.packets_per_s = 1e6}}, {Key{1}, Key{100}}});
  const KnownRules known = known_rules({{"requests", rules}}, std::array{VariableSpec{"requests", 16}});
  EXPECT_THAT(known.rules.at(0).each.at(0).keys, testing::ElementsAre(Key{1}, Key{100}));
  EXPECT_THAT(known.limits.at(0).groups.at(0).keys, testing::ElementsAre(Key{1}));
  EXPECT_EQ(known.problems.size(), 1U);
}

}  // namespace
}  // namespace tallycast::detector
