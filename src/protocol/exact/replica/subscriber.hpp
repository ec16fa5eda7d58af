// The half of a replica that keeps totals, and knows how current they are.
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "protocol/exact/repair/follower.hpp"
#include "protocol/exact/repair/proof.hpp"
#include "tallycast/observer.hpp"

namespace tallycast {

class Subscriber final : private Follower::Host {
 public:
  /// Learns the witness lives that a message names, and says whether the message counts.
  using Admit = std::function<bool(std::size_t witness, const WitnessLives& named)>;

  Subscriber(Context& context, const SwitchLink& link, Observer& observer, std::vector<bool> topics, Admit admit);

  /// It must come from a witness life that counts. The next poll reads each witness's last.
  void on_progress(std::size_t witness, const Progress& receipt, Time now);
  void forget(std::size_t witness);
  Time poll(Time now);

  [[nodiscard]] bool caught_up() const { return caught_up_; }
  [[nodiscard]] std::optional<Duration> age(Time now) const;
  [[nodiscard]] Freshness freshness(Time now) const;
  [[nodiscard]] Follower& follower() { return follower_; }
  [[nodiscard]] const Follower& follower() const { return follower_; }

 private:
  void on_applied(Stream& stream, const Update& update, Time now) override;
  void on_summed(Stream& stream, const Update& update, std::uint32_t entries, Time now) override;
  void on_vector(NodeId from, const PeerVector& vector, Target target, Time now) override;
  void on_snapshot(Time now) override;
  WitnessState describe_self(NodeId to, const VectorRequest& request) override;
  [[nodiscard]] bool serves_snapshot(NodeId to) const override;

  void read_receipt(std::size_t witness, const Progress& receipt, Time now);
  /// Reads the receipts, and sums what they save. Returns whether more is left.
  bool merge(Time now);
  Time compare_vectors(Time now);

  Context* context_;
  const SwitchLink* link_;
  Observer* observer_;
  Admit admit_;
  Follower follower_;
  Proof proof_{*context_, *link_, follower_.ledger};

  bool caught_up_ = false;
  /// For catching up: the vector of each witness's disk, fetched in this run.
  std::array<std::optional<Goal>, kWitnesses> goals_;

  /// The receipts that the next poll reads, and their bytes.
  std::array<std::optional<Progress>, kWitnesses> unread_;
  std::array<Buffer, kWitnesses> low_bits_;
  /// Where the ring stood at the last merge().
  std::uint64_t merged_at_ = 0;
  /// When each witness's receipt could last be read.
  Tally<Time> readable_{kLongAgo};
  Time unreadable_at_ = kLongAgo;
  std::array<Time, kWitnesses> orphans_checked_{};
  Time compared_at_ = kLongAgo;
  Time witness_answered_at_ = kLongAgo;
  unsigned comparisons_ = 0;
};

}  // namespace tallycast
