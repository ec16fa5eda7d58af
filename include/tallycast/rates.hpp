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

#include "tallycast/cluster.hpp"
#include "tallycast/limits.hpp"
#include "tallycast/observer.hpp"
#include "tallycast/process_bound.hpp"
#include "tallycast/types.hpp"

namespace tallycast {

/// A bin may hold a tenth more than its share of steady traffic, which alone could pass the limit of a shorter window.
inline constexpr Duration kMinWindow = std::chrono::milliseconds(10);
inline constexpr Duration kMaxWindow = std::chrono::seconds(60);
/// Traffic is dated this finely.
inline constexpr Duration kRateBin = std::chrono::milliseconds(5);
/// Counts whose interval is longer than this enter only the totals.
inline constexpr Duration kMaxInterval = std::chrono::minutes(5);
/// The most different windows in one query.
inline constexpr std::size_t kMaxWindows = 16;
inline constexpr unsigned kMaxMinSamples = 10;
/// A report lists the keys that pass this share of their limit.
inline constexpr double kRateFloor = 0.6;
/// As a floor: anything may be missing from a list.
inline constexpr double kNoFloor = 0x1p40;
inline constexpr std::size_t kBusiestKeys = 100;
inline constexpr std::size_t kReservedTracks = 4096;
/// A meter reports the present rates of so many subjects at once, and of as many targets.
inline constexpr std::size_t kMostPoliced = 4096;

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

/// A limit on the mean rate in a span as long as the window, which is rounded up to a multiple of kRateBin.
struct RateLimit {
  Rate rate;
  Duration window = std::chrono::milliseconds(20);
  /// Meters report the present rate of whatever is over it, so that every replica can drop its share of the excess.
  bool polices = false;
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
  /// As in Limits. A meter leaves out the traffic of a replica that gives its key another name.
  std::vector<KeyName> names;

  /// Throws Error, naming the group and the cause.
  void validate() const;
  /// For Variable::set_limits at every replica.
  [[nodiscard]] Limits limits() const;
};

/// An IP prefix that has no key, under one of the program's limits for hosts or kinds of traffic. Only the program's
/// own meters report these, and their RateReport::variable is that of no variable.
struct RateTarget {
  /// The address starts at the top of `high`.
  std::uint64_t high = 0;
  std::uint64_t low = 0;
  /// Zero for no target.
  std::uint32_t limit = 0;
  std::uint8_t length = 0;
  bool is_ipv6 = false;

  explicit operator bool() const { return limit != 0; }
  friend auto operator<=>(const RateTarget&, const RateTarget&) = default;
};

/// What a rate is of: one key, the sum of a group, or a target. They sort in that order, and kLastSubject ends the
/// sums.
enum class Subject : std::uint64_t {};
inline constexpr Subject kFirstSum{std::uint64_t{1} << 32U};
inline constexpr Subject kLastSubject{(std::uint64_t{1} << 47U) - 1};

constexpr Subject subject_of(Key key) { return Subject{raw(key)}; }
/// A sum is known by a digest of its group's name, so it outlasts a change of members.
Subject subject_of_sum(std::string_view name);
constexpr std::optional<Key> key_of(Subject subject) {
  return subject < kFirstSum ? std::optional(static_cast<Key>(raw(subject))) : std::nullopt;
}

namespace rates {
class Table;
struct Received;
}  // namespace rates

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

/// Traffic that passed between two moments.
struct DatedSum {
  Time from;
  Time to;
  double bits = 0;
  double packets = 0;

  [[nodiscard]] bool empty() const { return bits == 0 && packets == 0; }
  void add(const DatedSum& other) {
    if (empty()) {
      *this = other;
    } else if (!other.empty()) {
      *this = {std::min(from, other.from), std::max(to, other.to), bits + other.bits, packets + other.packets};
    }
  }
};

/// What a meter knows of one busy subject. Like all times in a report, these are on the clock of the node that gets it.
struct RatePeak {
  Subject subject{};
  /// The meter's limit for it.
  RateLimit limit;
  /// For each counter, in its fullest window or longer span since its last RatePeak in a list. A lower bound, unless
  /// the counts are estimates from samples.
  Rate rate;
  /// A lower bound in any case: `rate`, less what sampling noise could explain.
  Rate proven;
  /// When that window or span ended.
  Time at;
  /// The last time that the meter could not rule out a rate over `limit`.
  std::optional<Time> last_over;
  /// How many entries of equal size the recent traffic amounts to, up to kMaxMinSamples.
  std::uint8_t samples = 0;
  /// Up to five replicas that carry the most, largest first. Empty under the limit.
  std::vector<IngressShare> ingresses;
  /// The longest interval of the counts that proved it over the limit. Those of the present may come that much later.
  Duration interval{};
  /// In a list, if `last_over` is set: counts that the meter has taken since its last RatePeak, at the least.
  DatedSum passed;
  /// The meter's name for the key.
  std::uint32_t name = 0;
  RateTarget target;
  /// If this is set, the windows that may have been over `limit` all began before it, and it is before `last_over`.
  std::optional<Time> calm_from;
  /// The regions that carry it, a bit each, in the order in which Cluster::paths first names them. Set like
  /// `ingresses`.
  std::uint64_t regions = 0;
};

/// A key on a long list that waits for its turn to be a RatePeak again. Its rate may be of any size.
struct BriefPeak {
  Key key{};
  /// It has risen through its limit, and still counts as over.
  bool is_flood = false;
  /// As in RatePeak, or else Time::min(). The second is never after the first.
  Time last_over = Time::min();
  Time calm_from = Time::min();
};

/// Some replicas. A report from another node may name only the first kMostNamed, unless it says that it names all.
struct SomeReplicas {
  static constexpr std::size_t kMostNamed = 16;
  std::uint16_t count = 0;
  /// In order.
  std::vector<std::uint16_t> named;

