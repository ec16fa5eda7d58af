#include "protocol/nodes/switch_pipeline.hpp"

#include <algorithm>
#include <utility>

#include "protocol/fast/lane/lane.hpp"

namespace tallycast {

SwitchPipeline::SwitchPipeline(std::deque<Context>& contexts, Time now)
    : contexts_(&contexts), batches_(contexts.front()), relay_(contexts.back(), now) {
  for (std::size_t shard = 0; shard + 1 < contexts.size(); ++shard) {
    shards_.add(machines_.emplace_back(contexts[shard], now));
  }
}

void SwitchPipeline::receive(NodeId from, Bytes datagram, Time now) {
  has_input_ = true;
  contexts_->back().waited = contexts_->front().waited;
  split_trunk(datagram, [&](Bytes frame) {
    Frame::is_for_fast_lane(frame) ? relay_.receive(from, frame, now) : shards_.receive(from, frame, now);
  });
}

Time SwitchPipeline::poll(Time now) {
  const Time rises_due = relay_.send_rises(now);
  if (now >= batch_ends_) {
    const Time relay_due = relay_.poll(now);
    batches_left_ -= batches_left_ > 0 ? 1 : 0;
    if (batches_left_ == 0) {
      const Time shards_due = shards_.poll(now);
      if (!std::exchange(has_input_, false)) {
        return std::min(relay_due, shards_due);
      }
      batches_left_ = batches_.in_round * batches_.rounds_gathered;
    }
    // However late it is, it rests for half a batch. It runs in real time, and must leave its core to others too.
    const Duration length = batches_.length();
    batch_ends_ = (now - batch_ends_ < length / 2 ? batch_ends_ : now) + length;
  }
  return std::min(rises_due, batch_ends_);
}

NodeStatus SwitchPipeline::status(Time now) const {
  NodeStatus status = shards_.status(now);
  add_fast_status(status, relay_.status(now));
  return status;
}

}  // namespace tallycast
