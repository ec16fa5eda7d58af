// An aggregator's part in one shard of the exact lane. It meters in the fast lane, which needs nothing of this.
#pragma once

#include "protocol/machine/context.hpp"

namespace tallycast {

/// It takes no updates. It only learns the shard's history, without which the node could not read the register.
class AggregatorMachine final : public Machine {
 public:
  /// The context must outlive it.
  explicit AggregatorMachine(Context& context) : context_(&context) {}

  void receive(NodeId from, Bytes datagram, Time now) override { context_->admit(from, datagram, now); }
  Time poll(Time now) override;
  [[nodiscard]] NodeStatus status(Time now) const override;

 private:
  Context* context_;
  Time due_ = kLongAgo;
};

}  // namespace tallycast
