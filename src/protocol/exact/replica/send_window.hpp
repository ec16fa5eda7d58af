// One life's updates, from their first sending until they are saved.
#pragma once

#include "protocol/base/fifo.hpp"
#include "protocol/exact/replica/credit.hpp"
#include "protocol/exact/replica/kept_updates.hpp"
#include "protocol/fabric/link/switch_link.hpp"
#include "protocol/machine/recent_least.hpp"
#include "protocol/machine/witnesses.hpp"
#include "protocol/wire/digest.hpp"
#include "tallycast/observer.hpp"

namespace tallycast {

/// Sends each update through a switch until it learns its stamp, and hands out its acknowledgment once two witnesses
/// have it on disk. Only that makes room in the window for more.
class SendWindow {
 public:
  struct Outgoing {
    Buffer frame;
    /// When its tick was due.
    Time made;
    Time first_sent;
    Time sent;
    /// When a witness was last asked for its stamp.
    Time fetched_at = kLongAgo;
    Stamp stamp;
    /// The switch that it was last sent to.
    NodeId through{};
    unsigned resends = 0;
    /// Its call does, in the next update.
    bool goes_on = false;

    [[nodiscard]] bool is_stamped() const { return stamp.epoch != Epoch{}; }
    /// Its stamp has been asked for since it was last sent.
    [[nodiscard]] bool is_fetched() const { return fetched_at > sent; }
    [[nodiscard]] Time tried() const { return std::max(sent, fetched_at); }
  };

  /// From the best to the worst. It follows from how long nothing has been saved.
  enum class State : std::uint8_t {
    kOpen,
    /// Saving is overdue. Counts are held back, and only heartbeats and counts in order go.
    kShut,
    /// Nothing has been saved for long, and nothing new goes.
    kStalled,
  };

  SendWindow(Context& context, SwitchLink& link, Observer& observer, Life life);

  [[nodiscard]] Life life() const { return life_; }
  [[nodiscard]] Mark next_id() const { return id_at(updates_.size()); }
  [[nodiscard]] const Fifo<Outgoing>& updates() const { return updates_; }
  [[nodiscard]] bool has_sent_all() const { return sent_ == updates_.size(); }
  [[nodiscard]] std::size_t unsent() const { return updates_.size() - sent_; }
  /// How many of updates() will have been sent after the next send_new().
  [[nodiscard]] std::size_t sendable() const;
  [[nodiscard]] Bytes find(const UpdateId& id) const;
  [[nodiscard]] std::size_t bytes() const { return bytes_; }
  [[nodiscard]] State state(Time now) const;
  /// Whether an update waits for its stamp, and nothing has shown for long that any gets through.
  [[nodiscard]] bool unheard(Time now) const;
  /// Whether it takes updates that cannot be held back.
  [[nodiscard]] bool accepting(Time now) const;

  /// Returns how many frames a tick that covers `span` has room for.
  std::size_t begin_tick(Duration span, Time now);
  /// The memory of an update that has been saved, if there is one.
  Buffer spare_frame();
  /// The frame must carry next_id().
  void push(Buffer frame, Time due);

  /// One of this life's frames came back: in a multicast, or as a repair, which may have no stamp.
  void on_returned(std::uint64_t number, const Frame& frame, Time now);
  /// It must be this life's, and have only the word of witness lives that count.
  void on_row(const DigestRow& row, Time now);
  /// The ways to the witnesses are about to overflow.
  void on_crowded(Time now) { credit_.on_crowded(now); }
  void forget(std::size_t witness) { disks_.forget(witness); }
  Time poll(Time now);
  /// The part of poll() that is no timer.
  void send_new(Time now);

