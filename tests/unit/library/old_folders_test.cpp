// Data folders that earlier releases wrote. Every release must open them: fix the code, never the files.
#include "protocol/wire/records.hpp"
#include "runtime/api/control_register.hpp"
#include "unit/library/fixture.hpp"

namespace tallycast {
namespace {

using namespace std::chrono_literals;

std::filesystem::path fixture(std::uint32_t version) {
  return TALLYCAST_SOURCE_DIR "/tests/fixtures/disk-" + std::to_string(version);
}

class OldFolders : public Unstarted {
 protected:
  enum Part : std::uint8_t { kCheckpoint = 1, kLog };

  OldFolders() { cluster.variables = {{"traffic", 10'000, 4, "fixture"}}; }

  /// What was published into one part: ordinary counts, and a few of every width.
  static std::vector<Entry> entries_in(Part part) {
    std::vector<Entry> entries;
    for (std::uint32_t key = part; key < 10'000; key += 20 + (key % 23)) {
      const std::uint64_t packets = 1 + (key % 7);
      entries.push_back({Key{key}, key % 11 == 0 ? Counts{UINT64_MAX >> (key % 64), UINT64_MAX >> (key % 61)}
                                                 : Counts{packets * (40 + (key % 1461)), packets}});
    }
    return entries;
  }
  static bool holds(const Replica& replica, std::initializer_list<Part> parts) {
    rig::Sums expected;
    for (const Part part : parts) {
      rig::add_to(expected, entries_in(part));
    }
    rig::Sums found;
    for (std::uint32_t key = 0; key < 10'000; ++key) {
      rig::add_to(found, std::array{Entry{Key{key}, total(replica, key)}});
    }
    return found == expected;
  }
};

TEST_F(OldFolders, EveryDiskVersionOpensWithItsTotals) {
  cluster.tuning.max_silent_share = 1;
  for (std::uint32_t version = 1; version <= kDiskVersion; ++version) {
    SCOPED_TRACE(version);
    nodes.clear();
    cluster.identity = "earlier-release";
    std::filesystem::remove_all(scratch.path);
    std::filesystem::copy(fixture(version), scratch.path, std::filesystem::copy_options::recursive);
    std::filesystem::copy(cluster.witnesses[0].data_dir, cluster.witnesses[1].data_dir);
    for (const std::uint16_t id : {0, 1}) {
      // Earlier folders cannot show that they are copies.
      EXPECT_EQ(adopt_folder(cluster, id), version >= 9);
    }
    start_nodes();
    const auto reader = join(1);
    EXPECT_EQ(witness(0)->status().metric("damaged_files"), 0U);
    ASSERT_TRUE(holds(*reader, {kCheckpoint, kLog}));
    for (const std::string name : {"1", "2"}) {
      EXPECT_EQ(register_of(*reader, 0).read(name, {}, 60s).value().value, version < 5 ? "" : "cell " + name);
    }
    // The publisher of those updates starts beside whatever its folder has, and adds nothing.
    const auto writer = join(0);
    ASSERT_EQ(writer->variable("traffic").publish(std::array{Entry{Key{1}, {}}}).get().outcome, Outcome::kSaved);
    EXPECT_TRUE(holds(*reader, {kCheckpoint, kLog}));
  }
}

// Run once for each new disk version, with --gtest_also_run_disabled_tests, and commit what it writes.
TEST_F(OldFolders, DISABLED_WriteThisVersion) {
  ASSERT_TRUE(std::filesystem::create_directories(fixture(kDiskVersion)));
  cluster.tuning.max_silent_share = 1;
  std::unique_ptr<Replica> writer;
  // A witness makes a checkpoint when it starts.
  for (const Part part : {kCheckpoint, kLog}) {
    writer.reset();
    nodes.clear();
    start_nodes();
    ASSERT_TRUE(eventually([&] { return witness(0)->status().ready; }));
    writer = join(0);
    ASSERT_EQ(writer->variable("traffic").publish(rig::addable(entries_in(part))).get().outcome, Outcome::kSaved);
    const std::string name = std::to_string(part);
    ASSERT_TRUE(register_of(*writer, 0).update(name, {}, [&](const Cell&) { return "cell " + name; }, 60s));
    const std::uint64_t syncs = witness(0)->status().metric("disk_syncs");
    ASSERT_TRUE(eventually([&] { return witness(0)->status().metric("disk_syncs") > syncs + 4; }));
  }
  writer.reset();
  nodes.clear();
  const std::filesystem::path& folder = cluster.witnesses[0].data_dir;
  std::filesystem::copy(folder, fixture(kDiskVersion) / folder.filename());
}

}  // namespace
}  // namespace tallycast
