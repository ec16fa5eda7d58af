// The thread of a switch or a leaf, which serves both lanes.
#pragma once

#include "runtime/net/egress.hpp"
#include "runtime/threads/loop.hpp"

namespace tallycast {

/// It drives a SwitchPipeline from the sockets of SwitchQueues, and leaves most sending to its Egress.
class SwitchLoop final : public Loop {
 public:
  /// Takes the whole cluster. The socket and the work must outlive it.
  SwitchLoop(const Cluster& cluster, NodeId self, Socket& socket, Work& work);

  void send(NodeId to, Bytes datagram) override;
  void multicast(Fanout fanout) override { egress_.push(std::move(fanout), metrics()); }

 private:
  void run(const std::stop_token& stop) override;
  void take_input(bool with_updates);

  Outbox fast_outbox_;
  Egress egress_;
};

}  // namespace tallycast
