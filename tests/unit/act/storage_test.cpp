#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <numeric>

#include "detector/act/backup.hpp"
#include "detector/act/board_file.hpp"
#include "detector/act/config.hpp"
#include "detector/act/message.hpp"
#include "unit/act/support.hpp"

namespace tallycast::act {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

std::vector<std::string> describe(const std::vector<Record>& records) {
  std::vector<std::string> texts;
  texts.reserve(records.size());
  for (const Record& record : records) {
    texts.push_back(std::to_string(raw(record.subject.kind)) + (record.on ? " on " : " off ") +
                    record.subject.target.prefix->to_string());
  }
  return texts;
}

Record order(const char* prefix, bool on, std::uint64_t time) {
  return {.subject = {RecordKind::kOrder, {ingest::Prefix::parse(prefix)}}, .stamp = time << kIdBits, .on = on};
}

Record wish(const char* prefix) {
  return {.subject = {RecordKind::kWish, {ingest::Prefix::parse(prefix)}},
          .stamp = 7,
          .on = true,
          .until = Clock::now() + 60s,
          .filters = {{6, 443, 0x12}}};
}

TEST(BoardFile, KeepsRecordsAndTheirTimesAroundAHalfLine) {
  const Folder folder;
  BoardFile(folder / "new").append({wish("10.0.0.1")}, {});
  std::ofstream(folder / "new/bans", std::ios::app) << R"({"version":1,"rec)";
  BoardFile(folder / "new").append({wish("2001:db8::/48")}, {});
  BoardFile file(folder / "new");
  file.replace(file.read().records, {});
  const std::vector<Record> records = file.read().records;
  ASSERT_THAT(describe(records), ElementsAre("1 on 10.0.0.1/32", "1 on 2001:db8::/48"));
  EXPECT_EQ(records[0].filters, wish("10.0.0.1").filters);
  EXPECT_LT(std::chrono::abs(records[0].until - (Clock::now() + 60s)), 30s);
}

TEST(BoardFile, AWallClockThatWasSetBackProlongsNoBan) {
  const Folder folder;
  const Duration wall = std::chrono::system_clock::now().time_since_epoch();
  BoardFile(folder / "").append({wish("10.0.0.1")}, {});
  Message line = decode(lines_of(folder / "bans").back());
  const auto read = [&] {
    std::ofstream(folder / "bans") << encode(line);
    return BoardFile(folder / "").read().records;
  };
  // It was written an hour ago, and the wall clock has been set back by that hour, or by more.
  line.sent -= std::chrono::hours(1);
  shift(line.records[0], -std::chrono::hours(1));
  for (const Duration written : {wall, wall + std::chrono::years(1)}) {
    line.wall = written;
    EXPECT_TRUE(read().at(0).has_lapsed(Clock::now()));
  }
  line.boot = "an earlier one";
  line.wall = wall;
  line.records.push_back(order("10.0.0.2", true, 1));
  EXPECT_THAT(describe(read()), ElementsAre("0 on 10.0.0.2/32"));
  line.boot.reset();
  line.sent = Time(wall + std::chrono::years(1));
  EXPECT_THAT(describe(read()), ElementsAre("0 on 10.0.0.2/32"));
}

TEST(BoardFile, ItKeepsThePathsOfItsOutputsAndGivesWayToLaterNotes) {
  const Folder folder;
  BoardFile file(folder / "");
  Record told = order("10.0.0.1", true, 1);
  told.subject = {.kind = RecordKind::kScript, .target = told.subject.target, .name = 7};
  file.append({told}, {{7, "/old"}, {8, "/new"}});
  file.set_aside_for(old_notes_in(folder / ""));
  EXPECT_EQ(file.read().outputs, (Outputs{{7, "/old"}}));
  std::ofstream(old_notes_in(folder / "")) << "";
  for (const int minutes : {-1, 1}) {
    last_write_time(old_notes_in(folder / ""), last_write_time(folder / "bans") + std::chrono::minutes(minutes));
    file.set_aside_for(old_notes_in(folder / ""));
    EXPECT_EQ(file.read().records.empty(), minutes > 0);
  }
}

TEST(BoardFile, OneOfVersion1IsRewritten) {
  const Folder folder;
  Message line;
  line.records.push_back(order("10.0.0.1", true, 1));
  std::ofstream(folder / "bans") << encode(line);
  BoardFile file(folder / "");
  const std::vector<Record> records = file.read().records;
  ASSERT_TRUE(file.needs_replacing(1));
  file.replace(records, {});
  EXPECT_EQ(file.read().records.size(), 1U);
  EXPECT_FALSE(file.needs_replacing(1));
}

TEST(BoardFile, OneOfALaterReleaseIsRefused) {
  const Folder folder;
  std::ofstream(folder / "bans") << R"({"version":3})" << '\n';
  EXPECT_THAT([&] { BoardFile(folder / "").read(); }, testing::ThrowsMessage<Error>(HasSubstr("has version 3")));
}

