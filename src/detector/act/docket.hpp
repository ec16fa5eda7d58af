// Turns convictions into the bans that one actor wants, and keeps each for its linger. It has no I/O and no clock.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "detector/act/inquiry.hpp"
#include "detector/act/sight.hpp"
#include "detector/act/verdict.hpp"

namespace tallycast::act {

/// The rules and prefixes in force. They must outlive its use.
struct Statutes {
  const Policy* policy = nullptr;
  const ActionConfig* config = nullptr;
  const ingest::PrefixTable* table = nullptr;
  /// For the rules that have no window of their own.
  Duration window{};

  [[nodiscard]] Terms terms_for(const ingest::Prefix& tracked) const;
  /// Why no alert may ban the prefix, or empty.
  [[nodiscard]] std::optional<std::string> refusal_of(const ingest::Prefix& prefix) const;
  /// Whether a ban that was proved under any rules, would have been under these. The last two are as in Verdict.
  [[nodiscard]] bool upholds(const ingest::Prefix& prefix, const Allowance& passed, const detect::Rate& proved) const;
};

class Docket {
 public:
  /// Call it first, and whenever the rules or the prefixes change. It drops the bans that they no longer allow.
  void configure(const Statutes& statutes);

  /// The prefixes whose floods an operator has unbanned. Their verdicts go on under rules that would ban nothing, or
  /// the same flood would pass for the next under later ones. True if they have changed.
  bool follow(std::set<ingest::Prefix> unbanned);
  [[nodiscard]] bool follows(const ingest::Prefix& prefix) const { return unbanned_.contains(prefix); }
  [[nodiscard]] bool follows_any_in(const ingest::Prefix& tracked) const;

  void enter(const Conviction& conviction, const detect::Alert& alert, std::shared_ptr<const Findings> findings,
             Time now);
  /// For an alert on a group's sum, at least once a second while it is active.
  void enter_sum(const detect::Alert& alert, Time now);

  /// Drops the bans that have served their linger. Returns all that are left if that is news, which a later `until` is
  /// only now and then.
  std::optional<std::vector<Verdict>> review(Time now, const Sight& sight = {});
  [[nodiscard]] bool empty() const { return entries_.empty(); }
  /// Names one flood that is proved and may not be banned, or is empty.
  [[nodiscard]] std::string problem() const;

 private:
  struct Entry {
    Verdict verdict;
    Time last_over;
    /// The flood counts as going on until then, so that no linger is too short for the next look to renew the ban.
    Time lasts_until;
    std::optional<std::string> refusal;
    /// When the present rules came, if they do not uphold its proof.
    std::optional<Time> passes_since;
    /// The latest spell of rules under which an unbanned flood may not show, as when it is allowed.
    std::optional<Spell> excused;
  };
  /// A prefix, or the name of a sum.
  using Name = std::pair<std::optional<ingest::Prefix>, std::string>;

  [[nodiscard]] bool follows(const Name& name) const { return name.first && follows(*name.first); }
  void apply_statutes(Entry& entry) const;
  void follow_rules(Entry& entry) const;
  void excuse_hidden_floods(const Sight& sight, Time now);
  [[nodiscard]] bool lingers(const Name& name, const Entry& entry, const Sight& sight, Time now) const;
  void drop_if_watching();
  /// Drops the entries of floods that are over, except the oldest, whose bans may be in force.
  void make_room(Time now);

  Statutes statutes_;
  std::map<Name, Entry> entries_;
  std::set<ingest::Prefix> unbanned_;
  bool has_news_ = false;
  Time last_told_;
  Time last_reviewed_;
  /// A flood that goes on was turned away less than a look ago.
  Time full_until_;
};

}  // namespace tallycast::act
