// Finds the keys whose network-wide rate is above a limit.
#pragma once

#include <algorithm>
#include <chrono>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "tallycast/limits.hpp"
#include "tallycast/observer.hpp"
#include "tallycast/types.hpp"

namespace tallycast {

inline constexpr Duration kMinWindow = std::chrono::milliseconds(1);
inline constexpr Duration kMaxWindow = std::chrono::seconds(60);
/// The most different windows in one query.
inline constexpr std::size_t kMaxWindows = 16;
inline constexpr unsigned kMaxMinSamples = 10;
/// A report lists the keys that pass this share of their limit.
inline constexpr double kRateFloor = 0.6;
inline constexpr std::size_t kBusiestKeys = 100;
inline constexpr std::size_t kReservedTracks = 4096;

/// Whether either figure is above the limit's. A figure of zero in the limit means no limit.
constexpr bool exceeds(const Rate& rate, const Rate& limit) {
  return (limit.bits_per_s > 0 && rate.bits_per_s > limit.bits_per_s) ||
         (limit.packets_per_s > 0 && rate.packets_per_s > limit.packets_per_s);
}

/// The larger of the two figures' shares of the limit. Zero if there is no limit.
constexpr double share_of(const Rate& rate, const Rate& limit) {
  return std::max(limit.bits_per_s > 0 ? rate.bits_per_s / limit.bits_per_s : 0,
                  limit.packets_per_s > 0 ? rate.packets_per_s / limit.packets_per_s : 0);
}

constexpr Rate highest(const Rate& one, const Rate& other) {
  return {std::max(one.bits_per_s, other.bits_per_s), std::max(one.packets_per_s, other.packets_per_s)};
}

constexpr Rate operator*(const Rate& rate, double factor) {
  return {rate.bits_per_s * factor, rate.packets_per_s * factor};
}

/// A limit on the traffic in any span as long as the window.
struct RateLimit {
  Rate rate;
  Duration window = std::chrono::milliseconds(20);
  friend bool operator==(const RateLimit&, const RateLimit&) = default;
};

struct RateGroup {
  std::string name;
  RateLimit limit;
  std::vector<Key> keys;
};

struct RateQuery {
  /// For each key that no group in `each` names.
  RateLimit limit;
  /// Limits for each key by itself. A key is in one of these at most.
  std::vector<RateGroup> each;
  /// Limits on the sum of a group's keys. Groups may overlap, and their names differ.
  std::vector<RateGroup> sums;
  /// A rate is over its limit only if it rests on this many entries of comparable size.
  unsigned min_samples = 1;

  /// Throws Error, naming the group and the cause.
  void validate() const;
};

/// What a rate is of: one key, or the sum of a group. Keys sort before sums.
enum class Subject : std::uint64_t {};
inline constexpr Subject kFirstSum{std::uint64_t{1} << 32U};
inline constexpr Subject kLastSubject{(std::uint64_t{1} << 33U) - 1};

constexpr Subject subject_of(Key key) { return Subject{raw(key)}; }
/// A sum is known by a digest of its group's name, so it outlasts a change of members.
Subject subject_of_sum(std::string_view name);
constexpr std::optional<Key> key_of(Subject subject) {
  return subject < kFirstSum ? std::optional(static_cast<Key>(raw(subject))) : std::nullopt;
}

namespace rates {
class Table;
}

/// A query in the form that is looked up. One with large groups takes long to build, so build it outside any observer.
/// Copies share their memory.
class RatePlan {
 public:
  /// Throws Error for a bad query.
  explicit RatePlan(const RateQuery& query);

  /// The position of the subject's group in RateQuery::each or RateQuery::sums, if it has one.
  [[nodiscard]] std::optional<std::size_t> group_of(Subject subject) const;
  /// Of all but RateQuery::limit.
  [[nodiscard]] std::uint64_t digest() const;

