// A replica's protocol.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "protocol/replica/publisher.hpp"
#include "protocol/replica/stand_in.hpp"
#include "protocol/replica/subscriber.hpp"

namespace tallycast {

class ReplicaMachine final : public Machine {
 public:
  /// `topics` is as in ReplicaOptions. `spool` may be empty. The context, observer and spool must outlive it.
  ReplicaMachine(Context& context, Observer& observer, const std::optional<std::vector<Topic>>& topics,
                 std::span<std::uint8_t> spool, Time now);

  void anticipate(Bytes train, std::size_t segment) const override;
  void receive(NodeId from, Bytes datagram, Time now) override;
  Time poll(Time now) override;
  [[nodiscard]] NodeStatus status(Time now) const override;

  [[nodiscard]] Publisher& publisher() { return publisher_; }
  /// Null at a replica that only publishes.
  [[nodiscard]] Subscriber* subscriber() { return subscriber_ ? &*subscriber_ : nullptr; }
  /// Whether it may give totals.
  [[nodiscard]] bool caught_up() const { return subscriber_ && subscriber_->caught_up() && !publisher_.superseded(); }

 private:
  [[nodiscard]] bool ignores(Bytes datagram) const;
  RepairServer& repair_server();
  bool admit(std::size_t witness, const WitnessLives& named);
  void tell_outranked(Time now);
  Time watch_receipts(Time now);
  void take_own(Time now);
  void on_saved(std::size_t witness, const Saved& receipt, Time now);

  Context* context_;
  Observer* observer_;
  SwitchLink link_;
  StandIn stand_in_;
  KnownLives witness_lives_;
  /// By witness: its last message came from a life below the latest known.
  std::array<bool, kWitnesses> outranked_{};
  Time outranked_told_ = kLongAgo;
  /// When each witness's progress last came.
  Tally<Time> progress_heard_{kLongAgo};
  Publisher publisher_;
  std::optional<Subscriber> subscriber_;
  /// Only without a subscriber, which has one.
  std::optional<RepairServer> publishers_server_;
};

}  // namespace tallycast
