#include "detector/prefixes/change_file.hpp"

#include <fmt/format.h>

#include "detector/prefixes/text.hpp"
#include "unit/detector/inputs/fixtures.hpp"

namespace tallycast::detector {
namespace {

using Lines = std::vector<std::string>;

constexpr std::uint64_t kReusedWeight = 1U << 16U;

Counts claims_for(std::string_view prefix, std::uint64_t claims = 2) {
  return {Prefix::parse(prefix).hash() * claims, claims};
}

class Upgrading : public testing::Test {
 protected:
  [[nodiscard]] std::string text_of(const Lines& lines) const {
    std::string link = base.schema();
    std::string text = fmt::format("tallycast-prefix-changes 1 {}\n", link);
    for (const std::string& line : lines) {
      const std::string chained = fmt::format("{} {}", link, line);
      link = sha256_hex({std::as_bytes(std::span(chained))}).substr(0, 12);
      text += fmt::format("{} {}\n", line, link);
    }
    return text;
  }
  [[nodiscard]] ChangeFile file(const Lines& lines) const { return {base, scratch.write("changes", text_of(lines))}; }

  /// A replica with this file starts.
  void start(const Lines& lines) {
    const KeyRange all{0, base.keys()};
    const auto traffic = [this](std::span<const Key> keys) { return std::vector(keys.size(), total); };
    const KeyLog log = imported ? file(lines).later_import(table, all, *imported, claims)
                                : file(lines).first_import({all, claims, traffic});
    table = table.with(log.records);
    imported = std::max(imported.value_or(0), log.lines_imported);
  }
  [[nodiscard]] std::optional<Key> key_of(std::string_view prefix) const { return table.find(Prefix::parse(prefix)); }

