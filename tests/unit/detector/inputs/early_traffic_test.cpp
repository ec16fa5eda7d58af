// What a replica counts before its prefixes are confirmed.
#include "detector/inputs/early_traffic.hpp"

#include <gmock/gmock.h>

#include "detector/prefixes/matcher.hpp"
#include "unit/detector/inputs/fixtures.hpp"

namespace tallycast::detector {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

PrefixTable unconfirmed_from(std::uint32_t first) {
  return table_of("192.0.2.0/24\n198.51.100.0/24").with_unconfirmed({{first, 2}});
}

TEST(EarlyTraffic, ForgetsWhatAConfirmedShardIsAboutToPublish) {
  EarlyTraffic early(unconfirmed_from(0));
  early.note(Address::ipv4(1), Key{0}, {100, 1});
  early.note(Address::ipv4(2), Key{1}, {200, 2});
  early.note(Address::ipv4(3), kNoKey, {300, 3});
  early.follow(unconfirmed_from(1));
  early.note(Address::ipv4(1), Key{0}, {100, 1});
  early.note(Address::ipv4(2), Key{1}, {200, 2});
  EXPECT_THAT(early.held(), ElementsAre(Entry{Key{1}, {400, 4}}));
  EXPECT_EQ(early.take().size(), 2U);
  EXPECT_THAT(early.take(), IsEmpty());
}

TEST(EarlyTraffic, IsBoundedAndKeepsRoomForTrackedAddresses) {
  EarlyTraffic early(unconfirmed_from(0));
  std::uint32_t address = 0;
  for (const Key key : {kNoKey, Key{0}}) {
    for (std::size_t nth = 0; nth < EarlyTraffic::kMostAddresses; ++nth) {
      early.note(Address::ipv4(address++), key, {100, 1});
    }
  }
  EXPECT_EQ(early.held().size(), EarlyTraffic::kMostAddresses / 2);
  EXPECT_EQ(early.stand_in(Address::ipv4(address), Key{0}), std::nullopt);
  EXPECT_EQ(early.address_of(early.stand_in(Address::ipv4(7), kNoKey).value_or(Key{})), Address::ipv4(7));
  EXPECT_EQ(early.take().size(), EarlyTraffic::kMostAddresses);
}

TEST(EarlyTraffic, GivesUpWhatFoundNoRoomOnlyWhereANewPrefixMayHaveAPart) {
  const PrefixTable old = table_of("192.0.2.0/24\n198.51.100.0/24", 2).with_unconfirmed({{0, 4}});
  EarlyTraffic early(old);
  for (std::uint32_t nth = 0; nth < EarlyTraffic::kMostAddresses; ++nth) {
    early.note(Address::ipv4(nth), Key{0}, {100, 1});
  }
  early.note(address("192.0.2.9"), Key{0}, {200, 2});
  early.note(address("198.51.100.9"), Key{1}, {300, 3});
  early.note(address("203.0.113.9"), kNoKey, {400, 4});
  EXPECT_THAT(early.give_up(old), IsEmpty());
  EXPECT_THAT(early.give_up(old.with_changes(std::vector{retiring("192.0.2.0/24")})), IsEmpty());
  EXPECT_THAT(early.give_up(old.with_changes(std::vector{adding("198.51.100.128/25")})),
              ElementsAre(Entry{Key{1}, {300, 3}}));
  EXPECT_THAT(early.give_up(old.with_changes(std::vector{adding("198.51.100.128/25"), adding("203.0.113.0/24")})),
              ElementsAre(Entry{kNoKey, {400, 4}}));
}

}  // namespace
}  // namespace tallycast::detector
