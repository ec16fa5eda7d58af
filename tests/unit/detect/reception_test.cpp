// What a meter makes of the times at which signals come.
#include "protocol/rates/reception.hpp"

#include <gtest/gtest.h>

#include "unit/detect/rig.hpp"

namespace tallycast::detect {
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
  return reception.review(end + 45ms);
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
  const rates::Reception::Review review = reception.review(kStart + 60ms);
  EXPECT_EQ(review.health.delay, 40ms);
  EXPECT_EQ(review.skew, 0ms);
}

}  // namespace
}  // namespace tallycast::detect
