// What the detector reports.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "detector/detect/rules.hpp"
#include "tallycast/types.hpp"

namespace tallycast::detect {

using tallycast::IngressShare;

/// Adds up how much of a flood each ingress has carried.
class IngressLoads {
 public:
  void add(std::uint16_t replica, double load);
  void add(const IngressLoads& other);
  /// What the shares leave of the load came through ingresses that they do not name.
  void add(std::span<const IngressShare> shares, double load);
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
};

struct Alert {
  /// Counts this detector's alerts from 1.
  std::uint64_t id = 0;
  /// Empty for an alert on a group's sum, which `rule` names.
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
  /// When it was raised: how long ago the newest traffic that the meter had seen passed, and whether that is fresh.
  bool fresh = false;
  std::optional<Duration> age;
  /// Up to five replicas that have carried the most of the flood so far, largest first.
  std::vector<IngressShare> ingresses;
  /// The KeyName that its key had.
  std::uint32_t name = 0;
  MeteredSums metered;

  [[nodiscard]] Subject subject() const { return key ? subject_of(*key) : subject_of_sum(rule); }
  [[nodiscard]] bool active() const { return !ended.has_value(); }
};

}  // namespace tallycast::detect
