// The bridge's dialogue with ExaBGP: which routes it should hold, and which it has accepted. It has no I/O or clock.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "detector/bans/exabgp.hpp"

namespace tallycast::detector {

/// ExaBGP keeps one route for each prefix, with no owner, so nothing could tell a ban's route from an equal one of the
/// operator's. It must therefore have no other source of routes. An inspection of its configuration and its table comes
/// before the first command and is repeated, and an ExaBGP that fails it is given no route.
///
/// Commands go in rounds, one round at a time. Each ends with a question whose answer marks the end, because ExaBGP's
/// acknowledgments do not say which command they are for.
class Speaker {
 public:
  /// `has_cli` says that ExaBGP takes commands from exabgpcli, which its answers do not show.
  explicit Speaker(bool has_cli = false) : has_cli_(has_cli) {}

  /// A line from the pipe. Anything but the announcement or withdrawal of a route is ignored.
  void take(std::string_view command, Time now);
  /// A line of an earlier bridge's announcements(). Unless an actor renews the route, it is only withdrawn.
  void inherit(std::string_view command, Time now);
  /// A line from ExaBGP.
  void hear(std::string_view line);
  /// The lines of the next round, if one is due.
  std::string next_round(Time now);

  /// The announcement of every route that ExaBGP may hold, a line each.
  [[nodiscard]] std::string announcements() const;
  /// By route_id(), and for kSpeakerId.
  [[nodiscard]] std::map<std::uint64_t, Receipt> receipts() const;
  /// Says why ExaBGP is refused, or else names a withdrawal that is late and the routers that lack routes. Empty if
  /// all is well.
  [[nodiscard]] std::string note(Time now) const;

 private:
  static constexpr Duration kAnswerLimit = std::chrono::seconds(5);

  struct Held {
    std::string command;
    RouteListing listing;
    /// The forms in which ExaBGP has been given it. It may still have each in its queue.
    std::set<std::string> given;
    Time end;
    /// Since when it is no longer wanted.
    std::optional<Time> ended;
    /// How many lists in a row have belied ExaBGP's acknowledgment.
    unsigned misses = 0;
    bool inherited = false;
    /// ExaBGP has yet to be told.
    bool due = true;
    bool withdrawn = false;
    /// It was in a round that had an error, so it now goes in rounds of its own.
    bool suspect = false;
    /// To its latest command.
    Receipt answer = Receipt::kNone;

    /// One miss may come from a reload, which the next command makes up for.
    [[nodiscard]] bool is_held_back() const { return misses > 1; }
  };
  /// For each neighbour, the families that both ends have. One with no session has none.
  using Sessions = std::map<std::string, std::set<std::string>>;
  /// By the key of a route, the effect that it has at each neighbour.
  using Table = std::map<std::string, std::map<std::string, std::string>>;
  struct Round {
    /// When ExaBGP last answered, or else was asked.
    Time heard;
    bool has_new_lines = false;
    std::vector<std::uint64_t> routes;
    bool has_error = false;
    bool is_acknowledged = false;
    /// If the round asks for them.
    std::optional<Sessions> sessions;
    /// The neighbour that the lines are about, unless that has shown no session.
    std::string neighbour;
    bool inspects = false;
    Table table;
    std::vector<std::string> config;
  };
  /// ExaBGP may yet answer the rounds that were given up, and those answers must not be taken for a later round's.
  struct Backlog {
    unsigned ends = 0;
    bool has_answered = false;
    bool has_new_lines = false;
    /// When it last spoke, or else was asked.
    Time heard;
  };

  void give_up_round(Time now);
  /// What to send while the backlog lasts, or nothing once it is over.
  std::optional<std::string> drain(Time now);
  std::string command_for(Held& route) const;
  std::string due_commands(Round& round);
  static void hear_of_session(const std::vector<std::string>& words, Round& round);
  void end_round();
  void settle(std::uint64_t id, const Round& round);
  void set_sessions(Sessions sessions);
  void inspect(Round& round);
  /// The key of a route that the table has and this bridge has not given, or empty.
  std::string find_stranger(const Table& table);
  void compare(Table& table);

  bool has_cli_;
  std::map<std::uint64_t, Held> routes_;
  std::optional<Round> round_;
  Backlog backlog_;
  Sessions sessions_;
  /// Why ExaBGP gets no routes, or empty. Absent until the first inspection.
  std::optional<std::string> refusal_;
  /// When each was last asked for, and when it is next. That is absent until the answer has come.
  Time sessions_asked_;
  std::optional<Time> sessions_due_ = Time::min();
  Time inspected_;
  std::optional<Time> inspection_due_ = Time::min();
};

}  // namespace tallycast::detector
