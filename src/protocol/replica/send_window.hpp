// One life's updates, from their first sending until they are saved.
#pragma once

#include <deque>

#include "protocol/state/budget.hpp"
#include "protocol/state/context.hpp"
#include "protocol/state/recent_least.hpp"
#include "protocol/state/witnesses.hpp"
#include "protocol/sync/switch_link.hpp"
#include "tallycast/observer.hpp"

namespace tallycast {

/// Sends each update through a switch until it is echoed, offers it to the witnesses until two have it on disk, and
/// then hands out its acknowledgment.
class SendWindow {
 public:
  struct Outgoing {
    Buffer frame;
    Time made;
    /// The last two times that it was sent.
    Time sent;
    Time sent_before;
    Time echoed;
    Stamp stamp;
    /// The switch that it was last sent to.
    NodeId through{};
    unsigned resends = 0;

    [[nodiscard]] bool is_echoed() const { return stamp.epoch != Epoch{}; }
  };

  /// What a tick may add, from the best state to the worst.
  enum class Room : std::uint8_t {
    kAmple,
    /// Echoes or receipts are later than they should be.
    kOverdue,
    /// Nothing has been saved for long, so only what detection needs may go.
    kHeavyOnly,
    /// No switch echoes, or the window is at its bounds. Whatever was added now would stand before the present later.
    kNone,
  };

  SendWindow(Context& context, SwitchLink& link, Observer& observer, Life life);

  [[nodiscard]] Life life() const { return life_; }
  [[nodiscard]] Mark next_id() const { return id_at(updates_.size()); }
  /// The frame must carry next_id().
  void push(Buffer frame, Time now);
  [[nodiscard]] const std::deque<Outgoing>& updates() const { return updates_; }
  [[nodiscard]] bool has_sent_all() const { return sent_ == updates_.size(); }
  [[nodiscard]] Bytes find(const UpdateId& id) const;
  [[nodiscard]] std::size_t bytes() const { return bytes_; }
  [[nodiscard]] Room room(Time now) const;
  /// Whether an update has been unsaved for about a second.
  [[nodiscard]] bool stalled(Time now) const;
  /// Whether updates wait for their echoes, and nothing has shown for long that any gets through.
  [[nodiscard]] bool unheard(Time now) const;

  /// One of this life's frames came back, stamped, from `from`.
  void on_echo(NodeId from, std::uint64_t number, const Stamp& stamp, Time now);
  void on_disk(std::size_t witness, std::uint64_t number, Time now);
  void forget(std::size_t witness) { disks_.forget(witness); }
  Time poll(Time now);

 private:
  [[nodiscard]] Mark id_at(std::size_t index) const { return {{index_of(context_->self), life_, saved_ + 1 + index}}; }
  /// Null unless it has been sent and not yet echoed.
  Outgoing* in_flight(std::uint64_t number);
  /// For how long the oldest update without an echo has waited, beyond a round trip.
  [[nodiscard]] Duration wait_for_echo(Time now) const;
  void acknowledge(Time now);
  Time send_new(Time now);
  void resend(Time now);
  /// Offers all that has come back to each witness that is not known to have `number` on disk.
  void offer_to_those_without(std::uint64_t number);
  Time offer(Time now);

  Context* context_;
  SwitchLink* link_;
  Observer* observer_;
  Life life_;
  /// The number before the first of `updates_`.
  std::uint64_t saved_;
  std::deque<Outgoing> updates_;
  std::size_t bytes_ = 0;
  std::size_t sent_ = 0;
  std::size_t unechoed_ = 0;
  std::uint64_t last_echoed_ = 0;
  Tally<std::uint64_t> disks_;
  Budget pace_;
  Budget resends_;
  Budget doubtful_;
  /// The latest sending that has been echoed. Those before it are not merely late.
  Time answered_until_ = kLongAgo;
  Time resend_due_ = kNever;
  /// Rounds of resends since the current switch last echoed.
  unsigned strikes_ = 0;
  Time offered_ = kLongAgo;
  unsigned offers_ = 0;
  /// The latest sign that updates get through.
  Time heard_at_ = kLongAgo;
  /// From an echo to its acknowledgment.
  RecentLeast saving_;
};

}  // namespace tallycast
