// Which hosts have run a ban script and not its unban. The witnesses keep this, so that it outlasts the actors'
// folders.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "detector/bans/board.hpp"
#include "protocol/control/register.hpp"

namespace tallycast::detector {

/// One actor's part of the log, and how much of that is saved. It has no I/O and no clock.
class ScriptLog {
 public:
  /// A flood must be banned while the witnesses are away too.
  static constexpr Duration kLongestWait = std::chrono::milliseconds(200);

  struct Entry {
    std::uint16_t host = 0;
    BanSubject script;
    /// From before the run.
    std::uint64_t stamp = 0;
    Handling handling;

    /// A record to merge with a board's, which is null if it has none.
    [[nodiscard]] OutputRecord added_to(const OutputRecord* known) const;
  };

  explicit ScriptLog(std::uint16_t host) : host_(host) {}

  /// `scripts` are the bans that this host holds or is about to run. New ones get a new stamp.
  void follow(const std::map<BanSubject, Handling>& scripts, const std::function<std::uint64_t()>& stamp, Time now);
  /// This host may have run the ban script, and only the end of its own unban script releases it. A ban after that gets
  /// a new entry, or that unban would pass for its end.
  void hold(const BanSubject& script) { held_.insert(script); }
  void release(const BanSubject& script);
  [[nodiscard]] const std::set<BanSubject>& held() const { return held_; }
  [[nodiscard]] std::vector<Entry> entries() const;
  /// It rises with each change of entries().
  [[nodiscard]] std::uint64_t revision() const { return revision_; }
  void note_saved(std::uint64_t revision) { saved_ = revision; }
  [[nodiscard]] bool is_saved() const { return saved_ == revision_; }

  /// True once the ban's entry is saved, or has waited for kLongestWait.
  [[nodiscard]] bool may_run(const BanSubject& script, Time now) const;
  /// When the next such wait ends, or Time::max().
  [[nodiscard]] Time next_due(Time now) const;

 private:
  struct Slot {
    std::uint64_t stamp = 0;
    std::uint64_t revision = 0;
    Time due;
    Handling handling;
  };

  std::uint16_t host_;
  std::map<BanSubject, Slot> slots_;
  std::set<BanSubject> held_;
  std::uint64_t revision_ = 0;
  std::uint64_t saved_ = 0;
};

inline constexpr std::string_view kScriptsCell = "ban-scripts";
/// From that cell's value. Throws Error if it cannot be read.
std::vector<ScriptLog::Entry> scripts_in(std::string_view value);

/// The whole log, in the register.
class ScriptLogStore {
 public:
  using Entries = std::vector<ScriptLog::Entry>;

  /// `cells` must outlive it.
  ScriptLogStore(ControlRegister& cells, std::uint16_t host) : cells_(&cells), host_(host) {}

  /// Replaces this host's entries if `own` is given, and returns those of all hosts. Empty if the witnesses did not
  /// answer. Throws Error if the register is full, or the log cannot be read.
  std::optional<Entries> exchange(const std::optional<Entries>& own);

 private:
  ControlRegister* cells_;
  std::uint16_t host_;
  Cell cached_;
};

}  // namespace tallycast::detector
