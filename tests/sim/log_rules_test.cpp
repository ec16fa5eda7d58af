// What a power cut and damage may make of a log that is written over an earlier one. The mutants folder takes the rules
// away, one at a time.
#include "protocol/exact/witness/log_file.hpp"
#include "sim/script.hpp"

namespace tallycast::sim {
namespace {

using Block = SimulatedDisk::Block;
constexpr std::size_t kBlock = SimulatedDisk::kBlock;

/// The parameter is the size of each write's records. Writes of one size lie exactly on those of the earlier log.
class LogFileRules : public testing::TestWithParam<std::size_t> {
 protected:
  /// A disk whose segment has `synced` writes, in the file of an earlier one that had five.
  struct Recycled {
    explicit Recycled(std::size_t synced) {
      for (std::uint8_t old = 1; old <= 5; ++old) {
        write(old);
      }
      disk.next_segment();
      disk.checkpoint({1}, std::make_shared<const Buffer>());
      finish();
      saved.clear();
      for (std::size_t nth = 0; nth < synced; ++nth) {
        write(static_cast<std::uint8_t>(100 + nth));
      }
    }
    void finish() { scheduler.run_until(scheduler.now() + 1s); }
    /// Returns what the log holds if the write ends.
    Buffer begin_write(std::uint8_t fill) {
      const Buffer records(GetParam(), fill);
      Buffer all = saved;
      Writer(all).append(records);
      disk.append({records});
      return all;
    }
    void write(std::uint8_t fill) {
      saved = begin_write(fill);
      finish();
    }
    Buffer& file() { return medium.segments.rbegin()->second; }
    std::pair<Buffer, Ending> read() {
      std::pair<Buffer, Ending> last;
      SimulatedDisk(medium, scheduler, dice, plan, [] {}).read([&](Bytes records, Ending ending) {
        if (std::exchange(last.second, ending) != Ending::kMore) {
          last.first.clear();
        }
        Writer(last.first).append(records);
      });
      return last;
    }

    Medium medium;
    Scheduler scheduler;
    Dice dice{1};
    Plan plan = small_plan(1);
    SimulatedDisk disk{medium, scheduler, dice, plan, [] {}};
    Buffer saved;
  };

