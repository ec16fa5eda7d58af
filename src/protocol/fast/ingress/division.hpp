// Which of the two threads of a replica or an aggregator handles each datagram. Nothing in one need be valid.
#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "protocol/base/fast_timers.hpp"
#include "protocol/machine/machine.hpp"

namespace tallycast {

/// How the first thread keeps up with the pages that the fast thread passes on. Bringing it more than it can take would
/// use the processor time that it lacks, and in real time, so a full host would stay full for good.
enum class PageLag : std::uint8_t {
  kNone,
  /// It has not answered a wake-up within a tick, so no page is worth waking for.
  kLate,
  /// The queue has overflowed, and the replica subscribes to no rollups until that is empty.
  kOverrun,
};

/// Works that out, on the fast thread.
class PageLagMeter {
 public:
  void on_wake_up(Time now) { woken_ = std::min(woken_, now); }
  void on_overflow() { has_overflowed_ = true; }
  /// Call before each turn's input. Returns the lag if it has changed.
  std::optional<PageLag> review(bool is_empty, Time now) {
    if (is_empty) {
      woken_ = kNever;
      has_overflowed_ = false;
    }
    const PageLag short_of_overrun = woken_ < now - timers::kFastDoze ? PageLag::kLate : PageLag::kNone;
    const PageLag lag = has_overflowed_ ? PageLag::kOverrun : short_of_overrun;
    return std::exchange(lag_, lag) != lag ? std::optional(lag) : std::nullopt;
  }

 private:
  Time woken_ = kNever;
  bool has_overflowed_ = false;
  PageLag lag_ = PageLag::kNone;
};

/// Rollups, reads, peers' totals and the register.
constexpr bool is_for_keeper(Kind kind) {
  return kind == Kind::kRollup || (kind >= Kind::kVectorRequest && kind <= Kind::kSnapshotWait) ||
         (kind >= Kind::kQuery && kind <= Kind::kSummed) || (kind >= Kind::kCellRequest && kind <= Kind::kValuePage);
}

/// The fast thread `publishes` at a replica that takes no updates.
inline bool is_for_fast_thread(Bytes datagram, bool publishes) {
  return Frame::is_for_fast_lane(datagram) ||
         (publishes && datagram.size() >= kHeaderBytes && !is_for_keeper(Frame(datagram).kind()));
}

/// Dates what the fast thread receives. The kernel stamps a datagram by the wall clock, which may step.
class ArrivalDates {
 public:
  void on_poll(Time now) { latest_ = now; }
  /// When the machine was last polled, or the latest date since then of a frame of the exact lane.
  [[nodiscard]] Time latest() const { return latest_; }

  /// For a datagram that has `waited` by its stamp, in a queue that was empty at `not_before`.
  Time date(Bytes datagram, Duration waited, Time not_before, Time now) {
    const Time arrived = std::max(not_before, now - waited);
    if (!Frame::is_for_fast_lane(datagram)) {
      // No proof rests on when a frame that can wait came.
      return latest_ = std::max(latest_, arrived);
    }
    // A flag is not dated back, but a round trip ends when its answer came, even if that was before the last turn.
    // Otherwise a wait for a core would pass for a queue on the path.
    return Frame(datagram).kind() == Kind::kFastWelcome ? arrived : now;
  }

 private:
  Time latest_ = kLongAgo;
};

/// A rollup is of use only once its head has come, which is sent last. So no other page wakes a thread that dozes.
inline bool is_page_before_head(Bytes datagram) {
  const Frame frame(datagram);
  return datagram.size() >= kHeaderBytes && frame.kind() == Kind::kRollup &&
         frame.topic() != rollup_topic(false, kRollupLanes) && frame.topic() != rollup_topic(true, kRollupLanes);
}

}  // namespace tallycast
