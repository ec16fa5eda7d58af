// What the history keeps beside an attack's record, and how attacks are found.
#include <gmock/gmock.h>

#include <fstream>
#include <thread>

#include "detector/attacks/attack_search.hpp"
#include "detector/attacks/packet_store.hpp"
#include "detector/attacks/pcap_file.hpp"

namespace tallycast::detector {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

constexpr Time kZero(4096s);

TEST(RateCurve, SpreadsTrafficOverItsSpanInAnyOrder) {
  RateCurve curve;
  EXPECT_EQ(rates_json(curve, {}), nullptr);
  curve.add({kZero + 325ms, kZero + 425ms, SampledLoad::exactly(20, 1600)});
  curve.add({kZero, kZero, SampledLoad::exactly(1, 80)});
  EXPECT_EQ(rates_json(curve, {})["packets_per_s"], Json({10, 0, 0, 150, 50}));
  EXPECT_EQ(rates_json(curve.between(kZero, kZero + 300ms), {})["bits_per_s"], Json({800, 0, 0}));
  curve.add({kZero, kZero + 400ms, SampledLoad::exactly(4, 320)});
  EXPECT_EQ(rates_json(curve, {})["packets_per_s"], Json({20, 10, 10, 160, 50}));
}

TEST(RateCurve, ADayTakesNoMoreRoomAndLosesNoPacket) {
  RateCurve curve;
  for (Time time = kZero + 7s; time < kZero + 7s + 24h; time += 1s) {
    curve.add({time, time + 1s, SampledLoad::exactly(1000, 8e6)});
  }
  const Json rates = rates_json(curve, {});
  EXPECT_THAT(rates["packets_per_s"].size(), testing::AllOf(testing::Gt(32U), testing::Le(64U)));
  EXPECT_EQ(rates["packets_per_s"][10], 1000);
  EXPECT_NEAR(curve.total().packets.sum, 86'400'000, 1);
}

bool finds(const HttpQuery& query, const AttackPlace& attack) {
  const Groups groups{Group{.name = "acme", .prefixes = {Prefix::parse("192.0.2.0/25")}}};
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

TEST(AttackSearch, AGroupGetsAFloodThatIsSpreadOverItsPartOfAPrefix) {
  AttackPlace spread{.addresses = Prefix::parse("192.0.2.0/24"), .victims = {Prefix::parse("192.0.2.7")}};
  EXPECT_TRUE(finds({{"group", "acme"}}, spread));
  spread.victims.push_back(Prefix::parse("192.0.2.200"));
  EXPECT_FALSE(finds({{"group", "acme"}}, spread));
}

TEST(AttackSearch, ASumIsFoundByThePrefixesThatItsGroupHad) {
  const AttackPlace renamed =
      AttackPlace::of({{"sum", true}, {"rule", "former"}, {"victims", Json::array()}, {kMembers, {"192.0.2.0/26"}}});
  EXPECT_TRUE(finds({{"group", "acme"}}, renamed));
  EXPECT_TRUE(finds({{"prefix", "0.0.0.0/0"}}, renamed));
  EXPECT_FALSE(finds({{"prefix", "192.0.2.64"}}, renamed));
}

TEST(PcapFile, JoinedPartsHaveTheirSharesAndTimes) {
  const auto file_of = [](std::uint8_t mark, Duration from, Duration to) {
    std::vector<Sample> packets;
    for (Time time = kZero + from; time < kZero + to; time += 1ms) {
      packets.push_back({.time = time, .packets = 1, .ip_bytes = 4, .size = 4, .bytes = {'<', mark, mark, '>'}});
    }
    return to_pcap(packets, {});
  };
  const WallTime zero(4096s);
  const std::string first = file_of('a', 0s, 4s);
  const std::string second = file_of('b', 1s, 8s);
  const std::string joined =
      join_pcaps(std::array{PcapPart{second, {zero + 2s, zero + 8s}, 0.75}, PcapPart{first, {zero, zero + 2s}, 0.25}});
  constexpr std::size_t kBytesOfPacket = 20;
  EXPECT_THAT(joined.size() / kBytesOfPacket, testing::AllOf(testing::Gt(400U), testing::Le(501U)));
  EXPECT_LT(joined.rfind("<aa>"), joined.find("<bb>"));
  EXPECT_NEAR(static_cast<double>(joined.find("<bb>")) / static_cast<double>(joined.size()), 0.25, 0.02);
}

TEST(PcapFile, PacketsThatSlowAnswersDatedAfterTheirPartsAreStillGiven) {
  const std::string late = to_pcap(std::array{Sample{.time = kZero + 4s, .packets = 1, .ip_bytes = 4, .size = 4}}, {});
  const WallTime zero(4096s);
  EXPECT_EQ(join_pcaps(std::array{PcapPart{late, {zero + 1s, zero + 3s}, 0.7}, PcapPart{late, {zero, zero + 1s}, 0.3}}),
            late);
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
  const std::string name = open().name_of(20);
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
}  // namespace tallycast::detector
