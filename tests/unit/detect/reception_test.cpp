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

}  // namespace
}  // namespace tallycast::detect
