// A switch's choice of the few replicas that meter for all.
#pragma once

#include <memory>
#include <vector>

#include "protocol/fast/messages.hpp"
#include "protocol/state/machine.hpp"

namespace tallycast {

/// In a large cluster with no aggregators, every signal at every replica would cost twice what the updates do. So the
/// replicas only offer to meter, a switch copies signals to a few of them, and whoever gets signals sends rates.
///
/// Nothing is agreed. A replica that is metering says so to all switches, and each keeps the lowest ids among those, so
/// they soon choose alike. An empty place goes to whoever was heard last, which is the likeliest to be alive.
class MeterPool {
 public:
  static constexpr std::size_t kMeters = 4;

  void on_hello(NodeId from, std::uint8_t feeds, Time now);
  void on_signal(NodeId from, Time now) {
    if (index_of(from) < replicas_.size()) {
      replicas_[index_of(from)].heard = now;
    }
  }
  /// Null if nobody offers.
  const std::shared_ptr<const std::vector<NodeId>>& ports(Time now);

 private:
  struct Replica {
    Time offered = kLongAgo;
    Time heard = kLongAgo;
    /// It has said that it meters, or has just been chosen.
    Time metering = kLongAgo;
  };

  /// By index, up to the last that has offered.
  std::vector<Replica> replicas_;
  std::shared_ptr<const std::vector<NodeId>> ports_;
  Time choice_due_ = kNever;
};

}  // namespace tallycast
