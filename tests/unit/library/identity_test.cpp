// Folders and frames of another cluster, and folders that have lost what was saved.
#include "protocol/wire/frame_cipher.hpp"
#include "protocol/wire/records.hpp"
#include "runtime/net/udp.hpp"
#include "unit/library/folders.hpp"

namespace tallycast {
namespace {

using namespace std::chrono_literals;
using testing::Contains;
using testing::HasSubstr;

TEST_F(Folders, OneOfAnotherClusterWithTheSameKeyIsRefusedAndLeftAlone) {
  run_and_save(1, {666, 1});
  fs::copy(folder(0), scratch.path / "foreign");
  begin_anew();
  run_and_save(2, {10, 1});
  replace_folder(0, scratch.path / "foreign");
  expect_refusal_of_witness_0();
  const auto reader = join(1);
  EXPECT_EQ(total(*reader, 1), Counts{});
  EXPECT_EQ(total(*reader, 2), (Counts{10, 1}));
}

TEST_F(Folders, OneOfAnotherClusterIsRefusedEvenInDiskVersion1) {
  cluster.variables = {{"traffic", 10'000, 4, "fixture"}};
  run_and_save(0, {10, 1});
  replace_folder(0, TALLYCAST_SOURCE_DIR "/tests/fixtures/disk-1/witness-0");
  expect_refusal_of_witness_0();
  const auto reader = join(1);
  EXPECT_EQ(total(*reader, 0), (Counts{10, 1}));
  EXPECT_EQ(total(*reader, 1), Counts{});
}

TEST_F(Folders, TwoOfDifferentClustersBesideAnEmptyOneWaitAndSaySo) {
  run_and_save(1, {666, 1});
  fs::copy(folder(0), scratch.path / "foreign");
  begin_anew();
  run_and_save(2, {10, 1});
  replace_folder(0, scratch.path / "foreign");
  fs::remove_all(folder(2));
  start_nodes();
  EXPECT_TRUE(says(0, "belong to different clusters"));
  EXPECT_TRUE(says(1, "belong to different clusters"));
  EXPECT_TRUE(all_witnesses([](const NodeStatus& status) { return !status.ready && !status.failed; }));
  EXPECT_TRUE(files(2, "").empty());
}

TEST_F(Folders, TheyOutlastAChangeOfKeyAndAnOldCopyIsStillTheClusters) {
  run_and_save(1, {10, 1});
  fs::copy(folder(0), scratch.path / "backup");
  cluster.key = make_cluster_key();
  run_and_save(1, {10, 1});
  replace_folder(0, scratch.path / "backup");
  start_nodes();
  EXPECT_TRUE(eventually([&] { return all_witnesses(&NodeStatus::ready); }));
  EXPECT_EQ(total(*join(1), 1), (Counts{20, 2}));
}

TEST_F(Folders, AReplayFromBeforeAWipeIsNotCounted) {
  run_and_save(1, {666, 1});
  // The log has the frames plain, and the network had them encrypted.
  FrameCipher cipher(cluster, Layout(cluster.variables).digest(), Nonce{});
  std::vector<Buffer> recorded;
  const Buffer log = records_of(files(0, "log-").back());
  for (Bytes rest = log; const std::optional<Record> record = take_record(rest);) {
    if (record->type == RecordType::kUpdate) {
      Buffer& frame = recorded.emplace_back(record->payload.size());
      cipher.encrypt(Frame(record->payload), frame.data());
    }
  }
  ASSERT_FALSE(recorded.empty());
  begin_anew();
  start_nodes();
  const auto reader = join(1);
  {
    const Socket socket(cluster, rig::replica(0));
    Outbox outbox(socket);
    ASSERT_TRUE(eventually([&] {
      for (const Buffer& frame : recorded) {
        outbox.add(rig::kSwitch, frame);
      }
      outbox.flush();
      return testing::Value(reader->status().problems, Contains(HasSubstr("another cluster")));
    }));
  }
  save(*join(0), 2, {10, 1});
  ASSERT_TRUE(eventually([&] { return total(*reader, 2) == Counts{10, 1}; }));
  EXPECT_EQ(total(*reader, 1), Counts{});
  EXPECT_EQ(total(*join(2), 1), Counts{});
}

struct Damage {
  const char* name;
  const char* file;
  void (*apply)(const fs::path& file);
};

void flip(const fs::path& file, std::size_t at) {
  Buffer bytes = rig::read_file(file);
  bytes.at(at) ^= 4U;
  rig::write_file(file, bytes);
}
void flip_first(const fs::path& file) { flip(file, 0); }
void flip_middle(const fs::path& file) { flip(file, fs::file_size(file) / 2); }
void halve(const fs::path& file) { fs::resize_file(file, fs::file_size(file) / 2); }
void empty(const fs::path& file) { fs::resize_file(file, 0); }
void erase(const fs::path& file) { fs::remove(file); }

class DamagedFolders : public Folders, public testing::WithParamInterface<Damage> {
 protected:
  void SetUp() override {
    // A witness makes a checkpoint when it starts, so the first count is in a checkpoint and the second in a log.
    run_and_save(1, {10, 1});
    run_and_save(2, {20, 1});
  }
  void damage(std::size_t id) { std::ranges::for_each(files(id, GetParam().file), GetParam().apply); }
};

TEST_P(DamagedFolders, OneIsMendedFromTheOtherTwo) {
  damage(1);
  start_nodes();
  ASSERT_TRUE(eventually([&] { return all_witnesses(&NodeStatus::ready); }));
  EXPECT_FALSE(witness(1)->accept_loss());
  const auto reader = join(1);
  EXPECT_EQ(total(*reader, 1), (Counts{10, 1}));
  EXPECT_EQ(total(*reader, 2), (Counts{20, 1}));
}

TEST_P(DamagedFolders, AllThreeServeNothingEvenAfterARestartUntilTheLossIsAccepted) {
  std::ranges::for_each(std::array{0, 1, 2}, [this](int id) { damage(id); });
  Replica reader(cluster, 1);
  reader.start();
  for (int start = 0; start < 2; ++start) {
    nodes.clear();
    start_nodes();
    ASSERT_TRUE(says(0, "accept-loss") && says(1, "accept-loss") && says(2, "accept-loss"));
    EXPECT_TRUE(all_witnesses([](const NodeStatus& status) { return !status.ready; }));
    EXPECT_FALSE(reader.caught_up());
  }
  ASSERT_TRUE(witness(0)->accept_loss() && witness(1)->accept_loss() && witness(2)->accept_loss());
  ASSERT_TRUE(eventually([&] { return reader.caught_up(); }));
  save(*join(0), 3, {30, 1});
  EXPECT_TRUE(eventually([&] { return total(reader, 3) == Counts{30, 1} && reader.freshness().age.has_value(); }));
}

INSTANTIATE_TEST_SUITE_P(, DamagedFolders,
                         testing::Values(Damage{"BitInCheckpoint", "checkpoint", flip_middle},
                                         Damage{"FirstBitOfCheckpoint", "checkpoint", flip_first},
                                         Damage{"HalfACheckpoint", "checkpoint", halve},
                                         Damage{"EmptyCheckpoint", "checkpoint", empty},
                                         Damage{"NoCheckpoint", "checkpoint", erase},
                                         Damage{"BitInLog", "log-", flip_middle},
                                         Damage{"FirstBitOfLog", "log-", flip_first}, Damage{"NoLog", "log-", erase}),
                         [](const auto& run) { return run.param.name; });

TEST_F(Folders, ADamagedOneBesideAnEmptyOneWaitsToo) {
  run_and_save(1, {10, 1});
  flip_middle(folder(0) / "checkpoint");
  fs::remove_all(folder(1));
  start_nodes();
  ASSERT_TRUE(says(0, "accept-loss") && says(1, "accept-loss"));
  ASSERT_TRUE(witness(0)->accept_loss());
  EXPECT_EQ(total(*join(1), 1), (Counts{10, 1}));
}

TEST_F(Folders, AWriteThatACrashToreInAllThreeIsNoLoss) {
  Buffer records(2 * kBlock, 1);
  append_record(records, RecordType::kSynced, serialize(Synced{.checkpointed = {true, true, true}}));
  // All devices leave out the same one of its three blocks, or two would mend a third that took it for damage.
  for (std::uint32_t left_out = 0; left_out < 3; ++left_out) {
    run_and_save(left_out, {10, 1});
    for (std::size_t id = 0; id < kWitnesses; ++id) {
      const fs::path file = files(id, "log-").back();
      Buffer log = rig::read_file(file);
      Buffer write = framed(file, records, log.size());
      std::fill_n(&write[left_out * kBlock], kBlock, 0);
      Writer(log).append(write);
      rig::write_file(file, log);
    }
    start_nodes();
    EXPECT_EQ(total(*join(1), left_out), (Counts{10, 1}));
    nodes.clear();
  }
}

TEST_F(Folders, AnImageOfSeveralRecordsIsReadBackWhole) {
  constexpr std::uint32_t kManyKeys = 200'000;
  cluster.variables[0].keys = kManyKeys;
  const auto counts_of = [](std::uint32_t key) { return Counts{UINT64_MAX - key, UINT64_MAX / (key + 1)}; };
  start_nodes();
  {
    const auto writer = join(0);
    std::vector<Entry> entries;
    for (std::uint32_t key = 0; key < kManyKeys; ++key) {
      entries.push_back({Key{key}, counts_of(key)});
      if (entries.size() == 5000) {
        ASSERT_TRUE(eventually([&] {
          return writer->variable("traffic").publish(rig::addable(entries)).get().outcome == Outcome::kSaved;
        }));
        entries.clear();
      }
    }
  }
  nodes.clear();
  run_and_save(0, {0, 1});
  ASSERT_GT(fs::file_size(folder(0) / "checkpoint"), 2U << 20U);
  replace_folder(1, folder(0));
  replace_folder(2, folder(0));
  start_nodes();
  const auto reader = join(1);
  for (std::uint32_t key = 1; key < kManyKeys; key += 997) {
    ASSERT_EQ(total(*reader, key), counts_of(key));
  }
}

}  // namespace
}  // namespace tallycast
