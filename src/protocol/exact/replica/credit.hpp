// How many updates one publisher may have unsaved, and how many of them a tick may send.
#pragma once

#include <algorithm>
#include <cstddef>

#include "protocol/machine/brink.hpp"
#include "protocol/machine/context.hpp"
#include "protocol/machine/recent_least.hpp"

namespace tallycast {

/// The credit is a floor, and one more for each update that was saved lately. So all credits together are the floors,
/// which fit a socket, and what the witnesses save in that time. They follow demand with no message, and an outage
/// takes them back to the floors.
///
/// A tick may send only a part of the credit, or room that came free at once would leave as one burst. That part
/// shrinks while a queue on the way is about to overflow. It is halved when a large share of the publisher's own frames
/// are lost, or nearly all are stuck in its uplink.
class Credit {
 public:
  /// The context must outlive it.
  explicit Credit(Context& context);

  /// Returns how many new frames a tick that covers `span` may send, while `unsaved` updates are out. Saving takes
  /// `usual_saving` in good times, of which the `journey` is spent between regions.
  std::size_t begin_tick(Duration span, std::size_t unsaved, Duration usual_saving, Duration journey = {});
  void on_saved() {
    ++earned_;
    ++lately_;
    unrewarded_ = {};
  }
  /// How many updates have lately been saved in such a time.
  [[nodiscard]] double saved_in(Duration span) const;
  /// A resend does not wait for a tick, and so may borrow from the next.
  [[nodiscard]] bool may_resend() const { return left_ > -std::max(frames_, 1.0); }
  void spend();
  void spend_again();

  /// A frame that was sent at `sent` has been stamped at `stamped`, or has to be sent again.
  void on_stamped(Time sent, Time stamped, Time now);
  void on_loss(Time sent, Time now) { count(sent, {.lost = 1}, now); }
  /// That loss was on the way to a switch that still stamps.
  void on_dropped(Time now) { brink_.on_loss(now); }
  /// A frame was sent again so often, though its first sending got through.
  void on_needless(unsigned resends);
  /// A queue before the switches or past them is about to overflow.
  void on_crowded(Time now);
  /// Nothing gets through. That says nothing of how much the path will carry when it returns.
  void on_silence(Time now) { begin_sample(now); }
  /// Saving has stalled for a lost update, far from the switches, though later ones got through. What the stall holds
  /// back would leave as the next burst that a policed link drops.
  void on_stalled_by_loss() { limit_ = std::min(limit_, 1.0); }
  /// Whether the last frame to be stamped was late to its switch.
  [[nodiscard]] bool has_met_queue() const { return was_late_; }

 private:
  /// What has become of the frames of a short time.
  struct Sample {
    unsigned prompt = 0;
    unsigned late = 0;
    unsigned lost = 0;

    [[nodiscard]] unsigned frames() const { return prompt + late + lost; }
    [[nodiscard]] bool is_bad() const;
  };

  void shrink(double limit);
  void begin_sample(Time now);
  void count(Time sent, Sample outcome, Time now);

  Context* context_;
  /// The credit and the frames for each tick of a publisher that has saved nothing lately.
  double floor_;
  double idle_;
  /// The updates that were saved, each counting less as it ages.
  double earned_ = 0;
  /// The same over a time that does not grow with the distance.
  double lately_ = 0;
  /// For how long nothing has been saved.
  Duration unrewarded_{};
  double saved_in_tick_ = 0;
  /// The frames for each tick, which may be less than one, and what is left of this tick's, or owed.
  double frames_;
  double left_ = 0;
  /// The frames that have left since the last tick began, resends included, and their mean for each tick.
  double spent_ = 0;
  double used_ = 0;
  /// The most frames for each tick that the way allows, and for how long it has not been crowded.
  double limit_;  // NOLINT(modernize-use-default-member-init): the source file has the value.
  Duration calm_{};
  /// When a queue near its brink last shrank the limit.
  Time crowded_at_ = kLongAgo;
  /// Frames that were sent until then are in no sample.
  Time sampled_from_ = kLongAgo;
  Sample sample_;
  Time sample_began_;
  RecentLeast quickest_stamp_;
  bool was_late_ = false;
  /// Of the way to the switches, and when the last frame left that it has been told of.
  Brink brink_{2};
  Time measured_from_ = kLongAgo;
};

}  // namespace tallycast
