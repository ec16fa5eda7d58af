// Two folders that are lost together, and folders that are emptied under running witnesses.
#include <thread>

#include "runtime/os/test_hooks.hpp"
#include "tallycast/aggregator.hpp"
#include "unit/library/folders.hpp"

namespace tallycast {
namespace {

using namespace std::chrono_literals;

constexpr Counts kOne{10, 1};

struct Loss {
  const char* name;
  /// The witness whose folder is left.
  std::size_t left;
  /// The other two get old copies, and not empty folders.
  bool old;
};

/// Names the test.
void PrintTo(const Loss& loss, std::ostream* out) { *out << loss.name; }  // NOLINT(readability-identifier-naming)

/// One witness is down until no node keeps the updates that it lacks. Then the folders of the other two are lost.
class TwoFoldersLost : public Folders, public testing::WithParamInterface<Loss> {
 protected:
  static constexpr std::uint32_t kSaved = 100;

  TwoFoldersLost() { cluster.tuning.replica_retain_bytes = cluster.tuning.witness_retain_bytes = 4096; }

  void take_sums() {
    cluster.aggregators.resize(1);
    cluster = rig::on_loopback(cluster, ports, scratch.path);
    std::ranges::for_each(cluster.replicas, [](NodeSpec& replica) { replica.takes = Takes::kSums; });
  }
  void start_aggregator() { aggregator.emplace(cluster, 0).start(); }
  void start(const ReplicaOptions& options = {}) {
    start_nodes();
    if (!cluster.aggregators.empty()) {
      start_aggregator();
    }
    for (std::size_t id = 0; id < replicas.size(); ++id) {
      replicas[id] = join(static_cast<std::uint16_t>(id), options);
    }
    ASSERT_TRUE(eventually([&] { return all_witnesses(&NodeStatus::ready); }));
    witness(GetParam().left).reset();
    fs::copy(folder(GetParam().left), scratch.path / "backup");
  }
  /// Adds kOne to key 0, kSaved times.
  void save_and_lose_folders() {
    for (std::uint32_t count = 0; count < kSaved; ++count) {
      save(*replicas[0], 0, kOne);
    }
    ASSERT_TRUE(eventually([&] { return !subscribes || packets(*replicas[0]) == kSaved; }));
    for (std::size_t id = 0; id < kWitnesses; ++id) {
      witness(id).reset();
      if (id != GetParam().left) {
        GetParam().old ? replace_folder(id, scratch.path / "backup") : static_cast<void>(fs::remove_all(folder(id)));
      }
    }
  }
  void start_witnesses() {
    for (std::size_t id = 0; id < kWitnesses; ++id) {
      witness(id) = std::make_unique<Node>(cluster, Role::kWitness, id);
    }
  }
  /// Of key 0. Nothing if the read is refused.
  static std::optional<std::uint64_t> packets(const Replica& replica) {
    const std::optional<Reading> reading = replica.variable("traffic").read(std::array{Key{0}});
    return reading ? std::optional(reading->even_if_stale()[0].packets) : std::nullopt;
  }
  void restart(std::uint16_t id) {
    replicas.at(id)->stop(0s);
    replicas.at(id).reset();
    replicas.at(id) = join(id);
  }
  void expect_nothing_lost() {
    save(*replicas[1], 0, kOne);
    restart(2);
    for (const std::unique_ptr<Replica>& replica : replicas) {
      EXPECT_TRUE(eventually([&] { return packets(*replica) == kSaved + 1; }));
    }
    EXPECT_TRUE(eventually([&] { return all_witnesses([](const NodeStatus& one) { return one.problems.empty(); }); }));
  }
  void accept_loss() {
    ASSERT_TRUE(eventually([&] { return witness((GetParam().left + 1) % kWitnesses)->accept_loss(); }));
  }

