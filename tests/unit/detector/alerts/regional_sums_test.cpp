// The frames between meters, and a tally at its limits.
#include <gtest/gtest.h>

#include <numeric>

#include "protocol/fast/meter/tally.hpp"
#include "protocol/fast/meter/trickles.hpp"
#include "protocol/wire/datagram_size.hpp"
#include "unit/detector/alerts/map_rig.hpp"

namespace tallycast::detector {
namespace {

using rates::Amount;
using rates::RegionalSum;

TEST(RegionalSums, ASumIsRoundedDownByAtMostAThousandth) {
  std::mt19937_64 random(1);
  for (int nth = 0; nth < 10'000; ++nth) {
    RegionalSum sum{.ingress = 1299};
    for (Amount& bin : sum.bins) {
      bin = {static_cast<float>(random() >> (5 + (random() % 59))), static_cast<float>(random() % 1000)};
    }
    Buffer bytes;
    Writer out(bytes);
    sum.write(out);
    Reader in(bytes);
    RegionalSum read;
    read.read(in);
    ASSERT_EQ(read.ingress, sum.ingress);
    for (std::size_t bin = 0; bin < kBinsInSlice; ++bin) {
      ASSERT_LE(read.bins.at(bin).bytes, sum.bins.at(bin).bytes);
      ASSERT_GE(read.bins.at(bin).bytes, 0.999 * sum.bins.at(bin).bytes);
      ASSERT_EQ(read.bins.at(bin).packets, sum.bins.at(bin).packets);
    }
  }
}

DetectorOptions with_everything() {
  DetectorOptions options{.rules = rules_with({kLimit}), .survey = true};
  options.rules.sums.push_back(group("customer", {kLimit}, keys_from(0, 3)));
  options.rules.targets.push_back({{.limit = {kLimit}}, 11, 12});
  return options;
}

TEST(RegionalSums, FramesFitADatagramAndSpoiltOnesDoNoLastingHarm) {
  for (const std::uint32_t host_limit : {0U, 12U}) {
    MapRig rig(1, with_everything());
    rig.host_limit = host_limit;
    for (const Flow& flow : flows_on(keys_from(0, 200), 0.2 * kLimit)) {
      rig.add({{flow.key, flow.bits_per_s, 0ms, 1500ms}});
    }
    rig.spoil = [&rig](Buffer& body) {
      EXPECT_LE(body.size(), max_body({}));
      for (std::uint64_t left = rig.random() % 3; left > 0; --left) {
        body[rig.random() % body.size()] = static_cast<std::uint8_t>(rig.random());
      }
      body.resize(rig.random() % 16 == 0 ? rig.random() % body.size() : body.size());
    };
    rig.run(1500ms);
    rig.spoil = [](Buffer&) {};
    rig.run(2s);
    const std::size_t before = rig.meters[0].started.size();
    rig.add({{Key{500}, 2 * kLimit, 0ms, 30ms}, 2 * MapRig::kInRegion});
    rig.run(250ms);
    EXPECT_EQ(rig.meters[0].started.size(), before + 1);
  }
}

TEST(RegionalSums, NoWindowLacksMoreThanTheCutInWhateverOrderLightRecordsCome) {
  constexpr float kShare = 0.25F;
  constexpr std::size_t kBins = 100;
  constexpr std::uint32_t kKeys = 50;
  for (const std::size_t window_bins : {2, 3, 4, 5, 9, 20}) {
    const rates::Table table({.limit = {{kLimit}, kBin * window_bins}});
    const rates::SumKeys sum_keys;
    rates::Trickles trickles(Touch::kLater);
    trickles.set_table(table, sum_keys);
    const double cut_of_bin = rates::Trickles::kCutPart * kShare * kLimit / 8 / (1s / kBin);
    std::mt19937_64 random(window_bins);
    std::vector<std::array<double, kBins + kBinsInSlice>> lacked(kKeys);
    for (int nth = 0; nth < 20'000; ++nth) {
      const auto key = static_cast<std::uint32_t>(random() % kKeys);
      const auto first_two = static_cast<std::uint32_t>(random() % 64);
      const auto bytes = static_cast<float>(cut_of_bin * static_cast<double>(random() % (1 + (10 * key))) / 100);
      const DatedCounts record(Key{key}, bytes, 1, static_cast<std::uint32_t>(random() % (first_two + 1)), first_two);
      Buffer records;
      Writer{records}(record.word());
      const std::uint64_t first_bin = random() % kBins;
      const bool passes = !trickles.pass({.slice = {first_bin, records}, .region_share = kShare}).empty();
      for (std::size_t bin = 0; bin < kBinsInSlice && !passes; ++bin) {
        lacked[key].at(first_bin + bin) += record.bytes() * record.shares().at(bin);
      }
    }
    double most = 0;
    for (const auto& bins : lacked) {
      for (std::size_t first = 0; first + window_bins <= bins.size(); ++first) {
        const std::span window = std::span(bins).subspan(first, window_bins);
        most = std::max(most, std::accumulate(window.begin(), window.end(), 0.0));
      }
    }
    EXPECT_LE(most, cut_of_bin * static_cast<double>(window_bins));
    EXPECT_GT(most, 0.7 * cut_of_bin * static_cast<double>(window_bins));
  }
}

TEST(RegionalSums, AFullTallyPassesSignalsOnAndCountsNoneOfThemAgain) {
  constexpr std::uint32_t kKeys = 70'000;
  const rates::Table table({.limit = {{kLimit}}});
  const rates::SumKeys sum_keys;
  rates::RegionTally tally(0);
  tally.set_table(table, sum_keys);
  Buffer records;
  for (const Key key : keys_from(0, kKeys)) {
    Writer{records}(DatedCounts(key, 1024, 1, DatedCounts::kParts, DatedCounts::kParts).word());
  }
  const rates::Heading heading{.first_bin = 300};
  Buffer out(kBinsInSlice * records.size());
  EXPECT_EQ(tally.hear({.slice = {300, records}, .heading = heading, .region_share = 1}, 0, out.data()), kKeys);
  EXPECT_TRUE(tally.take_strain().is_full);
  out.clear();
  std::vector<std::uint16_t> ingresses;
  for (const Key key : keys_from(0, kKeys)) {
    tally.learn(heading, std::array{RegionalSum{key, 0, {{{1024, 1}}}}}, out, ingresses);
  }
  EXPECT_TRUE(out.empty());
  // Other regions have room of their own.
  tally.learn({.region = 1, .first_bin = 300}, std::array{RegionalSum{Key{kKeys - 1}, 0, {{{1024, 1}}}}}, out,
              ingresses);
  EXPECT_EQ(out.size(), DatedCounts::kBytes);
}

}  // namespace
}  // namespace tallycast::detector
