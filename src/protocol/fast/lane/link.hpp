// A node's contact with the switches and leaves, for the fast lane.
#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "protocol/base/fast_timers.hpp"
#include "protocol/fast/lane/cores.hpp"
#include "protocol/fast/lane/recent_signals.hpp"
#include "protocol/fast/signal/peer_clock.hpp"
#include "protocol/fast/signal/signal.hpp"
#include "protocol/machine/context.hpp"

namespace tallycast {

/// The switches that a replica sends its signals through, and its time.
struct Ways {
  /// Of its own region, of the one that stands in, and of the next while that is in doubt.
  std::array<NodeId, 3 * kWays> switches{};
  std::size_t count = 0;
  CommonTime common;
  /// If set, it keeps what is sent, as of this time.
  RecentSignals* recent = nullptr;
  Time now;

  /// Sends all the frames through each switch.
  void send(Network& network, std::span<const Buffer> frames) const;
};

/// A node greets its two switches and its two leaves at one steady pace, and takes its feeds from two sources or more
/// all the time, so no single failure has to be noticed. The other switches stand in for those that fail, and a node
/// that takes signals straight from the switches greets them all. It does so from each switch that its leaves lack.
///
/// All of that is within the nearest Core. While that does not work, a replica uses the next one too.
class FastLink {
 public:
  /// The context must outlive it.
  FastLink(Context& context, Time now);
  FastLink(const FastLink&) = delete;
  FastLink& operator=(const FastLink&) = delete;
  FastLink(FastLink&&) = delete;
  FastLink& operator=(FastLink&&) = delete;
  ~FastLink() = default;

  /// A feed that is new is asked for at the next poll. One that is no longer wanted lapses.
  void want(std::uint16_t feeds);
  /// For an admitted frame.
  void on_welcome(const Frame& frame, Time now);
  void on_signal(const Signal& signal, Time now);
  /// Even a copy, or a signal's later frame, shows that signals still come. A meter that is working through those must
  /// not take its leaves for dead, and double its load by asking the switches too.
  void on_any_signal(Time now) { starved_at_ = starved_at_ == kNever ? kNever : now + timers::kStarved; }
  /// For a node that is awake anyway: sends the Hellos if they are nearly due, and says whether it did.
  bool greet_early(Time now);
  Time poll(Time now);

  /// At a replica, as of the last poll: two switches of its own core that answer, or failing that any, and two of each
  /// core that stands in. Those that reach the most meters come first.
  [[nodiscard]] Ways ways(Time now) const;
  /// At an aggregator: sends the frames through two switches of each core that has another meter.
  void send_to_all_meters(std::span<const Buffer> frames, Time now) const;
  /// At an aggregator: whether a replica has asked for its past rises since the last call.
  bool take_recall() { return std::exchange(is_recalled_, false); }
  /// Every other switch of its core, of those that answer, or failing that of all. So each replica's pair has one for
  /// each `side`.
  [[nodiscard]] std::vector<NodeId> alternate_switches(std::size_t side, Time now) const;
  [[nodiscard]] CommonTime common(Time now) const { return clock_.common(now); }
  [[nodiscard]] bool hears_a_switch(Time now) const;
  /// Adds to what its Hellos tell, and gives the whole if a switch answers.
  std::optional<Rumour> exchange(const Rumour& own, Time now) {
    rumour_.merge(own);
    return now - rumoured_at_ <= timers::kFastSilence ? std::optional(rumour_) : std::nullopt;
  }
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
  struct Source {
    NodeId node{};
    /// When it last answered. Time in which this node was late, or had yet to greet it, is added, so it may lie ahead.
    Time heard;
    /// When the last Hello of the beat that it answered left.
    Time asked = kLongAgo;
    PeerClock clock;
    /// Its run's name, if that last said that it keeps the time.
    std::uint32_t keeper = 0;
    /// Of a switch: when a leaf last said that it hears it, and when a leaf last lacked it no more than this node.
    Time relayed = kLongAgo;
    Time matched = heard;
    /// Of a switch, as Listeners::missing() last said.
    std::uint16_t missing = 0;
    std::uint32_t recalls = 0;
    /// It is asked for kPastRises until it answers a Hello of this time or later.
    Time owes_rises_from = kNever;

    [[nodiscard]] bool answers(Time now) const { return now - heard <= timers::kFastSilence; }
    [[nodiscard]] bool is_prompt(Time now) const { return now - heard <= timers::kMissedBeat; }
    /// As far as this node knows, signals that go through it get to a meter.
    [[nodiscard]] bool works(Time now) const { return now - heard < timers::kOverdue && missing != kNoMeter; }
  };
  /// A Core, and this node's contact with it.
  struct Contact {
    Core core;
    /// The part of `switches_` that is its own.
    std::span<Source> switches;
    /// When it was last seen not to work.
    Time failed = kLongAgo;
  };

