// The half of a replica that turns counts into saved updates.
#pragma once

#include <map>
#include <optional>

#include "protocol/base/fifo.hpp"
#include "protocol/exact/replica/pending_tick.hpp"
#include "protocol/exact/replica/registration.hpp"
#include "protocol/exact/replica/send_window.hpp"
#include "protocol/wire/digest.hpp"

namespace tallycast {

class Publisher {
 public:
  Publisher(Context& context, SwitchLink& link, Observer& observer, Time now);

  /// Under overload, these counts may be held back.
  void add(std::uint32_t variable, const Entry& entry) { add(variable, std::span(&entry, 1)); }
  void add(std::uint32_t variable, std::span<const Entry> entries) { pending_.add(variable, entries); }
  /// These go with the next tick at the latest, whatever the load. Call it only while accepting().
  /// Returns the number of the call, as PublishedUpdate has it.
  std::uint64_t add_call(std::uint32_t variable, std::span<const Entry> entries) {
    return pending_.add_call(variable, entries);
  }

  [[nodiscard]] bool has_calls() const { return pending_.has_calls(); }
  /// Whether one more call may leave before the next tick: calls are few, and all earlier ones are saved.
  [[nodiscard]] bool is_idle(Time now) const;
  /// Between two ticks: publishes the calls that may leave now. The next poll sends them.
  void publish_early(Time now);

  /// While paused it holds back all that is added, as under overload. Calls and heartbeats go on.
  void set_paused(bool is_paused) { is_paused_ = is_paused; }
  /// The application holds counts back, which its updates then say too.
  void set_holding(bool is_holding) { is_holding_ = is_holding; }
  /// Takes back up to `most` of a variable's counts that are in no update yet.
  std::vector<Entry> take_back(std::uint32_t variable, std::size_t most) { return pending_.take_back(variable, most); }
  /// Adds counts to those that are held back, so that no one tick has to sort them all.
  void hold(std::uint32_t variable, std::span<const Entry> entries) { pending_.hold(variable, entries); }
  /// As in PendingTick.
  void grow(std::uint32_t variable, std::uint32_t keys) { pending_.grow(variable, keys); }
  /// The updates that may not be saved, for the next run in this process to inherit before it starts. That offers them
  /// to the witnesses until they are saved, if their history goes on. They keep their ids, so none counts twice.
  [[nodiscard]] std::vector<Buffer> unsaved() const;
  void inherit(std::vector<Buffer> updates) { inherited_ = std::move(updates); }
  /// A later run has taken over. Safe to repeat.
  void stop();

  /// A tick's counts are added between these two calls. To give way to the signals of its host, one
  /// with counts held back sends only a part of what it could, though no fewer than the `spared` frames.
  void begin_tick(Time due, Time now, std::size_t spared = SIZE_MAX);
  void end_tick(Time now);
  /// As add(), with no copy, and only between those two. The keys must rise, and the entries must outlast end_tick().
  void lend(std::uint32_t variable, std::span<const Entry> entries) { pending_.lend(variable, entries); }

  /// A multicast or a repair, which may be one of this life's own updates coming back with its stamp.
  void on_returned(const Frame& frame, Time now);
  /// These two must come from a witness life that counts. `known` has the latest lives, those in the digest included.
  void on_registered(std::size_t witness, const Registered& answer, Time now);
  void on_digest(const BlockDigest& digest, const WitnessLives& known, Time now);
  void on_saved(const Saved& answer);
  void forget(std::size_t witness);
  Time poll(Time now);
  /// Sends what the last tick has left to send, and runs no timer.
  void send_new(Time now);

  /// Whether its timers can all wait for the next tick: that is near, and nothing is left to send before it.
  [[nodiscard]] bool can_doze() const {
    return window_ && !registration_ && window_->has_sent_all() && context_->cluster.tuning.tick <= Tuning{}.tick;
  }

  /// How long after it was due the last tick ended.
  [[nodiscard]] Duration lateness() const { return span_begin_ - tick_due_; }

  /// An unsaved update of this life, or of an earlier one of this run. Empty if there is none.
  [[nodiscard]] Bytes find(const UpdateId& id) const;

