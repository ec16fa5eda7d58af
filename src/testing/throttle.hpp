// A host that carries only so many datagrams a second, for tests and benchmarks.
#pragma once

#include <array>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "runtime/net/udp.hpp"

namespace tallycast {

/// The arithmetic of one queue that is served at a steady rate and drops at the tail.
class Throttle {
 public:
  /// A datagram that would have to wait longer is dropped.
  static constexpr Duration kLongestWait = std::chrono::milliseconds(5);

  struct Passage {
    /// How many of the datagrams found room.
    std::size_t datagrams = 0;
    /// When the last of those leaves the queue.
    Time leaves;
  };

  /// Zero lets everything pass at once.
  void set_rate(double datagrams_per_s);
  /// Arrivals should be given in order. One that is not counts as having come with the latest.
  Passage admit(std::size_t datagrams, Time arrival);
  /// When an arrival would begin to leave, or have waited too long. Its fate need not be known before then.
  [[nodiscard]] Time decides_at(Time arrival) const;

 private:
  /// What one datagram takes.
  std::chrono::duration<double, std::nano> service_{};
  Time latest_ = kLongAgo;
  /// From `latest_` until the queue is empty.
  std::chrono::duration<double, std::nano> backlog_{};
};

/// Sends trains when they leave a throttle's queue. The senders do not wait for it.
class DelayLine {
 public:
  /// The socket must outlive it.
  explicit DelayLine(const Socket& socket);

  /// Trains to one node keep their order. False if the machine is so short of time that the train would be long
  /// overdue.
  bool post(Time due, NodeId to, Train train);

 private:
  struct Item {
    Time due;
    NodeId to{};
    Train train;
  };
  struct Outlet {
    std::mutex mutex;
    std::condition_variable_any posted;
    std::deque<Item> items;
    std::jthread thread;
  };

  static void run(Outlet& outlet, SendBatch batch, const std::stop_token& stop);

  /// One thread could not send as much as a busy switch does.
  std::array<Outlet, 4> outlets_;
};

}  // namespace tallycast
