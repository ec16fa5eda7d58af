// The fast lane's part in a switch or a leaf.
#pragma once

#include <array>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "protocol/fabric/switch/path_sizes.hpp"
#include "protocol/fast/lane/halves.hpp"
#include "protocol/fast/lane/link.hpp"
#include "protocol/fast/lane/listeners.hpp"
#include "protocol/fast/lane/recent_tags.hpp"

namespace tallycast {

/// Copies signals, sums and rates to those who have asked for them. It shares no queue or register with the updates,
/// and numbers nothing, because nothing here is ever repaired.
class FastRelay final : public Machine {
 public:
  /// A leaf if the context's node is one. The context must be of the fast_view(), and must outlive it.
  FastRelay(Context& context, Time now);

  void receive(NodeId from, Bytes datagram, Time now) override;
  Time poll(Time now) override;
  /// The part of a poll that waits for no batch. Returns when to call it again.
  Time send_rises(Time now);
  [[nodiscard]] NodeStatus status(Time now) const override;

 private:
  /// By the size of their trunks.
  using Ports = std::map<std::size_t, std::shared_ptr<const std::vector<NodeId>>, std::greater<>>;

  /// The subscribers of one feed.
  class Audience {
   public:
    void renew(NodeId port, std::size_t trunk_bytes, Time now);
    void end(NodeId port);
    const Ports& ports(Time now);

   private:
    struct Port {
      Time renewed = kLongAgo;
      std::size_t trunk_bytes = 0;
    };

    /// By node id.
    std::vector<Port> known_{kNodeIds};
    Ports ports_;
    Time recount_due_ = kNever;
  };
  /// Frames of one kind that wait to leave, end to end.
  struct Batch {
    Duration wait{};
    /// In a storm, the most time between its sends.
    Duration longest_pause{};
    Buffer frames;
    Time due = kNever;
    /// When its sends so far would have ended, had each been followed by a pause.
    Time paced_until = kLongAgo;
  };
  /// A node's latest Hello.
  struct Greeting {
    std::uint64_t run = 0;
    Time asked;
    Time read = kLongAgo;
    /// In the socket, before it was read.
    Duration waited{};
  };

  Batch& batch_of(Kind kind) { return batches_.at(raw(kind) - raw(Kind::kSignal)); }
  void enqueue(NodeId from, const Frame& frame, Time now);
  void on_hello(NodeId from, const FastHello& hello, Time now);
  void welcome(NodeId to, const Greeting& greeting, Time now, bool greet_again = false);
  /// These answer Hellos that are recent once more, since news waits for nobody's next.
  void welcome_again(NodeId to, Time now, bool greet_again = false);
  void welcome_all(NodeId but, Time now, bool greet_again = false);
  /// Tells everybody when the last meter has gone.
  Time review_listeners(Time now);
  /// Where both are light and go to the same meters, they share a send.
  void join_sums_to_signals(Time now);
  /// Empties a batch that is due.
  Time send(Batch& batch, const Ports& ports, TrafficClass traffic_class, Time now);

  Context* context_;
  Epoch epoch_;
  CommonClock clock_;
  Listeners listeners_;
  Rumour rumour_;
  /// By node id.
  std::vector<Greeting> greetings_{kNodeIds};
  /// When it last asked all nodes to greet again.
  Time remeasured_at_ = kLongAgo;
  /// As in FastWelcome.
  std::uint32_t recalls_ = 0;
  /// At a leaf.
  std::optional<FastLink> upstream_;
  RecentTags passed_;
  RecentRises rises_;
  Halves halves_{*context_};
  PathSizes paths_{*context_, Kind::kFastProbe};
  Audience for_signals_;
  /// The same without the meter that Halves spares, and the signals that it is spared.
  Audience for_half_;
  Batch halved_;
  Audience for_sums_;
  Audience for_rates_;
  Audience for_repeats_;
  /// By kind, since a whole train goes to the socket of its first frame.
  std::array<Batch, 5> batches_;
  std::vector<Bytes> leaving_;
};

}  // namespace tallycast
