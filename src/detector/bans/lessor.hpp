// Issues the leases of one run of an actor, and tells the board what that run hears. It has no I/O and no clock.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "detector/bans/board.hpp"
#include "detector/bans/plan.hpp"
#include "detector/bans/successions.hpp"
#include "detector/proof/ban_rules.hpp"

namespace tallycast::detector {

/// A proof starts a lease, and any reading over the limit extends it. The rules are asked once, as the flood is seen.
class Lessor {
 public:
  struct Rules {
    MeasureChoice judge;
    /// The JSON of a verdict's alert.
    std::function<std::string(const Verdict&)> describe;
    Duration linger{};
    /// As ActionConfig's.
    std::map<std::uint16_t, Duration> longer_lingers;
  };
  /// What the actor knows at one step.
  struct Turn {
    Time now;
    /// Where it is false the proof waits, unless its prefix is banned already.
    Holds may_start = [](const Prefix&, const Handling&) { return true; };
    /// The actor is stopping, so nothing is put off.
    bool is_last = false;
  };

  /// `board` and `exemptions` must outlive it. `stamp` gives a new stamp.
  Lessor(std::uint64_t life, BanBoard& board, const ExemptionEnds& exemptions, std::function<std::uint64_t(Time)> stamp)
      : life_(life), board_(&board), exemptions_(&exemptions), stamp_(std::move(stamp)) {}

  void configure(Rules rules);
  void place_routers(const RouterPlaces& places) { successions_.configure(places); }
  /// No flood is taken to go on until a verdict says so again. One whose limit is gone gets no verdict of its end.
  void doubt_floods(Time now);
  /// True if they call for a remedy that is new here.
  bool take(Sightings sightings, Time now);
  /// Writes the leases that are due.
  void issue(const Turn& turn);
  /// Writes this run's spell if a lease needs it. Call it before the board's leases are pruned.
  void tell_hearing(Time now);

  /// The last turn had more leases than it could write, so the next should come soon.
  [[nodiscard]] bool is_behind() const { return is_behind_; }
  /// How many routes wait, because BanBoard::kMostBanned floods go on.
  [[nodiscard]] std::size_t left_out() const { return left_out_; }
  /// Adds the bans that it has proved and not started.
  void add_waiting(BanSet& bans) const;
  /// What would be banned for floods that go on, but for an exemption.
  [[nodiscard]] std::set<Prefix> exempt_floods() const;
  /// Names one flood that is proved and may not be banned, or is empty.
  [[nodiscard]] std::string refusal(Time now) const { return now < refused_until_ ? refusal_ : ""; }

 private:
  /// All that is known of the floods that call for one remedy.
  struct Draft {
    Lease::Flood flood;
    /// Of the largest of them.
    std::shared_ptr<const Verdict> verdict;
    /// When they were first seen here.
    Time seen_from;
    /// They are taken to go on until then, unless a verdict says otherwise.
    Time lasts_until;
    /// The lease ends no earlier, however short the linger is.
    Time least_end;
    /// Of the last lease that it gave: the start of its proof, and when the next may follow.
    std::optional<Time> issued_from;
    Time next_due;
    bool has_news = false;
    bool is_exempt = false;
  };
  using Drafts = std::map<Remedy, Draft>;

  void enter(const std::shared_ptr<const Verdict>& verdict, Time now);
  void enter_reading(const Measure& measure, const std::shared_ptr<const Verdict>& verdict, Time now);
  void enter_filters(const Prefix& prefix, const std::shared_ptr<const Verdict>& verdict, Time now);
  /// The times are the remedy's own, which may be earlier than the verdict's.
  void draft(const Remedy& remedy, const std::shared_ptr<const Verdict>& verdict, Time proved_from, Time last_over,
             Time now);
  void refuse(std::string sentence, Time now);
  [[nodiscard]] Time end_of(const Remedy& remedy, const Draft& draft, Time now) const;
  /// The oldest lease of the target that no exemption voids, or null.
  [[nodiscard]] const Lease* first_standing(const BanTarget& target) const;
  /// Whether such a lease drops or diverts as the remedy does.
  [[nodiscard]] bool stands(const Remedy& remedy) const;
  /// Notes whether an exemption voids it. False once it has nothing more to give.
  bool is_alive(const Remedy& remedy, Draft& draft, Time now) const;
  /// Drops the drafts that are spent. Returns those that are due, with the largest of the new ones first.
  std::vector<Drafts::iterator> review(const Turn& turn);
  void write(const Remedy& remedy, Draft& draft, Time now);
  /// Makes the heir a carrier of each flood that last came through the giver while the heir was heard.
  void follow(Succession succession, Time heir_heard, Time now);
  void extend_spell(Time now);
  void write_spell(Time now);

  std::uint64_t life_;
  BanBoard* board_;
  const ExemptionEnds* exemptions_;
  std::function<std::uint64_t(Time)> stamp_;
  Rules rules_;
  Drafts drafts_;
  Successions successions_;
  bool is_behind_ = false;
  std::size_t left_out_ = 0;
  std::string refusal_;
  Time refused_until_;
  /// It enters the spell only once the leases of the floods that it had have been written.
  std::optional<Heard> heard_;
  std::optional<Spell> spell_;
  /// How far the board has that spell.
  Time told_until_;
};

}  // namespace tallycast::detector
