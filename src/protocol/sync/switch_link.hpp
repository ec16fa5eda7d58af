// A node's dealings with the switches: staying subscribed, reading their clocks, and choosing one to send through.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "protocol/state/context.hpp"
#include "protocol/state/recent_least.hpp"
#include "protocol/sync/interest.hpp"
#include "protocol/sync/leaf_choice.hpp"

namespace tallycast {

/// How long a switch gathers frames before it sends them. Each batch costs a send and a wake-up for every port.
Duration batch_interval(const Cluster& cluster);

class SwitchLink {
 public:
  /// `groups` is for Interest::kSomeTopics. Replicas subscribe at a leaf if the cluster has any, and leaves of the
  /// second tier at one of the first. All other nodes subscribe at the switches.
  SwitchLink(Context& context, Interest interest, const Buffer& groups);
  SwitchLink(const SwitchLink&) = delete;
  SwitchLink& operator=(const SwitchLink&) = delete;
  SwitchLink(SwitchLink&&) = delete;
  SwitchLink& operator=(SwitchLink&&) = delete;
  ~SwitchLink() = default;

  /// Sets what the node takes beside what its interest implies. The next poll sends a change, so poll after calling.
  void subscribe(const Subscription& extra);
  void subscribe_own(const OwnTopicSet& topics);

  /// Shows it every admitted frame. Returns the stamps that the frame reveals as missed, if any.
  std::optional<RangeRequest> observe(NodeId from, const Frame& frame, Time now);
  /// In place of observe(), for a frame from a leaf that is ignored.
  void hear_leaf(Time now) {
    if (leaf_) {
      leaf_->hear(now);
    }
  }
  /// In place of observe(), at a leaf, for a frame from a switch or leaf that is passed on unread.
  void hear_unread(NodeId from, const Stamp& stamp, Time now);
  /// A stamp that is as late as those frames: the newest, unless one switch's keep coming later. Its time is zero if
  /// there has been none.
  [[nodiscard]] Stamp newest(Time now) const;
  Time poll(Time now);

  [[nodiscard]] bool uses_leaf() const { return leaf_.has_value(); }
  /// Who copies a repair to all of this node's neighbours, if anyone: their leaf, or a replica that stands in for it.
  [[nodiscard]] std::optional<NodeId> copier() const { return leaf_ ? leaf_->copier() : std::nullopt; }
  /// While other replicas take their frames from this one, it subscribes to all that they want.
  void stand_in(bool serving, const Subscription& wanted) {
    subscribe(serving ? wanted : Subscription{});
    if (leaf_) {
      leaf_->stand_in(serving);
    }
  }
  /// Whether an update's stamp is later than any that has been observed on its topic.
  [[nodiscard]] bool is_news(const Frame& update) const;

  /// The switch to send through.
  [[nodiscard]] NodeId current() const { return node_id(Role::kSwitch, current_); }
  /// The switch answers, and its frames come here.
  [[nodiscard]] bool usable(std::size_t index, Time now) const;
  /// Where to resend what went through `last`. Losses come in bursts, so the switches that answer take turns.
  [[nodiscard]] NodeId after(NodeId last, Time now) const;
  /// Leaves the current switch for another that answers, until the preferred one answers again.
  void move(Time now);

  /// Something that should have come through a switch is overdue. Finds out at once whether each still answers.
  void doubt_switches(Time now);

  void sample_round_trip(Time sent, Time now);
  /// How long to wait for an answer that takes one round trip.
  [[nodiscard]] Duration timeout() const;
  /// `times` the timeout, but not so long that a healed network waits for it.
  [[nodiscard]] Duration backoff(unsigned times) const;
  /// Half the least recent round trip, and zero until there have been enough to trust. Too much would make subscribers
  /// place this node's traffic too early, and they correct only the opposite error quickly.
  [[nodiscard]] Duration uplink() const;

  /// A switch's epoch, and the latest time on its clock that has been seen here.
  [[nodiscard]] Stamp latest(NodeId of_switch) const { return switches_[index_of(of_switch)].latest; }
  /// A time on this node's clock that is surely no later than the moment when that switch's clock showed `time_us`.
  [[nodiscard]] std::optional<Time> earliest(Epoch epoch, std::uint64_t time_us) const;

  /// How long ago, at least, a frame with this stamp would have come straight from its switch. Zero if unknown.
  [[nodiscard]] Duration since(const Stamp& stamp, Time now) const;

  /// One bit for each switch whose frames do not come here.
  [[nodiscard]] std::uint16_t unheard(Time now) const;

  void add_problems(std::vector<std::string>& problems, Time now) const;

 private:
  /// The switch's clock showed `time_us` at some moment between `sent` and `came`.
  struct Sample {
    Time sent = kLongAgo;
    std::uint64_t time_us = UINT64_MAX;
    Time came = kNever;
    [[nodiscard]] std::optional<Time> earliest(std::uint64_t later_us) const;
  };
  struct Switch {
    Stamp latest;
    /// By topic.
    std::vector<Sequence> sequences;
    Sample best;
    Sample previous_best;
    /// These two outlast an epoch.
    RecentLeast round_trips;
    Time first_answered = kNever;
    Time answering_since = kLongAgo;
    /// When the latest answered Hello was sent.
    Time answered = kLongAgo;
    /// When its answer came, and the time in that.
    Time answer_came = kLongAgo;
    std::uint64_t welcomed_us = 0;
    /// At a leaf: the latest time in a frame that it has passed on, and when that came.
    std::uint64_t passed_on_us = 0;
    Time passed_on_at = kLongAgo;
    Time hello_sent = kLongAgo;
    Time hello_due = kLongAgo;
    /// Since when it has been asked in quick succession, or will be unless it is heard first.
    Time doubted = kNever;

    [[nodiscard]] bool is_newly_doubted(Time now) const { return hello_sent < doubted && doubted <= now; }
    /// Whether its clock can have come that far.
    [[nodiscard]] bool may_show(std::uint64_t time_us, Time now) const;
  };

  std::optional<RangeRequest> follow_sequence(Switch& source, const Frame& frame);
  void on_welcome(NodeId from, const Welcome& welcome, Time now);
  void on_leaf_welcome(NodeId from, const PartialWelcome& welcome, Time now);
  [[nodiscard]] bool answers(std::size_t index, Time now) const;
  /// It was doubted, and has had its time to answer.
  [[nodiscard]] bool lost(std::size_t index, Time now) const;
  void doubt_all(Time now);
  Time poll_switch(std::size_t index, Time now);
  [[nodiscard]] bool leaf_lacks(std::size_t index) const;
  Time poll_detour(Time now);
  /// How much later this leaf's newest frame is than another's. Zero if either is unknown.
  [[nodiscard]] Duration lead_of(const Stamp& theirs, Time now) const;
  [[nodiscard]] LeafChoice::Outlook outlook(Time now) const;

  Context* context_;
  /// What its interest implies, and what was last asked for beside that.
  Subscription base_;
  Subscription extra_;
  Greeter greeter_;
  Duration batch_;
  std::vector<Switch> switches_;
  /// By how many, lately, frames that came out of turn have outnumbered gaps.
  int late_lead_ = -4;
  std::size_t home_;
  std::size_t current_;
  Time moved_at_ = kLongAgo;
  std::optional<Duration> round_trip_;
  Duration deviation_{};
  /// When the last sample came that was slower than the timeout.
  Time slow_at_ = kLongAgo;
  Time doubted_at_ = kLongAgo;
  std::optional<std::size_t> detour_;
  Time detour_due_ = kLongAgo;
  std::optional<LeafChoice> leaf_;
};

}  // namespace tallycast
