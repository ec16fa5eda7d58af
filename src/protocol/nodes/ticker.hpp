// All that a replica's fast thread does.
#pragma once

#include <atomic>
#include <memory>

#include "protocol/fast/ingress/division.hpp"
#include "protocol/fast/ingress/signaller.hpp"
#include "protocol/fast/lane/lane.hpp"
#include "protocol/fast/rates/trouble.hpp"
#include "protocol/nodes/wake_ups.hpp"

namespace tallycast {

class ShardedReplica;
class TargetSignaller;

/// Both lanes start from the tick. It ends here, where no other thread can hold it up, and its signal leaves first.
class Ticker final : public Machine {
 public:
  class Host {
   public:
    /// It must add the tick's counts and call end_tick, now or soon. Until then it is not called again.
    virtual void on_due(Time due, Time now) = 0;
    /// A tick is about to be due. The host may ask for the memory that it will need.
    virtual void anticipate() const {}
    /// Counts that come with no time must be collected at the end of each bin, which is what dates them.
    [[nodiscard]] virtual bool has_undated() const { return false; }
    virtual void collect_undated(Time /*now*/) {}
    /// What has been sent so far must leave now, and not with the rest of the turn.
    virtual void flush() {}
    /// The tick has taken in very many counts, and more follow. The host may call note_work() and status().
    virtual void on_long_tick() {}
    /// These three concern the replica of own(). While it may not publish, its counts are held back.
    [[nodiscard]] virtual bool may_publish() const { return true; }
    [[nodiscard]] virtual bool awaits_acknowledgment() const { return false; }
    /// As in ShardedReplica::note_added_until, with the tick that is ending.
    [[nodiscard]] virtual Time added_until() const { return kNever; }
    virtual ~Host() = default;
  };

  /// A variable's adds are thinned whenever a tick has this many, so that is all the room that a spray needs.
  static constexpr std::size_t kMostAdds = 100'000;

  /// The context must be of the fast_view(). It and the host must outlive the ticker.
  Ticker(Context& context, Host& host, Time now);

  /// At a replica that takes no updates, before the first poll: the ticker then drives the exact lane too, and
  /// publishes each tick itself. The replica must outlive it.
  void own(ShardedReplica& replica) { replica_ = &replica; }
  /// Has the next poll include that replica, which otherwise waits for a frame, a timer or a tick. For any thread.
  void stir() { is_stirred_.store(true, std::memory_order_release); }
  /// For that replica too. It holds until the next call.
  void set_lag(PageLag lag);

  [[nodiscard]] FastLane& lane() { return lane_; }
  /// Whether the thread should do without real time, since it may be starving what carries its traffic.
  [[nodiscard]] bool gives_way() const { return lane_.is_behind_queue() && !keeps_real_time_; }
  /// As Signaller::add_packed, but however many light adds come, they take neither memory nor a sort: they join the
  /// counts that the replica of own() holds back.
  void add(std::uint32_t variable, PackedAdds adds, Period passed, Lanes lanes);
  /// Its latest tick had to wait for a core, though it runs in real time.
  [[nodiscard]] bool has_queued() const;
  /// Takes the tick's counts, and after end_tick gives those for the exact lane.
  [[nodiscard]] Signaller& signaller() { return signaller_; }
  /// The first call makes it, and ticks then signal its targets too. For any thread, but one at a time.
  TargetSignaller& targets(Time now);
  /// Of the bin that holds `within`. Both are on this node's clock.
  [[nodiscard]] Time end_of_bin(Time within, Time now) const;
  /// Sends the signal, and gives the counts to the replica of own().
  void end_tick(Time now);
  /// The tick that is due is still being worked on.
  void note_work(Time now);
  /// From now on no signal leaves, so the meters take this replica for silent, and not for one that sees no traffic.
  void fall_silent() { is_silent_ = true; }

  void receive(NodeId from, Bytes datagram, Time now) override;
  Time poll(Time now) override;
  [[nodiscard]] bool dozes() const override;
  [[nodiscard]] NodeStatus status(Time now) const override;

 private:
  /// Phases are on the common clock, so that the replicas that share receipts tick together.
  [[nodiscard]] Time due_after(Time now) const;
  /// Of the tick that is due.
  void note_wait(Time now);
  void thin(std::uint32_t variable);
  void publish(Time due, Time now);
  void poll_replica(Time now);

  Context* context_;
  Host* host_;
  /// The second is for this thread.
  std::shared_ptr<TargetSignaller> owned_targets_;
  std::atomic<TargetSignaller*> targets_{nullptr};
  ShardedReplica* replica_ = nullptr;
  /// What its last poll gave. A frame or a tick makes it due at once.
  Time replica_due_ = kLongAgo;
  bool replica_dozes_ = false;
  WakeUps wake_ups_;
  std::atomic<bool> is_stirred_{false};
  /// When the tick that awaits end_tick was due, and when the last one ended.
  Time ending_due_ = kNever;
  Time ended_at_ = kLongAgo;
  /// When the work on the present tick began.
  Time began_ = kNever;
  bool last_was_late_ = false;
  rates::Trouble overload_;
  FastLane lane_;
  Signaller signaller_;
  Duration length_;
  Duration phase_;
  /// kNever from Host::on_due until end_tick.
  Time due_;
  Time bin_ends_ = kNever;
  /// For how long the latest tick waited for a core in real time.
  Duration waited_{};
  bool is_silent_ = false;
  /// It has had a spray's adds.
  bool has_thinned_ = false;
  /// Ticks have lately waited for a core.
  bool keeps_real_time_ = false;
  Time keeps_real_time_until_ = kLongAgo;
};

}  // namespace tallycast
