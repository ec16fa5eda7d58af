// The half of a replica that keeps totals, and knows how current they are.
#pragma once

#include <array>
#include <map>
#include <optional>
#include <vector>

#include "protocol/replica/proof.hpp"
#include "protocol/sync/follower.hpp"
#include "tallycast/observer.hpp"

namespace tallycast {

class Subscriber final : private Follower::Host {
 public:
  /// Learns the witness lives that a message names, and says whether the message counts.
  using Admit = std::function<bool(std::size_t witness, const WitnessLives& named)>;

  Subscriber(Context& context, const SwitchLink& link, Observer& observer, std::vector<bool> topics, Admit admit);

  /// These two must come from a witness life that counts.
  void on_progress(std::size_t witness, const Progress& receipt, Time now);
  void on_saved(std::size_t witness, const Saved& receipt, Time now);
  void forget(std::size_t witness);
  Time poll(Time now);

  [[nodiscard]] bool caught_up() const { return caught_up_; }
  [[nodiscard]] Freshness freshness(Time now) const;
  [[nodiscard]] Follower& follower() { return follower_; }
  [[nodiscard]] const Follower& follower() const { return follower_; }

 private:
  /// An update whose stamp could not be read, and a time at which it was not yet saved.
  struct Undated {
    UpdateId id;
    Time unsaved_at = kLongAgo;
  };

  void on_applied(Stream& stream, const Update& update, std::optional<std::uint32_t> entries, Time now) override;
  void on_vector(NodeId from, const PeerVector& vector, Target target, Time now) override;
  void on_snapshot(Time now) override;
  WitnessState describe_self(NodeId to, const VectorRequest& request) override;
  [[nodiscard]] bool serves_snapshot(NodeId to) const override;

  void on_disk(std::size_t witness, const Mark& mark, Time now);
  Time compare_vectors(Time now);
  /// When an update that has just been applied shows its publisher to have been alive. kLongAgo if it shows nothing.
  Time date_of(Stream& stream, const Update& update, Time now);
  /// When the oldest update that waits behind a hole was due here. kNever if none waits.
  [[nodiscard]] Time oldest_hole() const;
  /// Forgets what waits behind a hole that two witnesses still have, once that life has ended or long sent nothing.
  void give_up_dead_ends();

  Context* context_;
  const SwitchLink* link_;
  Observer* observer_;
  Admit admit_;
  Follower follower_;
  Proof proof_;
  /// By publisher.
  std::map<std::uint16_t, Undated> undated_;

  Time started_ = kNever;
  bool caught_up_ = false;
  /// For catching up: each witness's vector, fetched in this run.
  std::array<std::optional<Goal>, kWitnesses> goals_;

  /// When each witness's receipt could last be read.
  Tally<Time> readable_{kLongAgo};
  Time unreadable_at_ = kLongAgo;
  std::array<Time, kWitnesses> orphans_checked_{};
  Time compared_at_ = kLongAgo;
  unsigned comparisons_ = 0;
};

}  // namespace tallycast
