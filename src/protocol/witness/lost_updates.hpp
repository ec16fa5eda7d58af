// What a witness does about saved updates that may be on none of the three disks.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "protocol/state/ledger.hpp"
#include "protocol/sync/vectors.hpp"
#include "protocol/wire/identity.hpp"

namespace tallycast {

/// Begins the advice of a witness that waits and knows of no update.
inline constexpr std::string_view kAdviceToFound = "If this cluster has never run, begin it with `tallycast found`. ";

/// After the loss of two disks, the only copy of a saved update may be in the totals of a running node. Totals cannot
/// be merged, so that copy is of use only while nothing else has been saved. A witness that knows of such a loss
/// therefore does not recover until every replica has said how far it has published, and the witness has all of that.
/// Only an operator can end the wait in any other way.
///
/// Two empty or damaged folders show the loss by themselves. Two old ones do not, so witnesses that recover together
/// always ask the replicas briefly, and one that has recovered watches for a saved update that no witness has.
class LostUpdates {
 public:
  /// Both must outlive it.
  LostUpdates(Context& context, Ledger& ledger) : context_(&context), ledger_(&ledger), token_(context.make_token()) {}

  /// These three are signs that an update was saved. Give none between choosing a life and recovering, or it would be
  /// younger than the vectors that is_missing() judges by.
  void on_published(const Published& answer);
  /// From a replica or aggregator, which drops a body only once it is saved.
  void on_gone(NodeId from, const Gone& gone, Time now);
  void on_vector(std::size_t witness, const PeerVector& vector, Time now);
  /// A repair was applied, or a page of a holder's snapshot came.
  void on_fetched(Time now);
  /// A holder's snapshot did not fit with this witness's own totals.
  void on_refused() { ++refusals_; }
  [[nodiscard]] bool is_refilling(Time now) const;

  /// Both other witnesses have long lacked a saved update that this one lacks. A new recovery will tell for sure.
  [[nodiscard]] bool is_suspected() const;
  /// Once the witness has merged what both others have, this proves a loss.
  [[nodiscard]] bool is_missing() const;
  void on_proved() { proved_ = true; }
  /// Whether at least two of the three folders are empty or damaged now.
  void set_folders_lost(bool lost) { folders_lost_ = lost; }

  /// That replica is beginning a new life, which cannot show that folders are old.
  void on_starting(std::uint16_t replica) { starting_.insert(replica); }
  /// Only before the witness has chosen its life. Returns when to call it again, or nothing if the witness may go on.
  std::optional<Time> hold_up(bool may_be_old, Time now);
  [[nodiscard]] bool is_proved() const { return proved_; }
  [[nodiscard]] bool is_known() const { return proved_ || folders_lost_; }
  /// A loss is known, and has not been made good.
  [[nodiscard]] bool waits() const;
  /// The node from which to take a snapshot meanwhile.
  [[nodiscard]] std::optional<NodeId> holder(Time now) const;

  /// Returns whether the witness was waiting for it.
  bool accept();
  [[nodiscard]] bool is_accepted() const { return accepted_; }
  void withdraw() { accepted_ = false; }
  /// Accepts it too, and starts the last chance anew.
  void accept_for_refill(Time now);
  /// While the identity is borrowed, only giving up ends the wait. Disks that have that identity may still exist.
  void set_borrowed(bool borrowed) { borrowed_ = borrowed; }
  /// The loss was accepted, and nothing more of it is coming back.
  [[nodiscard]] bool gives_up(Time now) const;
  /// What an operator should do while it waits().
  [[nodiscard]] std::string advice(Time now) const;

 private:
  /// An update that is known to have been saved.
  struct Sign {
    Stream* stream = nullptr;
    std::uint64_t number = 0;
    Time at;
    [[nodiscard]] bool is_lacking() const { return stream != nullptr && stream->through < number; }
  };
  struct Answer {
    Stream* stream = nullptr;
    std::uint64_t made = 0;
    std::uint64_t saved = 0;
  };

  void suspect(const Sign& sign);
  [[nodiscard]] bool is_refusing() const;
  [[nodiscard]] std::vector<std::uint16_t> unheard() const;
  void ask(Time now);

  Context* context_;
  Ledger* ledger_;
  std::uint64_t token_;
  /// By replica: the first that it gave.
  std::map<std::uint16_t, Answer> answers_;
  std::set<std::uint16_t> starting_;
  std::optional<Time> first_asked_;
  Time ask_due_ = kLongAgo;
  /// One update is followed at a time, because the snapshot that brings it brings the rest.
  Sign suspect_;
  WitnessSet long_lacking_{};
  /// The last update that a node said was only in its totals, and that node.
  Sign held_;
  NodeId holder_{};
  bool proved_ = false;
  bool folders_lost_ = false;
  bool accepted_ = false;
  bool borrowed_ = false;
  /// When the wait began or last brought something to any witness, and when it last did to this one.
  std::optional<Time> fetched_at_;
  Time refilled_at_ = kLongAgo;
  std::uint64_t refusals_ = 0;
};

}  // namespace tallycast