  void note_loss(Source& source, const FastWelcome& welcome, bool was_known, Time now);
  void note_relayed(std::uint16_t lacked, Time now);
  void note_queue(Duration queue, Time asked, Time now);
  void note_keeper(Source& source, const FastWelcome& welcome, Time now);
  /// The keeper's switch has restarted, and left this node with a time that may cost flags.
  [[nodiscard]] bool is_stranded(const Reckoning& time) const;
  [[nodiscard]] FastHello hello_to(const Source& source, std::uint16_t feeds, Time now) const;
  /// How many it greets, from the first, unless it takes signals from them.
  [[nodiscard]] static std::size_t switches_in_use(std::span<const Source> switches, Time now);
  /// The least Source::missing of those that answer.
  [[nodiscard]] static std::uint16_t fewest_missing(std::span<const Source> switches, Time now);
  /// Appends the best two.
  static void choose_ways(std::span<const Source> switches, Ways& ways, Time now);
  /// Greets the first `used`, and the others only for what its leaves lack.
  void greet_switches(const Contact& contact, std::uint16_t feeds, std::size_t used, Time now);
  void greet_cores(std::uint16_t feeds, Time now);
  void greet(Time now);
  /// A node that was late itself has not listened or asked meanwhile, so it infers no silence or loss from that time.
  void note_lateness(Time now);
  /// Sets `cores_used_`. Returns when the answers of the last will be overdue, if there is another to turn to.
  Time choose_cores(Time now);
  /// Sets `ways_`, and makes up for what ways that had died did not carry.
  void review_ways(Time now);
  /// Takes the time from this host's clock, unless the switches show that it is wrong.
  void read_host(Time now);
  /// Whether the paths that the time has come by are long, and have not been so for long.
  bool may_be_queue(Duration span, Time now);
  /// The others may have the same step still to take, and their errors do not show it. So this node's signals do.
  void note_step(const CommonTime& before, Duration span, Time now);

  Context* context_;
  std::uint64_t run_;
  std::uint16_t feeds_ = kNoFeed;
  Rumour rumour_;
  /// When a switch last told it. A source is taken to answer before it has, and across a pause.
  Time rumoured_at_ = kLongAgo;
  /// Core by core, and its own pair first.
  std::vector<Source> switches_;
  /// Nearest first. It takes rates from the first so many, and signals through them.
  std::vector<Contact> cores_;
  std::size_t cores_used_ = 1;
  Ways ways_;
  /// At a replica that has spare ways.
  std::unique_ptr<RecentSignals> recent_;
  /// Since when none of its ways has worked.
  Time stranded_at_ = kNever;
  /// At an aggregator: the pairs of its core's switches that replicas use.
  std::vector<std::array<NodeId, kWays>> pairs_;
  bool is_recalled_ = false;
  /// The time by which it last asked to be polled.
  Time promised_ = kNever;
  /// The home leaf and one more, if the node has leaves.
  std::vector<Source> leaves_;
  Time due_ = kLongAgo;
  /// When the Hellos of the last beats left.
  std::deque<Time> beats_;
  /// Of Hellos that news calls for. They leave the beat alone, so the nodes' beats stay spread out.
  Time extra_at_ = kNever;
  /// When signals that were flowing through the leaves count as stopped, and until when the switches are then asked.
  Time starved_at_ = kNever;
  Time direct_until_ = kLongAgo;
  Time started_;
  Time lossy_until_;
  /// When its Hellos were last late, which is no loss.
  Time paused_until_ = kLongAgo;
  /// When the first Hello left of those that have all been answered late, and when a later one last was.
  Time queued_since_ = kNever;
  Time queued_at_ = kLongAgo;
  bool is_behind_queue_ = false;
  bool is_sound_ = false;
  bool seeks_time_ = true;
  CommonClock clock_;
  /// Two switches contradict this host's clock, and none bears it out.
  bool is_host_wrong_ = false;
  /// When the length of those paths last doubled, and the least that it has been since.
  Time span_grew_at_ = kLongAgo;
  Duration shortest_span_{};
  /// The last keeper whose switch was seen to restart.
  std::uint32_t ended_keeper_ = 0;
  /// A step of the common time that no error foretold, and when every node will have taken it.
  Duration step_{};
  Time step_shared_at_ = kLongAgo;
  bool has_stepped_ = false;
  Time settled_at_ = kNever;
};

}  // namespace tallycast
