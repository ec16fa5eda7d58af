// The time in which a node has the rules of one `apply`, and not yet only traffic that was counted by its prefixes.
#pragma once

#include <atomic>
#include <list>
#include <map>
#include <memory>
#include <mutex>

#include "detector/config/configuration.hpp"
#include "tallycast/node.hpp"

namespace tallycast::detector {

/// Those rules were not written for that traffic: a prefix that is about to go may have lost its group. So meanwhile a
/// flood must pass the earlier rules too. Usable from any thread.
class Transition {
 public:
  /// Call it with each configuration, before the detector has that.
  void follow(std::shared_ptr<const Configuration> next, Time now);
  /// Every ingress now counts by a table that has had so many changes.
  void settle(std::uint64_t changes, Time now);
  /// If not, nothing is held back. It takes no lock.
  [[nodiscard]] bool is_recent(Time now) const { return now < recent_until_.load(); }
  /// For a peak that is over its limit by the present rules.
  bool holds_back(const RatePeak& peak, Time now);
  /// Says so if an alert has to wait for longer than is usual. Call it often.
  void add_weakness(NodeStatus& status, Time now);

 private:
  /// One `apply`. A window may hold traffic from before several.
  struct Step {
    std::shared_ptr<const Configuration> earlier;
    Time begun;
    /// Traffic from before then may have been counted by the earlier prefixes.
    Time settled;
    std::map<Prefix, bool> are_split;
  };

  /// Whether some of its traffic now counts for a new prefix inside it.
  bool is_split(Step& step, const Prefix& prefix) const;
  bool holds_back(Step& step, const RatePeak& peak, Time now);

  std::atomic<Time> recent_until_;
  std::mutex mutex_;
  std::shared_ptr<const Configuration> present_;
  /// The oldest first.
  std::list<Step> steps_;
  Time reported_until_;
};

}  // namespace tallycast::detector
