// What an aggregator sends for its rises.
#include "protocol/fast/lane/rate_sender.hpp"

#include <gtest/gtest.h>

#include <set>

#include "protocol/fast/rates/frames.hpp"
#include "protocol/fast/signal/target.hpp"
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

TEST(RateSender, TheFirstFramesOfThreeMetersTogetherHoldAWholeCarpet) {
  Cluster cluster = rig::small_cluster();
  cluster.aggregators.resize(3);
  RateReport report{.limit = {{1e6}}};
  for (std::uint32_t key = 0; key < 600; ++key) {
    report.peaks.push_back({.subject = subject_of(Key{key}), .limit = report.limit, .rate = {2e6}, .proven = {2e6}});
  }
  std::set<Subject> early;
  for (std::uint16_t id = 0; id < 3; ++id) {
    rig::Peer peer(cluster, node_id(Role::kAggregator, id));
    const FastLink link(peer.context, rig::kStart);
    RateSender sender(peer.context, link);
    sender.send(report, rig::kStart);
    sender.poll(rig::kStart);
    std::set<Subject> sent;
    for (const rig::Datagram& datagram : peer.take()) {
      const RateReport part =
          rates::decode(parse<RatesFrame>(datagram.frame().body()).value().part, rig::kStart).value();
      for (const RatePeak& peak : part.peaks) {
        if (sent.insert(peak.subject).second && sent.size() <= 250) {
          early.insert(peak.subject);
        }
      }
    }
    EXPECT_EQ(sent.size(), 600U);
  }
  EXPECT_EQ(early.size(), 600U);
}

TEST(RateSender, MetersNameARiseAlikeOnlyIfAReplicaWouldTreatItAlike) {
  struct Case {
    Cluster cluster = rig::small_cluster();
    RatePeak peak{.subject = subject_of(Key{1}), .limit = {{1e6}}, .rate = {2e6}, .at = rig::kStart};
    RateReport report;
    Time now = rig::kStart;
  };
  std::size_t meters = 0;
  const auto name_with = [&meters](const auto& change) {
    Case one;
    change(one);
    one.cluster.aggregators.resize(3);
    one.report.peaks = {one.peak};
    rig::Peer peer(one.cluster, node_id(Role::kAggregator, meters++ % 3));
    const FastLink link(peer.context, one.now);
    RateSender sender(peer.context, link);
    sender.send(one.report, one.now);
    sender.poll(one.now);
    return Frame(peer.take().at(0).bytes).topic();
  };
  const Topic usual = name_with([](Case&) {});
  EXPECT_EQ(name_with([](Case& one) { one.peak.rate = {3e6}; }), usual);
  EXPECT_EQ(name_with([](Case& one) { one.now += 2ms; }), usual);
  const std::vector names{Topic{},
                          usual,
                          name_with([](Case& one) { one.peak.subject = subject_of(Key{2}); }),
                          name_with([](Case& one) { one.peak.name = 1; }),
                          name_with([](Case& one) { one.peak.limit.rate = {5e5}; }),
                          name_with([](Case& one) { one.peak.limit.window += 5ms; }),
                          name_with([](Case& one) { one.peak.at -= 100ms; }),
                          name_with([](Case& one) { one.peak.at = one.now += 250ms; }),
                          name_with([](Case& one) { ++one.report.variable; }),
                          name_with([](Case& one) { ++one.report.digest; }),
                          name_with([](Case& one) { one.cluster.key.front() = ~one.cluster.key.front(); })};
  EXPECT_EQ(std::set(names.begin(), names.end()).size(), names.size());
}

TEST(RateSender, EachSwitchCarriesListsOfKeysAndOfTargets) {
  Cluster cluster = rig::small_cluster();
  cluster.switches.resize(2);
  cluster.aggregators.resize(1);
  rig::Peer peer(cluster, node_id(Role::kAggregator, 0));
  const FastLink link(peer.context, rig::kStart);
  RateSender sender(peer.context, link);
  std::set<std::pair<NodeId, std::uint32_t>> carried;
  for (const Time now : {rig::kStart, rig::kStart + 200ms}) {
    sender.send({.variable = 0, .coverage = RateCoverage{}}, now);
    sender.send({.variable = kTargetStream, .coverage = RateCoverage{}}, now);
    sender.poll(now);
    for (const rig::Datagram& datagram : peer.take()) {
      const Bytes part = parse<RatesFrame>(datagram.frame().body()).value().part;
      carried.emplace(datagram.to, rates::decode(part, now).value().variable);
    }
  }
  EXPECT_EQ(carried.size(), 4U);
}

}  // namespace
}  // namespace tallycast
