// Real time for a thread whose work has no bound.
#pragma once

#include <cstdint>

#include "tallycast/types.hpp"

namespace tallycast {

/// Lets a witness's thread run level with the ticks of the replicas on its host, which would otherwise preempt it.
/// It has real time for only a part of every 10 ms, and its nice value for the rest, so that it starves nobody.
class RealTimeTurns {
 public:
  /// On a host with that many cores. With few it is zero, since a tick would wait there for the end of a long turn.
  static Duration allowance(unsigned cores);
  static Duration allowance_here();

  /// Make it on the thread itself. With no allowance, the thread gets only a witness's nice value.
  explicit RealTimeTurns(Duration allowance = allowance_here());

  /// Call after each piece of work, with no lock held. It may sleep for a moment.
  void end_turn();

 private:
  void give_way(Time now);
  void set_real_time(bool is_wanted);

  Duration allowance_;
  bool is_real_time_ = false;
  /// The real time that is left or owed, when that was counted, and the thread's processor time then.
  Duration left_;
  Time counted_at_;
  Duration used_;
  /// When it last made sure that the thread had slept, and how often that had by then.
  Time rested_at_;
  std::int64_t sleeps_ = 0;
};

}  // namespace tallycast
