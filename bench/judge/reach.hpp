// What each subscriber can know of one flood, and how soon.
#pragma once

#include <optional>
#include <vector>

#include "bench/judge/timeline.hpp"
#include "bench/workload/atlas.hpp"

namespace tallycast::bench {

class Reach {
 public:
  /// All arguments must outlive it.
  Reach(const Attack& attack, const Scenario& scenario, const Atlas& atlas, const Timeline& timeline);

  /// Whether faults kept so much of the flood from being sent that the rest is under the threshold.
  [[nodiscard]] bool is_muted() const { return attack_->strength * sending_ <= attack_->ingresses; }
  /// The longest delay to a subscriber from the ingresses that can reach it throughout. Empty if a cut leaves too
  /// little of the flood for it to owe a flag, or leaves it without a switch or an aggregator.
  [[nodiscard]] std::optional<Duration> light_to(std::uint16_t subscriber) const;
  /// The region that the flood enters by, if there is only one.
  [[nodiscard]] std::optional<std::uint8_t> only_region() const;

 private:
  /// The flood's ingresses in one region that could send.
  struct Source {
    unsigned ingresses = 0;
    /// The two that are farthest from the core, farthest first, since a subscriber may be one of them.
    std::vector<NodeId> farthest;
  };

  /// Whether the region reaches a node of that role which works.
  [[nodiscard]] bool is_served(std::size_t region, Role role, std::uint16_t count) const;

  const Attack* attack_;
  const Scenario* scenario_;
  const Atlas* atlas_;
  const Timeline* timeline_;
  std::vector<Source> sources_;
  unsigned sending_ = 0;
};

/// How long after an outage floods are still excused, and how long a subscriber must stay up to owe a flag.
inline constexpr Duration kGrace = std::chrono::milliseconds(200);

}  // namespace tallycast::bench
