// What is flagged and banned while a node has only a part of one `apply`.
#include "detector/revisions/transition.hpp"

#include <gtest/gtest.h>

#include "detector/config/host_rules.hpp"
#include "detector/revisions/table_difference.hpp"
#include "unit/detector/bans/support.hpp"

namespace tallycast::detector {
namespace {

using namespace std::chrono_literals;
using enum PrefixChange::Kind;

constexpr const char* kLow = "version = 1\n[detect]\npps = 1000\n";
constexpr const char* kHigh = "version = 1\n[detect]\npps = 100000\n";

/// The limit falls, one prefix is split, and one leaves.
class HalfApplied : public testing::Test {
 protected:
  using Shared = std::shared_ptr<const Configuration>;

  /// Of a node whose latest revision has this age.
  static Settings holding(std::chrono::seconds age) {
    const auto wall = std::chrono::system_clock::now().time_since_epoch() - age;
    const Revision revision = Revision({1, 1}, "", kLow).with_coming({2, wall / 1s, Revision({}, "", kHigh).bytes()});
    Settings settings = node();
    settings.applied = std::make_shared<const Revision>(Revision::decode(revision.bytes()));
    return settings;
  }
  static RulesFile applied(std::chrono::seconds age) { return HostRules::load(holding(age)).rules; }
  static Shared shared(Configuration made) { return std::make_shared<const Configuration>(std::move(made)); }
  static Settings node() {
    Settings settings{.rules_file = "rules.toml"};
    settings.cluster.replicas.resize(1);
    return settings;
  }
  static Shared with(const RulesFile& rules, const std::vector<PrefixChange>& changes = {}) {
    PrefixTable table = *table_of({"10.0.0.0/24", "10.0.1.0/24", "10.0.2.0/24"});
    for (const PrefixChange& change : changes) {
      table = table.with_changes({&change, 1});
    }
    return std::make_shared<const Configuration>(Configuration{std::make_shared<PrefixTable>(table), rules});
  }
  bool holds_back(Key key, Duration later, double packets_per_s = 5000) {
    return transition.holds_back({.subject = subject_of(key),
                                  .limit = {.window = 1s},
                                  .proven = {.packets_per_s = packets_per_s},
                                  .at = now + later},
                                 now + later);
  }
  /// Whether a node that has gone through these flags by the last alone.
  bool goes_by_the_last(const std::vector<Shared>& all) {
    for (const Shared& next : all) {
      transition.follow(next, now);
    }
    return !holds_back(kStaying, 0s);
  }

  static constexpr Key kSplit{0};
  static constexpr Key kLeaving{1};
  static constexpr Key kStaying{2};
  Prefix leaving = Prefix::parse("10.0.1.0/24");
  std::vector<PrefixChange> changes{{kAdd, Prefix::parse("10.0.0.0/25")}, {kRetire, leaving}};
  Shared before = with(RulesFile::parse(node(), kHigh));
  Shared between = with(applied(0s));
  Shared after = with(between->rules, changes);
  Time now{1000s};
  Transition transition;
};

TEST_F(HalfApplied, ASplitPrefixIsSparedUntilItsWindowHasNoEarlierTraffic) {
  for (const auto& next : {before, between, after}) {
    transition.follow(next, now);
  }
  EXPECT_FALSE(holds_back(kStaying, 0s));
  EXPECT_FALSE(holds_back(kSplit, 0s, 200'000));
  transition.settle(2, now + 3s);
  EXPECT_TRUE(holds_back(kSplit, 3900ms));
  EXPECT_FALSE(holds_back(kSplit, 4s));
  EXPECT_TRUE(holds_back(kLeaving, 4s));
}

TEST_F(HalfApplied, ASecondApplyDoesNotEndTheFirstOnesWait) {
  for (const auto& next : {before, between, after}) {
    transition.follow(next, now);
  }
  transition.settle(2, now);
  RulesFile second = RulesFile::parse(node(), "version = 1\n[detect]\npps = 1001\n");
  second.prefix_changes = 3;
  transition.follow(with(second, changes), now + 300ms);
  EXPECT_TRUE(holds_back(kSplit, 350ms));
  changes.push_back({kAdd, Prefix::parse("10.0.9.0/24")});
  transition.follow(with(second, changes), now + 400ms);
  transition.settle(3, now + 400ms);
  EXPECT_TRUE(holds_back(kSplit, 900ms));
  EXPECT_FALSE(holds_back(kSplit, 900ms, 200'000));
  EXPECT_FALSE(holds_back(kStaying, 900ms));
  EXPECT_FALSE(holds_back(kSplit, 1s));
}

TEST_F(HalfApplied, TrafficThatTheEarlierRulesAllowedPassesNoneOfTheirLimits) {
  transition.follow(with(RulesFile::parse(node(), std::string(kLow) + "allow = ['10.0.1.7']")), now);
  transition.follow(between, now);
  EXPECT_TRUE(holds_back(kLeaving, 0s));
  EXPECT_FALSE(holds_back(kStaying, 0s));
}

TEST_F(HalfApplied, ANodeThatStartsMeanwhileKnowsTheEarlierRules) {
  transition.follow(between, now);
  EXPECT_TRUE(holds_back(kLeaving, 0s));
  EXPECT_FALSE(holds_back(kLeaving, 0s, 200'000));
  EXPECT_FALSE(holds_back(kLeaving, 31s));
}

TEST_F(HalfApplied, ANodeThatStartsLongAfterWaitsForNothing) {
  transition.follow(with(applied(100s)), now);
  EXPECT_FALSE(holds_back(kLeaving, 0s));
}

TEST_F(HalfApplied, NothingIsAwaitedAfterARenumberingOrResharding) {
  Settings rebuilt = holding(0s);
  rebuilt.cluster.name = "another";
  const Shared next = shared(before->with(HostRules::load(rebuilt).rules, Fit::kAny));
  EXPECT_TRUE(goes_by_the_last({before, next}));
  EXPECT_EQ(next->rules.earlier, nullptr);
}

TEST_F(HalfApplied, NothingIsAwaitedAfterARestore) {
  Settings restored = holding(0s);
  restored.applied = std::make_shared<const Revision>(restored.applied->successor("", kLow));
  EXPECT_TRUE(goes_by_the_last({before, shared(before->with(HostRules::load(restored).rules, Fit::kAny))}));
}

TEST_F(HalfApplied, ANodeThatStartsLongAfterAFailedApplyWaitsOnlyForTheWitnesses) {
  const auto unread = std::make_shared<const PrefixTable>(before->table->with_unconfirmed({{0, 3}}));
  const Shared first = shared(Configuration::of(unread, before->rules));
  const Shared told = shared(first->with(applied(100s), Fit::kAny));
  EXPECT_TRUE(told->awaits_prefixes());
  EXPECT_TRUE(goes_by_the_last({first, told, shared(Configuration::of(before->table, told->rules))}));
}

TEST_F(HalfApplied, ARunningNodeThatWasCutOffOrHasAWrongClockStillWaits) {
  EXPECT_FALSE(goes_by_the_last({before, shared(before->with(applied(100s), Fit::kAny))}));
}

TEST_F(HalfApplied, NoPrefixIsTakenBackForABanThatRestsOnIt) {
  const Prefix added = Prefix::parse("10.9.0.7");
  changes = {{kAdd, added}};
  EXPECT_TRUE(put_off_for({&added, 1}, *before->table, changes).empty());
}

}  // namespace
}  // namespace tallycast::detector