  static std::size_t end_of(std::size_t writes) { return writes * framed_size(GetParam(), kBlock); }
  /// Cuts the power during a write, once for each way in which its blocks can turn out.
  static void for_each_tear(const std::function<void(Recycled& log, const Buffer& if_ended)>& check) {
    for (const std::size_t synced : {0, 1, 2}) {
      for (std::size_t way = 0, ways = 1; way < ways; ++way) {
        Recycled log(synced);
        const Buffer if_ended = log.begin_write(200);
        log.disk.crash([&](std::size_t nth, std::size_t of) {
          ways = std::size_t{1} << (2 * of);
          return static_cast<Block>((way >> (2 * nth)) % 4);
        });
        check(log, if_ended);
      }
    }
  }
};

INSTANTIATE_TEST_SUITE_P(, LogFileRules, testing::Values(1, kBlock, 3 * kBlock));

TEST_P(LogFileRules, AnOldTailIsNoDamage) {
  Recycled stopped(2);
  ASSERT_GT(stopped.file().size(), end_of(2));
  EXPECT_EQ(stopped.read().second, Ending::kClean);
  for_each_tear([](Recycled& log, const Buffer&) {
    if (log.read().second == Ending::kDamaged) {
      throw Violation("liveness", "a power cut leaves a folder damaged");
    }
  });
}

TEST_P(LogFileRules, AnOldTailGivesNoRecords) {
  for_each_tear([](Recycled& log, const Buffer& if_ended) {
    if (const Buffer found = log.read().first; found != log.saved && found != if_ended) {
      throw Violation("P1", "a log gives {} bytes that are not those which were written to it", found.size());
    }
  });
}

TEST_P(LogFileRules, ATornWriteLeavesWhatWasSynced) {
  for_each_tear([](Recycled& log, const Buffer&) {
    if (const Buffer found = log.read().first; std::ranges::mismatch(log.saved, found).in1 != log.saved.end()) {
      throw Violation("P6", "a power cut has taken away records that were synced");
    }
  });
}

TEST_P(LogFileRules, DamageBeforeTheLastWriteIsFound) {
  Recycled log(2);
  const std::size_t before_last = end_of(2);
  log.write(200);
  const Buffer sound = log.file();
  const auto require_found = [&](std::size_t at) {
    if (log.read().second != Ending::kDamaged) {
      throw Violation("P6", "damage at byte {} of a log passes for its end", at);
    }
    log.file() = sound;
  };
  for (std::size_t at = 0; at < before_last; ++at) {
    log.file()[at] ^= 1U << (at % 8);
    require_found(at);
    std::fill(&log.file()[at - (at % kBlock)], &log.file()[before_last], 0);
    require_found(at);
  }
  // The device has lost a whole write, so that the earlier log shows through.
  Recycled behind(1);
  std::copy_n(behind.file().begin(), before_last, log.file().begin());
  require_found(end_of(1));
}

/// The parameter seeds the clocks, the delays and the tearing.
class RecycledLogRules : public testing::TestWithParam<std::uint64_t> {
 protected:
  static Plan plan() {
    Plan plan = small_plan(2);
    plan.seed = GetParam();
    plan.cluster.tuning.witness_log_bytes = 8192;
    return plan;
  }
  /// Saves counts until each witness has them in a recycled file, and cuts the power of all. Returns their sum.
  static Counts save_and_cut_power(Script& sim) {
    const auto is_in_recycled = [&sim](NodeId witness) {
      const Medium& folder = sim.hosts.process(witness).medium;
      // The first two logs have new files.
      return folder.segments.size() == 1 && folder.segments.begin()->first > 3 && folder.log_bytes() > 2048 &&
             folder.log_bytes() < 4096 + 1024;
    };
    Counts saved;
    for (int count = 0; count < 1000 && !std::ranges::all_of(std::array{kW0, kW1, kW2}, is_in_recycled); ++count) {
      sim.publish(kR0);
      saved += kCounts;
    }
    EXPECT_TRUE(std::ranges::all_of(std::array{kW0, kW1, kW2}, is_in_recycled));
    EXPECT_TRUE(sim.saved(kR0));
    for (const NodeId witness : {kW0, kW1, kW2}) {
      sim.stall(witness, 1h);
    }
    sim.publish(kR1, Key{kFloodKeys + 1});
    for (const NodeId node : sim.hosts.nodes()) {
      // With no marks, only the logs can show a loss.
      sim.crash(node, role_of(node) == Role::kWitness ? Fate::kKept : Fate::kEmpty);
    }
    return saved;
  }
};

INSTANTIATE_TEST_SUITE_P(, RecycledLogRules, testing::Values(1, 2, 3, 4));

TEST_P(RecycledLogRules, APowerCutOfAllLosesNothingSaved) {
  Script sim(plan());
  const Counts saved = save_and_cut_power(sim);
  sim.finish();
  EXPECT_EQ(sim.total(kR1), saved);
}

TEST_P(RecycledLogRules, NoWitnessServesFromThreeDamagedLogs) {
  Script sim(plan());
  save_and_cut_power(sim);
  for (const NodeId witness : {kW0, kW1, kW2}) {
    // Past the first write, which says whose log it is.
    Medium& folder = sim.hosts.folder(witness);
    folder.segments.begin()->second.at(folder.log_bytes() / 2) ^= 1U;
  }
  sim.heal();
  if (sim.run_until([&] { return sim.ready(kW0) || sim.ready(kW1) || sim.ready(kW2); }, 3s)) {
    throw Violation("P5", "a witness serves from a damaged log");
  }
}

}  // namespace
}  // namespace tallycast::sim
