// All that the first thread of a replica that takes no updates does, in one shard.
#pragma once

#include "protocol/exact/replica/board.hpp"
#include "protocol/exact/replica/own_totals.hpp"
#include "protocol/exact/replica/sums_taker.hpp"

namespace tallycast {

/// It keeps the totals, if the replica takes sums. Its context follows that of the ReplicaMachine, so the register's
/// Proposer can use it too.
class KeeperMachine final : public Machine, public OwnTotals {
 public:
  /// `kept` is the mark that the replica started with. The context, board and observer must outlive it.
  KeeperMachine(Context& context, Board& board, Observer& observer, const Topics& topics, const ReplicaMark& kept);

  void receive(NodeId from, Bytes datagram, Time now) override;
  Time poll(Time now) override;
  [[nodiscard]] bool dozes() const override { return !sums_ || publisher_.state.is_superseded || sums_->dozes(); }
  /// To be added to the ReplicaMachine's.
  [[nodiscard]] NodeStatus status(Time now) const override;

  /// Null unless it takes sums.
  [[nodiscard]] SumsTaker* sums() { return sums_ ? &*sums_ : nullptr; }
  /// The latest on the board, since a caller may just have seen the fast thread's in a status.
  [[nodiscard]] PublisherNews::State publisher_state() const { return board_->publisher.get().state; }

  [[nodiscard]] bool caught_up() const override;
  [[nodiscard]] bool subscribed(Topic topic) const override { return sums_ && sums_->subscribed(topic); }
  [[nodiscard]] std::optional<std::vector<Counts>> read_own(std::uint32_t variable,
                                                            std::span<const Key> keys) override {
    return sums_.value().show_own(variable, keys);
  }
  [[nodiscard]] Freshness freshness(Time now) const override { return sums_.value().freshness(now); }
  [[nodiscard]] std::vector<UpdateId> positions() const override { return sums_.value().positions(); }

 private:
  void follow_publisher();
  void tell_publisher();

  Context* context_;
  Board* board_;
  PublisherNews publisher_;
  KeeperNews told_;
  std::optional<SumsTaker> sums_;
};

}  // namespace tallycast
