// A node's dealings with the switches: staying subscribed, reading their clocks, and choosing one to send through.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "protocol/base/timers.hpp"
#include "protocol/fabric/link/interest.hpp"
#include "protocol/fabric/link/leaf_choice.hpp"
#include "protocol/fabric/link/reach.hpp"
#include "protocol/fabric/link/sequence_gaps.hpp"
#include "protocol/fabric/link/switch_clock.hpp"
#include "protocol/machine/context.hpp"
#include "protocol/machine/recent_least.hpp"

namespace tallycast {

/// How long a switch gathers frames before it sends them. Each batch costs a send and a wake-up for every port.
Duration batch_interval(const Cluster& cluster);
/// The same for the frames that a switch stamps or imports, which on a map are in less of a hurry than signals.
Duration stamping_interval(const Context& context);

/// A node uses only the switches within its Reach. It takes from each what that one stamps, and from the current one
/// what other regions' switches stamp. A witness takes from all switches instead, so that an update crosses to it once.
/// A replica that takes updates also greets the others, seldom, for the clocks by which it dates their stamps.
class SwitchLink {
 public:
  /// `groups` is for Interest::kSomeTopics. Replicas subscribe at a leaf if the cluster has any, and leaves of the
  /// second tier at one of the first, while any is of use. All other nodes subscribe at the switches.
  SwitchLink(Context& context, Interest interest, const Buffer& groups);

  /// Sets what the node takes beside what its interest implies. The next poll sends a change, so poll after calling.
  void subscribe(const Subscription& extra);
  void subscribe_own(const OwnTopicSet& topics);

  /// Shows it every admitted frame. Returns the stamps that the frame reveals as missed, if any.
  std::optional<RangeRequest> observe(NodeId from, const Frame& frame, Time now);
  /// In place of observe(), for a frame that is ignored. It still shows that whoever brought it works.
  void hear_ignored(NodeId from, Time now) {
    if (leaf_) {
      leaf_->hear(from, now);
    }
    if (role_of(from) == Role::kSwitch) {
      switches_.at(index_of(from)).heard_at = now;
    }
  }
  /// In place of observe(), at a leaf, for a frame that is passed on unread.
  void hear_relayed(NodeId from, const Frame& frame, Time now);
  Time poll(Time now);
  /// It is finding out whether its leaf or a switch is lost, so its timers cannot wait.
  [[nodiscard]] bool suspects() const;

  [[nodiscard]] bool uses_leaf() const { return leaf_.has_value(); }
  [[nodiscard]] bool has_lost_leaf(Time now) const { return leaf_ && !leaf_->is_up(timeout(), now); }
  /// The leaf in use, if it is the home leaf or on the same host, so that this node's neighbours use it too.
  [[nodiscard]] std::optional<NodeId> shared_leaf() const { return leaf_ ? leaf_->shared() : std::nullopt; }
  /// The switch to send through.
  [[nodiscard]] NodeId current() const { return node_id(Role::kSwitch, current_); }
  [[nodiscard]] bool answers(std::size_t index, Time now) const;
  /// The switch is within reach and answers, and its frames come here.
  [[nodiscard]] bool usable(std::size_t index, Time now) const;
  /// It has left two Hellos in a row unanswered.
  [[nodiscard]] bool is_lost(NodeId of_switch) const {
    return switches_[index_of(of_switch)].contact.state() == Contact::State::kLost;
  }
  /// Where to resend what went through `last`. Losses come in bursts, so the switches that answer take turns.
  [[nodiscard]] NodeId after(NodeId last, Time now) const;
  /// Leaves the current switch for another that answers, until the preferred one answers again.
  void move(Time now);
  /// Something that should have come through a switch is overdue. Finds out whether the leaf still answers, and each
  /// switch whose frames have stopped.
  void doubt_switches(Time now);

  void sample_round_trip(Time sent, Time now) { reach_.sample(current_, sent, now); }
  [[nodiscard]] Duration last_round_trip() const { return reach_.round_trip(current_).last(); }
  /// Whether that shows a long queue. On a map, a node's distance from its own switches is none.
  [[nodiscard]] bool has_queue() const {
    return last_round_trip() - timers::kFeedback >
           (context_->places.regions() > 1 ? reach_.quickest(current_) : Duration{});
  }
  /// How long to wait for an answer that takes one round trip to the current switch.
  [[nodiscard]] Duration timeout() const { return timeout_of(current_); }
  /// What to add to that for a node of another region. It is zero for one of this node's own.
  [[nodiscard]] Duration distance(NodeId node) const { return reach_.distance(node); }
  /// An update that was stamped longer ago than this has had the time to come here, from whichever region.
  [[nodiscard]] Duration horizon() const { return reach_.horizon(); }
  /// `times` the timeout, but not so long that a healed network waits for it.
  [[nodiscard]] Duration backoff(unsigned times) const;

