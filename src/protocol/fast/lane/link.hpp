// A node's contact with the switches and leaves, for the fast lane.
#pragma once

#include <deque>
#include <functional>
#include <span>
#include <vector>

#include "protocol/base/fast_timers.hpp"
#include "protocol/fast/lane/grapevine.hpp"
#include "protocol/fast/lane/node_time.hpp"
#include "protocol/fast/lane/ways.hpp"
#include "protocol/fast/signal/signal.hpp"
#include "protocol/machine/context.hpp"

namespace tallycast {

/// A node greets its two switches and its two leaves at one steady pace, and takes its feeds from two sources or more
/// all the time, so no single failure has to be noticed. The other switches stand in for those that fail, and a node
/// that takes signals straight from the switches greets them all. It does so from each switch that its leaves lack.
/// All of that is within the cores that its SwitchWays uses.
class FastLink {
 public:
  /// The context must outlive it.
  FastLink(Context& context, Time now);
  FastLink(const FastLink&) = delete;
  FastLink& operator=(const FastLink&) = delete;
  FastLink(FastLink&&) = delete;
  FastLink& operator=(FastLink&&) = delete;
  ~FastLink() = default;

  /// A feed that is new is asked for at the next poll. One that is no longer wanted lapses, but for the repeats.
  void want(std::uint16_t feeds);
  /// For an admitted frame.
  void on_welcome(const Frame& frame, Time now);
  void on_signal(const Signal& signal, Time now);
  /// For a frame of either lane, even one that is not admitted.
  void on_any_frame(NodeId from, Time now) {
    if (const auto source = std::ranges::find(switches_, from, &FastSource::node); source != switches_.end()) {
      source->carried = now;
    }
  }
  /// Even a copy, or a signal's later frame, shows that signals still come. A meter that is working through those must
  /// not take its leaves for dead, and double its load by asking the switches too.
  void on_any_signal(Time now) { starved_at_ = starved_at_ == kNever ? kNever : now + timers::kStarved; }
  /// For a node that is awake anyway: sends the Hellos if they are nearly due, and says whether it did.
  bool greet_early(Time now);
  Time poll(Time now);

  /// See SwitchWays.
  [[nodiscard]] Ways ways(Time now) const { return ways_.ways(time_.for_signals(now), grapevine_.mark(now), now); }
  void send_to_all_meters(std::span<const Buffer> frames, Time now) const { ways_.send_to_all_meters(frames, now); }
  [[nodiscard]] std::vector<NodeId> alternate_switches(std::size_t side, Time now) const {
    return ways_.alternate_switches(side, now);
  }
  /// At an aggregator: whether a replica has asked for its past rises since the last call.
  bool take_recall() { return std::exchange(is_recalled_, false); }
  [[nodiscard]] CommonTime common(Time now) const { return time_.common(now); }
  [[nodiscard]] bool hears_a_switch(Time now) const { return ways_.hears_a_switch(now); }
  [[nodiscard]] Grapevine& grapevine() { return grapevine_; }
  /// As in FastWelcome.
  [[nodiscard]] std::uint16_t unheard(Time now) const;
  /// As of the last Hellos, both of its switches answer and nothing is lost.
  [[nodiscard]] bool is_sound() const { return is_sound_; }
  /// As of the last Hellos, it has just started or hears no switch, so a Welcome must not wait.
  [[nodiscard]] bool seeks_time() const { return seeks_time_; }
  /// Lately, the answers of all its switches have for a while come through a long queue.
  [[nodiscard]] bool is_behind_queue() const { return is_behind_queue_; }
  /// `has_sums_of` says whether that meter's sums come, or are not needed.
  void add_status(NodeStatus& status, Time now, const std::function<bool(NodeId)>& has_sums_of) const;

 private:
  void note_loss(FastSource& source, const FastWelcome& welcome, bool was_known, Time now);
  void note_relayed(std::uint16_t lacked, Time now);
  void note_queue(Duration queue, Time asked, Time now);
  [[nodiscard]] FastHello hello_to(const FastSource& source, std::uint16_t feeds, Time now) const;
  /// How many it greets, from the first, unless it takes signals from them.
  [[nodiscard]] static std::size_t switches_in_use(std::span<const FastSource> switches, Time now);
  /// Greets the first `used`, and the others only for what its leaves lack.
  void greet_switches(const SwitchWays::Contact& contact, std::uint16_t feeds, std::size_t used, Time now);
  /// The ways that it uses now may lose a rise.
  [[nodiscard]] bool is_lossy(Time now) const;
  void greet_cores(std::uint16_t feeds, Time now);
  void greet(Time now);
  /// A node that was late itself has not listened or asked meanwhile, so it infers no silence or loss from that time.
  void note_lateness(Time now);

  Context* context_;
  std::uint64_t run_;
  std::uint16_t feeds_ = kNoFeed;
  Grapevine grapevine_{*context_};
  SwitchWays ways_;
  std::span<FastSource> switches_ = ways_.switches();
  NodeTime time_{*context_, switches_};
  /// How many cores its last Hellos asked for feeds.
  std::size_t cores_greeted_ = 1;
  bool is_recalled_ = false;
  /// The time by which it last asked to be polled.
  Time promised_;
  /// The home leaf and one more, if the node has leaves.
  std::vector<FastSource> leaves_;
  Time due_ = kLongAgo;
  /// When the Hellos of the last beats left.
  std::deque<Time> beats_;
  /// Of Hellos that news calls for. They leave the beat alone, so the nodes' beats stay spread out.
  Time extra_at_ = kNever;
  /// When signals that were flowing through the leaves count as stopped, and until when the switches are then asked.
  Time starved_at_ = kNever;
  Time direct_until_ = kLongAgo;
  Time started_;
  /// When a beat was last lost at any source, and whether another had been lost shortly before.
  Time lost_at_ = kLongAgo;
  bool loss_recurs_ = false;
  /// When its Hellos were last late, which is no loss.
  Time paused_until_ = kLongAgo;
  /// When the first Hello left of those that have all been answered late, and when a later one last was.
  Time queued_since_ = kNever;
  Time queued_at_ = kLongAgo;
  bool is_behind_queue_ = false;
  bool is_sound_ = false;
  bool seeks_time_ = true;
};

}  // namespace tallycast
