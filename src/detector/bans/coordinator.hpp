// Puts leases and orders on the board, and turns that into what this actor must do. It has no I/O and no clock.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "detector/bans/backlog.hpp"
#include "detector/bans/command.hpp"
#include "detector/bans/crew.hpp"
#include "detector/bans/lessor.hpp"
#include "detector/bans/plan.hpp"
#include "detector/bans/script_log.hpp"
#include "detector/proof/verdict.hpp"

namespace tallycast::detector {

/// Every actor announces the plan's routes. The leader also tells the script and the JSON lines of each change in it,
/// except that the actor which ran a ban script runs its unban. While actors' rules differ, the plan has only the bans
/// that all of them uphold.
class Coordinator {
 public:
  /// An actor that has been silent for this long, or is no actor any more, has others stand in for it.
  static constexpr Duration kAway = std::chrono::seconds(3);

  struct Rules {
    ActionConfig config;
    std::vector<std::uint16_t> actors;
    /// Why no output may cover a prefix, or empty.
    std::function<std::optional<std::string>(const Prefix&, const Handling&)> veto;
    /// These two are as Lessor::Rules'.
    std::function<std::string(const Verdict&)> describe;
    MeasureChoice judge;
    /// Differs between actors whose rules or prefixes differ.
    std::string digest;
    /// False until it has read every shard's changes of prefixes.
    bool has_read_prefixes = true;
    /// Whether the veto rests only on prefixes whose changes this actor has yet to read.
    Holds is_undecided = [](const Prefix&, const Handling&) { return false; };
    /// Whether the veto holds whatever is tracked. Any other only suspends a ban by hand, since routes flap.
    Holds is_forbidden = [](const Prefix&, const Handling&) { return true; };
    /// As Plan::Basis's.
    std::function<std::string(const Prefix&)> dropping_response = [](const Prefix&) { return ""; };
    /// As ActorCrew::configure().
    Duration travel{};
    /// Whether the rules police any of its addresses. Actors do not know when they do, so it can always be unbanned.
    std::function<bool(const Prefix&)> may_be_policed = [](const Prefix&) { return false; };
  };
  /// What the outputs have yet to confirm.
  struct Arrears {
    std::size_t count = 0;
    /// The one that has waited longest, and whether it is a ban.
    BanSubject oldest;
    bool on = false;
    bool has_failed = false;
  };

  /// `wall_clock` is the time since 1970 at `now`. Stamps follow it where they can.
  Coordinator(std::uint16_t id, std::uint64_t life, Time now, Duration wall_clock)
      : id_(id), life_(life), born_(now), crew_(id, life, board_, wall_clock - now.time_since_epoch()) {}

  void configure(Rules rules, Time now);
  /// Takes in records from a file, and the outputs that an earlier life knew. Configure it first.
  void restore(std::vector<OutputRecord> records, Outputs outputs);
  /// The same for its leases, and for the wishes of an earlier release.
  void restore(Leases leases, const std::vector<OldWish>& old_wishes, Time now);
  /// True if a lease is due for them, so that the next step should not wait.
  bool take(Sightings sightings, Time now);
  [[nodiscard]] const Lessor& lessor() const { return lessor_; }
  /// As ActorCrew::step(). Returns a sentence for each ban by hand that it has lifted, because the rules now forbid it.
  std::vector<std::string> step(Time now);

  /// A second attempt, with the same request, changes nothing and ends as the first did. `knows_all` says that the
  /// board has every order that was confirmed before the command came.
  CommandResult carry_out(const Command& command, bool knows_all, Time now);
  /// The command's prefix, unless release 0.9.0 has filed that very request under what it announced.
  [[nodiscard]] std::vector<Prefix> filed_under(const Command& command) const;
  /// What the ban by hand of this prefix announces. Empty if there is none.
  [[nodiscard]] std::vector<Prefix> announced_for(const Prefix& ordered, Time now) const;
  /// Those of them whose routes are out, and have been accepted by no speaker.
  std::vector<Prefix> unconfirmed_for(const Prefix& ordered, Time now);
  /// Whether no other order has taken the place of a command that was carried out.
  [[nodiscard]] bool stands(const Command& command) const;
  /// Both are in order of prefix. Bans that any actor's rules forbid are suspended until all have the same rules.
  std::vector<SuspendedBan> suspended(Time now);
  std::vector<Exemption> exemptions(Time now);
  /// As of the latest plan.
  [[nodiscard]] const ExemptionEnds& exemption_ends() const { return plan_.exemption_ends; }

  /// Why an order for the prefix has not had all of its effect, or empty. Absent if a route is only unconfirmed.
  std::optional<std::string> shortfall(const Prefix& prefix, bool ban, Time now);

