// The body of each kind of frame. docs/internals/wire.md describes them.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <vector>

#include "protocol/wire/bytes.hpp"
#include "protocol/wire/datagram_size.hpp"
#include "protocol/wire/frame.hpp"
#include "protocol/wire/history.hpp"
#include "protocol/wire/scope.hpp"
#include "protocol/wire/subscription.hpp"
#include "tallycast/limits.hpp"

namespace tallycast {

/// An UpdateId on the wire. As part of a vector, it means "all of this life's updates up to this number".
struct Mark : UpdateId {
  static constexpr std::size_t kBytes = 16;
  static void fields(auto& io, auto& m) { io(m.publisher, m.life, U48(m.number)); }
};

/// The latest life of each witness that the sender knows.
using WitnessLives = std::array<Life, kWitnesses>;

/// By witness: how far it had got with its votes in the register. A later life of it starts above all earlier ones.
using Votes = std::array<std::uint64_t, kWitnesses>;

/// What a replica remembers of a shard's history. Witnesses that lack any of it have old folders.
struct ReplicaMark {
  /// None if the replica remembers nothing.
  ClusterId history{};
  std::uint64_t generation = 0;
  /// The last update of its own that it has seen saved. Life zero if there is none.
  Mark saved;
  /// The lives that have given it receipts.
  WitnessLives lives{};
  /// By witness: a saved update of its own for which that witness has given a receipt.
  std::array<Mark, kWitnesses> acknowledged{};
  /// The highest in the register's answers to it.
  Votes votes{};
  bool operator==(const ReplicaMark&) const = default;
  static void fields(auto& io, auto& m) { io(m.history, m.generation, m.saved, m.lives, m.acknowledged, m.votes); }
};

/// Starts an update's body. One block of entries fills the rest.
struct UpdateHeader {
  static constexpr std::uint8_t kHasPredecessor = 1;
  /// The entries were held back, and passed at unknown times in the span.
  static constexpr std::uint8_t kDrained = 4;
  /// The publisher still holds counts back.
  static constexpr std::uint8_t kHolding = 16;
  /// It has a part of a call, which goes on in the updates after it.
  static constexpr std::uint8_t kGoesOn = 32;
  /// It has left between two ticks for a caller who waits, so a witness does not put off its sync.
  static constexpr std::uint8_t kEarly = 64;
  /// Updates that release 0.3.0 stored may have these flags, each with a field that is no longer read.
  static constexpr std::uint8_t kOldCut = 2;
  static constexpr std::uint8_t kOldSampling = 8;

  Mark id;
  /// How many of this life's updates, this one included, its publisher had not yet seen saved.
  std::uint32_t unsaved = 0;
  /// The traffic's span, on the publisher's clock.
  std::uint64_t end_us = 0;
  std::uint64_t span_us = 0;
  /// See rest(). Without kGoesOn it is zero, except in updates that earlier releases stored.
  std::uint16_t following = 0;
  std::uint8_t flags = 0;
  /// Only in a life's first update: the end of the publisher's previous stream, which must be applied first.
  Mark predecessor;

  [[nodiscard]] bool has_predecessor() const { return (flags & kHasPredecessor) != 0; }
  [[nodiscard]] bool holding() const { return (flags & kHolding) != 0; }
  [[nodiscard]] bool drained() const { return (flags & kDrained) != 0; }
  [[nodiscard]] bool early() const { return (flags & kEarly) != 0; }
  /// How many more updates its call has.
  [[nodiscard]] std::uint16_t rest() const { return (flags & kGoesOn) != 0 ? following : 0; }

  /// Of one that this release writes.
  static constexpr std::size_t kMaxBytes = 51;
  static void fields(auto& io, auto& m) {
    io(m.id, m.unsaved, U48(m.end_us), U48(m.span_us), m.following, m.flags);
    if (m.has_predecessor()) {
      io(m.predecessor);
    }
    std::array<std::uint8_t, 18> cut{};
    std::uint32_t sampling = 0;
    if ((m.flags & kOldCut) != 0) {
      io(cut);
    }
    if ((m.flags & kOldSampling) != 0) {
      io(sampling);
    }
  }
};

struct Update {
  Frame frame;
  UpdateHeader header;
  Bytes block;

