// Says when the reports of rates are not enough to flag every flood in time.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <vector>

#include "detector/detect/rule_table.hpp"
#include "tallycast/node.hpp"

namespace tallycast::detect {

class Outlook {
 public:
  /// Reports are expected from the first call on.
  void expect(Time now) { began_ = began_.value_or(now); }
  void note(const RateReport& report, const RuleTable& rules, Time now);

  /// One good source is enough for a shard, so it describes the best one of the worst shard.
  /// `has_meter` says that the only source is on this node.
  void add_weaknesses(NodeStatus& status, const RuleTable& rules, bool has_meter, Time now) const;
  /// The most packets that one sample has stood for lately.
  [[nodiscard]] std::uint32_t sampling(Time now) const;

 private:
  /// The latest list of one meter.
  struct Source {
    Time heard;
    /// When a list last came from totals that were current.
    std::optional<Time> timely;
    /// When a list last came that was measured by this node's rules.
    std::optional<Time> agreed;
    RateCoverage coverage;
    RateLimit limit;
    std::uint64_t digest = 0;
    MeterShard shard;
  };

  /// Null if some shard has no timely source.
  [[nodiscard]] const Source* deciding(const RuleTable& rules, Time now) const;
  void add_blindness(NodeStatus& status, bool has_meter, Time now) const;
  [[nodiscard]] bool any_source(const auto& holds) const {
    return std::ranges::any_of(sources_, [&](const std::optional<Source>& source) { return source && holds(*source); });
  }

  std::optional<Time> began_;
  std::size_t shards_ = 1;
  std::vector<std::optional<Source>> sources_;
};

/// For Weakness::unseen: what a rate must add to the general limit to be `times` as much.
Counts excess(const RuleTable& rules, double times);

}  // namespace tallycast::detect
