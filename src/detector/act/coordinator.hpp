// Turns verdicts and orders into records, and the board into what this actor must do. It has no I/O and no clock.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "detector/act/crew.hpp"
#include "detector/act/plan.hpp"
#include "detector/act/verdict.hpp"

namespace tallycast::act {

/// Every actor announces the plan's routes. The leader also tells the script and the JSON lines of each change in it,
/// except that the actor which ran a ban script runs its unban. While actors' rules differ, the plan has only the bans
/// that all of them uphold.
class Coordinator {
 public:
  /// How long a wish outlasts its verdict's time, so that a restarted actor can prove the flood again.
  static constexpr Duration kGrace = std::chrono::seconds(3);
  /// With more, a step would take so long that the actor seemed dead. Older wishes stay, and larger floods go first.
  static constexpr std::size_t kMostWishes = 4096;
  /// An unban script that is cut short is started up to this many times.
  static constexpr unsigned kMostRuns = 3;

  struct Rules {
    ActionConfig config;
    std::vector<std::uint16_t> actors;
    /// Why no output may cover a prefix, or empty.
    std::function<std::optional<std::string>(const ingest::Prefix&)> veto;
    /// The JSON of a verdict's alert.
    std::function<std::string(const Verdict&)> describe;
    /// Whether these rules uphold the proof of a wish.
    Upholds is_proved = [](const Record&) { return true; };
    /// Differs between actors whose rules or prefixes differ.
    std::string digest;
  };
  /// A script to run or a line to write, and the record that says it was done.
  struct Deed {
    Record record;
    bool by_hand = false;
    /// As JSON, or empty.
    std::string alert;
  };

  /// `wall_clock` is the time since 1970 at `now`. Stamps follow it where they can.
  Coordinator(std::uint16_t id, std::uint64_t life, Time now, Duration wall_clock)
      : id_(id), born_(now), wall_at_birth_(wall_clock), crew_(id, life, board_) {}

  void configure(Rules rules, Time now);
  /// The whole set that this actor's evidence calls for.
  void want(std::vector<Verdict> verdicts);
  /// How many of them are beyond kMostWishes, and wait for room.
  [[nodiscard]] std::size_t left_out() const { return left_out_; }
  /// As Crew::step(). Returns a sentence for each ban by hand that it has lifted, because the rules now forbid it.
  std::vector<std::string> step(Time now);

  /// Both throw Error with the cause of a refusal. A second attempt at an unban, with the same `request`, is none.
  void ban(const ingest::Prefix& prefix, const std::string& request, Time now);
  /// With no prefix, it lifts every ban.
  void unban(const std::optional<ingest::Prefix>& prefix, const std::string& request, Time now);

  /// Why an order for the prefix has not had all of its effect, or empty. Absent if a route is only unconfirmed.
  std::optional<std::string> shortfall(const ingest::Prefix& prefix, bool ban, Time now);

  /// It has heard from the others, and knows what those with other rules uphold.
  [[nodiscard]] bool may_act(Time now) const;
  /// The actors that have had other rules for longer than a reload takes.
  [[nodiscard]] std::vector<std::uint16_t> dissenters(Time now) const;
  /// It has run a ban script whose unban is yet to come, so it must follow the board even if it is no actor.
  [[nodiscard]] bool holds_bans() const;

  /// What to do in this step, while the scripts for `running` run here. Merge each record once its deed is done.
  std::vector<Deed> deeds(const std::set<ingest::Prefix>& running, Time now);
  /// For a script that this actor started, and that ran to its end or to its timeout.
  void script_ended(const ingest::Prefix& prefix, bool has_finished = true);

  /// False if the cluster only watches, and has lifted all that it did before.
  [[nodiscard]] bool has_work() const;
  const Plan& plan();
  /// The plan's routes that no speaker has accepted, and those that wait for room.
  std::size_t missing_routes(Time now);
  /// In order of prefix.
  std::vector<Ban> bans(Time now);

  Board& board() { return board_; }
  Crew& crew() { return crew_; }

 private:
  std::uint64_t stamp(Time now);
  void write(Record record, Time now);
  /// Learns which actors have other rules, and tells them what these uphold.
  void follow_rules(Time now);
  void state_wishes(Time now);
  /// The `since` of the oldest wish for the target, or zero.
  [[nodiscard]] std::uint64_t first_wished(const Target& target) const;
  [[nodiscard]] Record wish_for(const Verdict& verdict) const;
  [[nodiscard]] bool is_accepted(std::uint64_t route, Time now) const;
  /// What the outputs should have been told, each with the plan's reason for it.
  std::map<Subject, const Plan::Item*> due_notices(Time now);
  [[nodiscard]] std::vector<Deed> due_deeds(const std::map<Subject, const Plan::Item*>& due, Time now) const;
  /// For an open record of a ban or route that the plan lacks.
  [[nodiscard]] bool may_lift(const Record& told, Time now) const;
  [[nodiscard]] bool is_mine_to_lift(const Record& told, Time now) const;
  [[nodiscard]] bool runs_elsewhere(const Record& told, Time now) const;

  std::uint16_t id_;
  Time born_;
  Duration wall_at_birth_;
  std::uint64_t last_stamp_ = 0;
  Rules rules_;
  Board board_;
  Crew crew_;
  std::vector<Verdict> verdicts_;
  std::size_t left_out_ = 0;
  /// The targets of this life's wishes. Those of an earlier life are left to lapse, since a blackhole hides its attack.
  std::set<Target> wished_;
  Crew::Dissent dissent_;
  Time agreed_;
  Plan plan_;
  std::optional<std::uint64_t> planned_at_;
};

}  // namespace tallycast::act
