#include "detector/alerts/target_outlook.hpp"

#include <fmt/format.h>

#include <cmath>
#include <set>

namespace tallycast::detector {

double add_target_weakness(NodeStatus& status, const Outlook& outlook, const RuleTable& rules,
                           const Coarseness& of_keys, Time now) {
  NodeStatus own{.ready = status.ready};
  outlook.add_weaknesses(own, rules, {}, now, of_keys);
  const Rate unit = rules.general().rate;
  const std::optional<Rate> sure = sure_rate(own, unit);
  // What samples can prove differs from limit to limit.
  const bool is_bounded = sure && outlook.coarseness(now).with(of_keys).sampling == 1 && outlook.has_lists(rules, now);
  std::set<std::string_view> causes;
  for (const auto& [cause, unseen] : own.weaknesses) {
    // Ingresses that differ on targets have other rules, and not other prefixes.
    causes.insert(cause == "prefix_changes" ? "other_rules" : cause);
  }
  const double multiple = is_bounded ? std::ceil((100 * share_of(*sure, unit)) - 1e-6) / 100 : 0;
  if (!causes.empty()) {
    status.weaken(
        "host_limits",
        fmt::format("The limits for hosts and kinds of traffic are weakened ({}), {}.{}", fmt::join(causes, ", "),
                    is_bounded ? fmt::format("but a flood is still sure to be flagged if the ingresses that are seen "
                                             "carry {} times its limit",
                                             std::ceil(10 * multiple) / 10)
                               : "and no rate is known from which their floods are sure to be flagged",
                    causes.contains("cuts") ? " Look for a scan, and otherwise raise the lowest of them." : ""),
        Counts{});
  }
  return multiple;
}

}  // namespace tallycast::detector
