// What one actor knows of the others: how far their boards agree, who is alive, and who leads. It has no I/O.
#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "detector/bans/grant.hpp"
#include "detector/bans/message.hpp"

namespace tallycast::detector {

/// The first actor that is alive leads, but only once the last leader has stepped down or fallen silent. The message
/// that says so also has the last of that leader's records, so a handover repeats nothing.
class ActorCrew {
 public:
  /// `board` must outlive it. `wall_offset` is the time since 1970, less this actor's clock.
  ActorCrew(std::uint16_t id, std::uint64_t life, BanBoard& board, Duration wall_offset)
      : id_(id), life_(life), board_(&board), wall_offset_(wall_offset) {}

  /// `actors` are in order of preference, and need not include this replica.
  /// `travel` is what the way between regions adds to a first call, and so to every wait for another actor.
  void configure(std::vector<std::uint16_t> actors, Duration takeover, Time now, Duration travel = {});
  /// Call several times in each takeover time, and before each action. After a longer gap, as after a start, the
  /// board may be out of date, and the actor is not settled until it has heard from the others or they seem dead.
  void step(Time now);
  /// Starts anew, as after a gap.
  void wake(Time now);
  void set_speaker(bool speaks, std::set<std::uint64_t> accepted);
  /// Call it in each step, before dissent(), with the bans of the present board that the rules uphold.
  void set_rules(const std::string& rules, bool has_read_prefixes, const BanSet& upheld, Time now);
  void resign() { resigned_ = true; }
  [[nodiscard]] bool has_resigned() const { return resigned_; }
  /// Another actor takes over only once a notification in hand is on the board, or this one's notifications have
  /// stalled.
  enum class Hands : std::uint8_t { kFree, kBusy, kStalled };
  void set_hands(Hands hands) { hands_ = hands; }

  [[nodiscard]] Message message_for(std::uint16_t peer, Time now) const;
  /// True if the sender stands otherwise than it did. Of two runs of one actor, only the one that answers this one's
  /// calls is heard, since the cluster file has its address.
  bool hear(Message message, Time now, bool is_answer = false);

  [[nodiscard]] const std::vector<std::uint16_t>& actors() const { return actors_; }
  [[nodiscard]] bool is_actor() const;
  [[nodiscard]] bool leads() const { return leads_; }
  /// False while steps are overdue. The actor must then fall silent, so that another takes over.
  [[nodiscard]] bool is_stepping(Time now) const { return last_step_ && now - *last_step_ <= takeover_ / 2; }
  [[nodiscard]] bool is_settled(Time now) const { return settled_ && is_stepping(now); }
  /// True for a moment after a long pause. A call that waited through it may have been answered by another actor.
  [[nodiscard]] bool is_deaf(Time now) const { return now < deaf_until_ || is_paused(now); }
  [[nodiscard]] bool is_alive(std::uint16_t actor, Time now) const;
  /// That of the actor's latest run, if it has been heard.
  [[nodiscard]] std::optional<std::uint64_t> life_of(std::uint16_t actor) const;
  /// Whether that actor has this board up to the serial.
  [[nodiscard]] bool has(std::uint16_t actor, std::uint64_t serial) const;
  /// Whether all that are alive have it up to the serial, and have told this one all that they knew then.
  [[nodiscard]] bool all_in_step(std::uint64_t serial, Time now) const;
  [[nodiscard]] bool all_answer(Time now) const;
  [[nodiscard]] bool hears_most(Time now) const;
  /// Call it once the board has the witnesses' answer to a question that was `asked` then.
  void note_witnesses(Time asked);
  [[nodiscard]] bool has_grant(Time now) const { return grant_.holds(actors_, id_, now); }
  /// Every actor answers, and nobody who does has other rules.
  [[nodiscard]] bool is_unanimous(Time now) const;
  /// The time since 1970 by the foremost clock that it has heard of, so that stamps keep their order in a partition.
  [[nodiscard]] Duration wall(Time now) const { return now.time_since_epoch() + wall_offset_; }
  /// When it became an actor, or last woke from a long pause.
  [[nodiscard]] Time awake_since() const { return awake_since_; }
  /// How far every actor that is alive has this board.
  [[nodiscard]] std::uint64_t shared_serial(Time now) const;
  /// Whether a message would tell that actor anything, or its answer this one.
  [[nodiscard]] bool has_news(std::uint16_t actor) const;
  /// Of this actor and those that are alive.
  [[nodiscard]] std::vector<const ActorState*> standings(Time now) const;
  /// What an actor that has been heard said last.
  [[nodiscard]] const ActorState& standing_of(std::uint16_t actor) const { return peers_.at(actor).standing; }
  /// The other actors that are alive and may judge otherwise, each with the bans that it upholds. That is left out
  /// until it has judged all that this board had when it began to dissent, since it upholds no ban that it lacks.
  using Dissent = std::map<std::uint16_t, std::optional<BanSet>>;
  [[nodiscard]] Dissent dissent() const;
  /// How far all of those have judged this board. That they do not uphold a later ban says nothing of their rules.
  [[nodiscard]] std::uint64_t judged_serial() const;
  /// An actor may announce these before it can say so. Call it in each step.
  void note_planned(const std::map<Route, std::uint64_t>& routes);
  /// When the actor was last heard, and the routes that it may then have had out.
  [[nodiscard]] std::pair<Time, std::set<std::uint64_t>> last_routes(std::uint16_t actor) const;

