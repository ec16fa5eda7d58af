// What a run records. Every Duration that names a moment counts from the start of the run.
#pragma once

#include <array>
#include <cstdint>
#include <limits>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "bench/workload/floods.hpp"
#include "bench/workload/roles.hpp"
#include "bench/workload/scenario.hpp"

namespace tallycast::bench {

inline constexpr Duration kNever = Duration::max();

/// What the promise of freshness allows, whatever the nodes are set to.
inline constexpr Duration kFreshnessBound = std::chrono::milliseconds(20);

/// How long before a fresh answer from a witness an update may have been stamped, and yet be missing from it.
inline constexpr Duration kStampBoundWithSums = std::chrono::milliseconds(100);
/// Work counts only if it is done this soon after the end of the traffic.
inline constexpr Duration kLatestWork = std::chrono::seconds(1);

/// The busy keys that half of the reads ask for.
inline constexpr std::size_t kProbes = 8;
using ProbeKeys = std::array<Key, kProbes>;

struct Interval {
  Duration begin{};
  Duration end{};
};

/// What a replica was given just before one of its ticks ended, and how far the generator stood after it. A life's
/// first feed adds nothing.
struct Feed {
  Duration due{};
  /// Floods have been added up to here.
  Duration now{};
  /// Ordinary ticks below this number have been added.
  std::uint32_t ticks = 0;
  /// A bit for each shard that got counts. In the others, nothing waited from `due`.
  std::uint16_t shards = 0;

  /// When one of its ordinary ticks was scheduled to end. That is never after `now`.
  [[nodiscard]] Duration end_of(std::uint32_t tick) const { return ((tick + 1) * kTick) + (due % kTick); }
  [[nodiscard]] bool had_counts_for(std::size_t shard) const { return ((shards >> shard) & 1U) != 0; }
};

/// What an entry adds to the sums by which feeds, updates and totals are compared. The packets are weighted by the key,
/// or else a spray's later packets could stand in for earlier ones that are still held back.
constexpr Counts checksum_of(Key key, Counts counts) {
  return {counts.bytes, counts.packets * (raw(key) + std::uint64_t{1})};
}

/// An update, at its publisher.
struct Published {
  /// In this update and its stream's earlier ones.
  std::uint64_t entries_so_far = 0;
  /// The feed that it completes, or else the last one before it.
  std::uint32_t feed = 0;
  /// With it, the life had published all that it had been fed for this shard up to `feed`, and nothing else.
  bool complete = false;
  Duration saved = kNever;
  Duration sent{};
  /// Of the same entries as `entries_so_far`.
  Counts checksum_so_far;
};

/// An update, at a subscriber or a witness.
struct Applied {
  UpdateId update;
  Duration at{};
};

enum class Answer : std::uint8_t { kFresh, kStale, kRefused, kSkipped };

/// A scheduled read. The answer was given between `asked` and `answered`.
struct Read {
  Duration due{};
  Duration asked{};
  Duration answered{};
  /// Empty at a subscriber that keeps no totals.
  std::optional<Key> key;
  std::uint64_t bytes = 0;
  Answer answer = Answer::kSkipped;
  /// The proven age, or kNever.
  Duration age = kNever;
  /// What the answer said of one publisher, drawn at random.
  std::uint16_t publisher = 0;
  bool named_silent = false;
  bool named_holding = false;
  /// How many publishers it named as one or the other.
  std::uint16_t named = 0;
};

struct Flag {
  Key key{};
  Duration at{};
};

/// A weakness of detection that a node's monitor found, as it would have shown it.
struct Admission {
  Duration at{};
  /// It ends in a zero.
  std::array<char, 32> cause{};
  /// The node still promised to flag every flood from this rate on.
  double sure_bits_per_s = std::numeric_limits<double>::infinity();
};

/// What a process used within the measured time.
struct Usage {
  Duration elapsed{};
  Duration user{};
  Duration system{};
  std::uint64_t waits = 0;
  std::uint64_t preemptions = 0;
  std::uint64_t peak_kib = 0;
  /// When the measurement began.
  Duration begin{};
};

/// The fixed part of one process's record.
struct LifeSummary {
  NodeId node;
  Duration born{};
  Duration died = kNever;
  /// The generator had ended, and all that it added was saved.
  bool drained = false;
  /// Updates with entries that it applied in time.
  std::uint64_t deliveries = 0;
  /// What it was sent from other regions within the measured time, with headers.
  std::uint64_t long_haul_bytes = 0;
  Duration last_change = Duration::min();
  Duration last_publish = Duration::min();
  Usage usage;
};

/// What one life of a replica published in one shard.
struct Stream {
  Life life{};
  /// The number of its first update.
  std::uint64_t first_number = 0;
  std::vector<Published> updates;
  /// The entries of its updates since the last complete one that was saved. Kept only if a fault may cut it short.
  std::vector<Entry> last_entries;
  /// The times during which counts that it had been given waited for longer than a tick. See holds_of().
  std::vector<Interval> holds;

