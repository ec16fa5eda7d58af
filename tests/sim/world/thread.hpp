// One thread of a process, with its own socket and processor. It drives one machine as the runtime does.
#pragma once

#include <array>
#include <deque>
#include <functional>
#include <memory>
#include <optional>

#include "protocol/fast/ingress/division.hpp"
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

  /// Makes it a switch's or a leaf's, which has a socket for each lane. `senders` runs no machine, and only spends the
  /// time of sending the exact lane. While it is behind or stalled, that lane's socket is left to fill.
  void send_through(Thread& senders) { senders_ = &senders; }
  /// Makes it the fast thread of a replica that takes no updates. Each of the two then passes on what is the other's.
  void publish_beside(Thread& first) {
    other_ = &first;
    first.other_ = this;
  }
  [[nodiscard]] bool publishes() const { return other_ != nullptr && lane_ == Lane::kFast; }
  void run(std::unique_ptr<Machine> machine);
  void stop();
  /// While a thread is paused or stalled, its clock runs on and its socket fills.
  void pause(bool paused);
  void stall_until(Time end);
  [[nodiscard]] bool running() const { return machine_ != nullptr; }
  [[nodiscard]] bool awake() const { return running() && !paused_; }
  /// Only while running.
  [[nodiscard]] const Machine& machine() const { return *machine_; }
  [[nodiscard]] Machine& machine() { return *machine_; }
  [[nodiscard]] Time local_now() const { return clock_->local(world_->now()); }

  void deliver(const Packet& packet);
  void wake(Time when);
  /// For scripts whose plan has no capacity. With one, a thread finds out as the runtime does.
  void set_backlogged(bool backlogged);

  /// Its machine's, which send through this thread. The first counts what the socket drops.
  std::deque<Context> contexts;

 private:
  struct Inbox {
    /// With the local time at which each came, if the runtime would know it.
    std::deque<std::pair<Packet, std::optional<Time>>> packets;
    std::size_t bytes = 0;
  };

  void send(NodeId to, Bytes datagram) override;
  void multicast(Fanout fanout) override;
  void turn();
  /// False if the turn goes on with another batch, once this one's time has passed.
  bool receive_batch();
  void receive_as_switch();
  /// Returns false for a packet that is its own.
  bool pass_on(const Packet& packet, Time came);
  /// A reader takes in its reply itself, with no turn of the thread. Returns false if it cannot.
  bool take_reply(const Packet& packet);
  /// Returns the time that it takes.
  Duration receive_some(Lane of_socket);
  [[nodiscard]] Lane lane_of(Bytes datagram) const {
    return senders_ != nullptr && Frame::is_for_fast_lane(datagram) ? Lane::kFast : lane_;
  }
  /// The exact lane's work takes as long on a fast thread as on any other.
  [[nodiscard]] Lane work_of(Bytes datagram, Lane lane) const {
    const Lane own = Frame::is_for_fast_lane(datagram) ? Lane::kFast : Lane::kExact;
    return publishes() ? own : lane;
  }
  [[nodiscard]] bool has_input() const { return !inboxes_[0].packets.empty() || !inboxes_[1].packets.empty(); }
  [[nodiscard]] Inbox& inbox(Lane lane) { return inboxes_.at(raw(lane)); }
  [[nodiscard]] Time behind_until() const { return std::max(last_batch_taken_, senders_->stalled_until_); }
  void spend(Duration work) { rests_until_ = std::max(rests_until_, world_->now()) + work; }
  [[nodiscard]] static const Speed& speed(const Capacity& capacity, Lane lane) {
    return lane == Lane::kFast ? capacity.fast : capacity.node;
  }

  World* world_;
  NodeId node_;
  Lane lane_;
  const LocalClock* clock_;
  std::function<void(const Frame&)> on_sent_;
  std::unique_ptr<Machine> machine_;
  /// By lane. At a fast thread that publishes, the exact lane's is the socket for all that can wait.
  std::array<Inbox, 2> inboxes_;
  Thread* senders_ = nullptr;
  Thread* other_ = nullptr;
  PageLagMeter lag_;
  /// When the senders get to the latest batch of updates.
  Time last_batch_taken_;
  bool dozing_ = false;
  /// The latest time that the machine has been given.
  Time latest_ = kLongAgo;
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
