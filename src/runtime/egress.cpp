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
    : socket_(&socket), lane_count_(std::max(threads, 1U)), own_batch_(socket) {
  for (std::size_t index = 0; index < threads; ++index) {
    Lane& lane = lanes_.emplace_back();
    lane.sender = socket.open_sender();
    lane.thread = std::jthread([this, &lane, index](const std::stop_token& stop) { run(lane, index, stop); });
  }
}

void Egress::push(Fanout fanout, Metrics& metrics) {
  const auto shared = std::make_shared<const Fanout>(std::move(fanout));
  if (lanes_.empty()) {
    send({&shared, 1}, 0, own_batch_);
  }
  const Time now = Clock::now();
  for (std::size_t index = 0; index < lanes_.size(); ++index) {
    const auto ports =
        std::ranges::count(*shared->ports, index, [this](NodeId port) { return raw(port) % lane_count_; });
    Lane& lane = lanes_[index];
    std::unique_lock lock(lane.mutex);
    if (ports > 0 && lane.queue.push(shared, now)) {
      lock.unlock();
      lane.ready.notify_one();
      continue;
    }
    for (const Train& train : shared->trains) {
      metrics.dropped_egress += train.datagrams() * static_cast<std::size_t>(ports);
    }
  }
  metrics.dropped_send += refused_.exchange(0, std::memory_order_relaxed);
}

void Egress::run(Lane& lane, std::size_t index, const std::stop_token& stop) {
  prefer_this_thread(Urgency::kSwitch);
  SendBatch batch(*socket_, lane.sender);
  std::unique_lock lock(lane.mutex);
  while (lane.ready.wait(lock, stop, [&lane] { return !lane.queue.empty(); })) {
    const std::vector<std::shared_ptr<const Fanout>> fanouts = lane.queue.take();
    lock.unlock();
    send(fanouts, index, batch);
    lock.lock();
  }
}

void Egress::send(std::span<const std::shared_ptr<const Fanout>> fanouts, std::size_t lane, SendBatch& batch) {
  for (const std::shared_ptr<const Fanout>& fanout : fanouts) {
    for (const NodeId port : *fanout->ports) {
      if (raw(port) % lane_count_ != lane) {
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