  [[gnu::flatten]] static std::optional<Update> open(Frame frame) {
    UpdateHeader header;
    Reader reader(frame.body());
    reader(header);
    if (!reader.ok() || !carries_update(frame.kind())) {
      return std::nullopt;
    }
    return Update{frame, header, reader.rest()};
  }
  static std::optional<Update> open(Bytes bytes) {
    const std::optional<Frame> frame = Frame::open(bytes, kPlainVersion);
    return frame ? open(*frame) : std::nullopt;
  }
};

/// The whole vector of a witness's disk, captured after the switch's time `tau_us`.
struct Progress {
  static constexpr Kind kKind = Kind::kProgress;
  /// All but `low_bits`.
  static constexpr std::size_t kOverhead = 55;
  WitnessLives lives{};
  Epoch epoch{};
  std::uint64_t tau_us = 0;
  /// Lets the receiver check the vector that it rebuilds from `low_bits` and its own.
  std::uint64_t digest = 0;
  /// 1 or 2.
  std::uint8_t width = 0;
  /// For each publisher in turn, the low `width` bytes of the number reached in its current stream.
  Bytes low_bits;
  /// The vector has all that had reached the witness this long before `tau_us`, saved or not.
  std::uint32_t unsynced_us = 0;
  static void fields(auto& io, auto& m) {
    io(m.lives, m.epoch, U48(m.tau_us), m.unsynced_us, m.digest, m.width, m.low_bits);
  }
};

/// The topics of consecutive updates, so that a partial subscriber can tell which it need not wait for.
struct Manifest {
  static constexpr Kind kKind = Kind::kManifest;
  static constexpr std::size_t kMaxTopics = (kLeastMaxBody - 27) / 4;
  Mark first;
  std::vector<Topic> topics;
  /// As in their headers.
  bool holding = false;
  std::uint64_t end_us = 0;
  static void fields(auto& io, auto& m) { io(m.first, m.topics, m.holding, U48(m.end_us)); }
};

/// Renews a subscription and asks the time.
struct Hello {
  static constexpr Kind kKind = Kind::kHello;
  std::uint64_t run = 0;
  std::int64_t sent_ns = 0;
  /// It replaces the last one, so an empty one only asks the time.
  Subscription subscription;
  /// As in Context.
  std::uint16_t route_bytes = kMaxDatagram;
  static void fields(auto& io, auto& m) { io(m.run, m.sent_ns, m.subscription, m.route_bytes); }
};

/// Answers a Hello.
struct Welcome {
  static constexpr Kind kKind = Kind::kWelcome;
  /// In place of `sent_ns`, when a leaf tells its subscribers of a change.
  static constexpr std::int64_t kUnasked = -1;
  /// Copied from the Hello.
  std::uint64_t run = 0;
  std::int64_t sent_ns = 0;
  /// From a switch: its epoch and clock.
  Epoch epoch{};
  std::uint64_t time_us = 0;
  /// From a leaf: one bit for each switch that it cannot hear, and for each whose frames come late.
  std::uint16_t unheard = 0;
  std::uint16_t late = 0;
  static void fields(auto& io, auto& m) { io(m.run, m.sent_ns, m.epoch, U48(m.time_us), m.unheard, m.late); }
};

/// Asks for the updates that had these stamps. The frame's header has the topic.
struct RangeRequest {
  static constexpr Kind kKind = Kind::kRangeRequest;
  Epoch epoch{};
  Sequence first{};
  std::uint16_t count = 0;
  static void fields(auto& io, auto& m) { io(m.epoch, U48(m.first), m.count); }
};

struct Run {
  Mark first;
  std::uint16_t count = 0;
  static void fields(auto& io, auto& m) { io(m.first, m.count); }
};

/// Asks for updates by identity.
struct RepairRequest {
  static constexpr Kind kKind = Kind::kRepairRequest;
  static constexpr std::size_t kMaxRuns = (kLeastMaxBody - 4) / 18;
  std::vector<Run> runs;
  static void fields(auto& io, auto& m) { io(m.runs); }
};

/// Follows the updates that answer either kind of request, so whatever has not come before it is lost or was not sent.
struct Answered {
  static constexpr Kind kKind = Kind::kAnswered;
  /// Of the request's frame.
  std::uint64_t tag = 0;
  std::uint16_t sent = 0;
  static void fields(auto& io, auto& m) { io(m.tag, m.sent); }
};

template <Kind kOfKind>
struct Marks {
  static constexpr Kind kKind = kOfKind;
  static constexpr std::size_t kMaxMarks = (kLeastMaxBody - 4) / Mark::kBytes;
  std::vector<Mark> marks;
  static void fields(auto& io, auto& m) { io(m.marks); }
};

/// The sender applied these updates and no longer has their bodies. From a witness: or they do not fit a datagram.
using Gone = Marks<Kind::kGone>;
/// The sender has these streams up to here, and thinks that the receiver lacks some of it.
using Offer = Marks<Kind::kOffer>;
/// A replica names its earlier lives, which no digest does. A witness answers how far two disks have them.
using Saved = Marks<Kind::kSaved>;

struct VectorRequest {
  static constexpr Kind kKind = Kind::kVectorRequest;
  static constexpr std::size_t kMaxPages = (kLeastMaxBody - 36) / 2;
  std::uint64_t token = 0;
  /// From a witness: its life, which the receiver must put on disk. From a replica: the receiver's, if it is outranked.
  Life announce{};
  /// A digest of the sender's retired lives.
  std::uint64_t retired = 0;
  /// An earlier answer, and the pages of it that have not come. A receiver that no longer has it gives a new one.
  std::uint64_t answer = 0;
  std::vector<std::uint16_t> pages;
  static void fields(auto& io, auto& m) { io(m.token, m.announce, m.retired, m.answer, m.pages); }
};

struct VectorRow {
  Mark applied;
  /// From a replica, how far its totals go.
  std::uint64_t on_disk = 0;
  static void fields(auto& io, auto& m) { io(m.applied, U48(m.on_disk)); }
};

/// Whether updates that were lost with two disks are coming back to a witness.
enum class Fetch : std::uint8_t { kNone, kUnderWay, kBrokenOff };

/// What a witness says of itself beside its vector. All zero from a replica.
struct WitnessState {
  /// It has recovered, so its word counts.
  bool active = false;
  WitnessLives lives{};
  /// None while the sender's latest life is not its own. Its own is left out while it is stuck, and should be missed.
  WitnessLives lives_on_disk{};
  /// It has not recovered since its folder was emptied or damaged.
  bool lost = false;
  Fetch fetch{};
  /// It waits because it has proved a loss.
  bool has_proof = false;
  /// An operator has let it go on without hearing enough replicas.
  bool excuses = false;
  /// To a witness: the sender would go on without the third, and its disk has a seal that leaves the third out.
  bool misses_third = false;
  bool sealed = false;
  static void fields(auto& io, auto& m) {
    io(m.active, m.lives, m.lives_on_disk, m.lost, m.fetch, m.has_proof, m.excuses, m.misses_third, m.sealed);
  }
};

struct VectorPage {
  static constexpr Kind kKind = Kind::kVectorPage;
  static constexpr std::size_t kMaxRows = (kLeastMaxBody - 80) / 22;
  std::uint64_t token = 0;
  /// Tells apart two answers to a request that the network doubled.
  std::uint64_t answer = 0;
  std::uint16_t page = 0;
  std::uint16_t pages = 0;
  WitnessState witness;
  std::vector<VectorRow> rows;
  /// The digests of the retired lives agree, so those have no rows.
  bool omits_retired = false;
  static void fields(auto& io, auto& m) { io(m.token, m.answer, m.page, m.pages, m.witness, m.rows, m.omits_retired); }
};

struct PageRun {
  static constexpr std::size_t kMostInRequest = 64;
  std::uint32_t first = 0;
  std::uint16_t count = 0;
  static void fields(auto& io, auto& m) { io(m.first, m.count); }
};

struct SnapshotRequest {
  static constexpr Kind kKind = Kind::kSnapshotRequest;
  /// Zero asks for a recent one.
  std::uint64_t image = 0;
  std::vector<PageRun> runs;
  /// With image zero: one older than this will not do.
  std::uint32_t most_age_us = UINT32_MAX;
  /// Nor will one from a node that lacks any of these keys.
  Scope scope;
  static void fields(auto& io, auto& m) { io(m.image, m.runs, m.most_age_us, m.scope); }
};

struct SnapshotPage {
  static constexpr Kind kKind = Kind::kSnapshotPage;
  static constexpr std::size_t kDataBytes = kLeastMaxBody - 22;
  std::uint64_t image = 0;
  std::uint64_t image_bytes = 0;
  std::uint32_t page = 0;
  Bytes data;
  static void fields(auto& io, auto& m) { io(m.image, U48(m.image_bytes), m.page, m.data); }
};

struct SnapshotWait {
  static constexpr Kind kKind = Kind::kSnapshotWait;
  /// True: ask again soon. False: ask someone else.
  bool coming = false;
  /// Of the request.
  std::uint64_t image = 0;
  static void fields(auto& io, auto& m) { io(m.coming, m.image); }
};

/// Asks a witness to put a publisher's new life on disk. Life zero only asks for the newest.
struct Register {
  static constexpr Kind kKind = Kind::kRegister;
  std::uint64_t token = 0;
  Life life{};
  /// A witness answers only if it covers this, or has voided it.
  ReplicaMark mark;
  static void fields(auto& io, auto& m) { io(m.token, m.life, m.mark); }
};

struct Registered {
  static constexpr Kind kKind = Kind::kRegistered;
  std::uint64_t token = 0;
  WitnessLives lives{};
  /// The publisher's newest life that the witness knows, and whether it is on disk.
  Life newest{};
  bool on_disk = false;
  /// The end on disk of the last earlier life that has any update there.
  Mark predecessor;
  History history;
  static void fields(auto& io, auto& m) { io(m.token, m.lives, m.newest, m.on_disk, m.predecessor, m.history); }
};

/// Asks a witness that sends through one of the `avoided` switches to send through another too. A replica asks for its
/// digests, and for Progress if the frame has that topic. A leaf asks for all.
struct Detour {
  static constexpr Kind kKind = Kind::kDetour;
  std::uint16_t through_switch = 0;
  /// One bit for each switch.
  std::uint16_t avoided = 0;
  bool operator==(const Detour&) const = default;
  static void fields(auto& io, auto& m) { io(m.through_switch, m.avoided); }
};

}  // namespace tallycast
