// The common time at a node that greets the switches.
#pragma once

#include <span>

#include "protocol/fast/lane/source.hpp"
#include "protocol/machine/context.hpp"

namespace tallycast {

/// It learns the time from Welcomes and from its host, and passes it on in Hellos.
class NodeTime {
 public:
  /// A node that has only just learned the time steps as it finds the quickest round trip, and steps towards the
  /// others.
  static constexpr Duration kSettling = std::chrono::seconds(1);

  /// Both must outlive it.
  NodeTime(Context& context, std::span<const FastSource> switches)
      : context_(&context), switches_(switches), clock_(context.places.regions() > 1) {}

  /// Samples the switch's clock. Returns when to greet again for the sake of the time, as after_greeting() does.
  Time on_welcome(FastSource& source, const FastWelcome& welcome, bool was_known, Time now);
  /// These three are for each round of Hellos.
  void before_greeting(Time now);
  void tell(FastHello& hello, const FastSource& source, Time now) const;
  Time after_greeting(bool hears_a_switch, Time now);

  [[nodiscard]] CommonTime common(Time now) const { return clock_.common(now); }
  /// The same, with the error that signals must state.
  [[nodiscard]] CommonTime for_signals(Time now) const;
  [[nodiscard]] bool is_host_wrong() const { return is_host_wrong_; }

 private:
  void note_keeper(FastSource& source, const FastWelcome& welcome, Time now);
  /// The keeper's switch has restarted, and left this node with a time that may cost flags.
  [[nodiscard]] bool is_stranded(const Reckoning& time) const;
  /// Takes the time from this host's clock, unless the switches show that it is wrong.
  void read_host(Time now);
  /// Whether the paths that the time has come by are long, and have not been so for long.
  bool may_be_queue(Duration span, Time now);
  /// The others may have the same step still to take, and their errors do not show it. So this node's signals do.
  void note_step(const CommonTime& held, Duration span, Time now);

  Context* context_;
  std::span<const FastSource> switches_;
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
  CommonTime last_held_;
  Time settled_at_ = kNever;
};

}  // namespace tallycast
