#include "detector/alerts/advice.hpp"

#include <algorithm>
#include <cmath>

namespace tallycast::detect {
namespace {

constexpr double kMargin = 1.5;

double with_margin(double peak) {
  const double unit = std::pow(10, std::floor(std::log10(std::max(peak * kMargin, 10.0))) - 1);
  return std::ceil(peak * kMargin / unit) * unit;
}

}  // namespace

Advice advise(const RuleTable& rules, std::span<const RecordedPeak> peaks, std::span<const Subject> attacked) {
  Advice advice;
  for (const RecordedPeak& peak : peaks) {
    const Rule& rule = rules.rule(peak.subject);
    const Duration window = rules.window(rule);
    // Even alone in a longer window, a peak may be enough.
    const double diluted = std::min(1.0, std::chrono::duration<double>(peak.window) / window);
    if (exceeds(peak.rate, rule.limit)) {
      advice.flagged.push_back({peak, &rule, exceeds(peak.proven * diluted, rule.limit)});
    }
    const bool is_sum = !key_of(peak.subject);
    if (rule.name == kAllowName || std::ranges::count(attacked, peak.subject) > 0 ||
        (is_sum && !rules.plan().group_of(peak.subject))) {
      continue;
    }
    auto found = std::ranges::find(advice.suggestions, &rule, &Suggestion::rule);
    if (found == advice.suggestions.end()) {
      found = advice.suggestions.insert(found, {&rule, is_sum});
    }
    found->highest = highest(found->highest, peak.rate);
    found->limit = {with_margin(found->highest.bits_per_s), with_margin(found->highest.packets_per_s)};
    found->other_window = found->other_window || peak.window != window;
  }
  return advice;
}

}  // namespace tallycast::detect
