#include "protocol/nodes/aggregator_machine.hpp"

#include "protocol/base/timers.hpp"

namespace tallycast {

Time AggregatorMachine::poll(Time now) {
  if (now < due_) {
    return due_;
  }
  for (std::size_t index = 0; index < kWitnesses; ++index) {
    if (const NodeId witness = node_id(Role::kWitness, index); context_->cluster_id == ClusterId{}) {
      context_->send(witness, VectorRequest{.token = context_->make_token()});
    } else {
      // Only a witness that has gone on to another history answers this.
      context_->send(witness, Offer{});
    }
  }
  return due_ = now + (context_->cluster_id == ClusterId{} ? timers::kDigestRepeat : timers::kHeartbeat);
}

NodeStatus AggregatorMachine::status(Time now) const {
  NodeStatus status = context_->status(now);
  status.ready = context_->cluster_id != ClusterId{};
  if (!status.ready) {
    status.problems.emplace_back("It meters, but has yet to hear from two witnesses, which keep the prefix changes.");
  }
  return status;
}

}  // namespace tallycast
