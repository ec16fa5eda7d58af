// A slow spell that is over must not slow down the next failover.
#include <gtest/gtest.h>

#include "protocol/fabric/link/contact.hpp"
#include "protocol/fabric/link/round_trip.hpp"
#include "unit/state/rig.hpp"

namespace tallycast {
namespace {

using namespace std::chrono_literals;

TEST(SlowSpell, IsForgottenAfterTwoPromptHellos) {
  RoundTrip round_trip(500us);
  Time now = rig::kStart;
  for (int hellos = 0; hellos < 22; ++hellos, now += timers::kHelloInterval) {
    round_trip.sample(now - (hellos < 20 ? Duration(40ms) : 300us), now);
  }
  EXPECT_LT(round_trip.timeout(), 15ms);
}

TEST(SlowSpell, HoldsUpNoSuspicionThatBeganBeforeItWasForgotten) {
  const Cluster cluster = rig::small_cluster();
  rig::Peer self(cluster, rig::replica(0));
  Contact contact(self.context, 1, rig::kSwitch);
  contact.expect_by(rig::kStart);
  contact.poll(50ms, rig::kStart);
  contact.poll(5ms, rig::kStart + 5ms);
  contact.poll(5ms, rig::kStart + 10ms);
  EXPECT_EQ(contact.state(), Contact::State::kLost);
}

}  // namespace
}  // namespace tallycast
