// The one time base on which all nodes date traffic.
#pragma once

#include <cstdint>
#include <optional>
#include <tuple>

#include "protocol/base/clock_line.hpp"
#include "protocol/base/fast_timers.hpp"

namespace tallycast {

/// What a node's idea of the common time rests on.
enum class ClockBasis : std::uint8_t { kNone, kRoundTrip, kHosts };

/// The common time is this node's Clock plus `offset`, give or take `error`. With round trips, the error leaves out
/// that a path may be lopsided even at its quickest.
struct CommonTime {
  Duration offset{};
  Duration error{};
  ClockBasis basis = ClockBasis::kNone;
  /// Names the time base. Times of two eras have nothing to do with each other.
  std::uint32_t era = 0;
  /// A short name for the keeper and its term. The times of two keepers start alike, and then drift apart.
  std::uint16_t keeper = 0;
};

/// It is synchronised, and arithmetic on what it says cannot overflow.
bool is_usable(const HostClock& host);

/// However lopsided its paths are, it errs too little to cost a flag.
bool is_sure(const ClockLine& line);

/// The common time against one node's clock. It is the clock of one switch, the keeper, which took it over without a
/// step from the keeper before. In a cluster with regions it is the hosts' synchronised time, while any host has that.
struct Reckoning {
  /// In place of a keeper's name, which is odd.
  static constexpr std::uint32_t kHosts = 2;

  /// Counts the keepers. At zero there has been none, and the time is only a switch's proposal.
  std::uint32_t term = 0;
  std::uint32_t era = 0;
  /// Drawn by each run of a switch.
  std::uint32_t keeper = 0;
  /// The common time at which the keeper was last known to run.
  Time vouched;
  ClockLine line;

  /// Everybody follows the highest that they have heard of, so nothing has to be agreed.
  [[nodiscard]] auto rank() const { return std::tuple(is_kept_by_hosts(), term, era, keeper); }
  [[nodiscard]] bool is_kept_by_hosts() const { return keeper == kHosts && unkept_for() <= timers::kKeeperLapse; }
  [[nodiscard]] Duration unkept_for() const { return line.at + line.offset - vouched; }
  /// The same against another clock, given the line from that clock to this one.
  [[nodiscard]] Reckoning seen_through(const ClockLine& hop) const {
    return {term, era, keeper, vouched, hop.then(line)};
  }
  [[nodiscard]] bool is_sane() const { return line.is_sane() && ClockLine::is_sane_span(vouched.time_since_epoch()); }
  static void fields(auto& io, auto& m) {
    io(m.term, m.era, m.keeper, m.line);
    wide_fields(io, m.vouched);
  }
};

/// Switches tell the time to nodes, and nodes tell it to switches. So it lasts as long as any one of them runs, and no
/// switch has to reach another.
class CommonClock {
 public:
  /// Paths between regions are not taken to be alike in both directions, so there their length counts as an error.
  explicit CommonClock(bool has_regions) : has_regions_(has_regions) {}
  /// For a switch, which proposes a new era in case nobody knows of one.
  CommonClock(bool has_regions, std::uint64_t random, Time now);

  /// With regions, takes the time from this host's clock, if that is synchronised and nothing better has been heard.
  void read_host(const HostClock& host, Time now);
  /// That clock has been shown to be wrong, so the time that came from it is given up.
  void disown_host();
  [[nodiscard]] bool follows_host() const { return source_ == kOwnHost; }

  /// Takes a reckoning against this node's clock, if it is the best so far. `from` names the run of the node that gave
  /// it.
  void hear(std::uint64_t from, Reckoning heard, Time now);
  /// For a switch that has just heard a node: it becomes the keeper if neither knows of one that runs.
  /// `ended` is the name of a keeper whose switch that node has seen restart, or zero.
  void keep_if_unkept(std::uint32_t ended, Time now);

  [[nodiscard]] Reckoning reckoning(Time now) const;
  [[nodiscard]] CommonTime common(Time now) const;

 private:
  /// As a source. No run has this name.
  static constexpr std::uint64_t kOwnHost = 0;

  bool has_regions_;
  /// Zero except at a switch.
  std::uint32_t own_name_ = 0;
  Time started_;
  Reckoning held_;
  /// Empty while it holds nothing that it has heard.
  std::optional<std::uint64_t> source_;
};

}  // namespace tallycast
