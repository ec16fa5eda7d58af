// The entries that one attack has in an actor's history: its alert's, each victim's, and that of the rest.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "detector/attacks/action_notes.hpp"
#include "detector/prefixes/prefix_table.hpp"
#include "detector/proof/inquiry.hpp"

namespace tallycast::service {

/// Where entries go, and what they are written with.
struct Archive {
  AttackHistory* history = nullptr;
  ActionNotes* actions = nullptr;
  const ingest::PrefixTable* table = nullptr;
  const act::Groups* groups = nullptr;
  /// By replica.
  std::shared_ptr<const std::vector<std::string>> names;
  std::uint16_t actor = 0;
  /// As HistoryKeeper::to_wall().
  Duration to_wall{};
};

/// What an actor knows of an attack.
struct CaseState {
  /// It starts with the attack's first alert, and ends with its last.
  detect::Alert alert;
  /// Of the alert's entry.
  std::uint64_t serial = 0;
  /// By the meters, and the end of their last sum that was over the limit.
  act::RateCurve rates;
  Time metered_over;
  /// When both its alert and its traffic were found to be over.
  std::optional<Time> closed;
  /// Empty until the prefix or the sum is known.
  std::optional<act::Inquiry> inquiry;
  std::set<ingest::Prefix> convicted;
  /// Some ingress does not give its samples.
  bool is_partial = false;

  void meter(const act::Span& sum);
};

/// It has no clock.
class CaseRecord {
 public:
  /// Renews the alert's findings, and stores the packets that they rest on. False if there are none.
  static bool examine(CaseState& attack, const Archive& archive);
  /// Takes the victims that the look at `now` has described, or all once the case is closed. True if one is new.
  bool take_victims(CaseState& attack, const Archive& archive, Time now);
  /// Tells the history of what has changed.
  void write(const CaseState& attack, const Archive& archive, Time now);

  [[nodiscard]] bool has_news() const { return has_news_; }
  /// The alert that describes the flood on what is banned.
  [[nodiscard]] const detect::Alert& alert_for(const ingest::Prefix& banned, const CaseState& attack) const;

 private:
  /// A limit that the traffic did pass, whatever the rules have become.
  struct Passed {
    std::string rule;
    detect::Rate limit;
  };
  struct Entry {
    std::uint64_t serial = 0;
    /// Its end is when the entry was closed.
    detect::Alert alert;
    act::Figures figures;
    Passed passed;
  };
  struct Victim : Entry {
    /// As in VictimRecord.
    Time proved;
    /// The history has yet to be told.
    bool has_changed = false;
  };

  [[nodiscard]] bool has_one_flood(const CaseState& attack) const;
  [[nodiscard]] Entry whole_of(const CaseState& attack) const;
  void write_victim(const ingest::Prefix& address, const Entry& entry, const CaseState& attack, const Archive& archive,
                    Time now);
  void write_rest(const Entry& whole, const CaseState& attack, const Archive& archive, Time now);
  /// `fields` are those that not every entry has.
  void put(const Entry& entry, const Json& fields, ActionNotes::Convicted convicted, const CaseState& attack,
           const Archive& archive, Time now);

  Passed passed_;
  /// As kMembers. They outlast their group.
  std::vector<std::string> members_;
  /// The floods on single addresses that go on or have ended lately, and how many there have been.
  std::map<ingest::Prefix, Victim> victims_;
  std::size_t floods_ = 0;
  /// Some victim has changed since the last write().
  bool has_news_ = false;
  /// Of the rest: its entry, if it ever had one, whether that is shown, and the last of its packets that is stored.
  std::uint64_t rest_serial_ = 0;
  bool has_rest_ = false;
  Time rest_stored_;
};

}  // namespace tallycast::service
