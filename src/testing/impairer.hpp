// The damage that TestHooks do to what one node receives and sends.
#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <random>
#include <vector>

#include "runtime/net/interposer.hpp"
#include "runtime/os/test_hooks.hpp"
#include "testing/inheriting_mutex.hpp"
#include "testing/throttle.hpp"

namespace tallycast {

/// A node has one, in its Socket, and any of its threads may call it. So a run of losses or a throttle's queue takes in
/// all of the node's sockets. A node that is not impaired takes no lock, and none is held across a send.
class Impairer final : public Interposer {
 public:
  /// The socket's own, which the first call makes.
  static Impairer& of(const Socket& socket);

  /// The socket must outlive it. Without one, nothing that is sent can be throttled.
  explicit Impairer(NodeId self, const Socket* socket = nullptr) : self_(self), socket_(socket) {}

  /// These three are as in TestHooks.
  void impair(const Impairment& impairment);
  void cut(bool deaf, bool mute);
  void throttle(double datagrams_per_s);

  [[nodiscard]] bool impairs_receiving() const override { return deaf_ || damages_ || throttled_; }
  [[nodiscard]] Duration least_delay() const override { return throttled_ ? Duration{} : least_delay_.load(); }
  std::optional<Delivery> take(const Delivery& delivery, Time now, std::size_t reader) override;
  Time release(Time now, absl::FunctionRef<void(const Delivery&)> deliver, std::size_t reader) override;
  [[nodiscard]] bool impairs_sending() const override { return mute_ || throttled_; }
  void send(NodeId to, Bytes train, std::size_t segment) override;
  void report(Metrics& metrics) const override;

 private:
  struct Parcel {
    NodeId from{};
    std::size_t reader = 0;
    Train train;
    /// Under jitter: when each datagram is due, in the order in which they lie, and how many have been released.
    std::vector<Time> dues;
    std::size_t released = 0;
  };
  using Parcels = std::multimap<Time, Parcel>;
  struct Recipient {
    Parcels due;
    /// Its parcels, here and in `arriving_`.
    std::atomic<std::size_t> parcels = 0;
  };
  /// Whether a link is in a run of losses, and in how many datagrams that changes.
  struct Link {
    bool losing = false;
    std::uint64_t left = 0;
  };

  double uniform() { return static_cast<double>(random_() >> 11U) * 0x1p-53; }
  /// How many trials it takes to succeed once. One draw then serves a whole run of datagrams.
  std::uint64_t trials(double chance);
  bool happens(std::uint64_t& left, double chance);
  bool loses(Link& link);
  Duration up_to(Duration most) { return std::chrono::duration_cast<Duration>(most * uniform()); }
  void lose(const Delivery& train);
  /// Makes a parcel of a copy of the train, and returns that.
  Parcel& post(Time due, NodeId from, Bytes train, std::size_t segment, std::size_t reader);
  /// Makes one parcel of `jittered_`, which are from one train, and empties that.
  void post_jittered(NodeId from, std::size_t reader);
  void pass_through_throttle(Time now);
  /// Gives the reader's next datagrams that are due, or else sets `next`. A parcel that ends with them moves to `node`.
  std::optional<Delivery> pop(Parcels::node_type& node, Time now, std::size_t reader, Time& next);

  NodeId self_;
  const Socket* socket_;
  std::atomic<bool> deaf_ = false;
  std::atomic<bool> mute_ = false;
  std::atomic<bool> damages_ = false;
  std::atomic<bool> throttled_ = false;
  std::atomic<Duration> least_delay_{Duration{}};
  std::atomic<std::uint64_t> lost_datagrams_ = 0;
  std::atomic<std::uint64_t> lost_bytes_ = 0;
  /// Of the updates that it should have received.
  std::atomic<std::uint64_t> lost_update_bytes_ = 0;

  /// Guards the fields down to the next mutex.
  InheritingMutex receiving_;
  Impairment impairment_;
  std::mt19937_64 random_{raw(self_)};
  /// The chances that a link's state changes at its next datagram: while it is sound, and while it is losing.
  std::array<double, 2> change_{};
  /// By sender.
  std::vector<Link> links_;
  std::uint64_t until_duplicate_ = 0;
  std::uint64_t until_reorder_ = 0;
  std::vector<std::pair<Time, Bytes>> jittered_;
  Throttle inward_;
  /// What the throttle has yet to admit or drop, by when it reached the host.
  Parcels arriving_;
  std::array<Recipient, kQueues> readers_;

  InheritingMutex sending_;
  Throttle outward_;
  /// Made by the first throttle.
  std::optional<DelayLine> line_;
};

}  // namespace tallycast
