#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "detector/bans/board_file.hpp"
#include "detector/bans/checked_line.hpp"
#include "detector/bans/message.hpp"
#include "detector/policy/config.hpp"
#include "migrations/bans/old_orders.hpp"
#include "protocol/control/register.hpp"
#include "unit/detector/bans/support.hpp"

namespace tallycast::detector {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

std::vector<std::string> describe(const std::vector<OutputRecord>& records) {
  std::vector<std::string> texts;
  texts.reserve(records.size());
  for (const OutputRecord& record : records) {
    texts.push_back(std::to_string(raw(record.subject.kind)) + (record.on ? " on " : " off ") +
                    record.subject.target.prefix->to_string());
  }
  return texts;
}

OutputRecord order(const char* prefix, bool on, std::uint64_t time) {
  return {.subject = {RecordKind::kOldOrder, {Prefix::parse(prefix)}}, .stamp = time << kIdBits, .on = on};
}

std::vector<OutputRecord> decode_backup(std::span<const Counts> counters, std::initializer_list<const char*> tracked,
                                        const std::vector<std::uint16_t>& actors = {}) {
  const Policy policy;
  return OldBackup{&policy, table_of(tracked).get(), actors}.decode({counters.begin(), counters.end()}, {}, {}, {});
}

OutputRecord told(const char* prefix) {
  return {.subject = {RecordKind::kScript, {Prefix::parse(prefix)}}, .stamp = 7, .on = true};
}

Lease lease(const char* prefix) {
  const Time now = Clock::now();
  return {
      .remedy = {{Prefix::parse(prefix)}, TrafficKind{6, 443, 0x12}}, .flood = {.last_over = now}, .ends = now + 60s};
}

TEST(BoardFile, KeepsRecordsLeasesAndTheirTimesAroundAHalfLine) {
  const Folder folder;
  BoardFile(folder / "new").append({{told("10.0.0.1")}});
  std::ofstream(folder / "new/bans", std::ios::app) << R"({"version":1,"rec)";
  BoardFile(folder / "new")
      .append({.records = {told("2001:db8::/48")}, .leases = {{lease("10.0.0.1")}, {{.unheard = {3}}}}});
  BoardFile file(folder / "new");
  file.replace(file.read());
  const BoardFile::Contents contents = file.read();
  EXPECT_THAT(describe(contents.records), ElementsAre("2 on 10.0.0.1/32", "2 on 2001:db8::/48"));
  EXPECT_EQ(contents.leases.leases.at(0).remedy, lease("10.0.0.1").remedy);
  EXPECT_LT(std::chrono::abs(contents.leases.leases.at(0).ends - (Clock::now() + 60s)), 30s);
  EXPECT_THAT(contents.leases.spells.at(0).unheard, ElementsAre(3));
}

TEST(BoardFile, TheNoteOfAnActionHasWhatItRestsOn) {
  const Folder folder;
  const Time now = Clock::now();
  BanBoard board;
  board.merge({{lease("10.0.0.1"), lease("10.0.0.2")}, {{.from = now, .until = now, .kept_until = now}}}, now);
  std::ofstream(folder / "bans") << BoardFile::note({told("10.0.0.1")}, board);
  const BoardFile::Contents ban = BoardFile(folder / "").read();
  EXPECT_THAT(describe(ban.records), ElementsAre("2 on 10.0.0.1/32"));
  ASSERT_EQ(ban.leases.size(), 1U);
  EXPECT_EQ(ban.leases.leases.at(0).remedy, lease("10.0.0.1").remedy);
  std::ofstream(folder / "bans") << BoardFile::note({{.subject = told("10.0.0.3").subject, .at = now}}, board);
  EXPECT_EQ(BoardFile(folder / "").read().leases.spells.size(), 1U);
}

TEST(BoardFile, AWallClockThatWasSetBackProlongsNoBan) {
  const Folder folder;
  const Duration wall = std::chrono::system_clock::now().time_since_epoch();
  BoardFile(folder / "").append({.leases = {{lease("10.0.0.1")}}});
  Message line = decode(lines_of(folder / "bans").back());
  line.version = 4;
  const auto read = [&] {
    std::ofstream(folder / "bans") << encode(line);
    return BoardFile(folder / "").read();
  };
  // It was written an hour ago, and the wall clock has been set back by that hour, or by more.
  line.sent -= std::chrono::hours(1);
  line.leases.shift(-std::chrono::hours(1));
  for (const Duration written : {wall, wall + std::chrono::years(1)}) {
    line.wall = written;
    EXPECT_LT(read().leases.leases.at(0).latest_end(), Clock::now());
  }
  line.boot = "an earlier one";
  line.wall = wall;
  line.records.push_back(order("10.0.0.2", true, 1));
  EXPECT_THAT(describe(read().records), ElementsAre("0 on 10.0.0.2/32"));
  EXPECT_EQ(read().leases.size(), 0U);
  line.boot.reset();
  line.sent = Time(wall + std::chrono::years(1));
  EXPECT_THAT(describe(read().records), ElementsAre("0 on 10.0.0.2/32"));
  EXPECT_EQ(read().leases.size(), 0U);
}

