#include "detector/alerts/advice.hpp"

#include <algorithm>
#include <cmath>

namespace tallycast::detector {
namespace {

constexpr double kMargin = 1.5;

double with_margin(double peak) {
  const double unit = std::pow(10, std::floor(std::log10(std::max(peak * kMargin, 10.0))) - 1);
  return std::ceil(peak * kMargin / unit) * unit;
}

bool is_member(const GroupRule& sum, const RecordedPeak& peak) {
  const std::optional<Key> key = key_of(peak.subject);
  return key && std::ranges::binary_search(sum.keys, *key);
}

/// Those that have no peak of their own, and that their members' peaks would pass if they had all come at once.
std::vector<const GroupRule*> doubtful_sums(const RuleTable& rules, std::span<const RecordedPeak> peaks) {
  std::vector<const GroupRule*> sums;
  for (const GroupRule& sum : rules.rules().sums) {
    Rate all;
    for (const RecordedPeak& peak : peaks) {
      if (is_member(sum, peak)) {
        all = {all.bits_per_s + peak.rate.bits_per_s, all.packets_per_s + peak.rate.packets_per_s};
      }
    }
    if (exceeds(all, sum.rule.limit) &&
        std::ranges::count(peaks, subject_of_sum(sum.rule.name), &RecordedPeak::subject) == 0) {
      sums.push_back(&sum);
    }
  }
  return sums;
}

}  // namespace

Advice advise(const RuleTable& rules, std::span<const RecordedPeak> peaks, std::span<const Subject> attacked) {
  Advice advice;
  const std::vector<const GroupRule*> doubtful = doubtful_sums(rules, peaks);
  for (const RecordedPeak& peak : peaks) {
    const Rule& rule = rules.rule(peak.subject);
    const Duration window = rules.window(rule);
    const auto try_rule = [&](const Rule& tried) {
      // Even alone in a longer window, a peak may be enough.
      const double diluted = std::min(1.0, std::chrono::duration<double>(peak.window) / rules.window(tried));
      if (exceeds(peak.rate, tried.limit)) {
        advice.flagged.push_back({peak, &tried, exceeds(peak.proven * diluted, tried.limit)});
      }
    };
    try_rule(rule);
    for (const GroupRule* const sum : doubtful) {
      if (is_member(*sum, peak) && exceeds(peak.rate, sum->rule.limit)) {
        try_rule(sum->rule);
      } else if (is_member(*sum, peak)) {
        advice.flagged.push_back({.peak = peak, .rule = &sum->rule, .needs_others = true});
      }
    }
    const bool is_sum = !key_of(peak.subject);
    if (rule.name == kAllowName || std::ranges::count(attacked, peak.subject) > 0 ||
        (is_sum && !rules.plan().group_of(peak.subject))) {
      continue;
    }
    // One rule of the file is compiled into several where other groups give it their holds or windows.
    auto found = std::ranges::find_if(
        advice.suggestions, [&](const Suggestion& it) { return it.rule->name == rule.name && it.is_sum == is_sum; });
    if (found == advice.suggestions.end()) {
      found = advice.suggestions.insert(found, {&rule, is_sum});
    }
    found->highest = highest(found->highest, peak.rate);
    found->limit = {with_margin(found->highest.bits_per_s), with_margin(found->highest.packets_per_s)};
    found->other_window = found->other_window || peak.window != window;
  }
  return advice;
}

}  // namespace tallycast::detector