  /// Its board may be that of an old folder, so it neither enforces nor lifts the bans on it.
  [[nodiscard]] bool lacks_orders() const { return crew_.is_actor() && !board_.is_caught_up(); }
  /// Without that it only keeps and extends the bans of floods that it has.
  [[nodiscard]] bool may_start_ban(Time now) const {
    return !lacks_orders() && (rules_.config.ban_alone || crew_.has_grant(now));
  }
  /// Call it each time that the board has taken in the witnesses' orders, with the time at which it asked for them.
  void note_witnesses(Time asked) { crew_.note_witnesses(asked); }
  /// It has had all orders, and has been at work ever since. A life that begins at once inherits that from the last.
  [[nodiscard]] bool follows_orders() const;
  void set_follows_orders(bool follows) { follows_orders_ = follows; }
  /// It has the orders or has waited for them, has heard from the others, and knows what those with other rules uphold.
  [[nodiscard]] bool may_act(Time now) const;
  /// Whether the plan rests on what every actor with other rules says of the board up to this serial.
  [[nodiscard]] bool is_judged(std::uint64_t serial) const { return judged_serial_ >= serial; }
  /// The actors that have had other rules for longer than a reload takes.
  [[nodiscard]] std::vector<std::uint16_t> dissenters(Time now) const;
  /// It has run a ban script whose unban is yet to come, so it must follow the board even if it is no actor.
  [[nodiscard]] bool holds_bans() const;

  /// The scripts to start, while those of `running` run here, and the lines to write. Merge each record once its
  /// script has started or its line is written.
  std::vector<Notification> scripts(const std::set<BanSubject>& running, Time now);
  std::vector<Notification> lines(Time now);
  /// As Backlog::take_lost().
  std::size_t take_lost_lines() { return backlog_.take_lost(); }
  /// For a script that this actor started.
  void script_ended(const BanSubject& subject, bool has_succeeded, Time now);
  /// No ban script starts until this lets it.
  ScriptLog& script_log() { return script_log_; }
  /// Takes in the register's log, for the runs that no actor at hand remembers. `silent` are the replicas whose updates
  /// do not arrive.
  void recall_scripts(const std::vector<ScriptLog::Entry>& entries, const std::vector<std::uint16_t>& silent, Time now);
  /// Counts those that have been owed at every call for some seconds.
  Arrears arrears(Time now);
  [[nodiscard]] const Outputs& outputs() const { return outputs_; }

  /// False if the cluster only watches, has lifted all that it did before, and has never had an order.
  [[nodiscard]] bool has_work() const;
  const Plan& plan(Time now);
  /// The plan's routes that no speaker has accepted, and those that wait for room.
  std::size_t missing_routes(Time now);
  /// In order of prefix.
  std::vector<Ban> bans(Time now);

  BanBoard& board() { return board_; }
  ActorCrew& crew() { return crew_; }

 private:
  static constexpr std::array kNotices{RecordKind::kScript, RecordKind::kBanLine, RecordKind::kRouteLine};

  std::uint64_t stamp(Time now);
  /// Actors with no work do not call each other, so their silence until now says nothing.
  void wake_for_work(Time now);
  /// Learns which actors have other rules, and tells them what these uphold.
  void follow_rules(Time now);
  /// Whether each of those has proved the flood by its own rules.
  [[nodiscard]] bool is_seconded(const Prefix& prefix, const Handling& handling) const;
  [[nodiscard]] std::optional<Time> time_of(std::uint64_t stamp, Time now) const;
  [[nodiscard]] bool is_accepted(std::uint64_t route, Time now) const;
  void prune_leases(Time now);
  /// The oldest lease behind the target's ban in the latest plan, or null.
  [[nodiscard]] const Lease* first_lease(const BanTarget& target) const;
  /// Adds to the ban what its leases say of its end.
  void add_end(Ban& ban, Time now) const;

