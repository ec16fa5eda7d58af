// Drives a witness's second machine.
#pragma once

#include <atomic>
#include <condition_variable>
#include <mutex>
#include <thread>
#include <vector>

#include "protocol/exact/serving/sums_machine.hpp"
#include "runtime/net/udp.hpp"

namespace tallycast {

/// It sends on the witness's socket, and receives only what the first thread hands it. While it sleeps, the first
/// thread answers short queries in its place.
class SumsThread final : public FeedSink, private Network {
 public:
  /// Starts the thread. `first` is the first thread's context. The socket must outlive it.
  SumsThread(const Context& first, const Socket& socket);

  /// Adds its counts to the first thread's.
  void add_metrics(std::vector<Metric>& metrics) const;
  /// See SumsMachine::watch().
  void watch(std::function<void(const Update&)> sees);

  void take(Feed feed) override;
  [[nodiscard]] std::size_t backlog() const override;
  [[nodiscard]] bool is_cutting() const override;
  std::optional<Feed::Image> take_image() override;
  /// The thread has ended for that reason.
  [[nodiscard]] bool lacks_memory() const { return lacks_memory_; }

 private:
  void send(NodeId to, Bytes datagram) override;
  void multicast(Fanout fanout) override;
  void run(const std::stop_token& stop);

  Context context_;
  Outbox outbox_;
  SumsMachine machine_;

  /// Guards the fields after it, and those before it too unless `working_`.
  mutable std::mutex mutex_;
  std::condition_variable_any fed_;
  std::vector<Feed> feeds_;
  std::function<void(const Update&)> new_watcher_;
  std::size_t backlog_ = 0;
  bool is_cutting_ = false;
  std::optional<Feed::Image> image_;
  bool working_ = false;
  /// As they were when the thread began to work.
  Metrics metrics_;
  std::atomic<bool> lacks_memory_{false};
  std::jthread thread_;
};

}  // namespace tallycast