  /// How many entries its first `count` updates hold.
  [[nodiscard]] std::uint64_t entries_before(std::size_t count) const {
    return count > 0 ? updates[count - 1].entries_so_far : 0;
  }
};

struct LifeEvidence : LifeSummary {
  std::vector<Feed> feeds;
  /// At a replica, one for each shard.
  std::vector<Stream> streams;
  /// A random sample of the updates that entered its totals.
  std::vector<Applied> samples;
  /// At a witness, a random sample of the updates as they arrived, saved or not.
  std::vector<Applied> sightings;
  /// Every update that was applied after a fresh answer that its age alone would have put it in.
  std::vector<Applied> latecomers;
  std::vector<Read> reads;
  /// Those of the subscriber's own memory, which may be behind the others.
  std::vector<Read> local_reads;
  std::vector<Flag> flags;
  std::vector<Admission> admissions;
  /// Each time that it began to serve, after its start or a heal.
  std::vector<Duration> served;
  /// Its vector at the end, and just before work ceased to count.
  std::vector<UpdateId> positions;
  std::vector<UpdateId> timely_positions;
  /// Counters within the measured time, and levels at its end.
  std::map<std::string, std::uint64_t> metrics;
  /// What the node said was wrong, one line each.
  std::string complaints;
};

/// A time during which a node was under one fault or more, other than a throttle.
struct Spell {
  NodeId node;
  Duration begin{};
  Duration healed = kNever;
  /// It could send all the while.
  bool only_deaf = false;
  /// It had to be started again.
  bool killed = false;
};

struct RunEvidence {
  /// One node's lives stand in the order that they ran.
  std::vector<LifeEvidence> lives;
  std::vector<Spell> spells;
  /// Such as a process that ended by itself. Any of them fails the run.
  std::vector<std::string> problems;
  /// What the nodes printed.
  std::vector<std::string> output;
};

/// One subscriber's totals, held against the truth.
struct Comparison {
  std::uint16_t replica = 0;
  /// False if it refused to give totals.
  bool answered = false;
  std::uint64_t checked = 0;
  std::uint64_t wrong = 0;
  /// The wrong keys that have too much, which no update on its way can put right.
  std::uint64_t excessive = 0;
  /// The first wrong key.
  Entry found;
  Counts expected;
  /// Of all its totals.
  Counts checksum;
  /// It takes every update, and has applied none since it gave its vector. So that vector says what its totals hold.
  bool is_of_vector = false;

  void check(Key key, const Counts& total, const Counts& truth) {
    ++checked;
    checksum += checksum_of(key, total);
    excessive += total.bytes > truth.bytes || total.packets > truth.packets ? 1 : 0;
    if (total != truth && wrong++ == 0) {
      found = {key, total};
      expected = truth;
    }
  }
};

/// What the evidence is judged against.
struct Brief {
  Scenario scenario;
  std::vector<Attack> attacks;
  std::vector<Fault> faults;
  ProbeKeys probes{};
  /// The most that two hosts' times can differ by.
  Duration clock_error{};
  /// False if the run was stopped while counts were still on their way.
  bool came_to_rest = true;
  /// How many cores of all hosts were busy during the traffic, with anything.
  std::optional<double> machine_cores;
};

}  // namespace tallycast::bench
