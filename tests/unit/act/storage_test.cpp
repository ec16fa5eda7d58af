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
