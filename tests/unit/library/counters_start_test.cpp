// Tuning that changes what frames and folders mean.
#include "unit/library/folders.hpp"

namespace tallycast {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

using OtherTuning = Folders;

TEST_F(OtherTuning, AFolderIsRefusedUntilTheStartOfTheCountersIsPutBack) {
  cluster.tuning.counters_start = 1000;
  run_and_save(3, {100, 1});
  for (const std::uint64_t start : {0, 1001, 1'000'000}) {
    Cluster other = cluster;
    other.tuning.counters_start = start;
    EXPECT_THAT([&] { Node(other, Role::kWitness, 0); }, ThrowsMessage<Error>(HasSubstr("counters_start = 1000,")));
  }
  start_nodes();
  EXPECT_EQ(total(*join(1), 3), (Counts{100, 1}));
}

TEST_F(OtherTuning, AFolderThatDidNotRecordTheStartIsRefusedForAHigherOne) {
  cluster.variables = {{"traffic", 10'000, 4, "fixture"}};
  cluster.tuning.counters_start = 1;
  fs::copy(TALLYCAST_SOURCE_DIR "/tests/fixtures/disk-7", scratch.path, fs::copy_options::recursive);
  EXPECT_THAT([&] { Node(cluster, Role::kWitness, 0); }, ThrowsMessage<Error>(HasSubstr("a lower counters_start")));
}

TEST_F(OtherTuning, NodesThatWouldReadUpdatesDifferentlyRefuseEachOther) {
  cluster.tuning.counters_start = 1000;
  start_nodes();
  std::array others{cluster, cluster};
  others[0].tuning.counters_start = 0;
  others[1].tuning.most_keys = kKeys;
  for (std::uint16_t id = 0; const Cluster& other : others) {
    Replica replica(other, id);
    replica.start();
    EXPECT_TRUE(says(0, ("Refusing replica " + std::to_string(id++) + ", whose counters_start").c_str()));
    EXPECT_FALSE(replica.status().ready);
  }
}

}  // namespace
}  // namespace tallycast
