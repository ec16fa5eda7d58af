// The bridge's dialogue with ExaBGP: which routes it should hold, and which it has accepted. It has no I/O or clock.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "detector/act/exabgp.hpp"

namespace tallycast::act {

/// Commands go in rounds, one round at a time. Each ends with a question whose answer marks the end, because ExaBGP's
/// acknowledgments may be turned off, and do not say which command they are for.
class Speaker {
 public:
  /// A line from the pipe. Anything but the announcement or withdrawal of a route is ignored.
  void take(std::string_view command, Time now, Duration lease = kLease);
  /// A line from ExaBGP.
  void hear(std::string_view line);
  /// The lines of the next round, if one is due.
  std::string next_round(Time now);

  /// The announcement of every route that ExaBGP may hold, a line each.
  [[nodiscard]] std::string announcements() const;
  /// By route_id(), and for kSpeakerId.
  [[nodiscard]] std::map<std::uint64_t, Receipt> receipts() const;

 private:
  struct Lease {
    std::string command;
    Time end;
    /// ExaBGP has yet to be told.
    bool due = true;
    bool withdrawn = false;
    /// It was in a round that had an error, so it now goes in rounds of its own.
    bool suspect = false;
    /// ExaBGP may hold it.
    bool was_accepted = false;
    Receipt answer = Receipt::kNone;
  };
  /// For each neighbour that has a session, the families that both ends have.
  using Sessions = std::map<std::string, std::set<std::string>>;
  struct Round {
    Time began;
    std::vector<std::uint64_t> routes;
    /// A neighbour that was given a route by name, to learn whether it takes this process's routes at all.
    std::string probed;
    bool has_error = false;
    /// If the round asks for them.
    std::optional<Sessions> sessions;
    std::string neighbour;
    std::size_t neighbours = 0;
  };

  std::string due_commands(Round& round);
  std::string probe(Round& round) const;
  void end_round();
  void settle(std::uint64_t id, const Round& round);
  void set_sessions(Sessions sessions);

  std::map<std::uint64_t, Lease> leases_;
  std::optional<Round> round_;
  Sessions sessions_;
  std::size_t neighbours_ = 0;
  /// For those that have been probed.
  std::map<std::string, bool> takes_routes_;
  std::optional<Time> asked_;
};

}  // namespace tallycast::act
