// The bodies of the frames that carry sums. docs/wire.md describes them.
#pragma once

#include <cstdint>
#include <vector>

#include "protocol/wire/messages.hpp"

namespace tallycast {

/// One datagram of a rollup. The first pages hold its head, and the rest hold keys.
struct RollupPage {
  static constexpr Kind kKind = Kind::kRollup;
  static constexpr std::size_t kOverhead = 22;
  /// These two come first, because an echo returns only the start of a body.
  std::uint64_t rollup = 0;
  std::uint32_t index = 0;
  std::uint32_t pages = 0;
  std::uint16_t head_pages = 0;
  Bytes data;

  static void fields(auto& io, auto& m) { io(m.rollup, m.index, m.pages, m.head_pages, m.data); }
};

/// How current an aggregator's totals are. Times are nanoseconds on its own clock.
struct Standing {
  /// Names one run of one aggregator, and so its clock.
  std::uint64_t run = 0;
  /// When this was stated.
  std::int64_t at_ns = 0;
  /// The totals hold everything that was on two disks before this.
  std::int64_t proven_ns = 0;
  /// The same, or earlier while stamped updates take long to be saved. An answer's age counts from here.
  std::int64_t current_ns = 0;
  /// One bit for each publisher.
  Buffer silent;
  Buffer holding;

  static void fields(auto& io, auto& m) { io(m.run, m.at_ns, m.proven_ns, m.current_ns, m.silent, m.holding); }
};

/// One stream's place in the two vectors of a rollup.
struct StreamSpan {
  Mark to;
  std::uint64_t from = 0;

  static void fields(auto& io, auto& m) { io(m.to, U48(m.from)); }
};

struct Total : Counts {
  static void fields(auto& io, auto& m) { io(m.bytes, m.packets); }
};

struct RollupHead {
  Standing standing;
  /// Of all keys together, at the later vector.
  Total sum;
  /// It starts from the empty vector, so it replaces the totals.
  bool whole = false;
  /// The streams in which the two vectors differ.
  std::vector<StreamSpan> streams;
  /// Of the whole of each vector.
  std::uint64_t from_digest = 0;
  std::uint64_t digest = 0;
  /// How many pages each segment has.
  std::vector<std::uint16_t> pages;

  static void fields(auto& io, auto& m) { io(m.standing, m.sum, m.whole, m.streams, m.from_digest, m.digest, m.pages); }
};

struct PageRequest {
  static constexpr Kind kKind = Kind::kPageRequest;
  std::uint64_t rollup = 0;
  std::vector<PageRun> runs;

  static void fields(auto& io, auto& m) { io(m.rollup, m.runs); }
};

/// Part of a message that may not fit in one datagram.
template <Kind kOfKind>
struct Fragment {
  static constexpr Kind kKind = kOfKind;
  static constexpr std::size_t kOverhead = 16;
  /// Random, and shared by the parts of one message.
  std::uint64_t message = 0;
  std::uint16_t index = 0;
  std::uint16_t count = 0;
  Bytes data;

  static void fields(auto& io, auto& m) { io(m.message, m.index, m.count, m.data); }
};

/// What a reply repeats of its query.
struct Ticket {
  /// Random for each run of the asker.
  std::uint64_t run = 0;
  std::int64_t sent_ns = 0;
  /// Zero, or the read that it belongs to.
  std::uint64_t read = 0;

  static void fields(auto& io, auto& m) { io(m.run, m.sent_ns, m.read); }
};

/// To an aggregator. With no keys, it only asks how things stand.
struct Query {
  static constexpr Kind kKind = Kind::kQuery;
  Ticket ticket;
  /// The reply should wait until it can be proved to hold all that was saved when the query came.
  bool wants_proof = false;
  /// If not zero, the asker has for this long been unable to apply the rollups that it gets.
  std::uint32_t stuck_us = 0;
  std::uint32_t variable = 0;
  std::vector<Key> keys;

  static void fields(auto& io, auto& m) { io(m.ticket, m.wants_proof, m.stuck_us, m.variable, m.keys); }
};

/// A rollup whose sending has ended.
struct SentRollup {
  /// Zero if there is none.
  std::uint64_t id = 0;
  std::uint32_t pages = 0;
  std::uint16_t head_pages = 0;
  /// Of its standing.
  std::int64_t cut_ns = 0;
  std::int64_t proven_ns = 0;
  /// A switch echoed it to the end.
  bool multicast = false;

  static void fields(auto& io, auto& m) { io(m.id, m.pages, m.head_pages, m.cut_ns, m.proven_ns, m.multicast); }
};

struct Reply {
  static constexpr Kind kKind = Kind::kReply;
  Ticket ticket;
  /// Its `at_ns` is when the query came.
  Standing standing;
  /// The height of its vector, so it rises whenever the totals change.
  std::uint64_t version = 0;
  SentRollup rollup;
  SentRollup whole;
  /// It is the sender of rollups, and is keeping to its schedule.
  bool on_schedule = false;
  std::vector<Total> totals;

  static void fields(auto& io, auto& m) {
    io(m.ticket, m.standing, m.version, m.rollup, m.whole, m.on_schedule, m.totals);
  }
};

/// From an aggregator: asks a witness what its disk has gained.
struct DiskQuery {
  static constexpr Kind kKind = Kind::kDiskQuery;
  Ticket ticket;
  /// From the last report that the asker has taken in.
  Life life{};
  std::uint64_t version = 0;

  /// How long updates queue before they are in the aggregator's totals, apart from their wait to be saved.
  std::uint32_t lag_us = 0;
  static void fields(auto& io, auto& m) { io(m.ticket, m.life, m.version, m.lag_us); }
};

struct DiskReport {
  static constexpr Kind kKind = Kind::kDiskReport;
  Ticket ticket;
  WitnessLives lives{};
  /// The marks are what changed after the query's version, up to this one.
  std::uint64_t version = 0;
  /// That is the disk's present version.
  bool complete = false;
  std::vector<Mark> marks;

  static void fields(auto& io, auto& m) { io(m.ticket, m.lives, m.version, m.complete, m.marks); }
};

inline std::int64_t to_ns(Time time) { return time.time_since_epoch().count(); }
inline Time from_ns(std::int64_t ns) { return Time(Duration(ns)); }

}  // namespace tallycast