TEST(BoardFile, ItKeepsThePathsOfItsOutputsAndGivesWayToLaterNotes) {
  const Folder folder;
  BoardFile file(folder / "");
  OutputRecord script = told("10.0.0.1");
  script.subject.name = 7;
  file.append({{script}, {{7, "/old"}, {8, "/new"}}});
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
  line.version = 1;
  line.records.push_back(order("10.0.0.1", true, 1));
  std::ofstream(folder / "bans") << encode(line);
  BoardFile file(folder / "");
  const std::vector<OutputRecord> records = file.read().records;
  ASSERT_TRUE(file.needs_replacing(1));
  file.replace({records});
  EXPECT_EQ(file.read().records.size(), 1U);
  EXPECT_FALSE(file.needs_replacing(1));
}

TEST(BoardFile, OneOfALaterReleaseIsRefused) {
  const Folder folder;
  std::ofstream(folder / "bans") << with_checksum(R"({"version":8})") << '\n';
  EXPECT_THAT([&] { BoardFile(folder / "").read(); }, testing::ThrowsMessage<Error>(HasSubstr("has version 8")));
}

TEST(BoardFile, NoFlippedBitChangesWhatItSays) {
  const Folder folder;
  OrderSet orders;
  orders.add(Prefix::parse("192.0.2.7"), {.id = {1, 1}});
  BoardFile(folder / "").append({.records = {told("10.0.0.1")}, .orders = orders});
  const std::string whole = lines_of(folder / "bans").back();
  ASSERT_EQ(BoardFile(folder / "").read().orders, orders);
  // Some of the flips make two lines of one.
  std::ofstream out(folder / "bans");
  for (std::size_t bit = 0; bit < 8 * whole.size(); ++bit) {
    std::string line = whole;
    line[bit / 8] = static_cast<char>(line[bit / 8] ^ (1U << (bit % 8)));
    out << line << '\n';
  }
  out.close();
  BoardFile file(folder / "");
  file.append({{told("10.0.0.2")}});
  const BoardFile::Contents contents = file.read();
  EXPECT_THAT(describe(contents.records), ElementsAre("2 on 10.0.0.2/32"));
  EXPECT_FALSE(contents.orders);
  EXPECT_GE(contents.damaged_lines, 8 * whole.size());
  EXPECT_TRUE(file.needs_replacing(1));
}

TEST(BoardFile, OneThatCannotBeReadIsNotEmpty) {
  const Folder folder;
  create_directories(folder / "opens/bans");
  create_symlink(folder / "bans", folder / "bans");
  for (const char* name : {"opens", ""}) {
    EXPECT_THAT([&] { BoardFile(folder / name).read(); }, testing::ThrowsMessage<Error>(HasSubstr("cannot read")));
  }
}

