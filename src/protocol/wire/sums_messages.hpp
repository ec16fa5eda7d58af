// The bodies of the frames that carry sums. docs/internals/wire.md describes them.
#pragma once

#include <cstdint>
#include <vector>

#include "protocol/wire/messages.hpp"

namespace tallycast {

/// One datagram of a rollup. The first pages hold its head, and the rest hold keys. Any spares follow them.
struct RollupPage {
  static constexpr Kind kKind = Kind::kRollup;
  static constexpr std::size_t kOverhead = 23;
  /// The spares cover each page's data and the length before that, so a page has this much less room than a spare.
  static constexpr std::size_t kLengthBytes = 4;
  /// These two come first, because an echo returns only the start of a body.
  std::uint64_t rollup = 0;
  std::uint32_t index = 0;
  std::uint32_t pages = 0;
  std::uint16_t head_pages = 0;
  /// In each group.
  std::uint8_t spares = 0;
  Bytes data;

  static void fields(auto& io, auto& m) { io(m.rollup, m.index, m.pages, m.head_pages, m.spares, m.data); }
};

/// How current a witness's totals are. Times are nanoseconds on its own clock.
struct Standing {
  /// Names one run of one witness, and so its clock.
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
  /// By how much the distance to the other witnesses may make its proofs older, with nothing wrong.
  std::int64_t slack_ns = 0;

  static void fields(auto& io, auto& m) {
    io(m.run, m.at_ns, m.proven_ns, m.current_ns, m.silent, m.holding, m.slack_ns);
  }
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
  /// By variable: the keys that those segments hold. It follows the fields, and is left out while they are those of the
  /// layout.
  std::vector<std::uint32_t> keys;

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

/// Enough of a vector for a node whose own is near it to rebuild it.
struct VectorName {
  std::uint64_t digest = 0;
  /// For each publisher in turn, the low byte of the number reached in its latest life. Empty if nothing is named.
  Buffer low_bits;

  static void fields(auto& io, auto& m) { io(m.digest, m.low_bits); }
};

/// To a witness. With no keys, it only asks how things stand.
struct Query {
  static constexpr Kind kKind = Kind::kQuery;
  Ticket ticket;
  /// The reply should wait until it can be proved to hold all that was saved when the query came.
  bool wants_proof = false;
  /// If not zero, the asker has for this long been unable to apply the rollups that it gets.
  std::uint32_t stuck_us = 0;
  std::uint32_t variable = 0;
  std::vector<Key> keys;
  /// That of the asker's last answer. Totals that are known to hold it need no proof.
  VectorName after;
  /// In a poll of a replica that takes rollups: its quickest round trip to this witness lately, and how many of a
  /// million pages the switches have not brought.
  std::uint32_t round_trip_us = 0;
  std::uint32_t lost_pages = 0;

  static void fields(auto& io, auto& m) {
    io(m.ticket, m.wants_proof, m.stuck_us, m.variable, m.keys, m.after, m.round_trip_us, m.lost_pages);
  }
};

/// A rollup whose sending has ended.
struct SentRollup {
  /// Zero if there is none.
  std::uint64_t id = 0;
  std::uint32_t pages = 0;
  std::uint16_t head_pages = 0;
  std::uint8_t spares = 0;
  /// Of its standing.
  std::int64_t cut_ns = 0;
  std::int64_t proven_ns = 0;
  /// A switch echoed it to the end.
  bool multicast = false;

  static void fields(auto& io, auto& m) {
    io(m.id, m.pages, m.head_pages, m.spares, m.cut_ns, m.proven_ns, m.multicast);
  }
};

/// What a witness has last heard from one that sends rollups.
struct Hearsay {
  std::uint64_t rollup = 0;
  /// On the clock of the witness that heard it.
  std::int64_t proven_ns = 0;
  bool on_schedule = false;

  static void fields(auto& io, auto& m) { io(m.rollup, m.proven_ns, m.on_schedule); }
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
  /// Only with totals: their vector, and the digest of the query's `after` if they hold all of that.
  VectorName vector;
  std::uint64_t holds = 0;
  /// Only to a witness, which may be cut off from the third: one entry, about that one.
  std::vector<Hearsay> third;

  static void fields(auto& io, auto& m) {
    io(m.ticket, m.standing, m.version, m.rollup, m.whole, m.on_schedule, m.totals, m.vector, m.holds, m.third);
  }
};

/// These streams are saved up to here, which the receiver may not know.
using Summed = Marks<Kind::kSummed>;

/// A witness's Progress, sent straight to another. Times are microseconds since a process began.
struct DiskVector {
  static constexpr Kind kKind = Kind::kDisk;
  std::uint64_t sent_us = 0;
  /// It has no epoch. Its time is on the clock of the receiver's life that it names, or zero.
  Progress progress;
  /// As Streams::newest_digest().
  std::uint64_t newest = 0;
  /// The way from the switches to the sender is about to overflow.
  bool is_crowded = false;

  static void fields(auto& io, auto& m) {
    auto& receipt = m.progress;
    io(U48(m.sent_us), m.newest, m.is_crowded, receipt.lives, U48(receipt.tau_us), receipt.digest, receipt.width,
       receipt.low_bits);
  }
};

inline std::int64_t to_ns(Time time) { return time.time_since_epoch().count(); }
inline Time from_ns(std::int64_t ns) { return Time(Duration(ns)); }

}  // namespace tallycast
