// Which switches a node's frames go through, in the fast lane.
#pragma once

#include <array>
#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "protocol/fast/lane/cores.hpp"
#include "protocol/fast/lane/recent_signals.hpp"
#include "protocol/fast/lane/source.hpp"

namespace tallycast {

/// The switches that a replica sends its signals through, and its time.
struct Ways {
  /// Of its own region, of the one that stands in, and of the next while that is in doubt.
  std::array<NodeId, 3 * kWays> switches{};
  std::size_t count = 0;
  CommonTime common;
  /// If set, it keeps what is sent, as of this time.
  RecentSignals* recent = nullptr;
  Time now;
  /// See Grapevine.
  Topic mark{};
  /// Zero while a whole pair of its own core works. Otherwise a digest of the switches that do, so that the replicas of
  /// a region that reach different meters have different ones.
  std::uint16_t detour = 0;

  /// Sends all the frames through each switch.
  void send(Network& network, std::span<const Buffer> frames) const;
};

/// The least FastSource::missing of those that answer, or kNoMeter if none does.
std::uint16_t fewest_missing(std::span<const FastSource> switches, Time now);

/// A node uses the nearest Core. While that does not work, a replica uses the next one too, and makes up for what was
/// lost meanwhile. Its owner greets the switches, and keeps what is known of them up to date.
class SwitchWays {
 public:
  /// A Core, and this node's contact with it.
  struct Contact {
    Core core;
    /// The part of `switches_` that is its own.
    std::span<FastSource> switches;
    /// When it was last seen not to work.
    Time failed = kLongAgo;

    /// That switch of its own answers promptly, and none reaches the meters better.
    [[nodiscard]] bool is_useful(const FastSource& source, Time now) const;
    /// What a node of this role tells that switch of the others: kHearsNeighbours and kHearsAll.
    [[nodiscard]] std::uint16_t hearing(const FastSource& source, Role role, Time now) const;
  };

  /// The context must outlive it.
  SwitchWays(Context& context, Time now);

  /// Call at each poll. Returns when to call it again, which is `now` if the switches in use must be greeted at once.
  /// A core that has failed has a stand-in until it has worked for the time of `recovery`.
  Time review(Duration recovery, Time now);

  [[nodiscard]] std::span<FastSource> switches() { return switches_; }
  [[nodiscard]] std::span<const FastSource> switches() const { return switches_; }
  [[nodiscard]] std::span<const Contact> cores() const { return cores_; }
  [[nodiscard]] std::size_t cores_used() const { return cores_used_; }
  [[nodiscard]] bool hears_a_switch(Time now) const;

  /// At a replica, as of the last review: two switches of its own core that answer, or failing that any, and two of
  /// each core that stands in. Those that reach the most meters come first.
  [[nodiscard]] Ways ways(const CommonTime& common, Topic mark, Time now) const;
  /// At an aggregator: sends the frames through two switches of each core that has another meter.
  void send_to_all_meters(std::span<const Buffer> frames, Time now) const;
  /// Every other switch of its core, of those that answer, or failing that of all. So each replica's pair has one for
  /// each `side`.
  [[nodiscard]] std::vector<NodeId> alternate_switches(std::size_t side, Time now) const;
  /// `has_sums_of` says whether that meter's sums come, or are not needed.
  void add_status(NodeStatus& status, Time now, bool takes_signals,
                  const std::function<bool(NodeId)>& has_sums_of) const;

 private:
  /// Sets `cores_used_`. Returns when the answers of the last will be overdue, if there is another to turn to.
  Time choose_cores(Duration recovery, Time now);
  [[nodiscard]] std::uint16_t detour(Time now) const;
  /// Sets `ways_`, and makes up for what ways that had died did not carry.
  void review_ways(Time now);

  Context* context_;
  /// Core by core, and its own pair first.
  std::vector<FastSource> switches_;
  /// Nearest first. It takes rates from the first so many, and signals through them.
  std::vector<Contact> cores_;
  std::size_t cores_used_ = 1;
  Ways ways_;
  /// At a replica that has spare ways.
  std::unique_ptr<RecentSignals> recent_;
  /// Since when none of its ways has worked.
  Time stranded_at_ = kNever;
  /// At an aggregator: the pairs of its core's switches that replicas use.
  std::vector<std::array<NodeId, kWays>> pairs_;
  bool must_greet_ = false;
};

}  // namespace tallycast
