// Turns convictions into the bans that one actor wants, and keeps each for its linger. It has no I/O and no clock.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "detector/proof/ban_rules.hpp"

namespace tallycast::act {

class WantedBans {
 public:
  /// Call it first, and whenever the rules or the prefixes change. It drops the bans that they no longer allow.
  void configure(const BanRules& rules);

  /// The filters that an operator has lifted from these prefixes do not come back with their next floods.
  void set_unbanned(std::set<ingest::Prefix> unbanned) { unbanned_ = std::move(unbanned); }

  void enter(const Conviction& conviction, const detect::Alert& alert, std::shared_ptr<const Findings> findings,
             Time now);
  /// For an alert on a group's sum, at least once a second while it is active.
  void enter_sum(const detect::Alert& alert, std::shared_ptr<const Findings> findings, Time now);

  /// Drops the bans that have served their linger. Returns all that are left if that is news, which a later `until` is
  /// only now and then.
  std::optional<std::vector<Verdict>> review(Time now);
  [[nodiscard]] bool empty() const { return entries_.empty(); }
  /// Names one flood that is proved and may not be banned, or is empty.
  [[nodiscard]] std::string problem() const;

 private:
  struct Entry {
    Verdict verdict;
    Time last_over;
    /// The flood counts as going on until then, so that no linger is too short for the next look to renew the ban.
    Time lasts_until;
    /// The same for its floods under other alerts.
    Time others_last_until;
    Measures measures;
  };
  /// A prefix, or the name of a sum. The diversion of a sum has both.
  using Name = std::pair<std::optional<ingest::Prefix>, std::string>;

  void join_other_flood(const Conviction& conviction, Entry& entry, Time now);
  void apply_rules(Entry& entry) const;
  [[nodiscard]] Time linger_end(const Entry& entry) const;
  [[nodiscard]] std::vector<Verdict> verdicts(Time now) const;
  /// Drops the entries of floods that are over, except the oldest, whose bans may be in force.
  void make_room(Time now);

  BanRules rules_;
  std::map<Name, Entry> entries_;
  std::set<ingest::Prefix> unbanned_;
  bool has_news_ = false;
  Time last_told_;
  Time last_reviewed_;
  /// A flood that goes on was turned away less than a look ago.
  Time full_until_;
};

}  // namespace tallycast::act
