#include "runtime/net/egress.hpp"

#include <algorithm>
#include <ranges>
#include <utility>

#include "protocol/wire/subscription.hpp"
#include "runtime/os/real_time_heap.hpp"
#include "runtime/os/scheduling.hpp"
#include "runtime/os/thread.hpp"

namespace tallycast {
namespace {

/// Copying a carpet's signals to every meter would take over half of the pipeline's time.
constexpr std::size_t kMostTrainsForPipeline = 3;
/// The kernel takes about as long for one send as for copying this many bytes.
constexpr std::size_t kSendCostBytes = 16'384;
/// A rise waits behind this much of the exact lane at most, which takes about 0.1 ms.
constexpr std::size_t kMostAtOnce = 16 * kSendCostBytes;
/// After this long the switch goes on without a sender that is stuck, whose queues then overflow.
constexpr Duration kLongestPause = std::chrono::milliseconds(200);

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

Egress::Sender::Sender(const Socket& socket, const Descriptor& fast_socket, std::size_t nth)
    : index(nth),
      exact_socket(socket.open_sender()),
      fast_batch(socket, fast_socket),
      exact_batch(socket, exact_socket),
      shared(socket, exact_socket) {
  // The switch slows down only for updates, so the other queues must outlast a sender's wait for a core.
  fast.fill(EgressQueue({.delay = kLongestPause}));
  exact = fast;
  fast[raw(TrafficClass::kUpdates)] = exact[raw(TrafficClass::kUpdates)] = EgressQueue();
}

Egress::Egress(const Socket& socket, unsigned port_senders)
    : port_senders_(port_senders),
      fast_socket_(socket.open_sender(Queue::kFast)),
      own_batch_(socket, fast_socket_),
      shares_(port_senders + 1) {
  for (std::size_t index = 0; index <= port_senders; ++index) {
    Sender& sender = senders_.emplace_back(socket, fast_socket_, index);
    sender.thread = start_thread([this, &sender](const std::stop_token& stop) { run(sender, stop); }, "tc-sender");
  }
}

/// Replicas whose ticks fall together share a sender, so a batch's echoes and receipts wake only one.
std::size_t Egress::sender_of(NodeId port, const Fanout& fanout) const {
  if (port_senders_ > 0 && role_of(port) == Role::kAggregator && fanout.trains.size() > kMostTrainsForPipeline) {
    return 1 + (index_of(port) % port_senders_);
  }
  const bool has_sender = port_senders_ > 0 && (role_of(port) == Role::kReplica || role_of(port) == Role::kLeaf);
  return has_sender ? 1 + (tick_phase(index_of(port)) * port_senders_ / (UINT16_MAX + 1)) : 0;
}

void Egress::send(const Fanouts& fanouts, const Fanouts& bulk, std::size_t sender, SendBatch& batch,
                  const auto& between) {
  const auto flush = [&] { refused_.fetch_add(batch.send(MSG_DONTWAIT), std::memory_order_relaxed); };
  std::size_t work = 0;
  const auto add = [&](NodeId port, std::span<const Train> trains) {
    for (const Train& train : trains) {
      batch.add(port, train.bytes, train.segment);
      work += kSendCostBytes + train.bytes.size();
    }
  };
  const auto for_each_port = [&](const Fanouts& some, const auto& serve) {
    for (const std::shared_ptr<const Fanout>& fanout : some) {
      for (const NodeId port : *fanout->ports) {
        if (sender_of(port, *fanout) == sender) {
          serve(port, fanout->trains);
        }
        if (work >= kMostAtOnce) {
          work = 0;
          flush();
          between();
        }
      }
    }
  };
  std::bitset<kNodeIds> has_first;
  for_each_port(fanouts, [&](NodeId port, std::span<const Train> trains) {
    add(port, trains);
    if (!bulk.empty() && !has_first[raw(port)] && std::ranges::binary_search(*bulk.front()->ports, port)) {
      has_first.set(raw(port));
      add(port, std::span(bulk.front()->trains).first(1));
    }
  });
  for_each_port(bulk, [&](NodeId port, std::span<const Train> trains) {
    add(port, trains.subspan(has_first[raw(port)] ? 1 : 0));
    has_first.reset(raw(port));
  });
  flush();
}

void Egress::push(Fanout fanout, Metrics& metrics) {
  const auto outgoing = std::make_shared<const Fanout>(std::move(fanout));
  const bool is_fast = !outgoing->trains.empty() && Frame::is_for_fast_lane(outgoing->trains.front().bytes);
  std::size_t datagrams = 0;
  for (const Train& train : outgoing->trains) {
    datagrams += train.datagrams();
  }
  std::ranges::fill(shares_, 0);
  for (const NodeId port : *outgoing->ports) {
    ++shares_[sender_of(port, *outgoing)];
  }
  const bool sends_itself = is_fast && std::exchange(shares_[0], 0) > 0;
  const Time now = Clock::now();
  for (Sender& sender : senders_) {
    if (const std::size_t ports = shares_[sender.index]; ports > 0) {
      const std::scoped_lock lock(sender.mutex);
      EgressQueue& queue = (is_fast ? sender.fast : sender.exact).at(raw(outgoing->traffic_class));
      sender.has_news = sender.has_news || queue.empty();
      metrics.dropped_egress += queue.push(outgoing, now) ? 0 : datagrams * ports;
    }
  }
  if (is_fast) {
    start();
  }
  if (sends_itself) {
    send({outgoing}, {}, 0, own_batch_, [] {});
  }
  metrics.dropped_send += refused_.exchange(0, std::memory_order_relaxed);
}

void Egress::start() {
  for (Sender& sender : senders_) {
    if (std::exchange(sender.has_news, false)) {
      sender.has_work.notify_one();
    }
  }
}

bool Egress::is_behind(Time now) {
  return std::ranges::any_of(senders_, [now](Sender& sender) {
    const std::scoped_lock lock(sender.mutex);
    const EgressQueue& updates = sender.exact[raw(TrafficClass::kUpdates)];
    return !updates.empty() && now - updates.oldest() < kLongestPause;
  });
}

Egress::Fanouts Egress::take(Sender& sender, Queues& queues, Fanouts* bulk) {
  const std::scoped_lock lock(sender.mutex);
  auto* const first = std::ranges::find(queues, false, &EgressQueue::empty);
  if (bulk != nullptr && first == queues.begin() && queues[raw(TrafficClass::kUpdates)].empty()) {
    *bulk = queues[raw(TrafficClass::kBulk)].take();
  }
  return first == queues.end() ? Fanouts{} : first->take();
}

void Egress::send_fast(Sender& sender) {
  for (Fanouts fanouts; !(fanouts = take(sender, sender.fast)).empty();) {
    send(fanouts, {}, sender.index, sender.fast_batch, [] {});
  }
}

bool Egress::send_shared(const Fanout& fanout, Sender& sender) {
  const auto is_large = [](const Train& train) { return train.bytes.size() >= SharedTrain::kLeastBytes; };
  const auto is_own = [&](NodeId port) { return sender_of(port, fanout) == sender.index; };
  if (std::ranges::none_of(fanout.trains, is_large) ||
      std::cmp_less(std::ranges::count_if(*fanout.ports, is_own), SharedTrain::kLeastPorts)) {
    return false;
  }
  const auto flush = [&] { refused_.fetch_add(sender.exact_batch.send(MSG_DONTWAIT), std::memory_order_relaxed); };
  std::size_t sends = 0;
  for (const Train& train : fanout.trains) {
    const bool is_shared = is_large(train) && sender.shared.load(train);
    for (const NodeId port : *fanout.ports | std::views::filter(is_own)) {
      if (!is_shared || !sender.shared.send(port)) {
        sender.exact_batch.add(port, train.bytes, train.segment);
      }
      if (++sends % (kMostAtOnce / kSendCostBytes / 2) == 0) {
        flush();
        send_fast(sender);
      }
    }
    flush();
  }
  return true;
}

void Egress::run(Sender& sender, const std::stop_token& stop) {
  prefer_this_thread(port_senders_ == 0 ? Urgency::kSwitch : Urgency::kRealTimeFirst);
  const real_time_heap::Membership heap;
  const auto has_work = [&sender] {
    return !std::ranges::all_of(sender.fast, &EgressQueue::empty) ||
           !std::ranges::all_of(sender.exact, &EgressQueue::empty);
  };
  for (std::unique_lock lock(sender.mutex); sender.has_work.wait(lock, stop, has_work); lock.lock()) {
    lock.unlock();
    send_fast(sender);
    Fanouts bulk;
    const Fanouts first = take(sender, sender.exact, &bulk);
    const auto between = [&] { send_fast(sender); };
    if (first.empty() || first.front()->traffic_class != TrafficClass::kUpdates) {
      send(first, bulk, sender.index, sender.exact_batch, between);
      continue;
    }
    for (const std::shared_ptr<const Fanout>& fanout : first) {
      if (!send_shared(*fanout, sender)) {
        send({fanout}, {}, sender.index, sender.exact_batch, between);
      }
    }
  }
}

}  // namespace tallycast
