#include "runtime/threads/sums_thread.hpp"

#include <bit>

#include "runtime/os/real_time_turns.hpp"
#include "runtime/os/thread.hpp"

namespace tallycast {

SumsThread::SumsThread(const Context& first, const Socket& socket)
    : context_(first.cluster, first.self, *this, std::bit_cast<Seed>(make_cluster_key())),
      outbox_(socket),
      machine_(context_),
      thread_(start_thread([this](const std::stop_token& stop) { run(stop); }, "tc-sums")) {}

void SumsThread::add_metrics(std::vector<Metric>& metrics) const {
  std::unique_lock held(mutex_);
  const Metrics copy = working_ ? metrics_ : context_.metrics;
  held.unlock();
  add_up(metrics, copy.list());
}

void SumsThread::watch(std::function<void(const Update&)> sees) {
  const std::scoped_lock held(mutex_);
  new_watcher_ = std::move(sees);
}

void SumsThread::take(Feed feed) {
  {
    const std::scoped_lock held(mutex_);
    if (!working_ && feeds_.empty() && machine_.answer_at_once(feed, Clock::now())) {
      context_.metrics.dropped_send += outbox_.flush();
      return;
    }
    backlog_ += feed.updates.bytes();
    feeds_.push_back(std::move(feed));
  }
  fed_.notify_one();
}

std::size_t SumsThread::backlog() const {
  const std::scoped_lock held(mutex_);
  return backlog_;
}

bool SumsThread::is_cutting() const {
  const std::scoped_lock held(mutex_);
  return is_cutting_;
}

std::optional<Feed::Image> SumsThread::take_image() {
  const std::scoped_lock held(mutex_);
  return std::exchange(image_, std::nullopt);
}

void SumsThread::send(NodeId to, Bytes datagram) { outbox_.add(to, datagram); }

void SumsThread::multicast(Fanout /*fanout*/) { throw std::logic_error("only a switch copies frames"); }

/// It ends while it is `working_`, so the first thread leaves its machine alone.
void SumsThread::run(const std::stop_token& stop) try {
  RealTimeTurns turns;
  std::vector<Feed> feeds;
  for (Time due = kLongAgo; !stop.stop_requested();) {
    std::unique_lock held(mutex_);
    working_ = false;
    is_cutting_ = machine_.is_cutting();
    if (std::optional<Feed::Image> image = machine_.take_image()) {
      image_ = std::move(image);
    }
    backlog_ = machine_.backlog();
    for (const Feed& feed : feeds_) {
      backlog_ += feed.updates.bytes();
    }
    if (const Time now = Clock::now(); due > now) {
      fed_.wait_for(held, stop, std::min<Duration>(due - now, std::chrono::seconds(1)),
                    [this] { return !feeds_.empty(); });
    }
    if (new_watcher_) {
      machine_.watch(std::exchange(new_watcher_, nullptr));
    }
    feeds.swap(feeds_);
    working_ = true;
    metrics_ = context_.metrics;
    held.unlock();
    for (Feed& feed : feeds) {
      machine_.take(std::move(feed));
    }
    feeds.clear();
    due = machine_.poll(Clock::now());
    context_.metrics.dropped_send += outbox_.flush();
    turns.end_turn();
  }
} catch (const std::bad_alloc&) {
  lacks_memory_ = true;
}

}  // namespace tallycast