  // In orders.cpp.
  CommandResult repeat(const Command& command, const OrderSet::Request& first, Time now);
  CommandResult ban(const Command& command, Time now);
  CommandResult resume(const Command& command, Time now);
  CommandResult unban(const Command& command, bool knows_all, Time now);
  CommandResult move_exemption(const Command& command, Time now);
  CommandResult unban_all(const Command& command, Time now);
  [[nodiscard]] std::string shortfall_of_unban(const Prefix& prefix, Time now) const;
  Order order_for(const Command& command, Time now);
  /// A refusal, unless there is room for a prefix's exemption. Null is a prefix that has no order.
  [[nodiscard]] std::optional<CommandResult> lack_of_room(const Order& exemption, const Order* old, Time now) const;
  [[nodiscard]] std::optional<Time> exempt_until(const Prefix& prefix, Time now) const;
  /// Whether a diversion by hand announces something within the prefix.
  [[nodiscard]] bool is_diverted_into(const Prefix& prefix) const;
  /// Ends the exemptions of a new diversion's parts, and the orders that release 0.9.0 made of the same one.
  /// Returns what to warn of.
  std::vector<std::string> clear_parts(const Prefix& ordered, Time now);
  /// Order::handling for an exemption of the prefix, from a diversion that it lifts or that the last one has lifted.
  [[nodiscard]] Handling diversion_in(const Prefix& prefix) const;
  /// Adds the order for each prefix, under an id of its own.
  void give(const std::vector<std::optional<Prefix>>& prefixes, Order order);

  // In order_upkeep.cpp.
  void drop_orders(const std::vector<Prefix>& prefixes);
  void follow_lengths(Time now);
  void complete_unban_of_all(Time now);
  void settle_restore(Time now);
  void drop_old_orders(Time now);
  std::vector<std::string> lift_forbidden(Time now);

  // In notifications.cpp. These rest on the latest plan.
  /// The name of the output that the rules have for this kind of record, or zero.
  [[nodiscard]] std::uint64_t output_for(RecordKind kind) const;
  /// Whether the plan has the ban or route that an output has been told of, and the rules have that output.
  [[nodiscard]] bool is_due(const OutputRecord& told) const;
  [[nodiscard]] std::vector<BanSubject> due(RecordKind kind, Time now) const;
  /// For the plan's ban, and for the end of what an output was told.
  [[nodiscard]] Notification ban_notice(const BanSubject& subject) const;
  [[nodiscard]] Notification unban_notice(const OutputRecord& told) const;
  [[nodiscard]] Notification notice(OutputRecord record) const;
  std::vector<Notification> notifications(RecordKind kind, Time now);
  [[nodiscard]] bool has_given_way(Time now) const;
  void extend_backlog(Time now);
  [[nodiscard]] bool may_tell(const BanSubject& subject, Time now) const;
  /// The stamp of an operator's unban of the record's prefix, or zero.
  [[nodiscard]] std::uint64_t unbanned_at(const OutputRecord& told) const;
  /// The unban that has lifted what an output was told, or null.
  [[nodiscard]] const Order* unban_of(const OutputRecord& told) const;
  void log_scripts(Time now);
  /// Each kind of run waits in a line of its own.
  enum class ScriptLine : std::uint8_t { kBan, kOrder, kUnban, kRetry };
  [[nodiscard]] ScriptLine line_of(const BanSubject& subject, bool on, bool is_retry) const;
  void note_cut_short(const std::set<BanSubject>& running);
  /// Adds its author and alert. `before` is what it follows, or null.
  void describe(Notification& notification, const OutputRecord* before) const;
  /// Completes a notification that is about to be done.
  void seal(Notification& notification, Time now);
  /// For an open record of a ban or route that the plan lacks.
  [[nodiscard]] bool may_lift(const OutputRecord& told, Time now) const;
  [[nodiscard]] bool is_mine_to_lift(const OutputRecord& told, Time now) const;
  [[nodiscard]] bool runs_elsewhere(const OutputRecord& told, Time now) const;

  std::uint16_t id_;
  std::uint64_t life_;
  std::uint64_t orders_given_ = 0;
  bool follows_orders_ = false;
  bool had_work_ = false;
  Time born_;
  Time configured_;
  std::uint64_t last_stamp_ = 0;
  Rules rules_;
  BanBoard board_;
  ActorCrew crew_;
  ActorCrew::Dissent dissent_;
  /// What an actor that has read the prefixes last upheld, while this one has not.
  BanSet vouched_;
  std::uint64_t judged_serial_ = UINT64_MAX;
  Time agreed_;
  Plan plan_;
  Lessor lessor_{life_, board_, plan_.exemption_ends, [this](Time now) { return stamp(now); }};
  std::optional<std::uint64_t> planned_at_;
  /// Bans from the register that some rules of this life have allowed.
  std::set<Prefix> once_upheld_;
  Outputs outputs_;
  std::uint64_t script_ = 0;
  std::uint64_t json_lines_ = 0;
  /// That of the last rules that had a script.
  Duration script_timeout_ = ScriptConfig().timeout;
  /// The scripts whose latest run here is an unban.
  std::set<BanSubject> lifting_;
  ScriptLog script_log_{id_};
  bool has_recalled_scripts_ = false;
  std::map<BanSubject, Time> owed_since_;
  Backlog backlog_;
};

}  // namespace tallycast::detector
