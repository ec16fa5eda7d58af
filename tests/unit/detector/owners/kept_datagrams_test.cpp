// What many routers keep while nobody says who is to count it.
#include "detector/inputs/kept_datagrams.hpp"

#include <gtest/gtest.h>

#include <map>

#include "detector/inputs/exporter_gate.hpp"

namespace tallycast::detector {
namespace {

using namespace std::chrono_literals;

/// Gives the packets by their fate, and checks that no part is too large to settle between two pulls.
std::map<Fate, std::uint64_t> settle_all(KeptRoom& room, std::size_t* entries = nullptr) {
  std::map<Fate, std::uint64_t> packets;
  while (room.has_decided()) {
    std::size_t part = 0;
    for (const auto& [fate, counts] : room.take_decided()) {
      part += counts.size();
      for (const KeptCount& count : counts) {
        packets[fate] += count.counts.packets;
      }
    }
    EXPECT_LE(part, 65'536U);
    if (entries != nullptr) {
      *entries += part;
    }
  }
  return packets;
}

TEST(KeptDatagrams, PastTheirLimitAPileCountsWholeOrIsLeftOutWhole) {
  for (const std::uint32_t last_of_old : {0U, 5U}) {
    const auto room = std::make_shared<KeptRoom>();
    KeptDatagrams kept(room);
    std::shared_ptr<KeptDatagram> unread;
    for (std::uint32_t number = 1; number <= 20; ++number) {
      const auto one =
          kept.add({{.number = number}, Time(1ms * number)}, 9 * (sizeof(KeptDatagram) + sizeof(KeptCount)), 0);
      one->add({.key = Key(number), .counts = {1, 1}});
      unread = number == 3 ? one : unread;
    }
    kept.decide([&](const auto& one) { return one.mark.number > last_of_old ? Fate::kCounted : Fate::kOthers; });
    const Fate of_pile = last_of_old == 0 ? Fate::kCounted : Fate::kLeftOut;
    std::size_t decided = 0;
    for (const auto& [fate, counts] : room->take_decided()) {
      for (const KeptCount& count : counts) {
        ++decided;
        EXPECT_EQ(fate, raw(count.key) <= 10 ? of_pile : Fate::kCounted);
      }
    }
    EXPECT_EQ(decided, 20U);
    EXPECT_EQ(unread->self().fate, of_pile);
  }
}

TEST(KeptDatagrams, SumsPastARoutersShareCountOnlyIfAllInTheirPoolDo) {
  for (const std::uint32_t keys : {10U, 11U}) {
    const auto room = std::make_shared<KeptRoom>();
    room->routers = 3;
    room->most_sums = 30;
    std::vector<KeptDatagrams> routers(3, KeptDatagrams(room));
    for (std::uint32_t nth = 0; nth < 3; ++nth) {
      for (std::uint32_t key = 0; key <= keys; ++key) {
        routers[nth].add({}, 0, nth / 2)->add({.key = Key(key), .counts = {1, 1}});
      }
    }
    for (std::size_t nth = 0; nth < 3; ++nth) {
      routers[nth].decide([nth](const Arrived&) { return nth == 1 ? Fate::kOthers : Fate::kCounted; });
    }
    auto packets = settle_all(*room);
    EXPECT_EQ(packets[Fate::kLeftOut], keys == 10 ? 0U : 2U);
    EXPECT_EQ(packets[Fate::kOthers], 11U);
    EXPECT_EQ(packets[Fate::kCounted], keys == 10 ? 22U : 23U);
  }
}

TEST(KeptDatagrams, AnOutageTakesRoomForTheKeysAndNotForEachRoutersKeysAndLosesNothing) {
  constexpr std::uint32_t kRouters = 400;
  constexpr std::uint32_t kKeys = 20'000;
  constexpr std::uint32_t kDatagrams = 100'000;
  constexpr std::uint32_t kRecords = 26;
  auto routers = std::make_shared<Routers>();
  for (std::uint32_t nth = 0; nth < kRouters; ++nth) {
    routers->add({.name = std::to_string(nth), .senders = {{Address::ipv4(nth)}}});
  }
  ExporterGates gates;
  const Time began{1h};
  gates.declare(routers, 0, false, began);
  gates.each([&](const Router& router, ExporterGate& gate) { gate.hold(router, {}, began - kGrantLasts); });
  std::uint32_t key = 1;
  for (std::uint32_t nth = 0; nth < kDatagrams; ++nth) {
    const auto kept = gates.hear({Address::ipv4(nth % kRouters)}, {{.number = nth}, began + (nth * 1ms)}).kept;
    for (std::uint32_t record = 0; record < kRecords; ++record) {
      key = (key * 1'664'525) + 1'013'904'223;
      kept->add({.key = Key((key >> 8U) % kKeys), .counts = {1, 1}});
    }
  }
  gates.move_keys([](Key old) { return Key(raw(old) / 2); });
  gates.each([&](const Router&, ExporterGate& gate) { gate.renew(began + 1h); });
  EXPECT_TRUE(gates.hold_counts());
  std::size_t entries = 0;
  EXPECT_EQ(settle_all(gates.room(), &entries),
            (std::map<Fate, std::uint64_t>{{Fate::kCounted, kDatagrams * kRecords}}));
  EXPECT_LT(entries, 800'000U);
  EXPECT_FALSE(gates.hold_counts());
}

}  // namespace
}  // namespace tallycast::detector
