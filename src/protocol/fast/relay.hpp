// The fast lane's part in a switch or a leaf.
#pragma once

#include <array>
#include <memory>
#include <optional>
#include <vector>

#include "protocol/fast/link.hpp"
#include "protocol/fast/meter_pool.hpp"
#include "protocol/fast/recent_tags.hpp"

namespace tallycast {

/// Copies signals and rates to those who have asked for them. It shares no queue, register or thread with the updates,
/// and numbers nothing, because nothing here is ever repaired.
class FastRelay final : public Machine {
 public:
  /// A leaf if the context's node is one. The context must be of the fast_view(), and must outlive it.
  FastRelay(Context& context, Time now);

  void receive(NodeId from, Bytes datagram, Time now) override;
  Time poll(Time now) override;
  [[nodiscard]] Duration rest() const override { return rest_; }
  [[nodiscard]] NodeStatus status(Time now) const override { return context_->status(now); }

 private:
  using Ports = std::shared_ptr<const std::vector<NodeId>>;

  /// The subscribers of one feed.
  class Audience {
   public:
    void renew(NodeId port, Time now);
    /// Null if there are none.
    const Ports& ports(Time now);

   private:
    /// By node id.
    std::vector<Time> renewed_{kNodeIds, kLongAgo};
    Ports ports_;
    Time recount_due_ = kNever;
  };
  /// Frames of one kind that wait to leave, end to end.
  struct Batch {
    Buffer frames;
    Time due = kNever;
  };

  void enqueue(NodeId from, const Frame& frame, Time now);
  void on_hello(NodeId from, const FastHello& hello, Time now);
  /// Empties a batch that is due, to each set of ports that is not null.
  Time send(Batch& batch, std::initializer_list<Ports> audiences, TrafficClass traffic_class, Time now);

  Context* context_;
  Epoch epoch_;
  /// When its clock showed zero.
  Time origin_;
  Duration rest_;
  /// At a leaf.
  std::optional<FastLink> upstream_;
  RecentTags passed_;
  Audience for_signals_;
  MeterPool pool_;
  Audience for_rates_;
  Audience for_repeats_;
  Batch signals_;
  Batch rates_;
  Batch repeats_;
  std::vector<Bytes> leaving_;
};

}  // namespace tallycast