 private:
  struct Peer {
    std::uint64_t life = 0;
    /// This clock less the peer's, by its quickest message. It dates a message that has waited in a queue.
    Duration offset{};
    /// When it sent its latest message, by this clock and by its own.
    Time heard;
    std::optional<Time> sent;
    /// When it last answered a call.
    std::optional<Time> answered;
    /// It did so as if to another run of this actor.
    bool has_other_run = false;
    /// How far each has the other's board.
    std::uint64_t taken = 0;
    std::uint64_t given = 0;
    /// This board's orders_serial() when the peer last sent orders that lacked nothing of this board's.
    std::uint64_t has_orders_of = 0;
    /// How far each had the other's board when it judged which bans it upholds.
    std::uint64_t judged_here = 0;
    std::uint64_t judged_there = 0;
    /// This board's serial when the peer began to dissent. Empty while it does not.
    std::optional<std::uint64_t> dissents_from;
    /// Since this actor woke, a message has shown that the peer knows of it, and left nothing more to fetch.
    bool current = false;
    bool heeds_me = true;
    ActorState standing;
    /// The routes that were planned when it was last heard, and when that was.
    std::vector<std::uint64_t> planned;
    Time planned_at;
  };

  /// Moves the message's orders and records to the board.
  void merge(Message& message, Peer& sender, Time now);
  [[nodiscard]] bool is_in_step(std::uint16_t actor, std::uint64_t serial) const;
  [[nodiscard]] bool answers(std::uint16_t actor, Time now) const;
  [[nodiscard]] bool is_recent(Time heard, Time now) const { return now - heard < takeover_ + travel_; }
  [[nodiscard]] bool is_replaced(Time now) const;
  [[nodiscard]] bool is_paused(Time now) const;
  [[nodiscard]] bool may_settle(Time now) const;
  [[nodiscard]] bool should_lead(Time now) const;

  std::uint16_t id_;
  std::uint64_t life_;
  BanBoard* board_;
  Duration wall_offset_;
  std::vector<std::uint16_t> actors_;
  Duration takeover_{};
  Duration travel_{};
  std::map<std::uint16_t, Peer> peers_;
  Grant grant_;
  ActorState own_;
  BanSet upheld_;
  std::uint64_t upheld_revision_ = 0;
  std::optional<Time> last_step_;
  Time woke_;
  Time deaf_until_;
  Time awake_since_;
  Hands hands_ = Hands::kFree;
  /// The others are told that it leads until its hands are free too.
  bool leads_ = false;
  bool settled_ = false;
  bool resigned_ = false;
};

}  // namespace tallycast::detector
