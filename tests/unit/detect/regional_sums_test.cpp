// The frames between meters, and a tally at its limits.
#include <gtest/gtest.h>

#include "protocol/fast/meter/tally.hpp"
#include "protocol/wire/datagram_size.hpp"
#include "unit/detect/map_rig.hpp"

namespace tallycast::detect {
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

TEST(RegionalSums, AFullTallyPassesSignalsOnAndCountsNoneOfThemAgain) {
  constexpr std::uint32_t kKeys = 70'000;
  const rates::Table table({.limit = {{kLimit}}});
  const rates::SumKeys sum_keys;
  rates::Tally tally(0);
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
}  // namespace tallycast::detect
