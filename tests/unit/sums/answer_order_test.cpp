#include <gtest/gtest.h>

#include "protocol/exact/sums/reads.hpp"
#include "unit/state/rig.hpp"

namespace tallycast {
namespace {

using namespace std::chrono_literals;

TEST(AnswerOrder, AProofFromOldDisksDoesNotAdmitALowerVector) {
  const Time start{1h};
  AnswerOrder order(start);
  EXPECT_FALSE(order.admit({.proven = start - 1ms, .source = 1, .version = 150, .obtained = start + 1s}));
  ASSERT_TRUE(order.admit({.proven = start, .source = 1, .version = 150, .obtained = start + 1s}));
  EXPECT_FALSE(order.admit({.proven = start + 2s, .source = 3, .version = 100, .obtained = start + 2s}));
  EXPECT_TRUE(order.admit({.proven = start + 2s, .source = 3, .version = 150, .obtained = start + 2s}));
  order.shown({.version = 200, .obtained = start + 3s});
  EXPECT_FALSE(order.admit({.proven = start + 4s, .source = 3, .version = 160, .obtained = start + 4s}));
}

TEST(AnswerOrder, AReadAfterALocalOneWaitsForAProofOnlyIfTheWitnessHasShownNone) {
  rig::Peer replica(rig::small_cluster(), rig::replica(0));
  rig::Peer witness(rig::small_cluster(), rig::witness(0));
  Conversation<Query, Reply> asking(replica.context);
  Conversation<Reply, Query> serving(witness.context);
  Reads reads(replica.context, asking, 1, nullptr);
  const auto wants_proof = [&](Time rollup_came, Time now) {
    reads.on_reply(0, {.ticket = {1, to_ns(now)}, .standing = {7, to_ns(now), to_ns(now - 5ms), to_ns(now - 5ms)}},
                   now);
    reads.shown({.obtained = rollup_came});
    reads.start(0, std::array{Key{1}}, nullptr, {{{1s}, {1s}, {1s}}}, now);
    return serving.receive(rig::replica(0), Frame(replica.take().at(0).plain)).value().wants_proof;
  };
  EXPECT_TRUE(wants_proof(rig::kStart, rig::kStart + 1ms));
  EXPECT_FALSE(wants_proof(rig::kStart, rig::kStart + 10ms));
}

}  // namespace
}  // namespace tallycast
