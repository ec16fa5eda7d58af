// Which of a ledger's updates are saved, and how current its totals are.
#pragma once

#include <array>
#include <deque>
#include <optional>
#include <unordered_map>
#include <vector>

#include "protocol/base/fifo.hpp"
#include "protocol/exact/ledger/ledger.hpp"
#include "protocol/exact/repair/vectors.hpp"
#include "protocol/fabric/link/switch_link.hpp"
#include "tallycast/observer.hpp"

namespace tallycast {

/// An update is saved only when two of the three disks have it. So totals that cover the vectors of any two disks, each
/// captured after some time, have everything that was saved before that time. Witnesses and the replicas that take
/// updates reason alike.
class Proof {
 public:
  /// All three must outlive it.
  Proof(const Context& context, const SwitchLink& link, Ledger& ledger)
      : context_(&context), link_(&link), ledger_(&ledger) {}

  void on_applied(Stream& stream, const Update& update, Time now);
  /// These two must come from a witness life that counts. The receipt's vector was captured after `after`, if that is
  /// known. Returns false if it cannot be read. `behind` is as in Streams::read.
  bool on_receipt(std::size_t witness, const Progress& receipt, std::optional<Time> after, Time now,
                  std::vector<Stream*>* behind = nullptr);
  void on_vector(std::size_t witness, const PeerVector& vector, Time now);
  /// In place of on_receipt(), at a witness, for a Progress that came through a switch. That does not say which newest
  /// lives its sender knows, so it is kept out of Stream::disks, which digests pass on.
  void on_overheard(std::size_t witness, Target vector, std::optional<Time> after, Time now);
  /// A later life of the witness may have acknowledged what this one never saw.
  void forget(std::size_t witness);
  /// Call after applying updates.
  void advance(Time now);

  /// Everything saved before this is in the totals. kLongAgo if nothing is proved.
  [[nodiscard]] Time proven() const { return proven_; }
  /// So is everything that had reached two witnesses before this, which is no later. A switch may have stalled after it
  /// gave them an update, and before it gave it to this node.
  [[nodiscard]] Time witnessed() const { return witnessed_; }
  /// When the oldest update was stamped that is not in the totals, and is known here or may be on its way from another
  /// region. At the latest it is `now`.
  [[nodiscard]] Time oldest_lacking(Time now) const;
  /// Two witnesses still have the hole in this stream, and its life has ended or long sent nothing.
  [[nodiscard]] bool is_dead_end(const Stream& stream) const;
  /// Only the lists of the publishers whose counts the totals lack.
  [[nodiscard]] Freshness missing(Time now) const;

 private:
  struct Claim {
    Time after;
    /// As in Progress.
    Duration unsynced;
    Target target;
  };
  struct Place {
    const Stream* stream = nullptr;
    std::uint64_t number = 0;
    [[nodiscard]] bool is_summed() const { return stream->summed >= number; }
  };
  struct Waiting : Place {
    std::uint64_t serial = 0;
  };
  /// No update from the last span's end up to the serial `until`, or any later one, was stamped before this.
  struct Span {
    Time stamped;
    std::uint64_t until = 0;
  };
  /// What the link says of a stamp at `now`. All updates of a switch's batch have the same.
  struct Dating {
    Epoch epoch{};
    std::uint64_t time_us = 0;
    Time now = kLongAgo;
    /// It was stamped no sooner than the first. It should have arrived by the second, if the switch's clock is known.
    Time earliest;
    std::optional<Time> due;
  };
  /// An update whose stamp could not be read, and a time at which it was not yet saved.
  struct Undated {
    UpdateId id;
    Time unsaved_at = kLongAgo;
  };

  void claim(std::size_t witness, Target vector, std::optional<Time> after, Duration unsynced, Time now);
  void on_disk(std::size_t witness, Stream& stream, std::uint64_t number);
  const Dating& dating_of(const Stamp& stamp, Time now);
  void note_waiting(const Place& place, Time stamped);
  /// When an update that has just been applied shows its publisher to have been alive. kLongAgo if it shows nothing.
  Time date_of(Stream& stream, const Update& update, const Dating& dating);

  const Context* context_;
  const SwitchLink* link_;
  Ledger* ledger_;
  Time started_ = kNever;
  Dating dating_;
  /// Kept for their memory.
  std::array<Target, kWitnesses> spare_;
  std::array<std::deque<Claim>, kWitnesses> claims_;
  Tally<Time> covered_{kLongAgo};
  Time proven_ = kLongAgo;
  Tally<Time> covered_unsynced_{kLongAgo};
  Time witnessed_ = kLongAgo;
  /// In the order in which they were applied. Any but the first may have been summed.
  Fifo<Waiting> waiting_;
  /// Their times rise, and the first has the first that waits.
  std::deque<Span> oldest_;
  std::uint64_t noted_ = 0;
  std::size_t compacted_size_ = 0;
  /// These three are by publisher. One that was silent, or held counts back, is named until the totals have the
  /// update that ended it.
  std::unordered_map<std::uint16_t, Place> returned_;
  std::unordered_map<std::uint16_t, Place> drained_;
  std::unordered_map<std::uint16_t, Undated> undated_;
};

}  // namespace tallycast
