#include "runtime/egress.hpp"

#include <algorithm>
#include <utility>

#include "runtime/thread.hpp"

namespace tallycast {
namespace {

/// The kernel takes about as long for one send as for copying this many bytes.
constexpr std::size_t kSendCostBytes = 16'384;
/// Waking a thread costs about as much as a few sends, so one more is woken only for this much work.
constexpr std::size_t kWorkPerThread = 32 * kSendCostBytes;
/// In each turn, the caller sends this much itself.
constexpr std::size_t kOwnWork = kWorkPerThread / 2;
/// Nobody waits for the last class, so each thread takes this many times as much of it.
constexpr std::size_t kBulkPatience = 4;

std::size_t work_of(const Fanout& fanout) {
  std::size_t for_each_port = 0;
  for (const Train& train : fanout.trains) {
    for_each_port += kSendCostBytes + train.bytes.size();
  }
  return for_each_port * fanout.ports->size();
}

}  // namespace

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

Egress::Egress(const Socket& socket, unsigned threads, Queue lane, Urgency urgency)
    : socket_(&socket),
      own_sender_(socket.open_sender(lane)),
      own_batch_(socket, own_sender_),
      lanes_(std::max<std::size_t>(threads * kLanesPerThread, 1)) {
  for (Class& queues : classes_) {
    // Nothing slows down for the other classes, so their queues must outlast a switch's wait for a core.
    const bool is_paced = &queues == &classes_[raw(TrafficClass::kUpdates)];
    queues.lanes.assign(lanes_, {EgressQueue(is_paced ? EgressLimits{} : EgressLimits{.delay = kLongestPause})});
  }
  for (unsigned index = 0; index < threads; ++index) {
    threads_.push_back(start_thread([this, urgency, sender = socket.open_sender(lane)](const std::stop_token& stop) {
      prefer_this_thread(urgency);
      run(sender, stop);
    }));
  }
}

void Egress::push(Fanout fanout, Metrics& metrics) {
  const auto outgoing = std::make_shared<const Fanout>(std::move(fanout));
  const std::size_t work = work_of(*outgoing);
  if (threads_.empty() || (own_work_ + work <= kOwnWork && is_idle(outgoing->traffic_class))) {
    wake_threads();
    own_work_ += work;
    send({&outgoing, 1}, std::nullopt, own_batch_);
  } else {
    enqueue(outgoing, metrics);
    work_ += outgoing->traffic_class == TrafficClass::kBulk ? work / kBulkPatience : work;
  }
  metrics.dropped_send += refused_.exchange(0, std::memory_order_relaxed);
}

bool Egress::is_idle(TrafficClass traffic_class) {
  const std::scoped_lock lock(mutex_);
  return classes_.at(raw(traffic_class)).lanes_taken == 0;
}

void Egress::start() {
  own_work_ = 0;
  wake_threads();
}

void Egress::wake_threads() {
  const std::size_t wanted = (std::exchange(work_, 0) + kWorkPerThread - 1) / kWorkPerThread;
  for (std::size_t woken = 0; woken < std::min(wanted, threads_.size()); ++woken) {
    has_work_.notify_one();
  }
}

void Egress::enqueue(const std::shared_ptr<const Fanout>& fanout, Metrics& metrics) {
  std::size_t datagrams = 0;
  for (const Train& train : fanout->trains) {
    datagrams += train.datagrams();
  }
  const Time now = Clock::now();
  std::vector<std::optional<bool>> accepted(lanes_);
  const std::scoped_lock lock(mutex_);
  Class& queues = classes_.at(raw(fanout->traffic_class));
  for (const NodeId port : *fanout->ports) {
    const std::size_t index = lane_of(port);
    if (!accepted[index]) {
      accepted[index] = queues.lanes[index].queue.push(fanout, now);
      if (!std::exchange(queues.lanes[index].taken, true)) {
        queues.ready.push_back(index);
        queues.busy_since = queues.lanes_taken++ == 0 ? now : queues.busy_since;
      }
    }
    metrics.dropped_egress += *accepted[index] ? 0 : datagrams;
  }
}

Egress::Class* Egress::most_urgent() {
  auto* const found = std::ranges::find_if(classes_, [](const Class& queues) { return !queues.ready.empty(); });
  return found == classes_.end() ? nullptr : found;
}

void Egress::run(const Descriptor& sender, const std::stop_token& stop) {
  SendBatch batch(*socket_, sender);
  std::unique_lock lock(mutex_);
  while (has_work_.wait(lock, stop, [this] { return most_urgent() != nullptr; })) {
    Class& queues = *most_urgent();
    const std::size_t index = queues.ready.front();
    queues.ready.pop_front();
    Lane& lane = queues.lanes[index];
    std::vector<std::shared_ptr<const Fanout>> fanouts = lane.queue.take();
    lock.unlock();
    send(fanouts, index, batch);
    fanouts.clear();
    lock.lock();
    lane.taken = !lane.queue.empty();
    if (lane.taken) {
      queues.ready.push_back(index);
    } else if (--queues.lanes_taken == 0) {
      idle_.notify_one();
    }
  }
}

void Egress::keep_pace() {
  std::unique_lock lock(mutex_);
  if (const Class& updates = classes_[raw(TrafficClass::kUpdates)]; updates.lanes_taken > 0) {
    idle_.wait_for(lock, updates.busy_since + kLongestPause - Clock::now(),
                   [&updates] { return updates.lanes_taken == 0; });
  }
}

void Egress::send(std::span<const std::shared_ptr<const Fanout>> fanouts, std::optional<std::size_t> lane,
                  SendBatch& batch) {
  for (const std::shared_ptr<const Fanout>& fanout : fanouts) {
    for (const NodeId port : *fanout->ports) {
      if (lane && lane_of(port) != lane) {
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
