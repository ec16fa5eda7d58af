// Says when the reports of rates are not enough to flag every flood in time.
#pragma once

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

  /// One good source is enough, so it describes the best. `has_meter` says that the only source is on this node.
  void add_weaknesses(NodeStatus& status, const RuleTable& rules, bool has_meter, Time now) const;
  /// The most packets that one sample has stood for lately.
  [[nodiscard]] std::uint32_t sampling(Time now) const;

 private:
  /// The latest list of one meter.
  struct Source {
    Time heard;
    /// When a list last came from totals that were current.
    std::optional<Time> timely;
    RateCoverage coverage;
    RateLimit limit;
    std::uint64_t digest = 0;
  };

  [[nodiscard]] const Source* best(const RuleTable& rules, Time now) const;

  std::optional<Time> began_;
  /// When a timely list last came from a meter with the same rules.
  std::optional<Time> agreed_;
  std::vector<std::optional<Source>> sources_;
};

/// For Weakness::unseen: what a rate must add to the general limit to be `times` as much.
Counts excess(const RuleTable& rules, double times);

}  // namespace tallycast::detect
