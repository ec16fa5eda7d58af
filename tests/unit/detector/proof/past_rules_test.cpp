#include "detector/proof/past_rules.hpp"

#include <gtest/gtest.h>

#include "unit/detector/proof/ruled_world.hpp"

namespace tallycast::detector {
namespace {

class PastRulesTest : public testing::Test, public RuledWorld {
 protected:
  void replace_at(Duration at, const std::string& more) { past_.note_replaced(rules_in(parsed(more)), start_ + at); }
  /// The flood has passed the present limit, which is 1,000 packets a second.
  bool bans(const char* victim, Duration from, Duration to, double packets_per_s = 5000) {
    return past_.allow({.prefix = Prefix::parse(victim),
                        .passed = {{.packets_per_s = 1000}, 1s},
                        .proved = {.packets_per_s = packets_per_s},
                        .proved_from = start_ + from,
                        .last_over = start_ + to},
                       "", rules_in(present));
  }
  static RulesFile parsed(const std::string& more) {
    Settings node{.rules_file = "rules.toml"};
    node.cluster.replicas.resize(1);
    return RulesFile::parse(
        node, "version = 1\n[actions]\njson_lines = '/lines'\nconfirm_ms = 1000\n[detect]\npps = 1000\n" + more);
  }

  RulesFile present = parsed("");

 private:
  [[nodiscard]] BanRules rules_in(const RulesFile& file) const {
    return {&file.policy, &file.actions, table.get(), file.window};
  }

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

TEST_F(PastRulesTest, ALateRecordMustPassTheLimitsOfItsOwnTime) {
  replace_at(100s,
             "[[group]]\nname = 'a'\nprefixes = ['10.0.1.0/24']\npps = 10000\n"
             "[[group]]\nname = 'b'\nprefixes = ['10.0.2.0/24']\nhost_pps = 10000");
  EXPECT_TRUE(bans("10.0.0.7/32", 90s, 150s));
  for (const char* host : {"10.0.1.7/32", "10.0.2.7/32"}) {
    EXPECT_FALSE(bans(host, 90s, 150s));
    EXPECT_TRUE(bans(host, 90s, 150s, 20'000));
    EXPECT_TRUE(bans(host, 100s, 150s));
  }
}

TEST_F(PastRulesTest, APrefixIsNotBannedWholeForTrafficFromBeforeItWasOneVictim) {
  const std::string whole = "[[group]]\nname = 'a'\nprefixes = ['10.0.1.0/24']\nban_unit = 'prefix'";
  present = parsed(whole);
  replace_at(100s, "");
  replace_at(110s, whole);
  EXPECT_FALSE(bans("10.0.1.0/24", 90s, 150s));
  EXPECT_TRUE(bans("10.0.1.0/24", 100s, 150s));
}

TEST_F(PastRulesTest, RulesThatAreNotKnownMayHaveSparedTheTrafficOfTheirTime) {
  EXPECT_FALSE(bans("10.0.0.7/32", -2s, -1s));
  EXPECT_FALSE(bans("10.0.0.7/32", -2s, 1s));
  EXPECT_TRUE(bans("10.0.0.7/32", 0s, 1s));
  for (Duration at = 10s; at <= 50s; at += 10s) {
    EXPECT_TRUE(bans("10.0.0.7/32", 8s, 9s));
    replace_at(at, "");
  }
  EXPECT_FALSE(bans("10.0.0.7/32", 8s, 9s));
}

}  // namespace
}  // namespace tallycast::detector