  /// Zero until it is registered.
  [[nodiscard]] Life life() const { return window_ ? window_->life() : Life{}; }
  /// The last update that this life has sent, and how far it is known to be saved. Only once it is registered.
  [[nodiscard]] std::pair<Mark, std::uint64_t> extent() const {
    Mark last = window_->next_id();
    last.number -= 1 + window_->unsent();
    return {last, saved_through()};
  }
  /// Whether the next tick will be published, and can be acknowledged.
  [[nodiscard]] bool accepting(Time now) const { return window_ && !registration_ && window_->accepting(now); }
  [[nodiscard]] bool is_paused() const { return is_paused_; }
  [[nodiscard]] bool holds_nothing() const { return pending_.empty(); }
  [[nodiscard]] bool holds_back(std::uint32_t variable) const { return pending_.holds_back(variable); }
  /// The keys that are held back and the updates that are unsaved, together.
  [[nodiscard]] std::size_t backlog() const { return pending_.held() + (window_ ? window_->updates().size() : 0); }
  /// Whether all that has been added is saved. Calls that an earlier life left open end when this one first publishes.
  [[nodiscard]] bool drained() const {
    return pending_.empty() && !lost_track_ && inherited_.empty() && !owes_leftovers_ &&
           (!window_ || (published_at_ != kLongAgo && saved_through() >= last_with_entries_));
  }
  /// A later life has published, so this one has stopped for good.
  [[nodiscard]] bool superseded() const { return superseded_; }
  /// Adds whatever keeps this replica's counts from being saved.
  void add_problems(std::vector<std::string>& problems, Time now) const;

 private:
  struct Unannounced {
    Mark id;
    bool holding = false;
    std::uint64_t end_us = 0;
    Topic topic{};
  };

  [[nodiscard]] std::uint64_t saved_through() const {
    return window_->next_id().number - 1 - window_->updates().size();
  }
  /// Two witnesses must agree on where this life ends, so it stands still for the last step of its replacement.
  [[nodiscard]] bool may_publish() const { return window_ && !(registration_ && registration_->has_chosen()); }
  [[nodiscard]] bool may_publish_early(std::size_t calls, Time now) const;
  /// Each update gets the `flags` of UpdateHeader, and is `due` for SendWindow::push.
  void publish(const std::vector<PendingTick::Piece>& pieces, std::uint8_t flags, Time due, Time now);
  void publish(SendWindow& window, const PendingTick::Piece& piece, std::uint8_t flags, Time due, Time now);
  void make_manifests(Mark first, const std::vector<PendingTick::Piece>& pieces, Time now);
  /// Call just before the window sends.
  void send_manifests();
  void on_row(const DigestRow& row, const WitnessLives& lives, Time now);
  void on_later_life(const DigestRow& row);
  /// Ends the present life. Its updates are known to be on two disks up to number `safe_through`.
  void retire(std::uint64_t safe_through);
  Time offer_leftovers(Time now);

  Context* context_;
  SwitchLink* link_;
  Observer* observer_;
  PendingTick pending_;

  /// Both are set while a life is being replaced, and neither once a later one has published.
  std::optional<Registration> registration_;
  std::optional<SendWindow> window_;
  /// For the manifests of the updates that the window has yet to send. The second is kept for the sake of its memory.
  Fifo<Unannounced> unannounced_;
  std::vector<Topic> manifest_topics_;
  Mark predecessor_;
  std::uint64_t last_with_entries_ = 0;
  std::uint64_t last_with_call_ = 0;
  /// How many calls the last tick had, and how often some may leave between ticks.
  std::size_t calls_in_tick_ = 0;
  Budget early_;
  bool is_paused_ = false;
  bool is_holding_ = false;
  bool superseded_ = false;
  /// A later life cut off counts that were not yet saved, so their outcome is unknown.
  bool lost_track_ = false;

  /// Updates of this run's earlier lives that may not be saved.
  std::map<UpdateId, Buffer> leftovers_;
  /// They join those once it has registered, and so knows its history.
  std::vector<Buffer> inherited_;
  /// Some were inherited, so none is dropped until a witness calls it saved.
  bool owes_leftovers_ = false;
  unsigned leftover_offers_ = 0;
  Time leftovers_due_ = kLongAgo;

  Time span_begin_;
  Time tick_due_;
  /// When a digest last called each witness present.
  Tally<Time> present_{kLongAgo};
  Time published_at_ = kLongAgo;
};

}  // namespace tallycast
