// A node's contact with the switches and leaves, for the fast lane.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "protocol/fast/clock_estimate.hpp"
#include "protocol/state/context.hpp"

namespace tallycast {

/// The switches that a node sends through. It is a plain value, which another thread may use.
struct Ways {
  std::array<NodeId, kWays> switches{};
  std::array<ClockEstimate, kWays> clocks{};
  std::size_t count = 0;

  [[nodiscard]] Anchors anchors(Time at) const;
  /// Sends all the frames through each switch.
  void send(Network& network, std::span<const Buffer> frames) const;
};

/// A node greets every switch and its two leaves at one steady pace, and takes its feeds from two sources or more all
/// the time, so no single failure has to be noticed. The switches stand in if both leaves fail.
class FastLink {
 public:
  /// The context must outlive it.
  FastLink(Context& context, Time now);

  /// A feed that is new is asked for at the next poll. One that is no longer wanted lapses.
  void want(std::uint8_t feeds);
  /// For an admitted frame.
  void on_welcome(const Frame& frame, Time now);
  void on_signal(const Signal& signal, Time now);
  Time poll(Time now);

  /// Two switches that answer, or failing that any. Each `turn` starts one switch further on.
  [[nodiscard]] Ways ways(Time now, std::size_t turn = 0) const;
  /// The anchors' moment on this node's clock. Empty if it knows the clock of neither.
  [[nodiscard]] std::optional<Time> place(const Anchors& anchors, Time now) const;
  [[nodiscard]] bool hears_a_switch(Time now) const;
  /// Whether the switches have chosen this replica to meter for the others.
  [[nodiscard]] bool is_chosen(Time now) const {
    return (feeds_ & kPoolFeed) != 0 && now - signalled_ <= timers::kFastSilence;
  }
  /// Even the quickest of several answers took long.
  [[nodiscard]] bool is_far() const {
    return welcomes_ > kWelcomesToJudge * switches_.size() && nearest_ > timers::kNear;
  }

 private:
  static constexpr std::size_t kWelcomesToJudge = 5;

  struct Source {
    NodeId node{};
    Time heard;
    ClockEstimate clock;
    /// Of the switch's run before this one, which a deaf sender still names.
    ClockEstimate earlier_clock;

    [[nodiscard]] bool answers(Time now) const { return now - heard <= timers::kFastSilence; }
  };

  Context* context_;
  std::uint64_t run_;
  std::uint8_t feeds_ = kNoFeed;
  std::vector<Source> switches_;
  /// The home leaf and one more, if the node has leaves.
  std::vector<Source> leaves_;
  Time due_ = kLongAgo;
  /// When signals that were flowing through the leaves count as stopped, and until when the switches are then asked.
  Time starved_at_ = kNever;
  Time direct_until_ = kLongAgo;
  Time signalled_ = kLongAgo;
  /// Of the switches: how many answers have come, and half the least round trip.
  std::size_t welcomes_ = 0;
  Duration nearest_ = Duration::max();
};

}  // namespace tallycast
