// The fast lane's part in a replica or an aggregator, apart from the making of signals.
#pragma once

#include <atomic>
#include <vector>

#include "protocol/fast/lane/link.hpp"
#include "protocol/fast/lane/past_rises.hpp"
#include "protocol/fast/lane/rate_sender.hpp"
#include "protocol/fast/lane/recent_tags.hpp"
#include "protocol/fast/signal/signal_sink.hpp"

namespace tallycast {

/// Gives signals to the node's meters and the aggregators' rates to its listeners. It needs nothing of the exact lane.
class FastLane final : public Machine {
 public:
  /// The context must be of the fast_view(), and must outlive it.
  FastLane(Context& context, Time now);

  /// The meter must last until it is removed, and its options must not change once the lane is polled.
  void add_meter(RateMeter& meter);
  void remove_meter(SignalSink& meter) { std::erase(meters_, &meter); }
  /// Reports have their times on this node's clock. Each rise comes many times.
  void add_listener(RateCallback listener);
  /// A replica gives no flags until it has caught up, so its lane starts shut. Any thread may call this.
  void set_open(bool open) { open_.store(open, std::memory_order_relaxed); }

  /// At an aggregator. The next poll sends the report, or starts to.
  void send_rates(const RateReport& report, Time now);
  /// For the replica's Signaller.
  [[nodiscard]] Ways ways(Time now) const { return link_.ways(now); }
  [[nodiscard]] CommonTime common(Time now) const { return link_.common(now); }
  std::optional<Rumour> exchange(const Rumour& own, Time now) { return link_.grapevine().exchange(own, now); }
  void on_any_frame(NodeId from, Time now) { link_.on_any_frame(from, now); }
  bool greet_early(Time now) { return link_.greet_early(now); }

  void receive(NodeId from, Bytes datagram, Time now) override;
  Time poll(Time now) override;
  [[nodiscard]] bool is_behind_queue() const { return link_.is_behind_queue(); }
  /// Neither loss nor a silent switch keeps it awake, since rises and their repeats wake it.
  [[nodiscard]] bool dozes() const override { return !link_.seeks_time(); }
  [[nodiscard]] NodeStatus status(Time now) const override;

 private:
  void receive_frame(NodeId from, Bytes datagram, Time now);
  [[nodiscard]] SignalArrival arrival_of(const Frame& frame, const CommonTime& common, Time now) const;
  [[nodiscard]] bool shares_sums() const;
  void on_sums(const Frame& frame, Time now);
  void on_signal(const Frame& frame, Time now);
  void on_rates(const Frame& frame, Time now);

  Context* context_;
  FastLink link_;
  RateSender sender_{*context_, link_};
  PastRises past_rises_;
  RecentRises rises_;
  RecentTags seen_;
  std::vector<SignalSink*> meters_;
  std::vector<RateCallback> listeners_;
  std::atomic<bool> open_;
  bool may_share_sums_;
  /// By aggregator.
  std::vector<Time> sums_heard_;
  /// The first so many are the frames of this turn, which leave as one train to each switch.
  std::vector<Buffer> sums_;
  std::size_t sums_made_ = 0;
  Topic mark_{};
  /// These two are kept for the sake of their memory.
  Signal signal_;
  RateReport report_;
};

/// Adds the metrics of a node's other context to its status, and what the status does not say yet.
void add_fast_status(NodeStatus& status, const NodeStatus& fast);

}  // namespace tallycast
