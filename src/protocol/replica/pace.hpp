// The congestion control of one publisher's window.
#pragma once

#include <array>
#include <cstddef>

#include "protocol/state/context.hpp"
#include "protocol/state/recent_least.hpp"

namespace tallycast {

/// How many frames a tick may send, new ones and resends together. That may be less than one.
///
/// It shrinks while frames queue on their way to the switch or to two witnesses, and when receipts time out. Loss alone
/// shrinks it only once that has stalled a far publisher, since a lossy link is no fuller than a clean one. It grows
/// only while receipts come, and the longer ago the last queue was, the faster.
class Pace {
 public:
  /// The context must outlive it.
  explicit Pace(Context& context);

  /// Earns the frames of a tick that covers `span`.
  void begin_tick(Duration span);
  /// Whether the tick had more to send than it had room for, and whether echoes keep up with the ticks.
  void end_tick(bool wanted_more, bool is_prompt, Time now);
  [[nodiscard]] std::size_t room() const;
  /// A resend does not wait for a tick, and so may borrow from the next.
  [[nodiscard]] bool may_resend() const;
  void spend() {
    --credit_;
    ++spent_;
  }
  /// A resend is no use of the pace that it should keep room for.
  void spend_again() { --credit_; }
  /// More has been sent than the pace allows, at a time when frames queue.
  [[nodiscard]] bool is_overdrawn(Time now) const;

  /// What a witness's receipt says of the queue in front of it.
  void on_lag(std::size_t witness, Duration lag, Time now);
  /// A frame left `late` after its tick was due, and took `on_the_way` to be stamped. That covers a host that is short
  /// of processor time, its link, and the switch's input.
  void on_stamped(Duration late, Duration on_the_way, Time now);
  void on_saved(Time now) { saved_at_ = now; }
  void on_loss(Time now) { lost_at_ = now; }
  /// Call for every tick that finds the receipts overdue. It is a timeout if none comes at all.
  void on_overdue(Time now);
  /// Saving has stalled for a lost update, far from the switches, though later ones got through.
  void on_stalled_by_loss();
  /// The witnesses have fetched many updates that no switch has stamped, and each must be sent again.
  void on_lacking_stamps(Time now);

 private:
  struct Report {
    Duration lag{};
    Time at = kLongAgo;
  };

  void on_queue(Duration queue, Time now);
  void shrink(double factor, double least, Time until);

  Context* context_;
  /// In frames for each tick: the pace, the least that it can be, and what a publisher keeps that uses none of it.
  double frames_;
  double least_;
  double idle_;
  /// What is left of this tick's frames, or owed.
  double credit_ = 0;
  /// New frames since the last tick ended, how many ticks the present one spans, and the most that a recent one has
  /// used.
  double spent_ = 0;
  double stretch_ = 1;
  double peak_ = 0;
  /// The last acknowledgment, and the last that the pace has grown for.
  Time saved_at_ = kLongAgo;
  Time grown_for_ = kLongAgo;

  std::array<Report, kWitnesses> lags_;
  /// The last few. A queue delays them all, while a wait for a core seldom does.
  std::array<Duration, 3> delays_{};
  /// Their mean over the last few ticks, and its value in good times.
  Duration stamping_{};
  RecentLeast usual_stamping_;
  Time queued_at_ = kLongAgo;
  Time lost_at_ = kLongAgo;
  /// Until then, whatever is heard may still be of the pace before the last change.
  Time settled_at_ = kLongAgo;
};

}  // namespace tallycast