  void add(std::uint16_t replica) {
    if (const auto place = std::ranges::lower_bound(named, replica); place == named.end() || *place != replica) {
      named.insert(place, replica);
      ++count;
    }
  }
};

/// How well the replicas' signals have reached a meter in the last second.
struct SignalHealth {
  /// The share of all ticks that did not come, or of one replica's if it loses far more than the rest. After a burst of
  /// loss it is at least the share of a flood that one window may have lacked.
  double loss = 0;
  /// Nothing has come from these for 300 ms, or nothing in time, or a window still lacks some of their traffic. All are
  /// named, as they are in `blind` and `doubted`.
  SomeReplicas silent;
  /// The traffic of these went unseen for long enough to delay a flag, or with gaps. `delay` is the longest such time.
  SomeReplicas late;
  Duration delay{};
  /// By how much a tick was late at its ingress, and how long a signal waited at the meter, if either was over 15 ms.
  Duration tick_delay{};
  Duration backlog{};
  /// The longest time of which nothing has come from one of them.
  Duration longest_gap{};
  /// The clocks of these may be wrong by over 1 ms, and `clock_error` is the most.
  SomeReplicas unsure;
  Duration clock_error{};
  /// Those that lose far more than the rest.
  SomeReplicas lossy;
  /// These name a key otherwise than the meter does, so their traffic to it is in no rate.
  SomeReplicas misnamed;
  /// These have counts whose intervals lie across bins, which prove less of a short flood. `interval` is the longest.
  SomeReplicas coarse;
  Duration interval{};
  /// These have taken publishes with no times, which are in no rate.
  SomeReplicas untimed;
  /// Those of the silent that would not show a flood now. The others only report that they have lost some traffic.
  SomeReplicas blind;
  /// As in RatePeak: the regions of which nothing is heard, and those whose meters have other limits than this one.
  std::uint64_t lacked = 0;
  std::uint64_t differing = 0;
  /// Any amount of the traffic of these may be missing from the list's rates, up to `doubted_to`. The last of them
  /// came to be doubted at `doubted_from`. A low rate proves nothing of a flood that enters there.
  SomeReplicas doubted;
  Time doubted_from;
  Time doubted_to;
};

/// Says that a list is complete. Only this proves a rate low: a subject that no report mentions may have any rate.
struct RateCoverage {
  /// The list holds each subject from `first` to `last` that passed `floor` of its limit in a window that lies between
  /// `since` and `made`, and keeps it for one window more.
  Subject first{};
  Subject last = kLastSubject;
  double floor = kRateFloor;
  Time since;
  Time made;
  /// RatePeak::rate covers the time from here to `made`.
  Time peaks_since;
  /// The meter has heard every replica that is not silent up to this time. Empty if it hears none.
  std::optional<Time> current_to;
  /// What a rate may lack, as a share of its limit, because signals leave out the light entries.
  double shortfall = 0;
  /// The most packets that one sample stood for lately. It is 1 where every packet is counted.
  std::uint32_t sampling = 1;
  SignalHealth health;
  /// The bytes of the largest of those samples, where replicas state them.
  std::uint32_t largest_sample = 0;
  /// The meter may lack traffic from before then. Over the network, it is at most 35 minutes ago.
  Time running_since;
  /// The longest path from another region. Traffic from there takes this much longer without being late.
  Duration reach{};
};

struct KeyRate {
  Key key{};
  Rate rate;
  /// The meter's name for the key.
  std::uint32_t name = 0;
};

/// Figures of the last whole second, for people to look at.
struct RateSurvey {
  Rate all_keys;
  /// Estimates for up to kBusiestKeys, by bits and highest first. Those with the most packets are among them.
  std::vector<KeyRate> busiest;
};

/// Of a subject that is over a limit that polices, or has just been.
struct PresentRate {
  Subject subject{};
  /// What it is offered, before any is dropped. Zero once that is under the limit.
  Rate rate;
  /// These two are as in RatePeak.
  std::uint32_t name = 0;
  RateTarget target;
  /// It is of the traffic in so long a time before PresentRates::at.
  Duration span{};
  /// Some ingress counts by other limits, so it may be far too low.
  bool is_partial = false;
};

struct PresentRates {
  /// They are of the traffic just before then.
  Time at;
  std::vector<PresentRate> rates;
  /// At the meter: some have changed enough to be worth waking the replicas for.
  bool is_news = false;
  /// Zero unless more subjects are over than a meter reads at once. Some may then not have been read for so long.
  Duration lag{};
};

/// Either the subjects that have just risen through their limits, or a part of the regular list, or a survey, or
/// present rates.
struct RateReport {
  /// The aggregator that sent it, or else 0.
  std::uint16_t source = 0;
  /// The variable's position in Cluster::variables.
  std::uint32_t variable = 0;
  /// The meter's RateQuery::limit and RatePlan::digest.
  RateLimit limit;
  std::uint64_t digest = 0;
  /// How long ago the newest traffic that the meter has seen passed, and whether that is within the freshness bound.
  bool fresh = false;
  std::optional<Duration> age;
  /// In a list they are sorted by subject.
  std::vector<RatePeak> peaks;
  /// Set in a list.
  std::optional<RateCoverage> coverage;
  std::optional<RateSurvey> survey;
  /// The rest of a list of over 1,024 subjects, sorted by key. These are on the list too.
  std::vector<BriefPeak> brief;
  std::optional<PresentRates> present;
  /// For the library's own use: the frame that brought it, if one did.
  std::shared_ptr<const rates::Received> received;
};

using RateCallback = std::function<void(const RateReport&, Time now)>;

struct RateMeterOptions {
  /// Signals of other variables are ignored.
  std::uint32_t variable = 0;
  /// The time between lists, in steps of 50 ms. Very long lists come less often, but at least every 800 ms.
  Duration list_every = std::chrono::milliseconds(200);
  /// Report a RateSurvey each second.
  bool survey = false;
  /// With `survey`, list the 16 busiest keys by each counter however far under their limits they are. A meter with no
  /// general limit always does.
  bool list_busiest = false;
  /// The most subjects on a list, at about 350 bytes each. Past it the quietest give way, and the floor rises.
  std::size_t max_tracks = 131'072;
  /// The memory for this many is taken at the start, so that thousands of floods at once do not wait for it.
  std::size_t reserved_tracks = kReservedTracks;
  /// It must be short, and must not throw. It is called like an observer, on the node's first thread. It may be empty.
  RateCallback on_report;
  /// Call `on_report` on the meter's own thread instead, so that it never waits for the merging of updates. It may
  /// then call nothing of the node but Aggregator::send_rates, and only `exclusively` keeps it from running.
  bool prompt = false;
  /// It has no effect.
  bool shared = false;
};

struct RateMeterStats {
  std::uint64_t entries_seen = 0;
  /// Subjects on the list.
  std::uint64_t tracks = 0;
  /// Tracks given up because of RateMeterOptions::max_tracks.
  std::uint64_t tracks_dropped = 0;
};

class SignalSink;

/// Measures rates from the signals of all replicas, whatever the state of saving. Give it to `observe` at a replica, or
/// at an aggregator, which can pass the reports on to the replicas. It then runs on a thread of its own. Any thread may
/// call its methods, and none holds it up.
class RateMeter final {
 public:
  RateMeter(const RatePlan& plan, RateMeterOptions options);
  /// The same, for a node whose observers want no entries: it also sets the Watch to let none through.
  RateMeter(Watch& watch, const std::function<Freshness()>& /*unused*/, const RatePlan& plan, RateMeterOptions options);
  RateMeter(const RateMeter&) = delete;
  RateMeter& operator=(const RateMeter&) = delete;
  RateMeter(RateMeter&&) = delete;
  RateMeter& operator=(RateMeter&&) = delete;
  /// Waits for a call of `on_report` that is under way, and none comes later. So do not destroy it from there.
  ~RateMeter();

  void set_plan(const RatePlan& plan);
  [[nodiscard]] RateMeterStats stats() const;
  /// For the library's own use.
  [[nodiscard]] SignalSink& sink();

 private:
  friend class Driver;
  class State;
  ProcessBound<std::unique_ptr<State>> state_;
  /// Destroying this takes the meter off its node, so it comes last.
  std::shared_ptr<void> attachment_;
};

/// About how long a flood at `times` the limit must last before samples of 1 in `sampling` prove it over the limit, for
/// packets of 1,500 bytes. Empty if there is no limit, or if the proof would need more time than a meter remembers.
std::optional<Duration> time_to_prove(const RateLimit& limit, double times, std::uint32_t sampling);

}  // namespace tallycast
