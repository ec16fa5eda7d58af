// The first step of a witness's start: making sure that its folder and the other two have one history.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <optional>
#include <string>
#include <vector>

#include "protocol/exact/witness/folder_reader.hpp"

namespace tallycast {

/// What a witness knows of the `found` that prepared its folder.
enum class Founding : std::uint8_t {
  /// There was none, or the folder has had a checkpoint since.
  kNone,
  /// Only the folder tells of it, and that may be a copy from before the first start.
  kRead,
  /// This very process took part in it.
  kSeen,
};

/// No witness ever makes up a history. It takes the one in its folder, or that of the other two if its folder has none.
/// Data passes from one history to another only when an operator accepts a loss.
class IdentityCheck {
 public:
  /// The streams must outlive it.
  IdentityCheck(Context& context, const Streams& streams, const KnownLives& lives, const FolderContents& found,
                Founding founding);

  /// From then on the context has the history. Before, the witness must take, serve and write nothing.
  /// Until the witness begins a checkpoint, this may turn false again.
  [[nodiscard]] bool passed() const { return context_->cluster_id != ClusterId{}; }
  /// Whether the witness may act on a datagram yet.
  [[nodiscard]] bool may_hear(Bytes datagram, bool recovered) const { return recovered || may_hear_early(datagram); }
  /// That of the folder, or the one that the witness would take, even before the check has passed.
  [[nodiscard]] const History& history() const { return own_.history; }
  /// The folder may have lost what it once acknowledged, and the witness has not recovered since.
  [[nodiscard]] bool is_lost() const { return lost_; }
  /// No folder has a history, so the witnesses talk under a stand-in that is never written.
  [[nodiscard]] bool is_blank() const;
  /// A command has only just begun the history, so no replica can remember it.
  [[nodiscard]] bool is_beginning() const { return own_.renewing || (saw_founding_ && are_all_new_ && !lost_); }
  /// Both other witnesses hold the data of another history, and no restore that was cut short can explain it.
  [[nodiscard]] bool is_foreign() const;

  /// `vouches` is for the answer, if the claim is a question.
  void on_claim(std::size_t witness, const Identity& claim, bool vouches);
  /// A folder that lacked what it had once acknowledged counts as lost.
  void on_mark(const ReplicaMark& mark);
  /// The folder now has everything that the other two had.
  void on_recovered();
  /// Begins the history that follows an accepted loss, which the other two take when they hear of it. Nodes that hold
  /// updates which have been given up then cannot mix with those that never will.
  void renew(std::uint64_t unix_s, std::uint64_t highest_generation);
  /// Only until the witness begins a checkpoint.
  Time poll(Time now);
  void add_problems(std::vector<std::string>& problems) const;

 private:
  [[nodiscard]] bool may_hear_early(Bytes datagram) const;
  [[nodiscard]] Identity describe() const;
  [[nodiscard]] std::vector<Mark> sample_streams() const;
  [[nodiscard]] bool is_bound() const { return own_.bound || !sample_streams().empty(); }
  [[nodiscard]] bool lacks_any(const std::vector<Mark>& marks) const;
  [[nodiscard]] bool has_any(const std::vector<Mark>& streams) const;
  [[nodiscard]] bool has_forked_from(const Identity& answer) const;
  [[nodiscard]] std::vector<std::size_t> strangers() const;
  void start_again(const History& history);
  void decide();

  Context* context_;
  const Streams* streams_;
  Identity own_;
  /// The latest of each other witness, until the check has passed.
  std::array<std::optional<Identity>, kWitnesses> answers_;
  /// Since it passed: a witness that has another history.
  std::optional<Identity> rival_;
  /// Until it has recovered: its own last life, and how far each stream went, when the folder was read.
  std::optional<Life> life_found_;
  absl::flat_hash_map<const Stream*, std::uint64_t> streams_found_;
  bool lost_;
  bool saw_founding_;
  bool are_all_new_ = false;
  Time ask_due_ = kLongAgo;
};

}  // namespace tallycast
