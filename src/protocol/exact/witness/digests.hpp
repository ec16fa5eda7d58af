// When a witness tells the publishers their stamps and what the three disks have, and when it leaves that to another.
#pragma once

#include <array>
#include <optional>
#include <utility>
#include <vector>

#include "protocol/exact/ledger/streams.hpp"
#include "protocol/exact/witness/detours.hpp"
#include "protocol/wire/digest.hpp"

namespace tallycast {

/// Nothing is agreed. A witness hears the digests of the others in its region, and speaks for a block once it has known
/// something for too long that none has told. It listens again when a witness before it is no further behind. No
/// promise rests on this, since a publisher counts disks and not speakers.
///
/// Between regions, a takeover would cost a round trip, and so would a speaker's word of another's disk. So a witness
/// that is alone in its region always speaks, at a third of the pace, and tells each stamp once.
class Digests {
 public:
  /// All five must outlive it.
  Digests(Context& context, const SwitchLink& link, const Detours& detours, const Streams& streams,
          const KnownLives& lives);

  [[nodiscard]] Topic topic_of(std::uint16_t publisher) const { return blocks_[digest_block_of(publisher)].topic; }
  /// For every copy, after the ledger has seen it.
  void on_update(const Update& update, Time now);
  /// For another witness's.
  void on_digest(NodeId through, const Frame& frame, const BlockDigest& digest, Time now);
  /// That switch has sent a page of this witness's rollup on to all replicas that take sums.
  void on_page(NodeId through, Time now);
  /// Some disk may be known to have more by the next poll.
  void on_disks();
  /// The next poll repeats the digests of that topic, or of all, that have left since then.
  void repeat(std::optional<Topic> topic, Time since);
  /// Only while this witness's word counts. `head` is all of a digest but its rows.
  Time poll(const BlockDigest& head, Time now);
  /// Whether one has gone through the current switch since the last call.
  bool take_went_straight() { return std::exchange(went_straight_, false); }

 private:
  enum class Voice : std::uint8_t { kListening, kSpeaking };
  struct Seen : NumberedStamp {
    Time at;
    bool is_told = false;
  };
  /// A publisher's newest life.
  struct Member {
    Life life{};
    /// By its own updates, it has its acknowledgments up to here.
    std::uint64_t acknowledged = 0;
    /// Of later updates, by number, and when the last copy of any came.
    std::vector<Seen> stamps;
    Time heard = kLongAgo;
    /// What all digests together have said of the disks.
    Tally<std::uint64_t> told{0};
    /// No digest has said yet what this witness has known since then of the updates up to here.
    std::uint64_t owed = 0;
    Time owed_since = kNever;
  };
  /// Publishers whose ticks fall together, so that the same syncs save their updates.
  struct Block {
    Topic topic{};
    /// Those that have sent an update since this witness started.
    std::vector<std::uint16_t> members;
    Voice voice = Voice::kListening;
    /// Of its next digest, or of its next review if it `has_changed`.
    Time due = kNever;
    bool has_changed = false;
    /// It has an update that no digest has called saved. Only then can the disks bring news.
    bool awaits_disks = false;
    bool repeats_now = false;
    /// Some member needs a digest, though there may be nothing new in it.
    Time wanted_since = kNever;
    /// Its last digest from here, and the last from another witness by a way that no member avoids.
    Time sent = kLongAgo;
    Time heard = kLongAgo;
    /// The last one took only the detours.
    bool was_lent = false;
  };

  /// The trains of a rollup that have left one switch without a break.
  struct Trains {
    NodeId through{};
    Time first = kLongAgo;
    Time last = kLongAgo;
  };

  /// Whether the block's digests go with the trains, which spares the switch a send to each member.
  [[nodiscard]] bool rides(const Block& block, Time now) const;
  /// The publisher's newest life, if it has any. Its member begins afresh with each.
  const Stream* follow(std::uint16_t publisher);
  [[nodiscard]] Tally<std::uint64_t> disks_of(const Stream& stream) const;
  /// Returns since when the member has been owed a digest.
  Time review(Member& member, const Tally<std::uint64_t>& disks, Time now) const;
  Time review(Block& block, Time now);
  Detours::Switches choose_switches(Block& block, Time now);
  void send(Block& block, BlockDigest head, Time now);

  Context* context_;
  const SwitchLink* link_;
  const Detours* detours_;
  const Streams* streams_;
  const KnownLives* lives_;
  std::size_t self_;
  bool is_alone_ = true;
  std::array<Block, kDigestBlocks> blocks_;
  std::vector<Member> members_{kMaxReplicas};
  /// Those whose word `Member::told` has.
  WitnessLives told_lives_{};
  Trains trains_;
  bool went_straight_ = false;
  /// Kept for their memory.
  Buffer rows_;
  Buffer stamps_;
};

}  // namespace tallycast
