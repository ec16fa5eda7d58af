// One life's updates, from their first sending until they are saved.
#pragma once

#include <deque>

#include "protocol/replica/network_strain.hpp"
#include "protocol/state/budget.hpp"
#include "protocol/state/context.hpp"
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

  SendWindow(Context& context, SwitchLink& link, Observer& observer, Life life);

  [[nodiscard]] Life life() const { return life_; }
  [[nodiscard]] Mark next_id() const { return id_at(updates_.size()); }
  /// The frame must carry next_id().
  void push(Buffer frame, Time now);
  [[nodiscard]] const std::deque<Outgoing>& updates() const { return updates_; }
  [[nodiscard]] bool has_sent_all() const { return sent_ == updates_.size(); }
  [[nodiscard]] Bytes find(const UpdateId& id) const;
  /// About a second's updates are unsaved, or some are not even sent.
  [[nodiscard]] bool full(Time now) const;

  /// Call for every tick. True if the pending one, which covers `span`, should wait because the network is full.
  bool postpones(Duration span, Time now);

  /// One of this life's frames came back, stamped, from `from`.
  void on_echo(NodeId from, std::uint64_t number, const Stamp& stamp, Time now);
  void on_disk(std::size_t witness, std::uint64_t number, Time now);
  void forget(std::size_t witness) { disks_.forget(witness); }
  Time poll(Time now);

 private:
  [[nodiscard]] Mark id_at(std::size_t index) const { return {{index_of(context_->self), life_, saved_ + 1 + index}}; }
  /// Null unless it has been sent and not yet echoed.
  Outgoing* in_flight(std::uint64_t number);
  /// How long ago the first update above `number` that has come back did so. Zero if none has.
  [[nodiscard]] Duration since_echo_after(std::uint64_t number, Time now) const;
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
  NetworkStrain strain_;
};

}  // namespace tallycast
