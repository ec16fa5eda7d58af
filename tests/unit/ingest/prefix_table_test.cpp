#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>

#include <thread>

#include "detector/ingest/change_file.hpp"
#include "detector/ingest/matcher.hpp"
#include "fixtures.hpp"
#include "runtime/cluster_file.hpp"
#include "runtime/descriptor.hpp"
#include "tallycast/cluster.hpp"

namespace tallycast::ingest {
namespace {

using testing::ElementsAre;
using Changes = std::vector<PrefixChange>;

constexpr std::string_view kBase = "2001:db8::/32\n10.1.0.0/16\n10.0.0.0/8\n";

TEST(PrefixTable, KeysAndSchemaDependOnlyOnTheSet) {
  const PrefixTable table = table_of(kBase, 2);
  EXPECT_EQ(table.keys(), 5U);
  EXPECT_EQ(table.find(Prefix::parse("10.1.0.0/16")), Key{1});
  EXPECT_EQ(table.find(Prefix::parse("10.1.0.0/17")), std::nullopt);
  EXPECT_EQ(table.prefix_of(Key{2}), Prefix::parse("2001:db8::/32"));
  EXPECT_EQ(table.prefix_of(Key{3}), std::nullopt);
  EXPECT_EQ(table.schema(), table_of("10.0.0.0/8\n10.1.0.0/16\n10.0.0.0/8\n2001:DB8::/32").schema());
  EXPECT_NE(table.schema(), table_of("10.0.0.0/8\n10.1.0.0/17\n2001:db8::/32").schema());
  EXPECT_EQ(table.schema(), "prefixes-1:60d7e0516abb30b559a335717d738d58")
      << "a new schema would strand every saved total";
}

TEST(PrefixTable, AKeyKeepsItsMeaningThroughChanges) {
  const PrefixTable base = table_of(kBase, 2);
  Changes history{adding("10.0.5.0/24"), retiring("10.1.0.0/16"), retiring("10.0.5.0/24"), adding("9.0.0.0/8")};
  const PrefixTable changed = base.with_changes(history);
  EXPECT_EQ(changed.schema(), base.schema());
  EXPECT_EQ(changed.find(Prefix::parse("10.0.5.0/24")), Key{3});
  EXPECT_EQ(changed.longest_match(address("9.9.9.9")), Key{4});
  EXPECT_EQ(changed.longest_match(address("10.1.0.1")), Key{0});
  EXPECT_EQ(base.longest_match(address("10.1.0.1")), Key{1});
  EXPECT_THAT(changed.keys_within(Prefix::parse("10.0.0.0/8")), ElementsAre(Key{0}, Key{3}, Key{1}));

  history.push_back(adding("10.0.5.0/24"));
  EXPECT_EQ(changed.with_changes(history).longest_match(address("10.0.5.1")), Key{3});
}

TEST(PrefixTable, ReadsTheReuseOfRelease030) {
  PrefixTable table = table_of(kBase, 2);
  Changes history;
  std::string live = "10.1.0.0/16";
  for (std::uint64_t round = 0; round < 50; ++round) {
    const std::string gone = std::exchange(live, fmt::format("10.2.{}.0/24", round));
    const Key key = table.find(Prefix::parse(gone)).value();
    history.insert(history.end(),
                   {adding(live), retiring(gone), {PrefixChange::Kind::kReclaim, Prefix::parse(gone), {round, 1}}});
    table = table.with_changes(history);
    EXPECT_EQ(table.find(Prefix::parse(gone)), std::nullopt);
    EXPECT_EQ(table.prefix_of(key), std::nullopt);
    EXPECT_EQ(table.own_part(key, {round + 5, 3}), (Counts{5, 2}));
    EXPECT_EQ(table.room(), 0U);
    EXPECT_THAT(table.keys_within(Prefix()), ElementsAre(Key{0}, table.find(Prefix::parse(live))));
    EXPECT_EQ(table.used_keys(), 3U);
  }
  history.push_back({PrefixChange::Kind::kReclaim, Prefix::parse(live)});
  EXPECT_THAT([&] { return table.with_changes(history); }, refuses("not retired"));
}

TEST(PrefixTable, EachNumberingHasItsOwnSchema) {
  const PrefixTable later(PrefixList(), 2, 12);
  EXPECT_NE(later.schema(), PrefixTable(PrefixList(), 2).schema());
  EXPECT_EQ(numbering_of(later.schema()), 12U);
  EXPECT_EQ(numbering_of(table_of(kBase).schema()), 0U);
}

TEST(PrefixTable, AWithheldKeysTrafficIsNotCountedForThePrefixAroundIt) {
  const Matcher matcher(table_of(kBase, 1).with_changes(Changes{adding("10.0.5.0/24")}).as_confirmed({Key{3}}, {}));
  EXPECT_EQ(matcher.match(address("10.0.5.1")), kNoKey);
  EXPECT_EQ(matcher.match(address("10.0.6.1")), Key{0});
}

TEST(PrefixTable, RefusesImpossibleChanges) {
  const PrefixTable table = table_of(kBase, 1);
  const auto applying = [&table](const Changes& history) { return [=] { return table.with_changes(history); }; };
  EXPECT_THAT(applying({adding("10.0.0.0/8")}), refuses("already tracked"));
  EXPECT_THAT(applying({retiring("11.0.0.0/8")}), refuses("not tracked"));
  EXPECT_THAT(applying({adding("1.0.0.0/8"), adding("2.0.0.0/8")}), refuses("all 1 spare keys are in use"));
  EXPECT_THAT([] { table_of(kBase, kMaxKeys); }, refuses("more than the limit"));
}

class ChangeFile : public testing::Test {
 protected:
  Scratch scratch;
  std::filesystem::path file = scratch.path("changes");
  PrefixTable base = table_of(kBase, 64);
};

TEST_F(ChangeFile, RecordsOnlyChangesThatDoSomething) {
  EXPECT_TRUE(load_changes(base, file).changes().empty());
  append_changes(base, file, Changes{adding("1.0.0.0/8"), adding("1.0.0.0/8"), adding("10.0.0.0/8")});
  append_changes(base, file, Changes{retiring("1.0.0.0/8"), retiring("1.0.0.0/8"), adding("1.0.0.0/8")});
  EXPECT_THAT(load_changes(base, file).changes(),
              ElementsAre(adding("1.0.0.0/8"), retiring("1.0.0.0/8"), adding("1.0.0.0/8")));
}

TEST_F(ChangeFile, WritesAllOrNothing) {
  const Changes changes{adding("1.0.0.0/8"), retiring("2.0.0.0/8")};
  EXPECT_THAT([&] { append_changes(base, file, changes); }, refuses("cannot retire 2.0.0.0/8"));
  EXPECT_TRUE(load_changes(base, file).changes().empty());
}

TEST_F(ChangeFile, TheDraftOfAKilledWriterIsNoObstacle) {
  std::ignore = scratch.write(fmt::format("changes.{}.new", ::getpid()), "half");
  append_changes(base, file, Changes{adding("1.0.0.0/8")});
  EXPECT_THAT(load_changes(base, file).changes(), ElementsAre(adding("1.0.0.0/8")));
}

TEST_F(ChangeFile, ConcurrentWritersLoseNothing) {
  std::vector<std::jthread> writers(8);
  for (std::size_t i = 0; i < writers.size(); ++i) {
    writers[i] = std::jthread([this, i] { append_changes(base, file, Changes{adding(fmt::format("1.0.0.{}", i))}); });
  }
  writers.clear();
  EXPECT_EQ(load_changes(base, file).changes().size(), 8U);
}

TEST_F(ChangeFile, WritesWhileARunningClusterHoldsItsFolder) {
  const Descriptor folder(::open(file.parent_path().c_str(), O_RDONLY | O_CLOEXEC));
  ASSERT_EQ(::flock(folder.fd(), LOCK_EX), 0);
  EXPECT_EQ(append_changes(base, file, Changes{adding("1.0.0.0/8")}).changes().size(), 1U);
}

TEST_F(ChangeFile, RefusesAFileThatWasEditedOrIsForeign) {
  append_changes(base, file, Changes{adding("1.0.0.0/8"), adding("0.0.0.0/24")});
  const std::string text = read_text_file(file);
  const auto loading = [this](const std::string& edited) {
    return [this, edited] { load_changes(base, scratch.write("edited", edited)); };
  };
  EXPECT_THAT(loading(text.substr(0, text.find("add 1.")) + text.substr(text.find("add 0."))),
              refuses("edited:3: the check"));
  EXPECT_THAT(loading(text.substr(0, text.find("/24") + 2)), refuses("edited:4: the check"));
  EXPECT_THAT(loading("tallycast-prefix-changes 2"), refuses("version \"2\""));
  EXPECT_THAT(loading(""), refuses("edited is empty"));
  EXPECT_THAT(loading(text.substr(0, 20)), refuses("edited is empty"));
  EXPECT_THAT(loading("10.0.0.0/8"), refuses("not a file of prefix changes"));
  EXPECT_THAT([&] { load_changes(table_of("10.0.0.0/8", 64), file); }, refuses("a different prefix file"));
}

TEST_F(ChangeFile, ARunningNodeRefusesToForgetAChange) {
  const PrefixTable running = append_changes(base, file, Changes{adding("1.0.0.0/8")});
  std::filesystem::remove(file);
  EXPECT_THAT([&] { load_changes(running, file); }, refuses("change 1 (1.0.0.0/8) is already in use"));
  append_changes(base, file, Changes{adding("2.0.0.0/8")});
  EXPECT_THAT([&] { load_changes(running, file); }, refuses("change 1 (1.0.0.0/8) is already in use"));
}

}  // namespace
}  // namespace tallycast::ingest
