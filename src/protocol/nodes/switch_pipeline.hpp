// All that a switch or a leaf does, for both lanes and every shard.
#pragma once

#include <deque>

#include "protocol/exact/shards/multiplexer.hpp"
#include "protocol/fabric/switch/switch_machine.hpp"
#include "protocol/fast/lane/relay.hpp"

namespace tallycast {

/// While frames keep coming, they leave in batches at a steady pace. Only rises leave in between.
class SwitchPipeline final : public Machine {
 public:
  /// Takes a context for each shard, and then one of the fast_view(). They must outlive it.
  SwitchPipeline(std::deque<Context>& contexts, Time now);

  void receive(NodeId from, Bytes datagram, Time now) override;
  Time poll(Time now) override;
  /// It is gathering a batch, and nothing but a rise need wake it.
  [[nodiscard]] bool dozes() const override { return batches_left_ > 0; }
  [[nodiscard]] NodeStatus status(Time now) const override;

 private:
  std::deque<Context>* contexts_;
  Batches batches_;
  FastRelay relay_;
  std::deque<SwitchMachine> machines_;
  Multiplexer shards_;
  Time batch_ends_ = kLongAgo;
  /// Of this round. Zero once a whole round has brought nothing.
  unsigned batches_left_ = 0;
  bool has_input_ = false;
};

}  // namespace tallycast
