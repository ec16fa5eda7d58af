// An actor's end of the pipe to the bridge.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "detector/act/exabgp.hpp"
#include "detector/act/report.hpp"

namespace tallycast::act {

/// No call waits for the bridge. The calling thread must block SIGPIPE.
class Announcer {
 public:
  struct State {
    /// The speaker has a BGP session, and its bridge reads the pipe.
    bool speaks = false;
    /// The ids of the routes that it has accepted.
    std::set<std::uint64_t> accepted;
    /// What is wrong with the speaker or with one of the routes, or empty.
    std::string trouble;
    /// A receipt should come within milliseconds.
    bool is_expecting = false;
  };

  explicit Announcer(Report& report) : report_(&report) {}

  /// Announces or renews these routes, which come with their ids, and withdraws those that it announced before.
  State keep(const std::map<Route, std::uint64_t>& routes, const ExabgpConfig& config, Time now);
  /// Stops renewing, and withdraws nothing: another actor on this host may still want the routes.
  void forget() { leases_.clear(); }

 private:
  struct Lease {
    std::string command;
    Time began;
    Time sent;
    Time checked;
    Receipt receipt = Receipt::kNone;
  };

  /// Throws Error if the speaker can announce nothing.
  State keep_on_pipe(const std::map<Route, std::uint64_t>& routes, const ExabgpConfig& config, Time now);
  void renew(const Descriptor& pipe, std::uint64_t id, Lease& lease, Time now);
  [[nodiscard]] bool is_stuck(const Descriptor& pipe, Time now);
  void withdraw_all_but(const std::map<Route, std::uint64_t>& routes, const Descriptor& pipe);

  Report* report_;
  std::filesystem::path pipe_;
  std::map<Route, Lease> leases_;
  /// Since when every look at the pipe has found commands waiting.
  std::optional<Time> unread_since_;
};

}  // namespace tallycast::act