  bool subscribes = true;
  std::optional<Aggregator> aggregator;
  std::array<std::unique_ptr<Replica>, 3> replicas;
};

INSTANTIATE_TEST_SUITE_P(, TwoFoldersLost,
                         testing::Values(Loss{"FirstIsLeft", 0, false}, Loss{"LastIsLeft", 2, false},
                                         Loss{"OldCopies", 1, true}));

TEST_P(TwoFoldersLost, SavingResumesWithAllThatAReplicaHas) {
  start();
  save_and_lose_folders();
  start_witnesses();
  expect_nothing_lost();
}

TEST_P(TwoFoldersLost, SavingResumesWithAllThatTakersOfSumsHave) {
  take_sums();
  start();
  save_and_lose_folders();
  start_witnesses();
  expect_nothing_lost();
}

TEST_P(TwoFoldersLost, WhereNoNodeHasTheUpdatesOnlyAnOperatorResumesSaving) {
  subscribes = false;
  start({.topics = std::vector<Topic>{}});
  save_and_lose_folders();
  start_witnesses();
  accept_loss();
  restart(0);
  save(*replicas[0], 1, kOne);
  restart(1);
  EXPECT_EQ(total(*replicas[1], 1), kOne);
  EXPECT_TRUE(eventually([&] {
    return testing::Value(replicas[2]->status().problems, testing::Contains(testing::HasSubstr("restart every")));
  }));
}

TEST_P(TwoFoldersLost, ALossThatNoReplicaReportedAtFirstIsStillMadeGood) {
  start();
  save_and_lose_folders();
  std::ranges::for_each(replicas, [](const auto& replica) { TestHooks::cut(*replica, true, true); });
  start_witnesses();
  ASSERT_TRUE(
      eventually([&] { return all_witnesses([](const NodeStatus& one) { return one.ready || one.needs_operator; }); }));
  std::ranges::for_each(replicas, [](const auto& replica) { TestHooks::cut(*replica, false, false); });
  ASSERT_TRUE(eventually([&] { return witness(0)->status().metric("snapshots_installed") > 0; }));
  expect_nothing_lost();
}

class TwoFoldersOld : public TwoFoldersLost {
 protected:
  /// Nothing may be saved or proved before the witnesses have found the loss out.
  bool is_found_out_in_time() {
    start_witnesses();
    std::array<NodeStatus, kWitnesses> seen;
    const auto has_found_out = [](const NodeStatus& one) {
      return one.needs_operator || one.metric("snapshots_installed") > 0;
    };
    eventually([&] {
      std::ranges::generate(seen, [this, id = std::size_t{0}]() mutable { return witness(id++)->status(); });
      return std::ranges::any_of(seen, has_found_out) || std::ranges::any_of(seen, &NodeStatus::ready);
    });
    return std::ranges::any_of(seen, has_found_out);
  }
};
INSTANTIATE_TEST_SUITE_P(, TwoFoldersOld, testing::Values(Loss{"OldCopies", 1, true}));

TEST_P(TwoFoldersOld, FarReplicasAreHeardBeforeSavingResumes) {
  start();
  save_and_lose_folders();
  std::ranges::for_each(replicas, [](const auto& replica) { TestHooks::impair(*replica, {.delay = 150ms}); });
  EXPECT_TRUE(is_found_out_in_time());
}

TEST_P(TwoFoldersOld, TheLossIsFoundOutThoughEveryReplicaHasRestarted) {
  cluster.tuning.max_silent_share = Tuning{}.max_silent_share;
  start();
  save_and_lose_folders();
  for (std::size_t id = 0; id < replicas.size(); ++id) {
    replicas[id]->stop(0s);
    replicas[id].reset();
    (replicas[id] = std::make_unique<Replica>(cluster, id))->start();
  }
  EXPECT_TRUE(is_found_out_in_time());
  EXPECT_TRUE(says(0, "saved updates may be lost"));
  EXPECT_EQ(packets(*replicas[1]), std::nullopt);
}

TEST_P(TwoFoldersOld, AMarkThatComesLateStopsTheWitnessesAndItsReplicaGivesNoTotals) {
  start();
  save_and_lose_folders();
  std::ranges::for_each(replicas, [](const auto& replica) { replica->stop(0s); });
  replicas = {};
  start_witnesses();
  ASSERT_TRUE(eventually([&] { return all_witnesses(&NodeStatus::ready); }));
  Replica late(cluster, 0);
  late.start();
  ASSERT_TRUE(eventually([&] { return packets(late) || all_witnesses(&NodeStatus::needs_operator); }));
  EXPECT_EQ(packets(late), std::nullopt);
}

/// Old copies look whole, so they are found out only through a replica that answers in time.
class TwoFoldersEmptied : public TwoFoldersLost {};
INSTANTIATE_TEST_SUITE_P(, TwoFoldersEmptied,
                         testing::Values(Loss{"FirstIsLeft", 0, false}, Loss{"LastIsLeft", 2, false}));

TEST_P(TwoFoldersEmptied, ATakerOfSumsNeverGoesBackThoughALossIsAccepted) {
  take_sums();
  start();
  save_and_lose_folders();
  // It can no longer say what it had published, so the witnesses wait.
  replicas[2]->stop(0s);
  start_aggregator();
  start_witnesses();
  const auto never_goes_back = [&](Duration length) {
    for (const Time end = Clock::now() + length; Clock::now() < end; std::this_thread::sleep_for(5ms)) {
      ASSERT_EQ(packets(*replicas[0]).value_or(kSaved), kSaved);
    }
  };
  never_goes_back(1s);
  accept_loss();
  ASSERT_TRUE(eventually([&] { return all_witnesses(&NodeStatus::ready); }));
  start_aggregator();
  restart(1);
  never_goes_back(1s);
}

TEST_P(TwoFoldersEmptied, NothingIsSavedWhileTheOnlyHolderIsCutOffAndAllComesBackWithIt) {
  start();
  TestHooks::cut(*replicas[1], true, true);
  TestHooks::cut(*replicas[2], true, true);
  save_and_lose_folders();
  TestHooks::cut(*replicas[0], true, true);
  TestHooks::cut(*replicas[1], false, false);
  TestHooks::cut(*replicas[2], false, false);
  start_witnesses();
  EXPECT_TRUE(says(1, "Replica 0 has not said"));
  EXPECT_TRUE(says(1, "Restart no replica"));
  std::this_thread::sleep_for(3s);
  EXPECT_TRUE(all_witnesses([](const NodeStatus& one) { return !one.ready; }));
  EXPECT_FALSE(replicas[1]->freshness().fresh);
  TestHooks::cut(*replicas[0], false, false);
  expect_nothing_lost();
}

TEST_P(TwoFoldersEmptied, AcceptingTheLossKeepsWhatARunningNodeStillHas) {
  start();
  save_and_lose_folders();
  ASSERT_TRUE(eventually([&] { return packets(*replicas[1]) == kSaved; }));
  replicas[0]->stop(0s);
  start_witnesses();
  accept_loss();
  restart(0);
  EXPECT_EQ(packets(*replicas[0]), kSaved);
}

TEST_F(Folders, AReplicaThatStartsWhileALossWaitsToBeAcceptedBecomesReady) {
  start_nodes();
  ASSERT_TRUE(eventually([&] { return all_witnesses(&NodeStatus::ready); }));
  save(*join(0), 0, kOne);
  for (const std::size_t id : {0, 1}) {
    witness(id).reset();
  }
  Replica early(cluster, 0);
  early.start();
  for (const std::size_t id : {0, 1}) {
    fs::remove_all(folder(id));
    witness(id) = std::make_unique<Node>(cluster, Role::kWitness, id);
  }
  ASSERT_TRUE(says(0, "accept-loss"));
  Replica late(cluster, 1);
  late.start();
  ASSERT_TRUE(eventually([&] { return witness(0)->accept_loss(); }));
  ASSERT_TRUE(eventually([&] { return early.status().ready && late.status().ready; }));
  save(early, 1, kOne);
  EXPECT_TRUE(eventually([&] { return total(late, 1) == kOne; }));
}

/// A founded cluster whose three witnesses start with empty folders.
class ThreeFoldersLost : public TwoFoldersLost {
 protected:
  void start_and_save() {
    start();
    restart_witness(GetParam().left);
    for (std::uint32_t count = 0; count < kSaved; ++count) {
      save(*replicas[0], 0, kOne);
    }
    ASSERT_TRUE(eventually([&] { return packets(*replicas[1]) == kSaved && packets(*replicas[2]) == kSaved; }));
  }
  void stop_witnesses() {
    for (std::size_t id = 0; id < kWitnesses; ++id) {
      witness(id).reset();
    }
  }
  void restart_witness(std::size_t id) {
    witness(id).reset();
    witness(id) = std::make_unique<Node>(cluster, Role::kWitness, id);
  }
  void lose_folders() {
    stop_witnesses();
    fs::rename(folder(0), scratch.path / "unmounted");
    wipe_witnesses();
    start_witnesses();
  }
  void kill(std::initializer_list<std::size_t> ids) {
    for (const std::size_t id : ids) {
      replicas.at(id)->stop(0s);
    }
  }
  /// From the disks alone.
  void expect_total(std::uint64_t expected) {
    ASSERT_TRUE(eventually([&] { return all_witnesses(&NodeStatus::ready); }));
    kill({0, 1, 2});
    stop_witnesses();
    start_witnesses();
    if (aggregator) {
      start_aggregator();
    }
    restart(0);
    EXPECT_TRUE(eventually([&] { return packets(*replicas[0]).has_value(); }));
    EXPECT_EQ(packets(*replicas[0]), expected);
  }
};
INSTANTIATE_TEST_SUITE_P(, ThreeFoldersLost, testing::Values(Loss{"Empty", 0, false}));

TEST_P(ThreeFoldersLost, AcceptNoLossWhileAReplicaHoldsTheTotals) {
  start_and_save();
  kill({0, 1});
  lose_folders();
  for (std::size_t id = 0; id < kWitnesses; ++id) {
    ASSERT_TRUE(says(id, "such as replica 2, with `tallycast backup`"));
    EXPECT_FALSE(witness(id)->accept_loss());
    EXPECT_TRUE(files(id, "").empty());
  }
}

TEST_P(ThreeFoldersLost, AcceptNoLossWhileATakerOfSumsHoldsTheTotals) {
  take_sums();
  start_and_save();
  lose_folders();
  ASSERT_TRUE(says(0, "such as replica "));
  EXPECT_FALSE(witness(0)->accept_loss());
}

TEST_P(ThreeFoldersLost, BeginAHistoryThatRefusesTheirOldDisksAndVoidsTheMarks) {
  start_and_save();
  const HistoryStatus first = witness(1)->status().history.value();
  EXPECT_EQ(first.origin, "founded");
  kill({0, 1, 2});
  lose_folders();
  accept_loss();
  expect_total(0);
  const HistoryStatus second = replicas[0]->status().history.value();
  EXPECT_EQ(second.origin, "loss_accepted");
  EXPECT_GT(second.generation, first.generation);
  EXPECT_GE(second.began_s, first.began_s);
  nodes.clear();
  replace_folder(0, scratch.path / "unmounted");
  expect_refusal_of_witness_0();
}

struct Harm {
  const char* name;
  void (*apply)(const fs::path& folder);
};

void PrintTo(const Harm& harm, std::ostream* out) { *out << harm.name; }  // NOLINT(readability-identifier-naming)

class EmptiedWhileRunning : public Folders, public testing::WithParamInterface<Harm> {};

void move_folder(const fs::path& folder) { fs::rename(folder, folder.string() + "-moved"); }
void remove_files(const fs::path& folder) {
  for (const fs::path& file : std::vector<fs::path>(fs::directory_iterator(folder), {})) {
    fs::remove(file);
  }
}
void remove_checkpoint(const fs::path& folder) { fs::remove(folder / "checkpoint"); }
void cut_checkpoint(const fs::path& folder) { fs::resize_file(folder / "checkpoint", 1); }

INSTANTIATE_TEST_SUITE_P(, EmptiedWhileRunning,
                         testing::Values(Harm{"Moved", move_folder}, Harm{"NoFiles", remove_files},
                                         Harm{"NoCheckpoint", remove_checkpoint},
                                         Harm{"CutCheckpoint", cut_checkpoint}));

TEST_P(EmptiedWhileRunning, AllThreeWriteTheirFilesAgainWhetherIdleOrNot) {
  run_and_save(1, kOne);
  for (const bool idle : {true, false}) {
    start_nodes();
    const std::unique_ptr<Replica> writer = idle ? nullptr : join(0);
    ASSERT_TRUE(eventually([&] { return all_witnesses(&NodeStatus::ready); }));
    for (std::size_t id = 0; id < kWitnesses; ++id) {
      fs::remove_all(folder(id).string() + "-moved");
      const std::uint64_t checkpoints = witness(id)->status().metric("checkpoints");
      GetParam().apply(folder(id));
      ASSERT_TRUE(eventually([&] {
        const NodeStatus status = witness(id)->status();
        return status.metric("checkpoints") > checkpoints && status.ready;
      }));
    }
    if (writer) {
      save(*writer, 1, kOne);
    }
    nodes.clear();
  }
  start_nodes();
  EXPECT_EQ(total(*join(1), 1), (Counts{20, 2}));
}

}  // namespace
}  // namespace tallycast
