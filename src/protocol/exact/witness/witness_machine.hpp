// A witness's protocol: a subscriber of everything that also writes it to disk, says how far it has got, and serves
// the totals of what is saved.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <array>
#include <map>
#include <optional>
#include <utility>

#include "protocol/control/acceptor.hpp"
#include "protocol/exact/serving/server.hpp"
#include "protocol/exact/witness/crowding.hpp"
#include "protocol/exact/witness/disk_exchange.hpp"
#include "protocol/exact/witness/identity_check.hpp"
#include "protocol/exact/witness/log.hpp"
#include "protocol/exact/witness/lost_updates.hpp"
#include "protocol/exact/witness/receipts.hpp"
#include "protocol/exact/witness/seal.hpp"

namespace tallycast {

class WitnessMachine final : public Machine, private Follower::Host {
 public:
  /// Only replicas with aggregators can take sums. Without them a witness keeps its totals itself, as a replica does.
  static bool serves_sums(const Cluster& cluster) { return !cluster.aggregators.empty(); }

  /// Reads the disk. `sums` is its second thread if it serves sums. That, the context and the disk must outlive it.
  WitnessMachine(Context& context, Disk& disk, Founding founding, Time now, FeedSink* sums = nullptr);

  void anticipate(Bytes train, std::size_t segment) const override { ledger().anticipate(train, segment); }
  void receive(NodeId from, Bytes datagram, Time now) override;
  Time poll(Time now) override;
  [[nodiscard]] NodeStatus status(Time now) const override;

  /// See Node::accept_loss().
  bool accept_loss(std::uint64_t unix_s, Time now);
  /// Only the half of that which gives nothing up. Returns whether the witness was waiting for replicas.
  bool excuse_replicas();

  /// The frame for a process that runs as `node` at another address than the cluster's, or none. It stops a replica
  /// whose successor has published.
  [[nodiscard]] Buffer answer_stranger(NodeId node, Time now);

  /// As in Seal.
  [[nodiscard]] std::optional<std::size_t> silent_witness() const { return seal_.silent(); }
  void on_port_closed(std::size_t witness) { seal_.on_port_closed(witness); }
  /// This witness and one other have outlived the third, so that either may restart.
  [[nodiscard]] bool is_sealed() const;

  [[nodiscard]] const Ledger& ledger() const { return follower_.ledger; }
  /// As in Retained.
  [[nodiscard]] std::function<bool()> leave_growth() { return follower_.ledger.retained.leave_growth(); }
  [[nodiscard]] SnapshotServer& snapshots() { return follower_.snapshots; }
  /// `sees` gets each update as it is applied.
  void watch(std::function<void(const Update&)> sees) { sees_ = std::move(sees); }
  /// As in Proof.
  [[nodiscard]] Time proven() const { return proof_.proven(); }
  [[nodiscard]] const IdentityCheck& identity() const { return identity_; }
  [[nodiscard]] const LostUpdates& lost_updates() const { return lost_; }

 private:
  /// A witness cannot tell that its disk is old, so every start goes through all of these with both other witnesses,
  /// or with one that vouches for it.
  enum class Phase : std::uint8_t {
    /// Asking them for its earlier lives, waiting if two disks are lost, and trying its own disk.
    kLearning,
    /// Getting its new life on to their disks, and then all that they have into its ledger.
    kMerging,
    /// Getting that on to its own disk.
    kStoring,
    kActive,
  };
  struct Other {
    /// When its vector last came, and when its last word on the cluster's identity did.
    Time heard = kLongAgo;
    Time greeted = kLongAgo;
    /// When its Progress last came, and through which switch.
    Time overheard = kLongAgo;
    NodeId overheard_at{};
    /// Since then it has gone on answering, and has never been fit, as in Seal.
    Time unfit_since = kLongAgo;
    bool answered = false;
    bool active = false;
    bool lost = false;
    bool has_proof = false;
    /// Its vector, captured after it had this life on disk. It must be heard again after the other one is captured.
    std::optional<Goal> merge;
    /// Each replacement of that gets twice the time, or a witness that lags would never reach one.
    Duration merge_patience = std::chrono::milliseconds(300);
    /// Its disk vector. Bodies in it may be dropped once this witness's own disk covers all of it.
    std::optional<Goal> trim;
    /// This witness's disk has all that its disk had then. A time when it could not be compared counts as level.
    Time level_at = kLongAgo;
    /// When its vector was last asked for, and how soon it may be again. Only one of several pages is waited for.
    Time asked = kLongAgo;
    Duration patience{};
    bool is_long = false;
  };

  void on_applied(Stream& stream, const Update& update, Time now) override;
  void on_vector(NodeId from, const PeerVector& vector, Target target, Time now) override;
  void on_snapshot(Time now) override;
  WitnessState describe_self(NodeId to, const VectorRequest& request) override;
  [[nodiscard]] bool serves_snapshot(NodeId to) const override;

