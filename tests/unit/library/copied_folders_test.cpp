// Witnesses' folders that come back as copies, while no replica has a mark that could expose them.
#include "runtime/disk/birth.hpp"
#include "unit/library/folders.hpp"

namespace tallycast {
namespace {

constexpr Counts kFirst{10, 1};
constexpr Counts kSecond{100, 1};
constexpr Counts kBoth{110, 2};

class CopiedFolders : public Folders {
 protected:
  [[nodiscard]] fs::path backup(std::size_t id) const { return scratch.path / ("backup-" + std::to_string(id)); }
  void back_up(fs::copy_options options = {}) const {
    for (std::size_t id = 0; id < kWitnesses; ++id) {
      fs::copy(folder(id), backup(id), options | fs::copy_options::recursive);
    }
  }
  void overwrite(std::size_t id) const {
    fs::copy(backup(id), folder(id), fs::copy_options::overwrite_existing | fs::copy_options::recursive);
  }
  void expect_no_total() {
    forget_marks();
    start_nodes();
    Replica reader(cluster, 1);
    reader.start();
    for (std::size_t id = 0; id < kWitnesses; ++id) {
      EXPECT_TRUE(says(id, "saved updates may be lost"));
    }
    EXPECT_TRUE(all_witnesses([](const NodeStatus& one) { return !one.ready && one.needs_operator; }));
    EXPECT_FALSE(reader.variable("traffic").read(std::array{Key{1}}));
    reader.stop({});
  }
};

TEST_F(CopiedFolders, ThreeOldOnesTurnNoTotalBack) {
  run_and_save(1, kFirst);
  back_up();
  run_and_save(1, kSecond);
  for (std::size_t id = 0; id < kWitnesses; ++id) {
    copy_back(id, backup(id));
  }
  expect_no_total();
  EXPECT_TRUE(says(0, "tallycast adopt"));
  // Starting on it has not made it the witness's own.
  nodes.clear();
  expect_no_total();
  ASSERT_TRUE(eventually([&] { return witness(0)->accept_loss(); }));
  EXPECT_EQ(total(*join(1), 1), kFirst);
}

TEST_F(CopiedFolders, NorDoOnesFromTheSameRunThatAreWrittenOverTheFolders) {
  start_nodes();
  ASSERT_TRUE(eventually([&] { return all_witnesses(&NodeStatus::ready); }));
  back_up();
  save(*join(0), 1, kSecond);
  nodes.clear();
  for (std::size_t id = 0; id < kWitnesses; ++id) {
    overwrite(id);
  }
  expect_no_total();
}

TEST_F(CopiedFolders, NorDoHardLinks) {
  run_and_save(1, kFirst);
  back_up(fs::copy_options::create_hard_links);
  run_and_save(1, kSecond);
  for (std::size_t id = 0; id < kWitnesses; ++id) {
    fs::remove_all(folder(id));
    fs::rename(backup(id), folder(id));
  }
  expect_no_total();
}

TEST_F(CopiedFolders, NorDoOnesFromBeforeTheFirstStart) {
  found(cluster);
  back_up();
  run_and_save(1, kFirst);
  for (std::size_t id = 0; id < kWitnesses; ++id) {
    copy_back(id, backup(id));
  }
  expect_no_total();
}

TEST_F(CopiedFolders, ALogThatIsACopyOrAMissingRecordShowsToo) {
  run_and_save(1, kFirst);
  back_up();
  const fs::path log = files(0, "log-").back();
  fs::remove(log);
  fs::copy(backup(0) / log.filename(), log);
  fs::remove(folder(1) / kBirthFile);
  // Without birth times, the new file may have taken the inode that the old one has just freed.
  EXPECT_TRUE(provenance_of(folder(0)) == Provenance::kCopy || !has_birth_times(folder(0)));
  EXPECT_EQ(provenance_of(folder(1)), Provenance::kCopy);
  EXPECT_EQ(provenance_of(folder(2)), Provenance::kOwn);
}

TEST_F(CopiedFolders, OneIsRebuiltAndIsThenTheWitnessesOwn) {
  run_and_save(1, kFirst);
  back_up();
  run_and_save(1, kSecond);
  copy_back(0, backup(0));
  forget_marks();
  start_nodes();
  EXPECT_EQ(total(*join(1), 1), kBoth);
  ASSERT_TRUE(eventually([&] { return witness(0)->status().ready; }));
  EXPECT_THAT(witness(0)->status().problems, testing::Not(testing::Contains(testing::HasSubstr("copy"))));
  EXPECT_EQ(provenance_of(folder(0)), Provenance::kOwn);
}

TEST_F(CopiedFolders, FoldersThatAreRenamedAreNoCopies) {
  run_and_save(1, kFirst);
  for (std::uint16_t id = 0; id < kWitnesses; ++id) {
    fs::rename(folder(id), backup(id));
    cluster.witnesses[id].data_dir = backup(id);
    EXPECT_FALSE(adopt_folder(cluster, id));
  }
  start_nodes();
  EXPECT_EQ(total(*join(1), 1), kFirst);
}

TEST_F(CopiedFolders, AMoveThatIsAdoptedKeepsTheHistory) {
  run_and_save(1, kFirst);
  back_up();
  for (std::uint16_t id = 0; id < kWitnesses; ++id) {
    copy_back(id, backup(id));
    EXPECT_TRUE(adopt_folder(cluster, id));
  }
  start_nodes();
  EXPECT_EQ(total(*join(1), 1), kFirst);
  EXPECT_THAT([&] { adopt_folder(cluster, 0); }, testing::ThrowsMessage<Error>(testing::HasSubstr("is using")));
  EXPECT_TRUE(eventually([&] { return witness(0)->status().history.value_or(HistoryStatus{}).origin == "founded"; }));
}

TEST_F(CopiedFolders, TheMarksStillExposeOldOnesThatWereAdopted) {
  run_and_save(1, kFirst);
  back_up();
  run_and_save(1, kSecond);
  for (std::size_t id = 0; id < kWitnesses; ++id) {
    replace_folder(id, backup(id));
  }
  start_nodes();
  Replica writer(cluster, 0);
  writer.start();
  EXPECT_TRUE(says(0, "saved updates may be lost"));
  EXPECT_FALSE(writer.variable("traffic").read(std::array{Key{1}}));
  writer.stop({});
}

}  // namespace
}  // namespace tallycast