  Scratch scratch;
  PrefixTable base = table_of("10.0.0.0/8", 2);
  PrefixTable table = base;
  std::optional<std::uint32_t> imported;
  std::vector<Counts> claims{claims_for("1.0.0.0/8"), {}};
  Counts total;
};

TEST_F(Upgrading, RefusesAFileThatWasEditedOrIsForeign) {
  const std::string text = text_of({"add 1.0.0.0/8", "add 0.0.0.0/24"});
  const auto loading = [this](const std::string& edited) {
    return [this, edited] { return ChangeFile(base, scratch.write("edited", edited)); };
  };
  EXPECT_THAT(loading(text.substr(0, text.find("add 1.")) + text.substr(text.find("add 0."))),
              refuses("edited:2: the check"));
  EXPECT_THAT(loading(text.substr(0, text.find("/24") + 2)), refuses("edited:3: the check"));
  EXPECT_THAT(loading("tallycast-prefix-changes 2"), refuses("version \"2\""));
  EXPECT_THAT(loading("# Do not"), refuses("edited is empty"));
  EXPECT_THAT(loading("10.0.0.0/8"), refuses("not a file of prefix changes"));
  EXPECT_THAT(loading("tallycast-prefix-changes 1 prefixes-1:00"), refuses("a different prefix file"));
  EXPECT_THAT(loading(text_of({"retire 1.0.0.0/8"})), refuses("not possible"));
  EXPECT_TRUE(ChangeFile(base, scratch.path("absent")).records().empty());
}

TEST_F(Upgrading, ALongerCopyAddsItsLastChangesAndAShorterUndoesNone) {
  const Lines shorter{"add 1.0.0.0/8", "retire 10.0.0.0/8"};
  start(shorter);
  EXPECT_TRUE(table.retired(Key{0}));
  start({"add 1.0.0.0/8", "retire 10.0.0.0/8", "add 10.0.0.0/8", "add 2.0.0.0/8"});
  start(shorter);
  EXPECT_FALSE(table.retired(Key{0}));
  EXPECT_EQ(key_of("2.0.0.0/8"), Key{2});
}

TEST_F(Upgrading, ALongerCopyUndoesNoCommand) {
  start({"add 1.0.0.0/8"});
  Buffer log = KeyLog{table.records(), 1}.encode();
  const std::vector<KeyRecord> ordered = table.plan(std::array{adding("2.0.0.0/8")});
  Writer(log).append(KeyLog{ordered}.encode());
  table = table.with(ordered);

  const ChangeFile longer = file({"add 1.0.0.0/8", "add 2.0.0.0/8", "retire 2.0.0.0/8", "retire 1.0.0.0/8"});
  const std::set<Key> settled = KeyLog::decode(log).changed_since_import();
  table = table.with(longer.later_import(table, {0, base.keys()}, 1, claims, settled).records);
  EXPECT_FALSE(table.retired(Key{2}));
  EXPECT_TRUE(table.retired(Key{1}));
}

TEST_F(Upgrading, AClaimedKeyWaitsForItsOwnPrefix) {
  start({"add 3.0.0.0/8", "add 1.0.0.0/8", "retire 10.0.0.0/8"});
  EXPECT_EQ(table.tracked_keys(), 1U);
  EXPECT_EQ(table.nameless_keys(), 1U);
  table = table.with_changes(std::array{adding("3.0.0.0/8"), adding("1.0.0.0/8")});
  EXPECT_EQ(key_of("1.0.0.0/8"), Key{1});
  EXPECT_EQ(key_of("3.0.0.0/8"), Key{2});
}

TEST_F(Upgrading, ThePledgesOfTwoRivalsThatBothDiedLeaveTheKeyUsable) {
  claims = {{0xABCDE002ULL << 32U, 0xABCDE002ULL << 32U}, {}};
  start({"add 3.0.0.0/8"});
  EXPECT_EQ(key_of("3.0.0.0/8"), Key{1});
}

TEST_F(Upgrading, AKeyWithClaimsForTwoPrefixesGoesToNeitherAndBlocksNoOther) {
  claims[0] += claims_for("3.0.0.0/8");
  claims[1] = claims_for("2.0.0.0/8");
  start({"add 1.0.0.0/8", "add 2.0.0.0/8"});
  EXPECT_EQ(table.prefix_of(Key{1}), std::nullopt);
  EXPECT_EQ(key_of("2.0.0.0/8"), Key{2});
}

/// Release 0.3.0 has given the first key, which had counted 100 bytes in 10 packets, to 3.0.0.0/8.
class UpgradingReusedKeys : public Upgrading {
 protected:
  UpgradingReusedKeys() {
    lines.insert(lines.end() - 1, fmt::format("reclaim 10.0.0.0/8 100 10 {} {}", claims[0].bytes, claims[0].packets));
    claims[0] += claims_for("3.0.0.0/8", kReusedWeight);
    claims[1] = claims_for("2.0.0.0/8");
  }
  Counts own_part(Counts of_total) {
    total = of_total;
    imported.reset();
    start(lines);
    return table.own_part(key_of("3.0.0.0/8").value(), total);
  }

  Lines lines{"add 1.0.0.0/8", "add 2.0.0.0/8", "retire 10.0.0.0/8", "add 3.0.0.0/8"};
};

TEST_F(UpgradingReusedKeys, TheFormerPrefixsCountsStayOut) {
  EXPECT_EQ(own_part({105, 11}), (Counts{5, 1}));
  EXPECT_EQ(key_of("10.0.0.0/8"), std::nullopt);
  start({});
  EXPECT_EQ(key_of("3.0.0.0/8"), Key{0});
}

TEST_F(UpgradingReusedKeys, ACopyThatLacksTheReuseCannotGoFirst) {
  while (!lines.empty()) {
    lines.pop_back();
    EXPECT_THAT([this] { start(lines); }, refuses("lacks that"));
  }
}

TEST_F(UpgradingReusedKeys, AClusterThatBeganAgainHasOnlyThePresentPrefixsCounts) {
  claims = {{}, {}};
  EXPECT_EQ(own_part({500, 50}), (Counts{500, 50}));
  claims[0].packets = 1ULL << 44U;
  EXPECT_EQ(own_part({1, 1}), (Counts{1, 1}));
}

TEST_F(UpgradingReusedKeys, ATotalThatMayBeFromABackupGoesToNoPrefix) {
  EXPECT_EQ(own_part({60, 6}), Counts{});
  EXPECT_EQ(table.own_part(Key{0}, {61, 7}), (Counts{1, 1}));
  claims = {{}, {}};
  EXPECT_EQ(own_part({60, 6}), Counts{});
}

}  // namespace
}  // namespace tallycast::detector
