#include "detector/proof/past_rules.hpp"

#include <gtest/gtest.h>

#include "unit/detector/proof/ruled_world.hpp"

namespace tallycast::detector {
namespace {

class PastRulesTest : public testing::Test, public RuledWorld {
 protected:
  void replace_at(Duration at, const std::string& more) {
    Settings node{.rules_file = "rules.toml"};
    node.cluster.replicas.resize(1);
    const auto file =
        RulesFile::parse(node, "version = 1\n[actions]\njson_lines = '/lines'\n[detect]\npps = 1000\n" + more);
    past_.note_replaced(file.policy, file.actions, start_ + at);
  }
  bool bans(const char* host, Duration from, Duration to) {
    return past_.allow({.prefix = Prefix::parse(host), .proved_from = start_ + from, .last_over = start_ + to}, "",
                       *table);
  }

 private:
  Time start_ = Time() + 1h;
  PastRules past_{start_};
};

TEST_F(PastRulesTest, ALateRecordOfAFloodThatWasSparedStartsNoBan) {
  replace_at(100s, "[[group]]\nname = 'watched'\nprefixes = ['10.0.0.7/32']\nalert_only = true");
  replace_at(110s, "bannable = ['10.0.0.6/31']");
  EXPECT_FALSE(bans("10.0.0.7/32", 90s, 150s));
  EXPECT_TRUE(bans("10.0.0.7/32", 100s, 160s));
  EXPECT_FALSE(bans("10.0.0.8/32", 100s, 160s));
  EXPECT_TRUE(bans("10.0.0.6/32", 80s, 90s));
}

TEST_F(PastRulesTest, RulesThatAreNotKnownMayHaveSparedAFloodThatEndedUnderThem) {
  EXPECT_FALSE(bans("10.0.0.7/32", -2s, -1s));
  EXPECT_TRUE(bans("10.0.0.7/32", -2s, 1s));
  for (Duration at = 10s; at <= 50s; at += 10s) {
    EXPECT_TRUE(bans("10.0.0.7/32", 8s, 9s));
    replace_at(at, "");
  }
  EXPECT_FALSE(bans("10.0.0.7/32", 8s, 9s));
}

}  // namespace
}  // namespace tallycast::detector
