// The first step of a witness's start: making sure that its folder and the other two are one cluster's.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <vector>

#include "protocol/witness/folder_reader.hpp"

namespace tallycast {

/// A cluster's identity lives in its witnesses' folders and nowhere else. Three folders that have none draw one, and a
/// folder that has none takes that of the others. One that has updates must first show that it belongs with them, by
/// the identity in its files or by a stream in common, and that a restore has not abandoned its history.
class IdentityCheck {
 public:
  /// The streams and `founded` must outlive it, and are read each time that it speaks.
  IdentityCheck(Context& context, const Streams& streams, const WitnessSet& founded, const FolderContents& found);

  /// From then on the context has the cluster's identity. Before, the witness must take, serve and write nothing.
  [[nodiscard]] bool passed() const { return own_.confirmed; }
  /// Whether the witness may act on a datagram yet.
  [[nodiscard]] bool may_hear(Bytes datagram, bool recovered) const {
    return (recovered && lasts()) || may_hear_early(datagram);
  }
  /// The folder is damaged, or is empty and has not always been, and the witness has not recovered since.
  [[nodiscard]] bool is_lost() const { return lost_; }
  /// All three folders are lost, and none has an identity.
  [[nodiscard]] bool are_all_blank() const { return passed() && lost_ && all_blank_; }
  /// The folder has, or has had, a checkpoint.
  [[nodiscard]] bool has_run() const { return own_.folder != FolderState::kEmpty; }
  /// This run has accepted a loss, and has not recovered since.
  [[nodiscard]] bool is_renewing() const { return renewed_ && !lasts(); }
  /// Both other witnesses hold the data of another cluster, or of another history of this one.
  [[nodiscard]] bool is_foreign() const { return strangers().size() == kWitnesses - 1; }

  /// Returns whether the claim made it renew().
  bool on_claim(std::size_t witness, const Identity& claim);
  /// While are_all_blank(): has the context fetch under the identity of running nodes. It is never written to disk.
  void borrow(ClusterId history) { context_->cluster_id = borrowed_ = history; }
  [[nodiscard]] bool is_borrowing() const { return passed() && context_->cluster_id != own_.cluster; }
  /// The folder now has everything that the other two had.
  void on_recovered();
  /// Moves on to the cluster's next identity, which the other two take when they hear of it, and starts the check
  /// again. Nodes that hold updates which have been given up then cannot mix with those that never will.
  void renew();
  /// Only until the witness begins a checkpoint. Until then it may find that it has to start the check again.
  Time poll(Time now);
  void add_problems(std::vector<std::string>& problems) const;

 private:
  /// The identity has been on all three disks, so no restart can draw another.
  [[nodiscard]] bool lasts() const { return passed() && own_.cluster == stored_; }
  [[nodiscard]] bool may_hear_early(Bytes datagram) const;
  [[nodiscard]] Identity describe() const;
  [[nodiscard]] std::vector<Mark> sample_streams() const;
  [[nodiscard]] bool has_history() const { return borrowed_ != ClusterId{} || !sample_streams().empty(); }
  [[nodiscard]] bool lacks_any(const std::vector<Mark>& marks) const;
  [[nodiscard]] bool has_any(const std::vector<Mark>& streams) const;
  /// The two have updates under different identities, and this folder had no part in the change from one to the other.
  [[nodiscard]] bool has_parted_from(const Identity& other) const;
  /// Each has released updates that the other lacks, which the rule for trimming makes impossible within one history.
  [[nodiscard]] bool has_forked_from(const Identity& answer) const;
  [[nodiscard]] bool is_related(const Identity& other) const;
  [[nodiscard]] std::vector<std::size_t> strangers() const;
  [[nodiscard]] bool outranks(const Identity& higher, const Identity& lower) const;
  void choose();
  void decide();

  Context* context_;
  const Streams* streams_;
  const WitnessSet* founded_;
  Identity own_;
  /// The identity in the folder, once it is whole.
  ClusterId stored_;
  /// As in FolderContents.
  ClusterId later_;
  /// The latest of each other witness, until the check has passed.
  std::array<std::optional<Identity>, kWitnesses> answers_;
  /// Since it passed: a witness that passed with another identity.
  std::optional<Identity> rival_;
  /// Until it has recovered: the history that it has fetched from running nodes.
  ClusterId borrowed_{};
  bool all_blank_ = false;
  bool lost_ = false;
  bool renewed_ = false;
  Time ask_due_ = kLongAgo;
};

}  // namespace tallycast
