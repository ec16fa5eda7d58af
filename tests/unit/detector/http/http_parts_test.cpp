#include <gtest/gtest.h>

#include <atomic>
#include <latch>
#include <thread>

#include "detector/http/call_signature.hpp"
#include "detector/http/connections.hpp"
#include "detector/http/shared_run.hpp"

namespace tallycast::detector {
namespace {

TEST(CallSignature, HoldsOnlyForItsOwnCall) {
  const Cluster cluster{.key = make_cluster_key(), .other_key = make_cluster_key()};
  const CallHead head{{Role::kReplica, 1}, "POST", "/v1/peer/ban", {{"b", "1"}, {"a", "2"}}};
  for (const ClusterKey& key : {cluster.key, *cluster.other_key}) {
    const auto sent = CallSignature::make(key, head, {1, 2, 3}, "body");
    const auto taken = CallSignature::verify(cluster, head, sent.text());
    ASSERT_TRUE(taken);
    EXPECT_TRUE(taken->covers("body"));
    EXPECT_FALSE(taken->covers("other"));
    EXPECT_EQ(taken->of_answer(200, "yes"), sent.of_answer(200, "yes"));
    EXPECT_NE(taken->of_answer(200, "no"), sent.of_answer(200, "yes"));
    EXPECT_NE(taken->of_answer(503, "yes"), sent.of_answer(200, "yes"));
    EXPECT_NE(CallSignature::make(key, head, {1, 2, 4}, "body").of_answer(200, "yes"), sent.of_answer(200, "yes"));
    for (const CallHead& other :
         {CallHead{{Role::kReplica, 2}, head.method, head.path, head.query},
          CallHead{head.to, "GET", head.path, head.query}, CallHead{head.to, head.method, "/v1/peer/unban", head.query},
          CallHead{head.to, head.method, head.path, {{"b", "1"}}}}) {
      EXPECT_FALSE(CallSignature::verify(cluster, other, sent.text()));
    }
  }
  EXPECT_FALSE(CallSignature::verify(cluster, head, CallSignature::make(make_cluster_key(), head, {}, "").text()));
  EXPECT_FALSE(CallSignature::verify(cluster, head, ""));
}

TEST(ReplayGuard, TakesEachCallOnceInAnyOrder) {
  ReplayGuard guard;
  const std::uint64_t run = guard.run();
  EXPECT_FALSE(ReplayGuard().admit({run, 1, 1}));
  for (const std::uint64_t number : {3UL, 1UL, 2UL, 1UL << 40U, (1UL << 40U) - ReplayGuard::kWindow + 1}) {
    EXPECT_TRUE(guard.admit({run, 1, number}));
    EXPECT_FALSE(guard.admit({run, 1, number}));
  }
  EXPECT_FALSE(guard.admit({run, 1, 2}));
}

TEST(ReplayGuard, TakesNoOldCallOfACallerThatItHasForgotten) {
  ReplayGuard guard;
  const CallNonce first{guard.run(), 0, 1};
  for (std::uint64_t caller = 0; caller <= ReplayGuard::kMostCallers; ++caller) {
    EXPECT_EQ(guard.admit({first.receiver_run, caller, 1}), caller < ReplayGuard::kMostCallers);
  }
  EXPECT_FALSE(guard.admit(first));
  EXPECT_TRUE(guard.admit({guard.run(), 0, 2}));
}

TEST(SharedRun, NoResultIsOlderThanItsCallAndWaitersShareOne) {
  constexpr int kCallers = 50;
  std::atomic<int> runs = 0;
  SharedRun<int> shared([&] {
    const int run = ++runs;
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
    return run;
  });
  std::latch start(kCallers);
  std::vector<std::jthread> callers(kCallers);
  for (std::jthread& caller : callers) {
    caller = std::jthread([&] {
      start.arrive_and_wait();
      const int before = runs;
      EXPECT_GT(shared.get(), before);
    });
  }
  callers.clear();
  EXPECT_LT(runs, kCallers / 2);
}

TEST(Connections, NoTokenKeepsOthersOutAndARevokedOneKeepsNoPlace) {
  constexpr unsigned kLimit = 16;
  std::string revoked;
  Connections connections(kLimit, [&](const std::string& token) { return token != revoked; });
  // No file has such a number, so an eviction ends nothing.
  int socket = -1;
  const auto places_for = [&](const std::string& token) {
    for (unsigned taken = 0;; ++taken) {
      connections.opened(--socket, 0);
      if (!connections.trust(socket, token)) {
        return taken;
      }
    }
  };
  EXPECT_EQ(places_for("first"), kLimit);
  EXPECT_EQ(places_for("second"), kLimit / 2);
  EXPECT_EQ(places_for("first"), 0U);
  revoked = "first";
  EXPECT_EQ(places_for("second"), kLimit / 2);
}

TEST(Connections, TheirLimitLeavesTheNodeItsOwnFilesAndThreads) {
  EXPECT_EQ(connections_within(4096, UINT64_MAX), kMaxConnections);
  EXPECT_LE(kSocketsPerConnection * connections_within(1024, UINT64_MAX), 512);
  EXPECT_LE(kSocketsPerConnection * connections_within(UINT64_MAX, 1024), 512);
}

}  // namespace
}  // namespace tallycast::detector
