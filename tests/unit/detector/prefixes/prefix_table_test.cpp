#include "detector/prefixes/key_log.hpp"
#include "tallycast/cluster.hpp"
#include "unit/detector/inputs/fixtures.hpp"

namespace tallycast::detector {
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

TEST(PrefixTable, EachNumberingHasItsOwnSchema) {
  const PrefixTable later(PrefixList(), 2, 12);
  EXPECT_NE(later.schema(), PrefixTable(PrefixList(), 2).schema());
  EXPECT_EQ(numbering_of(later.schema()), 12U);
  EXPECT_EQ(numbering_of(table_of(kBase).schema()), 0U);
}

TEST(PrefixTable, RefusesImpossibleChanges) {
  const PrefixTable table = table_of(kBase, 1);
  const auto applying = [&table](const Changes& changes) { return [=] { return table.plan(changes); }; };
  EXPECT_THAT(applying({retiring("11.0.0.0/8")}), refuses("not tracked"));
  EXPECT_THAT([&] { return table.with(std::array{KeyRecord{Key{kMaxKeys}}}); }, refuses("there can be"));
  EXPECT_THAT([] { table_of(kBase, kMaxKeys); }, refuses("more than the limit"));
}

TEST(PrefixTable, GrowsWhenItsSpareKeysRunOut) {
  const PrefixTable first = table_of(kBase, 1);
  const PrefixTable table = first.with_changes(Changes{adding("1.0.0.0/8"), adding("2.0.0.0/8")});
  EXPECT_EQ(table.find(Prefix::parse("2.0.0.0/8")), Key{first.keys()});
  EXPECT_GT(table.keys(), first.keys());
  EXPECT_EQ(table.tracked_keys(), first.tracked_keys() + 2);
  EXPECT_EQ(table.schema(), first.schema());
}

TEST(PrefixTable, RecordsOnlyChangesThatDoSomething) {
  const PrefixTable table =
      table_of(kBase, 2).with_changes(Changes{adding("1.0.0.0/8"), adding("1.0.0.0/8"), adding("10.0.0.0/8")});
  EXPECT_EQ(table.changes(), 1U);
  EXPECT_THAT(table.plan(Changes{retiring("1.0.0.0/8"), adding("1.0.0.0/8")}), testing::IsEmpty());
  EXPECT_NE(table.with_changes(Changes{retiring("1.0.0.0/8")}).changes_digest(),
            table.with_changes(Changes{retiring("10.0.0.0/8")}).changes_digest());
}

TEST(PrefixTable, OnlyAddedPrefixesHaveNames) {
  const PrefixTable table = table_of(kBase, 2).with_changes(Changes{retiring("10.0.0.0/8")});
  EXPECT_TRUE(table.names().empty());
  const PrefixTable one = table.with_changes(Changes{adding("1.0.0.0/8")});
  ASSERT_EQ(one.names().size(), 1U);
  EXPECT_EQ(one.names()[0].name, one.name_of(Key{3}));
  EXPECT_NE(one.name_of(Key{3}), table.with_changes(Changes{adding("2.0.0.0/8")}).name_of(Key{3}));
}

TEST(PrefixTable, CountsOfAnotherHistoryGoToTheSamePrefixOrTheOneAroundIt) {
  const PrefixTable base = table_of(kBase, 3);
  const PrefixTable old = base.with_changes(Changes{adding("1.0.0.0/8"), adding("10.1.0.0/24"), adding("2.0.0.0/8")})
                              .with_unconfirmed({{0, 6}});
  const PrefixTable now = base.with_changes(Changes{adding("10.1.0.0/25"), adding("1.0.0.0/8")});
  EXPECT_FALSE(now.keeps_keys_of(old));
  EXPECT_TRUE(now.keeps_keys_of(base.with_unconfirmed({{0, 6}})));
  EXPECT_EQ(now.heir_of(Key{0}, old), Key{0});
  EXPECT_EQ(now.heir_of(Key{3}, old), Key{4});
  EXPECT_EQ(now.heir_of(Key{4}, old), Key{1});
  EXPECT_EQ(now.heir_of(Key{5}, old), std::nullopt);
}

TEST(PrefixTable, APrefixWithTwoKeysUsesTheLower) {
  const Prefix twice = Prefix::parse("1.0.0.0/8");
  const PrefixTable table = table_of(kBase, 2).with(
      std::array{KeyRecord{.key = Key{4}, .prefix = twice}, KeyRecord{.key = Key{3}, .prefix = twice}});
  EXPECT_EQ(table.find(twice), Key{3});
  EXPECT_THAT(table.keys_within(twice), ElementsAre(Key{3}));
}

TEST(KeyLog, KeepsItsFormatAndRefusesDamage) {
  using enum KeyRecord::State;
  const KeyLog log{{{Key{3}, kTracked, Prefix::parse("10.0.5.0/24")},
                    {Key{258}, kRetired, Prefix::parse("2001:db8::1/128"), {7, 1}},
                    {Key{4}, kReserved}},
                   9};
  Buffer bytes = log.encode();
  EXPECT_THAT(Buffer(bytes.begin(), bytes.begin() + 9), ElementsAre(0, 3, 0, 0, 0, 24, 10, 0, 5));
  EXPECT_EQ(KeyLog::decode(bytes).records, log.records);
  EXPECT_EQ(KeyLog::decode(bytes).lines_imported, 9U);
  EXPECT_THAT([&] { KeyLog::decode(Bytes(bytes).first(8)); }, refuses("malformed"));
  bytes[5] = 33;
  EXPECT_THAT([&] { KeyLog::decode(bytes); }, refuses("malformed"));
}

}  // namespace
}  // namespace tallycast::detector
