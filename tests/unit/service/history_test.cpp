// What the history keeps beside an attack's record, and how attacks are found.
#include <gmock/gmock.h>

#include <fstream>
#include <thread>

#include "detector/node/attacks/attack_search.hpp"
#include "detector/node/attacks/packet_store.hpp"
#include "detector/node/attacks/rate_curve.hpp"

namespace tallycast::service {
namespace {

using namespace std::chrono_literals;
using ingest::Prefix;
using testing::HasSubstr;

constexpr Time kZero(4096s);

TEST(RateCurve, SpreadsTrafficOverItsSpanInAnyOrder) {
  RateCurve curve;
  EXPECT_EQ(curve.to_json(false), nullptr);
  curve.add({kZero + 325ms, kZero + 425ms, 1600, 20});
  curve.add({kZero, kZero, 80, 1});
  EXPECT_EQ(curve.to_json(false)["packets_per_s"], Json({10, 0, 0, 150, 50}));
  EXPECT_EQ(curve.to_json(true)["bits_per_s"], Json({800, 0, 0}));
  curve.add({kZero, kZero + 400ms, 320, 4});
  EXPECT_EQ(curve.to_json(false)["packets_per_s"], Json({50, 13}));
}

TEST(RateCurve, ADayTakesNoMoreRoomAndLosesNoPacket) {
  RateCurve curve;
  for (Time time = kZero + 7s; time < kZero + 7s + 24h; time += 1s) {
    curve.add({time, time + 1s, 8e6, 1000});
  }
  const Json rates = curve.to_json(false);
  EXPECT_THAT(rates["packets_per_s"].size(), testing::AllOf(testing::Gt(32U), testing::Le(64U)));
  EXPECT_EQ(rates["packets_per_s"][10], 1000);
  EXPECT_NEAR(packets_in(rates), 86'400'000, 2000);
}

TEST(RateCurve, SamplesShowAFloodsRise) {
  std::vector<ingest::Sample> packets;
  for (Time time = kZero; time < kZero + 2s; time += 1ms) {
    packets.push_back({.since = time, .time = time, .packets = time < kZero + 1s ? 1U : 5U, .ip_bytes = 100});
  }
  const Json rates = RateCurve::of(packets).to_json(false);
  EXPECT_EQ(rates["packets_per_s"][5], 1000);
  EXPECT_EQ(rates["bits_per_s"][15], 4'000'000);
}

bool finds(const Query& query, const AttackPlace& attack) {
  const act::Groups groups{act::Group{.name = "acme", .prefixes = {Prefix::parse("192.0.2.0/25")}}};
  return AttackSearch({query}, groups).finds(attack);
}

TEST(AttackSearch, FindsWhatOverlapsItsTimes) {
  AttackPlace attack{.started = "2027-01-05T23:30:00.000Z", .ended = "2027-01-06T00:30:00.000Z"};
  EXPECT_TRUE(finds({{"since", "2027-01-06"}, {"until", "2027-01-06T00:01"}}, attack));
  EXPECT_TRUE(finds({{"since", "2027-01-06T02:30:00+02:00"}}, attack));
  EXPECT_FALSE(finds({{"since", "2027-01-06T00:30:00.001Z"}}, attack));
  EXPECT_FALSE(finds({{"until", "2027-01-05T23:30"}}, attack));
  attack.ended.reset();
  EXPECT_TRUE(finds({{"since", "2027-02-01"}}, attack));
  for (const char* bad : {"", "1800000000", "2027-02-30", "infinite-future"}) {
    EXPECT_THROW(finds({{"since", bad}}, attack), HttpError) << bad;
  }
  EXPECT_THROW(finds({{"since", "2027-01-06"}, {"until", "2027-01-06"}}, attack), HttpError);
}

TEST(AttackSearch, AGroupGetsNoAttackThatHasAnothersAddresses) {
  const AttackPlace shared{.addresses = Prefix::parse("192.0.2.0/24")};
  EXPECT_TRUE(finds({{"prefix", "192.0.2.7"}}, shared));
  EXPECT_FALSE(finds({{"group", "acme"}}, shared));
  EXPECT_TRUE(finds({{"group", "acme"}}, {.addresses = Prefix::parse("192.0.2.7")}));
  EXPECT_TRUE(finds({{"group", "acme"}}, {.sum = "acme"}));
  EXPECT_FALSE(finds({{"group", "acme"}}, {.sum = "zeta"}));
}

class PacketStoreTest : public testing::Test {
 protected:
  void TearDown() override { remove_all(folder()); }

  static std::filesystem::path folder() { return testing::TempDir() + fmt::format("packets-{}", ::getpid()); }
  static auto files() { return std::distance(std::filesystem::directory_iterator(folder()), {}); }
  static PacketStore open(std::uint64_t last_record = 1000) {
    return {folder(), {.files = 10, .bytes = 500}, [=](std::uint64_t serial) { return serial <= last_record; }};
  }
};

TEST_F(PacketStoreTest, KeepsTheNewestWithinItsRoomThroughRestarts) {
  for (std::uint64_t serial = 1; serial <= 20; ++serial) {
    open().put(serial, "victim 192.0.2.7/32", std::string(100, static_cast<char>('a' + serial)));
  }
  EXPECT_EQ(files(), 5);
  EXPECT_EQ(open().name_of(15), "");
  const std::string name = open().latest_of("victim 192.0.2.7/32");
  EXPECT_EQ(open().read(name), std::string(100, 'u'));
  for (std::uint64_t serial = 21; serial <= 40; ++serial) {
    open().put(serial, "sum", "x");
  }
  EXPECT_EQ(files(), 10);
  EXPECT_EQ(open().read(name), "");
}

TEST_F(PacketStoreTest, AnAttackDoesNotInheritThePacketsOfOneWhoseRecordWasLost) {
  open().put(2, "sum", "earlier");
  const std::string name = open().name_of(2);
  PacketStore store = open(1);
  EXPECT_EQ(files(), 0);
  store.put(2, "sum", "later");
  EXPECT_EQ(store.read(name), "");
  EXPECT_EQ(store.read(store.name_of(2)), "later");
}

TEST_F(PacketStoreTest, WhatTheDiskRefusesIsServedAndWrittenLater) {
  std::ofstream(folder()) << "in the folder's way";
  PacketStore store = open();
  const auto await = [&](bool has_problem) {
    for (const Time end = Clock::now() + 60s; store.problem().empty() == has_problem && Clock::now() < end;) {
      std::this_thread::sleep_for(10ms);
    }
    return store.problem();
  };
  store.put(1, "sum", "packets");
  EXPECT_THAT(await(true), HasSubstr("will not outlast a restart"));
  EXPECT_EQ(store.read(store.name_of(1)), "packets");
  remove(folder());
  EXPECT_EQ(await(false), "");
  EXPECT_EQ(files(), 1);
}

}  // namespace
}  // namespace tallycast::service