  void receive_frame(NodeId from, Bytes datagram, Time now);
  void tell_outlived(NodeId node, Time now);
  void tell_saved(NodeId to, const Saved& question);
  bool admit(std::size_t witness, const WitnessLives& named);
  void admit(std::size_t witness, Life life);
  void on_witness_vector(NodeId from, const PeerVector& vector, Target target, Time now);
  void overhear(std::size_t witness, NodeId through, const Progress& receipt, Time now);
  void choose_ways();
  [[nodiscard]] Receipts::Telling progress_to_tell(Time now) const;
  void on_register(NodeId from, const Register& request, Time now);
  [[nodiscard]] bool has_successor(const UpdateId& life, Time now) const;
  [[nodiscard]] bool both(const auto& holds) const {
    return std::ranges::all_of(others(), [&](std::size_t witness) { return holds(others_[witness]); });
  }
  /// Whether this recovery rests on that witness.
  [[nodiscard]] bool needs(std::size_t witness) const { return voucher_.value_or(witness) == witness; }
  [[nodiscard]] bool all_needed(const auto& holds) const {
    return std::ranges::all_of(others(),
                               [&](std::size_t witness) { return !needs(witness) || holds(others_[witness]); });
  }
  /// Its folder has a history that neither of the other two shares, and no snapshot can join them.
  [[nodiscard]] bool has_diverged() const;
  [[nodiscard]] bool heeds_signs() const { return phase_ == Phase::kLearning || phase_ == Phase::kActive; }
  /// Its disk or its second thread is so far behind that taking more would exhaust memory.
  [[nodiscard]] bool is_overwhelmed() const { return log_.overwhelmed() || (server_ && server_->is_overwhelmed()); }
  [[nodiscard]] bool hears_all_needed(Time now) const;
  /// Its disk is stalled, or its recovery has lost a witness that it needs.
  [[nodiscard]] bool is_stuck(Time now) const;
  [[nodiscard]] bool is_full(Time now) const;
  void narrow_intake(Time now);
  [[nodiscard]] bool is_needed(Bytes datagram) const;
  void recover_again();
  void follow_identity();
  void follow_voucher();
  [[nodiscard]] LostUpdates::Folders judge_folders() const;
  Time learn(Time now);
  void merge(Time now);
  void add_problems(NodeStatus& status, Time now) const;
  void add_problems_of_others(NodeStatus& status, Time now) const;
  void trim(Time now);
  /// Returns whether it has failed.
  bool check_failure(Time now);
  Time serve(Time now);
  /// As in BlockDigest.
  [[nodiscard]] std::uint8_t present(Time now) const;
  /// It hears no other witness directly that has recovered.
  [[nodiscard]] bool is_alone(Time now) const { return present(now) == 1U << self_; }
  Time ask_others(Time now);
  [[nodiscard]] std::array<std::size_t, 2> others() const {
    return {(self_ + 1) % kWitnesses, (self_ + 2) % kWitnesses};
  }

  Context* context_;
  std::size_t self_;
  SwitchLink link_;
  KnownLives lives_;
  CellStore cells_;
  Acceptor acceptor_{*context_, cells_, lives_};
  Seal seal_{*context_, lives_, acceptor_};
  std::optional<Server> server_;
  Follower follower_;
  Proof proof_{*context_, link_, follower_.ledger};
  DiskExchange disks_;
  std::function<void(const Update&)> sees_;
  Log log_;
  Receipts receipts_;
  Crowding crowding_{*context_};
  LostUpdates lost_{*context_, follower_.ledger, follower_.vectors, acceptor_};
  Phase phase_ = Phase::kLearning;
  /// Making it replays the log, which calls on_applied().
  IdentityCheck identity_;
  bool failed_ = false;
  /// At the last poll.
  bool is_stuck_ = false;
  /// The history to which `others_` and `lost_` belong.
  ClusterId history_{};
  std::uint64_t accepted_at_s_ = 0;
  /// As in WitnessState, until two witnesses have recovered.
  bool excuses_ = false;
  Life life_{};
  std::array<Other, kWitnesses> others_;
  /// The witness from which alone it recovers, or last did.
  std::optional<std::size_t> voucher_;
  /// By publisher: the latest life that was asked for, and when.
  std::map<std::uint16_t, std::pair<Life, Time>> registering_;
  /// When each node of another identity was last told so.
  std::map<NodeId, Time> told_outlived_;
  std::map<NodeId, Time> told_stranger_;
  /// While it is full: how far each stream is still taken.
  absl::flat_hash_map<const Stream*, std::uint64_t> needed_;
  /// The streams whose place on disk has moved in this turn.
  std::vector<Stream*> synced_;
  Time merged_at_ = kLongAgo;
};

}  // namespace tallycast
