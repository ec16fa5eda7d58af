// Drives one node's machine with a real socket, a real clock and a thread.
#pragma once

#include <atomic>
#include <deque>
#include <memory>
#include <mutex>
#include <thread>

#include "protocol/state/context.hpp"
#include "runtime/egress.hpp"
#include "runtime/impairer.hpp"
#include "runtime/udp.hpp"

namespace tallycast {

/// A subclass owns the machine, and must call halt() before it destroys it.
class Driver : private Network {
 public:
  Driver(const Cluster& cluster, Role role, std::uint16_t id);

  void start();
  /// Ends the thread. Safe to repeat.
  void halt();
  /// Makes the thread poll the machine. May be called from any thread.
  void wake() const;

  /// Whoever holds it may use the machine. It is recursive so that observers can read.
  [[nodiscard]] std::unique_lock<std::recursive_mutex> lock() const { return std::unique_lock(mutex_); }
  [[nodiscard]] virtual NodeStatus status();
  void impair(const Impairment& impairment);
  void cut(bool deaf, bool mute) { impairer_.cut(deaf, mute); }
  void throttle(double datagrams_per_s);
  /// See Node::set_replicas. A subclass with a second context or socket must pass it on.
  virtual void set_replicas(const std::vector<NodeSpec>& replicas);

  /// That of the node's first shard, which also has the counts that belong to no shard.
  [[nodiscard]] const Context& context() const { return context_; }

 protected:
  virtual Machine& machine() = 0;
  /// As Machine::dozes.
  virtual bool dozes() { return false; }
  [[nodiscard]] Context& context() { return context_; }
  /// One for each shard that the node works in.
  [[nodiscard]] std::deque<Context>& contexts() { return contexts_; }
  [[nodiscard]] const NodeSpec& spec() const;
  [[nodiscard]] const Socket& socket() const { return socket_; }
  /// Sends what the machine has sent outside a turn. Only under the lock.
  void flush() { context_.metrics.dropped_send += outbox_.flush(); }
  [[nodiscard]] bool is_own_thread() const { return own_thread_ == std::this_thread::get_id(); }
  [[nodiscard]] bool started() const { return thread_.joinable(); }

 private:
  void send(NodeId to, Bytes datagram) override;
  void multicast(Fanout fanout) override;

  void run(const std::stop_token& stop);
  /// Returns true if nothing but an urgent datagram has ended the wait.
  [[nodiscard]] bool wait_until(Time deadline, bool dozing) const;
  /// Delivers what is urgent, and leaves the rest of a turn for later.
  void glance();
  void receive();
  /// Returns true if it had to leave some.
  bool receive(Queue queue, Time& limit);
  void deliver(const Delivery& delivery, Time now);

  std::deque<Context> contexts_;
  Context& context_ = contexts_.front();
  Socket socket_;
  Descriptor wake_;
  Inbox inbox_;
  Outbox outbox_;
  Egress egress_;
  Impairer& impairer_ = socket_.impairer();
  /// The last turn left datagrams in the socket.
  bool unfinished_ = false;
  /// The latest time that the machine has been given.
  Time latest_ = kLongAgo;
  mutable std::recursive_mutex mutex_;
  std::atomic<std::thread::id> own_thread_;
  std::jthread thread_;
};

}  // namespace tallycast