  /// Whether since() can date the stamps of that run of a switch.
  [[nodiscard]] bool knows(Epoch epoch) const {
    const std::optional<std::size_t> index = find(epoch);
    return index && switches_[*index].clock.is_checked();
  }
  /// These three are those of SwitchClock. The last two give nothing and zero for an epoch that is not known.
  [[nodiscard]] Stamp latest(NodeId of_switch) const { return switches_[index_of(of_switch)].clock.latest(); }
  [[nodiscard]] std::optional<Time> earliest(Epoch epoch, std::uint64_t time_us) const;
  [[nodiscard]] Duration since(const Stamp& stamp, Time now) const;

  /// At a leaf: the switches whose frames do not come here, and those whose frames come late.
  [[nodiscard]] SwitchSet unheard(Time now) const;
  [[nodiscard]] SwitchSet late() const { return late_; }

  void add_problems(std::vector<std::string>& problems, Time now) const;

 private:
  struct Switch {
    Contact contact;
    RecentLeast round_trips;
    /// When it last brought a frame, and at a leaf, one of the witnesses' steady ones.
    Time heard_at = kLongAgo;
    Time relayed_at = kLongAgo;
    /// These three begin again when the switch restarts.
    SwitchClock clock;
    SequenceGaps sequences;
    Time running_since = kLongAgo;
  };

  /// The index of the switch that has this epoch now.
  [[nodiscard]] std::optional<std::size_t> find(Epoch epoch) const;
  [[nodiscard]] Duration timeout_of(std::size_t index) const;
  [[nodiscard]] bool greets(std::size_t index) const { return greets_all_ || reach_.includes(index); }
  [[nodiscard]] SwitchSet within_reach() const;
  /// That switch gets one Hello in this many.
  [[nodiscard]] unsigned thinning_of(std::size_t index) const;
  void use(std::size_t index);
  void follow_reach(SwitchSet before, Time now);
  void send_subscription();
  void on_leaf_welcome(NodeId from, const Welcome& welcome, Time now);
  /// Turns from the leaves to the switches, or back.
  void swap_tiers();
  void ask_for_epochs(Time now);
  void on_welcome(NodeId from, const Welcome& welcome, Time now);
  void on_switch_welcome(std::size_t index, const Welcome& welcome, Time now);
  /// At a leaf: notes whether a frame with this time has come late.
  void judge_delay(std::size_t index, std::uint64_t time_us, Time now);
  /// Between the frames of a switch that works. A replica that takes no progress gets them only once a tick.
  [[nodiscard]] Duration longest_gap() const;
  /// A replica that gets no Progress, and only the digests of its own block.
  [[nodiscard]] bool is_light() const;
  /// Those within reach that do not answer.
  [[nodiscard]] SwitchSet silent(Time now) const;
  [[nodiscard]] bool leaf_cannot_hear(std::size_t index) const;
  [[nodiscard]] LeafChoice::Outlook outlook(Time now) const;
  /// This node only reads that switch's clock, and would come to send through it only after two others had failed.
  [[nodiscard]] bool is_spare(std::size_t index) const;
  Time poll_detour(Time now);

  Context* context_;
  std::uint64_t run_;
  /// What its interest implies, and what was last asked for beside that.
  Subscription base_;
  Subscription extra_;
  Reach reach_;
  bool greets_all_;
  std::vector<Switch> switches_;
  /// The switch that it sends through while nothing has failed.
  std::size_t home_;
  std::size_t current_;
  /// For each switch, the one that this node tries next.
  std::vector<std::size_t> successors_;
  /// The spare switches together get about as many Hellos as one that is in use, however many they are.
  unsigned spare_thinning_;
  Time moved_at_ = kLongAgo;
  Time doubted_at_ = kLongAgo;
  SwitchSet late_ = 0;
  /// What the witnesses were last asked for.
  Detour detour_;
  Time detour_asked_at_ = kLongAgo;
  std::optional<LeafChoice> leaf_;
  /// It keeps its choice of leaf here while it takes from the switches.
  std::optional<LeafChoice> bypassed_;
  /// Since when it has heard a switch, but no leaf that hears one.
  Time unfed_since_ = kNever;
  /// When the latest Hello left that any switch has answered.
  Time any_answered_ = kLongAgo;
};

}  // namespace tallycast
