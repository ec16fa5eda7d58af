// What the detector reports.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "detector/alerts/rules.hpp"
#include "protocol/fast/signal/target.hpp"
#include "tallycast/types.hpp"

namespace tallycast::detector {

using tallycast::IngressShare;

/// Adds up how much of a flood each ingress has carried.
class IngressLoads {
 public:
  void add(std::uint16_t replica, double load);
  void add(const IngressLoads& other);
  /// What the shares leave of the load came through ingresses that they do not name.
  void add(std::span<const IngressShare> shares, double load);
  [[nodiscard]] bool empty() const { return loads_.empty(); }
  /// The share of the load that came through these, which are in order, and the share of no known ingress.
  [[nodiscard]] double share_of(std::span<const std::uint16_t> replicas) const;
  [[nodiscard]] double unnamed() const;
  /// As Alert::ingresses.
  [[nodiscard]] std::vector<IngressShare> shares() const;

 private:
  /// By replica, and not yet divided by the total.
  std::vector<IngressShare> loads_;
  double total_ = 0;
};

/// What the meters have counted during an alert. The sums' spans may overlap, but not their traffic.
struct MeteredSums {
  /// The latest, oldest first.
  std::vector<DatedSum> recent;
  /// How many there have been in all.
  std::size_t count = 0;
  /// When the rate was last seen over the limit, and the longest interval of the counts that showed it.
  Time last_over;
  Duration interval{};
  /// As Alert::ingresses, but only of the traffic for which a meter last named them.
  std::vector<IngressShare> latest_ingresses;
};

/// Between these times the meters have shown a node every flood, but for those through the `unheard` ingresses.
struct Heard {
  Time from;
  Time until;
  std::set<std::uint16_t> unheard;
};

/// A meter has found that a host's own traffic passed what its limit allows in a period.
struct HostProof {
  RateLimit passed;
  /// The most that surely passed within one period.
  Rate proved;
  /// The start of the newest stretch of traffic that proves it, or of the flood if that is later and large enough.
  Time from;
  Time last_over;
  /// If the flood goes on, it is proved again by then.
  Time renewed_by;
  bool is_first = true;
  /// The longest interval of its counts.
  Duration interval{};
};

struct Alert {
  /// Counts this detector's alerts from 1.
  std::uint64_t id = 0;
  /// Empty for an alert on a target, or on a group's sum, which `rule` names.
  std::optional<Key> key;
  std::string rule;
  Rate limit;
  /// Over the window that raised the alert. A lower bound, unless it is an estimate from samples.
  Rate rate;
  /// The highest rate so far.
  Rate peak;
  /// The `now` of the call that raised it.
  Time started;
  /// Empty while it is active.
  std::optional<Time> ended;
  /// Once it has ended: when the rate was last seen over the limit. That is long before the end if nothing was heard
  /// meanwhile.
  std::optional<Time> last_over;
  /// It has ended with no proof that its flood has.
  bool lost_sight = false;
  /// When it was raised: how long ago the newest traffic that the meter had seen passed, and whether that is fresh.
  bool fresh = false;
  std::optional<Duration> age;
  /// Up to five replicas that have carried the most of the flood so far, largest first.
  std::vector<IngressShare> ingresses;
  /// As in RatePeak: those by which the flood has entered so far.
  std::uint64_t regions = 0;
  /// The KeyName that its key had.
  std::uint32_t name = 0;
  MeteredSums metered;
  /// Only an alert on a target has this. Most alerts are of keys, and are copied often.
  struct OfTarget {
    RateTarget target;
    Subject subject{};
    bool is_host = false;
    /// As in TargetRule.
    std::string match;
    std::optional<HostProof> proof;
  };
  std::shared_ptr<const OfTarget> of_target;

  [[nodiscard]] bool is_sum() const { return !key && !of_target; }
  [[nodiscard]] bool is_host() const { return of_target && of_target->is_host; }
  [[nodiscard]] RateTarget target() const { return of_target ? of_target->target : RateTarget{}; }
  [[nodiscard]] std::optional<HostProof> proof() const { return of_target ? of_target->proof : std::nullopt; }
  [[nodiscard]] WholeSubject subject() const {
    if (of_target) {
      return {of_target->subject, of_target->target};
    }
    return key ? subject_of(*key) : subject_of_sum(rule);
  }
  [[nodiscard]] bool active() const { return !ended.has_value(); }
};

}  // namespace tallycast::detector
