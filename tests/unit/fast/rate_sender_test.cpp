// What an aggregator sends for its rises.
#include "protocol/fast/rate_sender.hpp"

#include <gtest/gtest.h>

#include <set>

#include "protocol/rates/frames.hpp"
#include "unit/state/rig.hpp"

namespace tallycast {
namespace {

using namespace std::chrono_literals;

TEST(RateSender, TheLargestFortyEightRisesAreAllRepeated) {
  Cluster cluster = rig::small_cluster();
  cluster.aggregators.resize(1);
  rig::Peer peer(cluster, node_id(Role::kAggregator, 0));
  const FastLink link(peer.context, rig::kStart);
  RateSender sender(peer.context, link);
  RateReport report{.limit = {{1e6}}};
  for (std::uint32_t key = 0; key < 60; ++key) {
    const Rate rate{2e6 + (key * 1e4)};
    report.peaks.push_back({.subject = subject_of(Key{key}), .limit = {{1e6, 1e9}}, .rate = rate * 2, .proven = rate});
  }
  sender.send(report, rig::kStart);
  sender.poll(rig::kStart);
  peer.take();
  sender.poll(rig::kStart + timers::kRepeatInterval);
  std::set<Subject> repeated;
  for (const rig::Datagram& datagram : peer.take()) {
    const Bytes part = parse<RatesFrame>(datagram.frame().body()).value().part;
    const RateReport again = rates::decode(part, rig::kStart).value();
    for (const RatePeak& peak : again.peaks) {
      repeated.insert(peak.subject);
    }
  }
  ASSERT_EQ(repeated.size(), 48U);
  EXPECT_EQ(*repeated.begin(), subject_of(Key{12}));
}

}  // namespace
}  // namespace tallycast