TEST(Backup, ABanOfRelease020IsStillRead) {
  // A route for key 77, which follows from its ban, and a ban for key 1 at 123,456 packets a second.
  const std::array stored{Counts{0x4d00000005, 0x1e240ff93dbd2}, Counts{0x100000005, 0x1e240d4704cc0}};
  const std::vector<Record> records = decode_backup(stored, {}, *table_of({"10.0.0.0/24", "10.0.1.0/24"}), {});
  ASSERT_THAT(describe(records), ElementsAre("3 on 10.0.1.0/24", "2 on 10.0.1.0/24"));
  EXPECT_EQ(records[1].packets_per_s, 123'456U);
  std::vector<Counts> banks(4096);
  banks.push_back(stored[1]);
  const std::array<std::uint16_t, 2> owners{7, 5};
  const Record told = decode_backup(banks, {}, *table_of({"10.0.0.0/24", "10.0.1.0/24"}), {}, {}, owners).at(1);
  EXPECT_TRUE(told.is_held_by(5) && !told.is_held_by(7));
  banks[0] = stored[1];
  const Record twice = decode_backup(banks, {}, *table_of({"10.0.0.0/24", "10.0.1.0/24"}), {}, {}, owners).at(1);
  EXPECT_TRUE(twice.is_held_by(5) && twice.is_held_by(7));
  EXPECT_EQ(key_named_by(stored[1]), Key{1});
  const std::array renumbered{with_key(stored[1], Key{2})};
  EXPECT_EQ(describe(decode_backup(renumbered, {}, *table_of({"9.0.0.0/24", "10.0.0.0/24", "10.0.1.0/24"}), {})),
            describe(records));
}

TEST(Backup, AFlowspecRuleOfRelease030IsNoSweep) {
  // The route that drops UDP from port 123 to 10.0.2.2, and an operator's ban of 10.0.1.1.
  const std::array stored{Counts{0xa00020220000001, 0x7b110077f318d4}, Counts{0xa00010120000001, 0xda2802c4}};
  const std::vector<Record> records = decode_backup(stored, {}, *table_of({"10.0.0.0/8"}), {});
  ASSERT_EQ(records.size(), 1U);
  ASSERT_EQ(records[0].subject.kind, RecordKind::kOrder);
  EXPECT_THAT(describe(records), ElementsAre("0 on 10.0.1.1/32"));
}

TEST(BoardFile, ItAndTheBoardForgetTheOldestUnbansAndStillOverruleTheirBans) {
  const auto unban = [](std::uint32_t number) {
    return Record{.subject = {RecordKind::kOrder, {ingest::Prefix(ingest::Address::ipv4(number), 32)}},
                  .stamp = std::uint64_t{number} << kIdBits};
  };
  Board board;
  board.merge(order("10.0.0.1", true, 1));
  for (std::uint32_t number = 1; number <= Board::kMostKeptOff + 2000; ++number) {
    board.merge(unban(number));
  }
  board.sweep_old_unbans();
  board.merge(unban(5));
  board.merge(order("0.0.0.6", true, 2));
  EXPECT_EQ(board.size(), Board::kMostKeptOff + 2);
  EXPECT_EQ(board.changes(0, 1).first.at(0).stamp, unban(2001).stamp);
  // An actor with an old board loses the ban that was lifted, and keeps the other.
  Board old;
  old.merge(order("10.0.0.1", true, 1));
  old.merge(order("0.0.0.6", true, 2));
  std::ranges::for_each(board.changes(0).first, [&](const Record& record) { old.merge(record); });
  std::vector<Record> bans = old.orders();
  std::erase_if(bans, std::not_fn(&Record::on));
  EXPECT_THAT(describe(bans), ElementsAre("0 on 10.0.0.1/32"));

  const Folder folder;
  BoardFile file(folder / "");
  file.append(board.changes(0, 1100).first, {});
  ASSERT_TRUE(file.needs_replacing(1));
  file.replace({unban(1)}, {});
  EXPECT_EQ(file.read().records.size(), 1U);
}

TEST(Backup, ARecordThatASecondWriterSpoiltIsNotBelieved) {
  const auto table = table_of({"10.0.0.0/8"});
  const std::vector<Counts> counters =
      encode_backup({order("2001:db8::7", true, 9), order("10.0.0.0/24", true, 8)}, {}, 0);
  EXPECT_THAT(describe(decode_backup(counters, {}, *table, {})),
              ElementsAre("0 on 2001:db8::7/128", "0 on 10.0.0.0/24"));
  for (const std::size_t key : {0, 1}) {
    std::vector<Counts> spoilt = counters;
    spoilt[key] += counters[2];
    EXPECT_THAT(describe(decode_backup(spoilt, {}, *table, {})), ElementsAre("0 on 10.0.0.0/24"));
  }
}

TEST(Backup, ItHasRoomForAnUnbanBesideAnyNumberOfBans) {
  for (const std::uint32_t bans : {7700U, 8100U, std::uint32_t{kMostBansByHand} - 1}) {
    std::vector<Record> orders{{.subject = {RecordKind::kSweep}, .stamp = 1U << kIdBits}};
    for (std::uint32_t number = 0; number < bans + 1000; ++number) {
      const std::uint64_t stamp = (std::uint64_t{number} + 2) << kIdBits;
      const ingest::Prefix prefix(ingest::Address::ipv4(number), 32);
      orders.push_back({.subject = {RecordKind::kOrder, {prefix}}, .stamp = stamp, .on = number < bans});
      orders.push_back({.subject = {.kind = RecordKind::kRequest, .name = number}, .stamp = stamp});
    }
    orders.push_back(order("10.0.0.1", false, 100'000));
    const std::vector<Record> held = decode_backup(encode_backup(orders, {}, 0), {}, *table_of({"10.0.0.0/8"}), {});
    EXPECT_EQ(std::ranges::count_if(held, &Record::on), bans);
    EXPECT_EQ(std::ranges::count(held, orders.back().subject, &Record::subject), 1);
    EXPECT_EQ(std::ranges::count(held, orders.front().subject, &Record::subject), bans + 1 < kMostBansByHand ? 1 : 0);
  }
}

TEST(Backup, AFullOneShowsWhichBansOfALoneActorWereLifted) {
  std::vector<Record> orders{order("10.0.0.1", false, 2), order("10.0.0.2", true, 1)};
  Board old;
  old.merge(order("10.0.0.1", true, 1));
  old.merge(orders[1]);
  // The backup may be older than the folder.
  old.merge(order("10.0.0.3", true, 100'000));
  EXPECT_THAT(describe(forgotten_unbans(encode_backup({order("10.0.0.4", false, 9)}, {}, 0), old)), ElementsAre());
  for (std::uint32_t number = 0; number < kMostBansByHand; ++number) {
    orders.push_back({.subject = {RecordKind::kOrder, {ingest::Prefix(ingest::Address::ipv4(number), 32)}},
                      .stamp = (std::uint64_t{number} + 3) << kIdBits});
  }
  std::vector<Counts> counters = encode_backup(orders, {}, 0);
  EXPECT_THAT(describe(forgotten_unbans(counters, old)), ElementsAre("0 off 10.0.0.1/32"));

  // A second writer spoils the ban that stands, which the present folder must keep.
  counters[0] += counters[2];
  Board present;
  std::ranges::for_each(orders, [&](const Record& record) { present.merge(record); });
  EXPECT_THAT(describe(forgotten_unbans(counters, present)), ElementsAre());
}

// A known issue among several actors: journal/bugs/1506-full-backup-forgets-unbans.md.
TEST(KnownIssues, AFullBackupOverrulesEveryLiftedBanOfAnOldFolder) {
  std::vector<Record> orders{order("10.0.0.1", false, 2)};
  for (std::uint32_t number = 0; number < kMostBansByHand; ++number) {
    orders.push_back({.subject = {RecordKind::kOrder, {ingest::Prefix(ingest::Address::ipv4(number), 32)}},
                      .stamp = (std::uint64_t{number} + 3) << kIdBits});
  }
  Board old;
  old.merge(order("10.0.0.1", true, 1));
  for (const Record& record : decode_backup(encode_backup(orders, {}, 0), {}, *table_of({"10.0.0.0/8"}), {})) {
    old.merge(record);
  }
  const auto lifted_bans_in_force = std::ranges::count_if(old.of(RecordKind::kOrder), &Record::on);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(lifted_bans_in_force, 0), "lifted_bans_in_force");
}

TEST(Backup, ItOverrulesOlderOrdersOnlyAndMovesNoRecord) {
  const auto table = table_of({"10.0.0.0/8"});
  constexpr std::uint64_t kNow = 17'000'000'000'000;
  const std::vector<Counts> held =
      encode_backup({order("10.0.0.1", false, kNow), order("10.0.0.2", true, kNow), order("10.0.0.3", true, kNow),
                     Record{.subject = {RecordKind::kSweep}, .stamp = (kNow - 5) << kIdBits},
                     Record{.subject = {.kind = RecordKind::kRequest, .name = UINT64_MAX}, .stamp = kNow << kIdBits}},
                    {}, 1);
  Board board;
  board.merge(order("10.0.0.1", true, kNow - 1));
  board.merge(order("10.0.0.3", false, kNow + 1));
  board.merge(order("10.0.0.4", true, kNow - 6));
  std::ranges::for_each(decode_backup(held, {}, *table, {}, kNow * kStampUnit),
                        [&](const Record& record) { board.merge(record); });
  const auto orders = board.of(RecordKind::kOrder);
  EXPECT_THAT(describe({orders.begin(), orders.end()}),
              ElementsAre("0 off 10.0.0.1/32", "0 on 10.0.0.2/32", "0 off 10.0.0.3/32"));
  EXPECT_NE(board.find({.kind = RecordKind::kRequest, .name = UINT64_MAX}), nullptr);
  const std::vector<Counts> next = encode_backup(board.orders(), held, 2);
  EXPECT_EQ(std::inner_product(held.begin(), held.end(), next.begin(), 0, std::plus(), std::not_equal_to()), 1);
}

}  // namespace
}  // namespace tallycast::act
