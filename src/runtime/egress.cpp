#include "runtime/egress.hpp"

#include <algorithm>
#include <utility>

#include "runtime/scheduling.hpp"

namespace tallycast {

bool EgressQueue::push(std::shared_ptr<const Fanout> fanout, Time now) {
  std::size_t bytes = 0;
  for (const Train& train : fanout->trains) {
    bytes += train.bytes.size();
  }
  if (waiting_.empty()) {
    oldest_ = now;
  }
  if (bytes_ + bytes > limits_.bytes || now - oldest_ > limits_.delay) {
    return false;
  }
  bytes_ += bytes;
  waiting_.push_back(std::move(fanout));
  return true;
}

std::vector<std::shared_ptr<const Fanout>> EgressQueue::take() {
  bytes_ = 0;
  return std::exchange(waiting_, {});
}

Egress::Egress(const Socket& socket, unsigned threads)
    : socket_(&socket), own_batch_(socket), lanes_(std::max<std::size_t>(threads * kLanesPerThread, 1)) {
  for (unsigned index = 0; index < threads; ++index) {
    threads_.emplace_back([this, sender = socket.open_sender()](const std::stop_token& stop) { run(sender, stop); });
  }
}

void Egress::push(Fanout fanout, Metrics& metrics) {
  const auto shared = std::make_shared<const Fanout>(std::move(fanout));
  if (threads_.empty()) {
    send({&shared, 1}, 0, own_batch_);
  } else {
    metrics.dropped_egress += enqueue(shared);
    if (shared->ports->size() > 1) {
      has_work_.notify_all();
    } else {
      has_work_.notify_one();
    }
  }
  metrics.dropped_send += refused_.exchange(0, std::memory_order_relaxed);
}

std::size_t Egress::enqueue(const std::shared_ptr<const Fanout>& fanout) {
  std::size_t datagrams = 0;
  for (const Train& train : fanout->trains) {
    datagrams += train.datagrams();
  }
  const Time now = Clock::now();
  std::vector<std::optional<bool>> accepted(lanes_.size());
  std::size_t dropped = 0;
  const std::scoped_lock lock(mutex_);
  for (const NodeId port : *fanout->ports) {
    const std::size_t index = lane_of(port);
    if (!accepted[index]) {
      accepted[index] = lanes_[index].queue.push(fanout, now);
      if (!std::exchange(lanes_[index].taken, true)) {
        ready_.push_back(index);
        busy_since_ = lanes_taken_++ == 0 ? now : busy_since_;
      }
    }
    dropped += *accepted[index] ? 0 : datagrams;
  }
  return dropped;
}

void Egress::run(const Descriptor& sender, const std::stop_token& stop) {
  prefer_this_thread(Urgency::kSwitch);
  SendBatch batch(*socket_, sender);
  std::unique_lock lock(mutex_);
  while (has_work_.wait(lock, stop, [this] { return !ready_.empty(); })) {
    const std::size_t index = ready_.front();
    ready_.pop_front();
    Lane& lane = lanes_[index];
    std::vector<std::shared_ptr<const Fanout>> fanouts = lane.queue.take();
    lock.unlock();
    send(fanouts, index, batch);
    fanouts.clear();
    lock.lock();
    lane.taken = !lane.queue.empty();
    if (lane.taken) {
      ready_.push_back(index);
    } else if (--lanes_taken_ == 0) {
      idle_.notify_one();
    }
  }
}

void Egress::keep_pace() {
  std::unique_lock lock(mutex_);
  if (lanes_taken_ > 0) {
    idle_.wait_for(lock, busy_since_ + kLongestPause - Clock::now(), [this] { return lanes_taken_ == 0; });
  }
}

void Egress::send(std::span<const std::shared_ptr<const Fanout>> fanouts, std::size_t lane, SendBatch& batch) {
  for (const std::shared_ptr<const Fanout>& fanout : fanouts) {
    for (const NodeId port : *fanout->ports) {
      if (lane_of(port) != lane) {
        continue;
      }
      for (const Train& train : fanout->trains) {
        batch.add(port, train.bytes, train.segment);
      }
    }
  }
  refused_.fetch_add(batch.send(MSG_DONTWAIT), std::memory_order_relaxed);
}

}  // namespace tallycast
