// Rules in the form that the detector looks up.
#pragma once

#include "detector/detect/rules.hpp"
#include "tallycast/rates.hpp"

namespace tallycast::detect {

class RuleTable {
 public:
  /// `window` is for the rules that have none of their own. Throws Error for a bad rule.
  RuleTable(Rules rules, Duration window);

  [[nodiscard]] const RatePlan& plan() const { return plan_; }
  /// For a sum that is not in the rules, one with no limit.
  [[nodiscard]] const Rule& rule(Subject subject) const;
  [[nodiscard]] const Rule& fallback() const { return rules_.fallback; }
  [[nodiscard]] Duration window(const Rule& rule) const { return rule.window.value_or(window_); }
  [[nodiscard]] unsigned min_samples() const { return rules_.min_samples; }

 private:
  RatePlan plan_;
  /// Without their keys, which the plan has.
  Rules rules_;
  Duration window_;
  Rule no_limit_;
};

}  // namespace tallycast::detect
