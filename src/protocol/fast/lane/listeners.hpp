// Whether the signals that go through a switch get to the meters.
#pragma once

#include <optional>
#include <vector>

#include "protocol/fast/lane/cores.hpp"
#include "protocol/fast/signal/messages.hpp"

namespace tallycast {

/// The nodes that should take signals from this switch: the aggregators of its core, or else the leaves of the first
/// tier, or else the replicas.
class Listeners {
 public:
  /// The context must outlive it.
  Listeners(const Context& context, Time now);

  void on_hello(NodeId from, const FastHello& hello, Time now);
  /// Brings missing() up to date. Returns when to call it again, if no Hello comes.
  Time review(Time now);
  /// Replicas signal through the switches where this is least. It is zero if they have no others to choose.
  ///
  /// Without aggregators it counts the listeners that are out of touch. With them it is zero if signals meet all others
  /// in some meter: this switch hears all of its meters, or one that hears all of their switches. Failing that, it is
  /// the place from 1 of the first meter that it hears, so that all replicas gather at the same one, or else kNoMeter.
  [[nodiscard]] std::uint16_t missing() const { return missing_; }
  [[nodiscard]] const std::vector<NodeId>& meters() const { return meters_; }

 private:
  struct Listener {
    /// When it last asked for signals, and heard this switch.
    Time heard;
    bool hears_all = true;
    std::optional<std::uint64_t> run;
  };

  [[nodiscard]] bool is_missing(const Listener& listener, Time now) const { return now - listener.heard >= silence_; }
  void count_meters(Time now);
  void count_others(Time now);

  const Cluster* cluster_;
  Role role_;
  std::vector<NodeId> meters_;
  bool has_rivals_;
  Duration silence_;
  Time started_;
  /// By index.
  std::vector<Listener> listeners_;
  std::uint16_t missing_ = 0;
  Time recount_due_ = kLongAgo;
};

}  // namespace tallycast
