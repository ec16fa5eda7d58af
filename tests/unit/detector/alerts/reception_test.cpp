// What a meter makes of the times at which signals come.
#include "protocol/fast/meter/reception.hpp"

#include <gtest/gtest.h>

#include "unit/detector/alerts/rig.hpp"

namespace tallycast::detector {
namespace {

/// The second of two ingresses is read 45 ms after its tick, and its signal has spent `waited` of that in the socket.
rates::Reception::Review review_after(Duration waited, const std::vector<Entry>& entries) {
  const Cluster cluster = any_ingresses();
  rates::Reception reception(cluster, 0);
  const Time end = kStart + 10ms;
  const CommonTime common{.basis = ClockBasis::kHosts};
  for (const SignalArrival& arrival : {SignalArrival{.publisher = 0, .now = end, .common = common},
                                       {.publisher = 1, .now = end + 45ms, .common = common, .waited = waited}}) {
    signal_of({arrival.publisher, kStart, end, arrival.now, entries}, 1, 1,
              [&](const Signal& signal) { reception.receive(signal, arrival, {kLimit}); });
  }
  return reception.review(end + 45ms).front();
}

TEST(Reception, TheMetersOwnPauseIsLatenessButNoSkew) {
  const std::vector<Entry> traffic{{kVictim, {1000, 1}}};
  for (const std::vector<Entry>& entries : {traffic, {}}) {
    EXPECT_EQ(review_after(45ms, entries).skew, 0ms);
    EXPECT_EQ(review_after(5ms, entries).skew, 40ms);
  }
  EXPECT_EQ(review_after(45ms, traffic).health.delay, 45ms);
}

TEST(Reception, TheHeadOfALostTickIsLatenessButNoSkew) {
  const Cluster cluster = any_ingresses();
  rates::Reception reception(cluster, 0);
  const auto hear = [&](std::uint16_t ingress, std::uint64_t number, const std::vector<TickHead>& heads) {
    const Time end = kStart + (10ms * number);
    signal_of({ingress, end - 10ms, end, end, {{kVictim, {1000, 1}}}}, 1, number, [&](Signal signal) {
      signal.heads = heads;
      reception.receive(signal, {.publisher = ingress, .now = end, .common = {.basis = ClockBasis::kHosts}}, {kLimit});
    });
  };
  Buffer record;
  Writer{record}(DatedCounts(kVictim, 1000, 1, 0, 0).word());
  const std::uint64_t first_bin = (kStart + 5ms).time_since_epoch() / kBin;
  hear(1, 1, {});
  hear(0, 6, {});
  hear(1, 6, {{{.number = 2}, {{first_bin, record}}}});
  const rates::Reception::Review review = reception.review(kStart + 60ms).front();
  EXPECT_EQ(review.health.delay, 40ms);
  EXPECT_EQ(review.skew, 0ms);
}

/// The first ingress and the meter follow keepers 1, 2 and 3, and the ingress states a step of 18 ms and then `second`.
/// Returns by how much the meter takes the traffic of another to be misdated, which still follows `kept`.
Duration misdating_under(std::uint16_t kept, Duration second) {
  const Cluster cluster = any_ingresses();
  rates::Reception reception(cluster, 0);
  std::uint64_t number = 0;
  const auto hear = [&](std::uint16_t ingress, std::uint16_t keeper, Duration stated, std::uint16_t own) {
    const Time end = kStart + (10ms * ++number);
    const SignalArrival arrival{
        .publisher = ingress, .now = end, .common = {.basis = ClockBasis::kHosts, .keeper = own}};
    const Tick tick{
        .ingress = ingress, .begin = end - 10ms, .end = end, .entries = {{kVictim, {1000, 1}}}, .clock_error = stated};
    Duration misdated{};
    signal_of(tick, 1, number, [&](Signal signal) {
      signal.clock.keeper = keeper;
      for (const rates::Piece& piece : reception.receive(signal, arrival, {kLimit})) {
        misdated = std::max(misdated, piece.misdated);
      }
    });
    return misdated;
  };
  hear(0, 1, 0ms, 1);
  hear(0, 2, 18ms, 2);
  hear(0, 2, 0ms, 3);
  hear(0, 3, second, 3);
  return hear(1, kept, 0ms, 3);
}

TEST(Reception, AStepBetweenTwoKeepersIsNotTakenForOneBetweenTheNextTwo) {
  EXPECT_EQ(misdating_under(2, 0ms), 0ms);
  EXPECT_GE(misdating_under(1, 0ms), 18ms);
  EXPECT_GE(misdating_under(2, 5ms), 5ms) << "though the meter itself made no step";
}

}  // namespace
}  // namespace tallycast::detector