 private:
  [[nodiscard]] Mark id_at(std::size_t index) const { return {{index_of(context_->self), life_, saved_ + 1 + index}}; }
  /// From a sending to its acknowledgment, in good times.
  [[nodiscard]] Duration usual_saving() const { return std::min(saving_.least(), timers::kSlowestSaving); }
  /// The part of that which is spent between regions.
  [[nodiscard]] Duration journey() const { return context_->places.regions() > 1 ? usual_saving() : Duration{}; }
  /// By then a second witness should have told a stamp, which makes up for a loss on the way to the first or back.
  [[nodiscard]] Duration second_word() const {
    return journey() + std::min(journey(), timers::kLoneDigests + timers::kDigestHold);
  }
  /// The most that may be unsaved, sent or not.
  [[nodiscard]] std::size_t most_bytes() const;
  /// The wait for a stamp once a later update has its own, and while none has.
  [[nodiscard]] Duration patience() const {
    return std::max(link_->timeout(), timers::kLeastResendWait) + second_word();
  }
  [[nodiscard]] Duration patience_in_silence() const;
  [[nodiscard]] bool relies_on_digests() const { return returned_at_ <= told_at_ + telling_.timeout(); }
  [[nodiscard]] bool is_overtaken(const Outgoing& update, Time now) const;
  [[nodiscard]] bool is_stalled_by_loss(Time now) const;
  /// The sent update with that number, if it lacks its stamp.
  Outgoing* find_unstamped(std::uint64_t number);
  void set_stamp(Outgoing& update, const Stamp& stamp, Time now);
  /// Learns about the way from a stamp that came unasked. Returns whether it is surely that of the first sending.
  bool on_stamped(const Outgoing& update, Time now);
  void acknowledge(Time now);
  void transmit(Outgoing& update, Time now);
  bool resend(Outgoing& update, Time now);
  void send_again(Outgoing& update, NodeId through, Time now);
  void recover_stamps(Time now);
  Time watch_saving(Time now);
  void watch_switch(Time now);
  void ask_listener(std::size_t index, Time now);
  Time probe(Time now);
  void strike(Time now);

  Context* context_;
  SwitchLink* link_;
  Observer* observer_;
  Life life_;
  Credit credit_;
  /// The number before the first of `updates_`.
  std::uint64_t saved_;
  KeptUpdates kept_{context_->cluster};
  Fifo<Outgoing> updates_;
  std::vector<Buffer> spare_frames_;
  std::size_t bytes_ = 0;
  /// How many have been sent, and what those would take at a node that held them all.
  std::size_t sent_ = 0;
  std::size_t sent_bytes_ = 0;
  Tally<std::uint64_t> disks_;
  RecentLeast saving_;
  Time saved_at_ = kLongAgo;

  /// The latest sending that is known to be stamped. Those before it are lost, and not merely late.
  Time answered_until_ = kLongAgo;
  /// When one of those last proved to be late after all.
  Time reordered_at_ = kLongAgo;
  /// When a digest last brought a stamp, and when a multicast did. While stamps keep coming, those that have not may be
  /// in the same queue.
  Time told_at_ = kLongAgo;
  Time returned_at_ = kLongAgo;
  /// When a witness was last asked for a stamp in place of a probe, and when one had it.
  Time asked_at_ = kLongAgo;
  Time reassured_at_ = kLongAgo;
  /// From a sending until a digest brings its stamp.
  RoundTrip telling_{timers::kDigestHold};
  Time recovery_due_ = kNever;
  /// The latest sign that updates get through.
  Time heard_at_ = kLongAgo;
  /// The last probe, and how many there have been since the oldest update last gained anything.
  Time probed_at_ = kLongAgo;
  unsigned probes_ = 0;
  /// The first probe after a calm time, which most likely met a dead switch or leaf.
  Time failed_at_ = kLongAgo;
  /// The last update whose saving was overdue.
  std::uint64_t doubted_for_ = 0;
  /// Times that something was overdue since a stamp of the current switch last came.
  unsigned strikes_ = 0;
  Time struck_at_ = kLongAgo;
  /// The current switch at the last poll, and when it was last doubted for bringing no stamps.
  NodeId watched_ = link_->current();
  Time doubted_at_ = kLongAgo;
};

}  // namespace tallycast
