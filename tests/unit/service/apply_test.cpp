#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

#include "detector/node/apply/follower.hpp"
#include "detector/node/apply/table_difference.hpp"
#include "unit/control/memory_register.hpp"

namespace tallycast::service {
namespace {

using ingest::Prefix;
using ingest::PrefixChange;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr Duration kLimit = std::chrono::seconds(60);

TEST(Revision, ReadsBackAndRefusesEveryTruncationAndAnyOtherFormat) {
  const Revision made({7, 3}, "name = 'c'", "version = 1");
  const Revision read = Revision::decode(made.bytes());
  EXPECT_EQ(read.id(), (RevisionId{7, 3}));
  EXPECT_EQ(read.cluster(), "name = 'c'");
  EXPECT_EQ(read.rules(), "version = 1");
  for (std::size_t size = 1; size < made.bytes().size(); ++size) {
    EXPECT_THROW(Revision::decode(made.bytes().substr(0, size)), Error) << size;
  }
  EXPECT_THROW(Revision::decode("\2" + made.bytes().substr(1)), Error);
}

TEST(Revision, MustFitACell) {
  std::string noise(kMaxCellBytes, ' ');
  std::ranges::generate(
      noise, [random = std::mt19937(std::random_device()())]() mutable { return static_cast<char>(random()); });
  EXPECT_THROW(Revision({}, "", noise), Error);
}

class Following : public testing::Test {
 protected:
  void record(RevisionId id) {
    const auto set = [id](const Cell&) { return Revision(id, "", "").bytes(); };
    ASSERT_TRUE(witnesses.update(kAppliedName, {}, set, kLimit));
  }
  RevisionId recorded() { return Revision::decode(witnesses.back_up()[kAppliedName].value).id(); }

  Settings settings{.cluster = {.replicas = {{}}}};
  Roster roster{settings.cluster};
  MemoryRegister witnesses;
  std::vector<RevisionId> used;
  RevisionFollower follower{settings, {Role::kReplica, 0}};
  std::jthread thread = follower.start(roster, [this](const auto& revision) { used.push_back(revision->id()); });
};

TEST_F(Following, UsesEachRevisionOnceAndNeverAnEarlierOne) {
  record({1, 2});
  EXPECT_TRUE(follower.follow(witnesses, kLimit));
  EXPECT_TRUE(follower.follow(witnesses, kLimit));
  EXPECT_TRUE(follower.take({{1, 1}, "", ""}));
  EXPECT_THAT(used, ElementsAre(RevisionId{1, 2}));
}

TEST_F(Following, GivesBackWhatARestoreTookUnlessSomethingWasAppliedSince) {
  record({1, 7});
  ASSERT_TRUE(follower.follow(witnesses, kLimit));
  witnesses.restore({});
  ASSERT_TRUE(follower.follow(witnesses, kLimit));
  EXPECT_EQ(recorded(), (RevisionId{1, 7}));

  record({2, 1});
  ASSERT_TRUE(follower.follow(witnesses, kLimit));
  EXPECT_EQ(recorded(), (RevisionId{2, 1}));
  EXPECT_THAT(used, ElementsAre(RevisionId{1, 7}, RevisionId{2, 1}));
}

TEST_F(Following, HasNotFollowedUntilTheRevisionIsInUse) {
  record({1, 1});
  witnesses.set_link(MemoryRegister::Link::kDown);
  EXPECT_FALSE(follower.follow(witnesses, kLimit));
  witnesses.set_link(MemoryRegister::Link::kUp);
  follower.stop();
  EXPECT_FALSE(follower.follow(witnesses, kLimit));
  EXPECT_THAT(used, IsEmpty());
}

std::vector<Prefix> prefixes(std::initializer_list<const char*> texts) {
  std::vector<Prefix> parsed;
  std::ranges::transform(texts, std::back_inserter(parsed), Prefix::parse);
  return parsed;
}

std::vector<std::string> texts_of(std::span<const PrefixChange> changes) {
  std::vector<std::string> texts;
  for (const auto& [kind, prefix] : changes) {
    texts.push_back(fmt::format("{}{}", kind == PrefixChange::Kind::kAdd ? '+' : '-', prefix.to_string()));
  }
  return texts;
}

TEST(TableDifference, LeadsToTheListAndBack) {
  const ingest::PrefixList first(prefixes({"10.0.0.0/8", "10.1.0.0/16", "2001:db8::/32"}));
  const ingest::PrefixList second(prefixes({"10.0.0.0/8", "192.0.2.0/24"}));
  ingest::PrefixTable table(first, 4);
  EXPECT_THAT(texts_of(changes_to(second, table)), ElementsAre("+192.0.2.0/24", "-10.1.0.0/16", "-2001:db8::/32"));
  table = table.with_changes(changes_to(second, table));
  EXPECT_THAT(changes_to(second, table), IsEmpty());
  EXPECT_THAT(texts_of(changes_to(first, table)), ElementsAre("+10.1.0.0/16", "+2001:db8::/32", "-192.0.2.0/24"));
}

TEST(TableDifference, PutsOffOnlyWhatABanRestsOn) {
  const ingest::PrefixTable table(
      ingest::PrefixList(prefixes({"10.0.0.0/8", "10.1.0.0/16", "10.2.0.0/16", "10.2.3.0/24"})), 4);
  std::vector<PrefixChange> changes = changes_to(ingest::PrefixList(prefixes({"10.2.3.0/25", "10.9.0.0/16"})), table);
  EXPECT_THAT(texts_of(put_off_for(prefixes({"10.1.0.7/32", "10.2.3.0/24"}), table, changes)),
              ElementsAre("+10.2.3.0/25", "-10.1.0.0/16", "-10.2.3.0/24"));
  EXPECT_THAT(texts_of(changes), ElementsAre("+10.9.0.0/16", "-10.0.0.0/8", "-10.2.0.0/16"));
}

}  // namespace
}  // namespace tallycast::service