TEST(OldBackup, ABanOfRelease020IsStillRead) {
  // A route for key 77, which follows from its ban, and a ban for key 1 at 123,456 packets a second.
  const std::array stored{Counts{0x4d00000005, 0x1e240ff93dbd2}, Counts{0x100000005, 0x1e240d4704cc0}};
  const std::vector<OutputRecord> records = decode_backup(stored, {"10.0.0.0/24", "10.0.1.0/24"});
  ASSERT_THAT(describe(records), ElementsAre("3 on 10.0.1.0/24", "2 on 10.0.1.0/24"));
  EXPECT_EQ(records[1].packets_per_s, 123'456U);
  std::vector<Counts> banks(4096);
  banks.push_back(stored[1]);
  const std::vector<std::uint16_t> owners{7, 5};
  const OutputRecord told = decode_backup(banks, {"10.0.0.0/24", "10.0.1.0/24"}, owners).at(1);
  EXPECT_TRUE(told.is_held_by(5) && !told.is_held_by(7));
  banks[0] = stored[1];
  const OutputRecord twice = decode_backup(banks, {"10.0.0.0/24", "10.0.1.0/24"}, owners).at(1);
  EXPECT_TRUE(twice.is_held_by(5) && twice.is_held_by(7));
  EXPECT_EQ(key_named_by(stored[1]), Key{1});
  const std::array renumbered{with_key(stored[1], Key{2})};
  EXPECT_EQ(describe(decode_backup(renumbered, {"9.0.0.0/24", "10.0.0.0/24", "10.0.1.0/24"})), describe(records));
}

TEST(OldBackup, AFlowspecRuleOfRelease030IsNoSweep) {
  // The route that drops UDP from port 123 to 10.0.2.2, and an operator's ban of 10.0.1.1.
  const std::array stored{Counts{0xa00020220000001, 0x7b110077f318d4}, Counts{0xa00010120000001, 0xda2802c4}};
  const std::vector<OutputRecord> records = decode_backup(stored, {"10.0.0.0/8"});
  ASSERT_EQ(records.size(), 1U);
  ASSERT_EQ(records[0].subject.kind, RecordKind::kOldOrder);
  EXPECT_THAT(describe(records), ElementsAre("0 on 10.0.1.1/32"));
}

TEST(OldBackup, ASpoiltRecordIsNotBelieved) {
  EXPECT_TRUE(decode_backup({{{0xa00010220000001, 0xda2802c4}}}, {"10.0.0.0/8"}).empty());
}

TEST(OldOrders, TheLatestStandsWhicheverFileIsConvertedFirst) {
  const OrderSet older = convert_old_orders(std::array{order("10.0.0.1", true, 6), order("10.0.0.2", false, 7),
                                                       order("10.0.0.3", true, 2), order("10.0.0.4", true, 8)});
  const OrderSet newer = convert_old_orders(
      std::array{order("10.0.0.1", false, 10), order("10.0.0.2", true, 11), order("10.0.0.2", false, 7),
                 OutputRecord{.subject = {RecordKind::kOldUnbanOfAll}, .stamp = 5U << kIdBits},
                 OutputRecord{.subject = {.kind = RecordKind::kOldRequest, .name = 77}}});
  for (auto [orders, other] : {std::pair(older, newer), std::pair(newer, older)}) {
    orders.merge(other);
    std::vector<Prefix> bans;
    std::ranges::copy_if(std::views::keys(orders.live()), std::back_inserter(bans),
                         [&set = orders](const Prefix& it) { return set.find(it)->is_ban(); });
    EXPECT_EQ(bans, prefixes({"10.0.0.2", "10.0.0.4"}));
    EXPECT_NE(orders.request(77), nullptr);
    orders.lift(bans[1]);
    EXPECT_FALSE(orders.merge(older));
  }
}

TEST(BoardFile, ItKeepsTheLatestOrdersAndDoesNotGrowWithThem) {
  const Folder folder;
  BoardFile file(folder / "");
  OrderSet orders;
  for (std::uint32_t number = 1; number <= 100; ++number) {
    orders.add(Prefix(Address::ipv4(number), 32), {.id = {1, number}});
    file.append({.orders = orders});
  }
  ASSERT_TRUE(file.needs_replacing(orders.size()));
  file.replace(file.read());
  EXPECT_EQ(lines_of(folder / "bans").size(), 1U);
  EXPECT_EQ(file.read().orders, orders);
}

TEST(BoardFile, AfterAFailedSyncItIsWrittenAnew) {
  const Folder folder;
  // This device takes writes, and cannot be synced.
  create_symlink(std::filesystem::path("/dev/null"), folder / "bans");
  BoardFile file(folder / "");
  file.append({{told("10.0.0.1")}});
  EXPECT_THAT([&] { file.sync(); }, testing::ThrowsMessage<Error>(HasSubstr("cannot sync")));
  EXPECT_TRUE(file.needs_replacing(1));
}

TEST(OrderSet, ItPassesOnTheFieldsOfLaterReleasesAndRefusesDamage) {
  OrderSet orders;
  Order order;
  order.id = {1, 1};
  order.extensions = {1, 2, 3};
  orders.add(Prefix::parse("2001:db8::/48"), order);
  std::string bytes = orders.encode();
  OrderSet other;
  other.merge(OrderSet::decode(bytes));
  EXPECT_EQ(other, orders);
  for (std::size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_THROW(OrderSet::decode(bytes.substr(0, size)), Error);
  }
  ++bytes[0];
  EXPECT_THAT([&] { OrderSet::decode(bytes); }, testing::ThrowsMessage<Error>(HasSubstr("version 4")));

  // Version 2 lacks each ban's last 17 bytes, and version 1 five more.
  for (const auto& [version, lacking] : {std::pair('\2', 17), {'\1', 22}}) {
    bytes[0] = version;
    EXPECT_EQ(OrderSet::decode(bytes.substr(0, bytes.size() - lacking)), orders);
  }
}

TEST(OrderSet, TheLargestFitsIntoACellWithRoomForThousandsOfRuns) {
  OrderSet orders;
  for (std::uint64_t number = 1; number <= kMostBansByHand + kMostExemptions; ++number) {
    Order order{.kind = Order::Kind::kExemption, .id = {1, number}};
    if (number <= kMostBansByHand) {
      order = {.id = order.id, .handling = {std::string(kLongestResponseName, 'r')}};
    }
    orders.add(Prefix(Address::ipv6(1, number), 128), order);
  }
  const std::size_t requests = OrderSet::kMostRequests * sizeof(OrderSet::Request);
  EXPECT_LT(orders.encode().size() + kMostBytesOfAuthors + requests + (10'000 * sizeof(OrderId)), kMaxCellBytes);
}

TEST(Message, ItCarriesRoutesAndOrdersAndIsRefusedWhenCutShort) {
  OrderSet orders;
  orders.add(Prefix::parse("192.0.2.7/32"), {.id = {1, 1}});
  Message message;
  message.standing.accepted = {7, UINT64_MAX};
  message.orders = orders;
  const std::string text = encode(message);
  EXPECT_THAT(decode(text).standing.accepted, ElementsAre(7, UINT64_MAX));
  EXPECT_EQ(decode(text).orders, orders);
  for (std::size_t size = 0; size + 1 < text.size(); ++size) {
    EXPECT_THROW(decode(text.substr(0, size)), Error);
  }
}

}  // namespace
}  // namespace tallycast::detector
