// One thread of a process, with its own socket and processor. It drives one machine as the runtime does.
#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <optional>

#include "sim/world/world.hpp"

namespace tallycast::sim {

/// Scheduled events point at it, so it stays in place after it is stopped.
class Thread final : public Network {
 public:
  /// Which of a node's datagrams it receives.
  enum class Lane : std::uint8_t { kExact, kFast };

  /// `on_sent` sees each frame that leaves. The clock must outlive the thread.
  Thread(World& world, NodeId node, Lane lane, const LocalClock& clock, std::function<void(const Frame&)> on_sent);
  Thread(const Thread&) = delete;
  Thread& operator=(const Thread&) = delete;
  Thread(Thread&&) = delete;
  Thread& operator=(Thread&&) = delete;
  ~Thread() override = default;

  void run(std::unique_ptr<Machine> machine);
  void stop();
  /// While a thread is paused or stalled, its clock runs on and its socket fills.
  void pause(bool paused);
  void stall_until(Time end);
  [[nodiscard]] bool running() const { return machine_ != nullptr; }
  [[nodiscard]] bool awake() const { return running() && !paused_; }
  /// Only while running.
  [[nodiscard]] const Machine& machine() const { return *machine_; }

  void deliver(const Packet& packet);
  void wake(Time when);
  /// For scripts whose plan has no capacity. With one, a thread finds out as the runtime does.
  void set_backlogged(bool backlogged);

  /// Its machine's, which send through this thread. The first counts what the socket drops.
  std::deque<Context> contexts;

 private:
  void send(NodeId to, Bytes datagram) override;
  void multicast(Fanout fanout) override;
  void turn();
  /// False if the turn goes on with another batch, once this one's time has passed.
  bool receive_batch();
  void spend(Duration work) { rests_until_ = std::max(rests_until_, world_->now()) + work; }
  [[nodiscard]] const Speed& speed(const Capacity& capacity) const {
    return lane_ == Lane::kFast ? capacity.fast : capacity.node;
  }
  [[nodiscard]] Time local_now() const { return clock_->local(world_->now()); }

  World* world_;
  NodeId node_;
  Lane lane_;
  const LocalClock* clock_;
  std::function<void(const Frame&)> on_sent_;
  std::unique_ptr<Machine> machine_;
  /// With the local time at which each came, if it came without waking the thread.
  std::deque<std::pair<Packet, std::optional<Time>>> inbox_;
  bool dozing_ = false;
  /// The latest time that the machine has been given.
  Time latest_ = kLongAgo;
  std::size_t inbox_bytes_ = 0;
  /// When the present turn began to receive, or kNever between turns.
  Time receiving_since_ = kNever;
  /// The last turn left datagrams waiting.
  bool unfinished_ = false;
  bool paused_ = false;
  Time stalled_until_;
  Time rests_until_;
  Time turn_due_ = kNever;
  /// Turns in a row that had no input and asked for another at once.
  unsigned spins_ = 0;
};

}  // namespace tallycast::sim