 private:
  friend class RateMeter;
  std::shared_ptr<const rates::Table> table_;
};

struct IngressShare {
  std::uint16_t replica = 0;
  /// Of the recent traffic, from 0 to 1.
  double share = 0;
};

/// What a meter knows of one busy subject. Like all times in a report, these are on the clock of the node that gets it.
struct RatePeak {
  Subject subject{};
  /// The meter's limit for it.
  RateLimit limit;
  /// For each counter, in its fullest window since the last list. A lower bound, unless the counts are estimates from
  /// samples.
  Rate rate;
  /// A lower bound in any case: `rate`, less what sampling noise could explain.
  Rate proven;
  /// When that window ended.
  Time at;
  /// The last time that the meter could not rule out a rate over `limit`.
  std::optional<Time> last_over;
  /// How many entries of equal size the recent traffic amounts to, up to kMaxMinSamples.
  std::uint8_t samples = 0;
  /// Up to five replicas that carry the most, largest first. Empty under the limit.
  std::vector<IngressShare> ingresses;
};

/// Says that a list is complete. Only this proves a rate low: a subject that no report mentions may have any rate.
struct RateCoverage {
  /// The list holds each subject from `first` to `last` that passed `floor` of its limit between `since` and `made`.
  Subject first{};
  Subject last = kLastSubject;
  double floor = kRateFloor;
  Time since;
  Time made;
  /// RatePeak::rate covers the time from here to `made`.
  Time peaks_since;
  /// The meter has had every update that was saved before this. Empty if it can prove nothing.
  std::optional<Time> current_to;
  /// What a rate may lack, as a share of its limit, because publishers hold counts back.
  double shortfall = 0;
  /// The most packets that one sample stood for lately. It is 1 where every packet is counted.
  std::uint32_t sampling = 1;
};

struct KeyRate {
  Key key{};
  Rate rate;
};

/// Figures of the last whole second, for people to look at.
struct RateSurvey {
  Rate all_keys;
  /// Estimates for up to kBusiestKeys, by bits and highest first.
  std::vector<KeyRate> busiest;
};

/// The part of the cluster that a meter sees. It has measured only the keys from `begin` to before `end`, and its
/// figure for a sum has only those of the group's keys.
struct MeterShard {
  std::uint8_t index = 0;
  std::uint8_t count = 1;
  Key begin{};
  Key end{UINT32_MAX};

  [[nodiscard]] bool has(Key key) const { return key >= begin && key < end; }
};

/// Either the subjects that have just risen through their limits, or a part of the regular list, or a survey.
struct RateReport {
  /// The aggregator that sent it, or 0 from a meter on this node.
  std::uint16_t source = 0;
  /// The variable's position in Cluster::variables.
  std::uint32_t variable = 0;
  /// The meter's RateQuery::limit and RatePlan::digest.
  RateLimit limit;
  std::uint64_t digest = 0;
  /// How current the meter's totals were, as in Freshness.
  bool fresh = false;
  std::optional<Duration> age;
  /// In a list they are sorted by subject.
  std::vector<RatePeak> peaks;
  /// Set in a list.
  std::optional<RateCoverage> coverage;
  std::optional<RateSurvey> survey;
  /// Set by a replica that takes sums, in a cluster of several shards.
  MeterShard shard;
};

struct RateMeterOptions {
  /// Updates of other variables are ignored.
  std::uint32_t variable = 0;
  /// The time between lists, in steps of 50 ms. Lists of thousands come less often, but at least every 800 ms.
  Duration list_every = std::chrono::milliseconds(200);
  /// Report a RateSurvey each second.
  bool survey = false;
  /// With `survey`, list the 16 busiest keys by each counter however far under their limits they are. A meter with no
  /// general limit always does.
  bool list_busiest = false;
  /// The most keys followed exactly at once, at about 2 KiB each. Past it the quietest give way, and the floor rises.
  std::size_t max_tracks = 32'768;
  /// The memory for this many is taken at the start, so that thousands of floods at once do not wait for it.
  std::size_t reserved_tracks = kReservedTracks;
  /// Called from within the Observer calls. It must be short, and must not throw or call RateMeter::set_plan.
  std::function<void(const RateReport&, Time now)> on_report;
};

struct RateMeterStats {
  std::uint64_t entries_seen = 0;
  std::uint64_t tracks = 0;
  /// Tracks given up, or not started, because of RateMeterOptions::max_tracks.
  std::uint64_t tracks_dropped = 0;
};

/// Measures rates where every update arrives: at a replica that takes updates, or at an aggregator, which can pass the
/// reports on to Observer::on_rates at the replicas that take sums.
/// It has no clock, thread or lock. At a running node, call its methods inside `exclusively`.
class RateMeter final : public Observer {
 public:
  /// `watch` is the variable's and must outlive the meter, which first uses it in an Observer call.
  RateMeter(Watch& watch, std::function<Freshness()> freshness, const RatePlan& plan, RateMeterOptions options);
  RateMeter(const RateMeter&) = delete;
  RateMeter& operator=(const RateMeter&) = delete;
  RateMeter(RateMeter&&) = delete;
  RateMeter& operator=(RateMeter&&) = delete;
  ~RateMeter() override;

  void on_applied(const AppliedUpdate& update, Time now) override;
  void on_snapshot(Time now) override;
  void on_turn(Time now) override;

  void set_plan(const RatePlan& plan);
  [[nodiscard]] RateMeterStats stats() const;

 private:
  class State;
  std::unique_ptr<State> state_;
};

/// About how long a flood at `times` the limit must last before samples of 1 in `sampling` prove it over the limit, for
/// packets of 1,500 bytes. Empty if there is no limit, or if the proof would need more time than a meter remembers.
std::optional<Duration> time_to_prove(const RateLimit& limit, double times, std::uint32_t sampling);

}  // namespace tallycast
