// What shows a witness the past of its cluster: the numbers of its logs, the cluster's name and its identity.
#include <fmt/format.h>

#include <fstream>

#include "protocol/wire/records.hpp"
#include "runtime/config/cluster_file.hpp"
#include "runtime/os/test_hooks.hpp"
#include "tallycast/tallycast.h"
#include "unit/library/folders.hpp"

namespace tallycast {
namespace {

using testing::HasSubstr;

constexpr Counts kOne{10, 1};

class ClusterPast : public Folders {
 protected:
  void start_witness(std::size_t id) {
    witness(id).reset();
    witness(id) = std::make_unique<Node>(cluster, Role::kWitness, id);
  }
  /// Gives witnesses 0 and 1 the log that a start leaves if it is cut short before its checkpoint.
  void add_log() {
    for (const std::size_t id : {0, 1}) {
      const fs::path last = files(id, "log-").back();
      const Buffer bytes = records_of(last);
      Bytes rest = bytes;
      Format format = parse<Format>(take_record(rest).value().payload).value();
      ++format.log;
      Buffer log;
      append_record(log, RecordType::kFormat, serialize(format));
      const std::string name = fmt::format("log-{:010}", segment_of(last) + 1);
      rig::write_file(folder(id) / name, framed(name, log));
      std::ofstream(folder(id) / "last-log") << name;
    }
  }
  void expect_wait() {
    EXPECT_TRUE(says(0, "accept-loss"));
    EXPECT_TRUE(all_witnesses([](const NodeStatus& one) { return !one.ready; }));
  }
};

class OneLogOfThree : public ClusterPast, public testing::WithParamInterface<std::size_t> {};
INSTANTIATE_TEST_SUITE_P(, OneLogOfThree, testing::Values(0, 1, 2));

TEST_P(OneLogOfThree, DeletedAtTwoWitnessesIsALoss) {
  run_and_save(1, kOne);
  add_log();
  add_log();
  for (const std::size_t id : {0, 1}) {
    const std::vector<fs::path> logs = files(id, "log-");
    fs::remove(logs.at(logs.size() - 1 - GetParam()));
  }
  start_nodes();
  expect_wait();
  EXPECT_EQ(witness(0)->status().metric("damaged_files"), 1U);
}

TEST_F(ClusterPast, StartsThatWereCutShortLeaveAFolderWhole) {
  run_and_save(1, kOne);
  add_log();
  add_log();
  start_nodes();
  EXPECT_EQ(total(*join(1), 1), kOne);
  EXPECT_EQ(witness(0)->status().metric("damaged_files"), 0U);
}

/// A read of a file in /sys comes short of its stated size, as one does at a bad block.
TEST_F(ClusterPast, AFileThatCannotBeReadToItsEndIsDamage) {
  run_and_save(1, kOne);
  fs::create_symlink("/sys/devices/system/cpu/online", folder(0) / "log-0000000000");
  fs::remove_all(folder(1));
  start_nodes();
  expect_wait();
  ASSERT_TRUE(witness(0)->accept_loss());
  EXPECT_EQ(total(*join(1), 1), kOne);
}

TEST_F(ClusterPast, AFolderOfAnotherNameIsRefusedAndLeftAlone) {
  for (const std::string written : {"", "trial"}) {
    begin_anew();
    cluster.name = written;
    run_and_save(1, kOne);
    const std::vector<fs::path> before = files(0, "");
    for (const std::string& other : {make_cluster_name(), std::string(written.empty() ? "trial" : "")}) {
      cluster.name = other;
      EXPECT_THAT([&] { Node(cluster, Role::kWitness, 0); },
                  testing::ThrowsMessage<Error>(HasSubstr(folder(0).string() + " belongs to another cluster")));
    }
    EXPECT_EQ(files(0, ""), before);
    cluster.name = written;
    start_nodes();
    EXPECT_EQ(total(*join(1), 1), kOne);
    nodes.clear();
  }
}

TEST_F(ClusterPast, WitnessesOfAClusterThatNobodyHasFoundedWriteNothing) {
  nodes.resize(cluster.switches.size() + kWitnesses);
  for (std::size_t id = 0; id < kWitnesses; ++id) {
    start_witness(id);
  }
  EXPECT_TRUE(says(0, "tallycast found"));
  std::this_thread::sleep_for(std::chrono::seconds(1));
  EXPECT_FALSE(witness(0)->status().ready || witness(0)->accept_loss());
  EXPECT_TRUE(files(0, "").empty());
}

TEST_F(ClusterPast, AFileIsFoundedOnceHoweverOftenAProgramAsks) {
  const fs::path file = scratch.path / "cluster.toml";
  save_cluster(cluster, file);
  ASSERT_EQ(tallycast_found(file.c_str()), TALLYCAST_OK);
  cluster = load_cluster(file);
  ASSERT_NE(cluster.identity, "");
  run_and_save(1, kOne);
  wipe_witnesses();
  forget_marks();
  EXPECT_FALSE(found(file));
  cluster = load_cluster(file);
  start_nodes();
  expect_wait();
}

TEST_F(ClusterPast, EmptyFoldersOfAFoundedClusterWaitUntilAnyWitnessAcceptsTheLoss) {
  found(cluster);
  for (std::size_t id = 0; id < kWitnesses; ++id) {
    wipe_witnesses();
    start_nodes();
    expect_wait();
    ASSERT_TRUE(eventually([&] { return witness(id)->accept_loss(); }));
    save(*join(0), 1, kOne);
    nodes.clear();
  }
}

TEST_F(ClusterPast, AFoundedClusterGoesOnWhenItsFoldersComeBackOneByOne) {
  run_and_save(1, kOne);
  for (std::size_t id = 0; id < kWitnesses; ++id) {
    fs::rename(folder(id), folder(id).string() + "-away");
  }
  start_nodes();
  expect_wait();
  for (const std::size_t id : {0, 1}) {
    witness(id).reset();
    replace_folder(id, folder(id).string() + "-away");
    start_witness(id);
    EXPECT_TRUE(id == 1 || says(0, "accept-loss"));
  }
  EXPECT_EQ(total(*join(1), 1), kOne);
}

TEST_F(ClusterPast, ABackupFromBeforeAnEarlierRestoreIsRefusedAndTheOthersGoOn) {
  cluster.tuning.witness_retain_bytes = 4096;
  // So much is saved after the count that no witness keeps its update.
  const auto a_day = [this](std::uint32_t key) {
    start_nodes();
    const auto writer = join(0);
    ASSERT_TRUE(eventually([&] { return all_witnesses(&NodeStatus::ready); }));
    save(*writer, key, kOne);
    const std::vector<Entry> bulk = rig::Random(key).entries(1000, {100, kKeys}, 63, 63);
    ASSERT_TRUE(eventually([&] { return writer->variable("traffic").publish(bulk).get().outcome == Outcome::kSaved; }));
    std::this_thread::sleep_for(std::chrono::milliseconds(500));
    ASSERT_TRUE(eventually([&] { return all_witnesses([](const auto& one) { return !one.metric("pinned_bytes"); }); }));
    nodes.clear();
  };
  run_and_save(1, kOne);
  fs::copy(folder(0), scratch.path / "monday");
  a_day(2);
  fs::copy(folder(1), scratch.path / "tuesday");
  for (std::size_t id = 0; id < kWitnesses; ++id) {
    replace_folder(id, scratch.path / "monday");
  }
  forget_marks();
  a_day(3);
  replace_folder(1, scratch.path / "tuesday");
  start_nodes();
  ASSERT_TRUE(says(1, "earlier restore"));
  EXPECT_TRUE(witness(1)->status().failed);
  witness(1).reset();
  fs::remove_all(folder(1));
  start_witness(1);
  const auto reader = join(1);
  EXPECT_EQ(total(*reader, 2), Counts{});
  EXPECT_EQ(total(*reader, 3), kOne);
}

/// Key 1 is saved before a copy is made, key 2 before that is put back by hand with every mark gone, and key 3 after
/// that. The witnesses still have every update's body.
class AbandonedHistory : public ClusterPast {
 protected:
  void SetUp() override {
    run_and_save(1, kOne);
    fs::copy(folder(0), scratch.path / "restored");
    run_and_save(2, kOne);
    fs::copy(folder(0), scratch.path / "abandoned");
    for (std::size_t id = 0; id < kWitnesses; ++id) {
      replace_folder(id, scratch.path / "restored");
    }
    forget_marks();
    run_and_save(3, kOne);
  }
  void expect_only_the_restored_history() {
    const auto reader = join(1);
    EXPECT_EQ(total(*reader, 1), kOne);
    EXPECT_EQ(total(*reader, 2), Counts{});
    EXPECT_EQ(total(*reader, 3), kOne);
  }
};

TEST_F(AbandonedHistory, IsRefusedWhenAllStartTogether) {
  replace_folder(0, scratch.path / "abandoned");
  expect_refusal_of_witness_0();
  expect_only_the_restored_history();
}

TEST_F(AbandonedHistory, IsRefusedByARunningCluster) {
  start_nodes();
  const auto writer = join(0);
  ASSERT_TRUE(eventually([&] { return all_witnesses(&NodeStatus::ready); }));
  witness(0).reset();
  replace_folder(0, scratch.path / "abandoned");
  start_witness(0);
  EXPECT_TRUE(says(0, "earlier restore"));
  EXPECT_TRUE(witness(0)->status().failed);
  save(*writer, 4, kOne);
  expect_only_the_restored_history();
}

TEST_F(AbandonedHistory, WaitsBesideOneOtherAndAnEmptyFolder) {
  replace_folder(0, scratch.path / "abandoned");
  fs::remove_all(folder(2));
  start_nodes();
  EXPECT_TRUE(says(0, "neither is used"));
  EXPECT_TRUE(says(1, "neither is used"));
  witness(0).reset();
  replace_folder(0, folder(1));
  start_witness(0);
  expect_only_the_restored_history();
}

TEST_F(AbandonedHistory, DoesNotIncludeTheBackupThatWasRestored) {
  replace_folder(0, scratch.path / "restored");
  start_nodes();
  EXPECT_TRUE(eventually([&] { return all_witnesses(&NodeStatus::ready); }));
  expect_only_the_restored_history();
}

TEST_F(ClusterPast, AReplicaThatMissedARestoreIsRefusedAndBringsNothingBack) {
  run_and_save(1, kOne);
  fs::copy(folder(0), scratch.path / "backup");
  start_nodes();
  // The second round has a replica that knows the identity which the first gave to the same backup.
  for (const std::uint32_t day : {1, 2}) {
    const auto absent = join(2);
    save(*absent, 2, kOne);
    TestHooks::cut(*absent, true, true);
    nodes.clear();
    for (std::size_t id = 0; id < kWitnesses; ++id) {
      replace_folder(id, scratch.path / "backup");
      restore(id, day);
    }
    start_nodes();
    const auto writer = join(0);
    TestHooks::cut(*absent, false, false);
    ASSERT_TRUE(says(0, "Refusing replica 2"));
    save(*writer, 3, kOne);
    EXPECT_EQ(total(*writer, 1), kOne);
    EXPECT_EQ(total(*writer, 2), Counts{});
    EXPECT_EQ(witness(0)->status().metric("damaged_files"), 0U);
    absent->stop({});
  }
  nodes.clear();
  start_nodes();
  EXPECT_EQ(total(*join(1), 3), kOne);
}

TEST_F(ClusterPast, AFolderFromBeforeAnAcceptedLossIsRefused) {
  run_and_save(1, kOne);
  fs::copy(folder(0), scratch.path / "before");
  fs::remove_all(folder(1));
  fs::remove_all(folder(2));
  start_nodes();
  ASSERT_TRUE(eventually([&] { return witness(1)->accept_loss(); }));
  ASSERT_TRUE(eventually([&] { return all_witnesses(&NodeStatus::ready); }));
  nodes.clear();
  replace_folder(0, scratch.path / "before");
  expect_refusal_of_witness_0();
  EXPECT_EQ(total(*join(1), 1), kOne);
}

TEST_F(ClusterPast, AWitnessThatCrashedWhileALossWasAcceptedGoesOn) {
  run_and_save(1, kOne);
  fs::copy(folder(0), scratch.path / "before");
  fs::remove_all(folder(1));
  fs::remove_all(folder(2));
  start_nodes();
  ASSERT_TRUE(eventually([&] { return witness(1)->accept_loss(); }));
  ASSERT_TRUE(eventually([&] { return all_witnesses(&NodeStatus::ready); }));
  nodes.clear();
  // It has a log of the new identity, and not yet the checkpoint.
  fs::copy(scratch.path / "before", folder(0), fs::copy_options::overwrite_existing | fs::copy_options::recursive);
  adopt_folder(cluster, 0);
  start_nodes();
  EXPECT_TRUE(eventually([&] { return all_witnesses(&NodeStatus::ready); }));
}

TEST_F(ClusterPast, TwoLostFoldersDoNotWaitForUpdatesThatWereNeverSent) {
  cluster.tuning.witness_retain_bytes = 4096;
  start_nodes();
  const std::array replicas{join(0), join(1), join(2)};
  ASSERT_TRUE(eventually([&] { return all_witnesses(&NodeStatus::ready); }));
  save(*replicas[0], 1, kOne);
  witness(0).reset();
  witness(1).reset();
  replicas[0]
      ->variable("traffic")
      .publish(rig::Random(1).entries(kKeys, {100, kKeys}, 63, 63))
      .wait_for(std::chrono::milliseconds(1500));
  for (const std::size_t id : {0, 1}) {
    fs::remove_all(folder(id));
    start_witness(id);
  }
  ASSERT_TRUE(eventually([&] { return all_witnesses(&NodeStatus::ready); }));
  save(*replicas[1], 1, kOne);
}

}  // namespace
}  // namespace tallycast
