// An actor's end of the pipe to the bridge.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "detector/bans/exabgp.hpp"
#include "detector/bans/report.hpp"

namespace tallycast::detector {

/// No call waits for the bridge. The calling thread must block SIGPIPE.
class Announcer {
 public:
  struct Wanted {
    /// Each with its id.
    std::map<Route, std::uint64_t> routes;
    /// The board's serial, and how far the other actors have it. One that shares the pipe and has yet to hear of a
    /// ban's end would undo its withdrawal.
    std::uint64_t serial = 0;
    std::uint64_t shared_serial = 0;
    /// As Plan's.
    std::map<Prefix, Response> responses;
  };
  struct State {
    /// The speaker has a BGP session, and its bridge reads the pipe.
    bool speaks = false;
    /// The ids of the routes that it has accepted.
    std::set<std::uint64_t> accepted;
    /// What is wrong with the speaker or with one of the routes, or empty.
    std::string trouble;
    /// A receipt or a withdrawal is due within milliseconds.
    bool is_expecting = false;
  };

  explicit Announcer(Report& report) : report_(&report) {}

  /// Takes the routes that the bridge has for its own, as an earlier run may have left them. It does so only once.
  /// Call it before this actor catches up, since another that shares the pipe may announce a ban that this one lacks.
  void adopt(const ExabgpConfig& config, Time now);
  /// Announces or renews the wanted routes, and withdraws the others that it has announced or adopted.
  State keep(const Wanted& wanted, const ExabgpConfig& config, Time now);
  /// Stops renewing, and withdraws nothing: another actor on this host may still want the routes.
  void forget() {
    leases_.clear();
    has_adopted_ = false;
  }

 private:
  struct Lease {
    /// Empty for a route that is only adopted.
    std::string command;
    Time began;
    Time sent;
    Time checked;
    Receipt receipt = Receipt::kNone;
    /// The serial and the time at which it ceased to be wanted.
    std::optional<std::pair<std::uint64_t, Time>> dropped;
  };

  /// Throws Error if the speaker can announce nothing.
  State keep_on_pipe(const Wanted& wanted, const ExabgpConfig& config, Time now);
  void renew(const Descriptor& pipe, std::uint64_t id, Lease& lease, Time now);
  [[nodiscard]] bool is_stuck(const Descriptor& pipe, Time now);
  /// True if some withdrawal has to wait for the other actors.
  bool withdraw_all_but(const Wanted& wanted, const Descriptor& pipe, Time now);

  Report* report_;
  std::filesystem::path pipe_;
  /// By the ids of their routes.
  std::map<std::uint64_t, Lease> leases_;
  bool has_adopted_ = false;
  /// Since when every look at the pipe has found commands waiting.
  std::optional<Time> unread_since_;
};

}  // namespace tallycast::detector
