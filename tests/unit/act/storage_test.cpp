#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "detector/act/backup.hpp"
#include "detector/act/board_file.hpp"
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

Record wish(const char* prefix) {
  return {.subject = {RecordKind::kWish, {ingest::Prefix::parse(prefix)}},
          .stamp = 7,
          .on = true,
          .until = Clock::now() + 60s,
          .filters = {{6, 443, 0x12}}};
}

TEST(BoardFile, KeepsRecordsAndTheirTimesAroundAHalfLine) {
  const Folder folder;
  BoardFile(folder / "new").append({wish("10.0.0.1")});
  std::ofstream(folder / "new/bans", std::ios::app) << R"({"version":1,"rec)";
  BoardFile(folder / "new").append({wish("2001:db8::/48")});
  BoardFile file(folder / "new");
  file.replace(file.read());
  const std::vector<Record> records = file.read();
  ASSERT_THAT(describe(records), ElementsAre("1 on 10.0.0.1/32", "1 on 2001:db8::/48"));
  EXPECT_EQ(records[0].filters, wish("10.0.0.1").filters);
  EXPECT_LT(std::chrono::abs(records[0].until - (Clock::now() + 60s)), 30s);
}

TEST(BoardFile, AWallClockThatWasSetBackProlongsNoBan) {
  const Folder folder;
  const Time next_year(std::chrono::system_clock::now().time_since_epoch() + std::chrono::years(1));
  Message line;
  line.sent = next_year;
  line.records.emplace_back(wish("10.0.0.1")).until = next_year + 60s;
  std::ofstream(folder / "bans") << encode(line);
  const Time until = BoardFile(folder / "").read().at(0).until;
  EXPECT_LT(until, Clock::now() + 61s);
}

TEST(BoardFile, OneOfALaterReleaseIsRefused) {
  const Folder folder;
  std::ofstream(folder / "bans") << R"({"version":2})" << '\n';
  EXPECT_THAT([&] { BoardFile(folder / "").read(); }, testing::ThrowsMessage<Error>(HasSubstr("has version 2")));
}

TEST(Backup, ABanOfRelease020IsStillRead) {
  // A route for key 77, which follows from its ban, and a ban for key 1 at 123,456 packets a second.
  const std::array stored{Counts{0x4d00000005, 0x1e240ff93dbd2}, Counts{0x100000005, 0x1e240d4704cc0}};
  const std::vector<Record> records = decode_backup(stored, {}, *table_of({"10.0.0.0/24", "10.0.1.0/24"}), {});
  ASSERT_THAT(describe(records), ElementsAre("3 on 10.0.1.0/24", "2 on 10.0.1.0/24"));
  EXPECT_EQ(records[1].packets_per_s, 123'456U);
}

TEST(BoardFile, ItAndTheBoardForgetTheOldestUnbansForGood) {
  const auto unban = [](std::uint32_t number) {
    return Record{.subject = {RecordKind::kOrder, {ingest::Prefix(ingest::Address::ipv4(number), 32)}},
                  .stamp = number};
  };
  Board board;
  for (std::uint32_t number = 1; number <= Board::kMostKeptOff + 5; ++number) {
    board.merge(unban(number));
  }
  board.prune({});
  board.merge(unban(5));
  EXPECT_EQ(board.size(), Board::kMostKeptOff);
  EXPECT_EQ(board.changes(0, 1).first.at(0).stamp, 6U);

  const Folder folder;
  BoardFile file(folder / "");
  file.append(board.changes(0, 1100).first);
  ASSERT_TRUE(file.needs_replacing(1));
  file.replace({unban(1)});
  EXPECT_EQ(file.read().size(), 1U);
}

TEST(Backup, ARecordThatASecondWriterSpoiltIsNotBelieved) {
  const auto table = table_of({"10.0.0.0/8"});
  const std::vector<Counts> counters = encode_backup(prefixes({"2001:db8::7", "10.0.0.0/24"}));
  EXPECT_THAT(describe(decode_backup(counters, {}, *table, {})),
              ElementsAre("0 on 10.0.0.0/24", "0 on 2001:db8::7/128"));
  for (const std::size_t key : {0, 1}) {
    std::vector<Counts> spoilt = counters;
    spoilt[key] += counters[2];
    EXPECT_THAT(describe(decode_backup(spoilt, {}, *table, {})), ElementsAre("0 on 10.0.0.0/24"));
  }
}

}  // namespace
}  // namespace tallycast::act
