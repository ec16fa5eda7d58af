// What a witness does about saved updates that may be on none of the three disks.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "protocol/control/acceptor.hpp"
#include "protocol/exact/ledger/ledger.hpp"
#include "protocol/exact/repair/vectors.hpp"
#include "protocol/exact/witness/last_chance.hpp"

namespace tallycast {

/// Old folders look whole, so witnesses that recover together first hear the marks of half of the replicas, or of as
/// few as a fresh answer needs. A mark that they do not cover proves a loss, then or later. So do two folders that are
/// empty, damaged or older than their own receipts.
///
/// The only copy of a saved update may then be in the totals of a running node. Totals cannot be merged, so that copy
/// is of use only while nothing else has been saved. A witness that knows of a loss therefore does not recover until
/// every replica has said how far it has published, and the witness has all of that. A mark is up to a second old, so
/// a replica that has restarted or is retired cannot say. Only an operator can end either wait in any other way.
class LostUpdates {
 public:
  /// What the three folders show, and what the other witnesses have found.
  enum class Folders : std::uint8_t { kSound, kProvedOld, kTwoLost, kAllBlank };

  /// All must outlive it.
  LostUpdates(Context& context, Ledger& ledger, VectorExchange& vectors, Acceptor& cells)
      : context_(&context), ledger_(&ledger), vectors_(&vectors), cells_(&cells), token_(context.make_token()) {}

  /// Asks a replica what it remembers.
  void ask(NodeId node);
  [[nodiscard]] bool has_asked(const Published& answer) const { return answer.token == token_; }
  /// These four give signs that something was saved. Give none between choosing a life and recovering, or it would be
  /// younger than the vectors that is_missing() judges by. The first returns whether this witness covers the mark.
  bool on_mark(const ReplicaMark& mark, Time now);
  void on_published(NodeId from, ClusterId history, const Published& answer, Time now);
  /// From a replica, which drops a body only once it is saved.
  void on_gone(NodeId from, const Gone& gone, Time now);
  void on_vector(NodeId from, const PeerVector& vector, Time now);

  /// The witnesses seem to lack something that was saved. A new recovery will tell for sure. Behind a seal, the word of
  /// one other is enough.
  [[nodiscard]] bool is_suspected(bool is_sealed) const;
  /// Once the witness has merged what both others have, this proves a loss.
  [[nodiscard]] bool is_missing() const;
  void on_proved() { proved_ = true; }
  void set_folders(Folders folders) { folders_ = folders; }

  /// Only before the witness has chosen its life. Returns when to call it again, or nothing if the witness may go on.
  std::optional<Time> hold_up(bool may_be_old, Time now);
  /// No loss is known, and too few replicas have answered.
  [[nodiscard]] bool needs_replicas() const { return needs_replicas_ && !is_known(); }
  /// Goes on without them. Their marks still count when they come.
  void excuse() { excused_ = true; }
  [[nodiscard]] bool is_proved() const { return proved_; }
  [[nodiscard]] bool is_known() const { return proved_ || folders_ != Folders::kSound; }
  /// A loss is known, and has not been made good.
  [[nodiscard]] bool waits() const;
  /// The node from which to take a snapshot meanwhile.
  [[nodiscard]] std::optional<NodeId> holder() const;

  /// Returns whether the witness was waiting for it.
  bool accept(Time now);
  [[nodiscard]] bool gives_up() const { return last_chance.is_over() && waits(); }
  /// Of all marks that it has seen.
  [[nodiscard]] std::uint64_t highest_generation() const { return highest_generation_; }
  /// What an operator should do. Empty if the witness needs none.
  [[nodiscard]] std::string advice(Time now) const;

  LastChance last_chance;

 private:
  /// An update that is known to have been saved.
  struct Sign {
    Stream* stream = nullptr;
    std::uint64_t number = 0;
    Time at;
    [[nodiscard]] bool is_lacking() const { return stream != nullptr && stream->through < number; }
  };
  struct Answer {
    Sign saved;
    /// No stream if the replica has restarted.
    Sign made;
    Votes votes{};
  };

  Sign sign_of(const Mark& mark, Time now);
  void suspect(const Sign& sign);
  [[nodiscard]] std::vector<std::uint16_t> unheard() const;
  [[nodiscard]] bool lacks_cells() const;
  [[nodiscard]] bool has_heard_enough() const;
  [[nodiscard]] std::optional<NodeId> holder_elsewhere(Time now) const;
  void ask_all(Time now);

  Context* context_;
  Ledger* ledger_;
  VectorExchange* vectors_;
  Acceptor* cells_;
  std::uint64_t token_;
  /// By replica: its first answer from a life that had published, or else its last.
  std::map<std::uint16_t, Answer> answers_;
  std::optional<Time> first_asked_;
  Time ask_due_ = kLongAgo;
  /// One update is followed at a time, because the snapshot that brings it brings the rest.
  Sign suspect_;
  WitnessSet long_lacking_{};
  /// Histories in marks that this one has not voided. Nothing can be fetched from them.
  std::set<ClusterId> other_histories_;
  /// The last node that said that it holds all totals of such a history, and when.
  std::pair<NodeId, Time> elsewhere_{{}, kLongAgo};
  std::uint64_t highest_generation_ = 0;
  Folders folders_ = Folders::kSound;
  bool proved_ = false;
  bool needs_replicas_ = false;
  bool excused_ = false;
};

}  // namespace tallycast
