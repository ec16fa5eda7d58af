#include "detector/revisions/transition.hpp"

#include <algorithm>
#include <utility>

#include "detector/policy/prefix_search.hpp"
#include "detector/revisions/table_difference.hpp"

namespace tallycast::detector {
namespace {

using namespace std::chrono_literals;

constexpr Duration kUsual = 1500ms;
/// A node that is never told takes the ingresses to have the prefixes this long after itself.
constexpr Duration kLongestSpread = 10s;
constexpr Duration kLongestStep = kLongestWaitForPrefixes + kMaxWindow;

/// A longer window than the peak's may have had no other traffic.
bool passes(const RatePeak& peak, const Rule& rule, const RulesFile& rules) {
  const double share = std::chrono::duration<double>(peak.limit.window) / rule.window.value_or(rules.window);
  return exceeds(peak.proven * std::min(share, 1.0), rule.limit);
}

/// Whether the earlier rules left out some of the traffic that now counts for the prefix.
bool was_spared(const Prefix& prefix, const Policy& earlier, const Policy& present) {
  for (auto it = earlier.allow.lower_bound(prefix); it != earlier.allow.end() && prefix.contains(*it); ++it) {
    if (longest_around(present.allow, *it) == nullptr) {
      return true;
    }
  }
  return longest_around(earlier.allow, prefix) != nullptr;
}

bool flags(const RulesFile& earlier, const RatePeak& peak, const Prefix& prefix, const Policy& present) {
  const TargetPolicy* const own = peak.target ? present.targets.find(peak.target.limit) : nullptr;
  const auto passes_target = [&](const TargetPolicy* rule) {
    return (rule->match.is_all() || (own != nullptr && own->match == rule->match)) &&
           (!rule->is_for_hosts || rule->takes_for_host(prefix)) && passes(peak, rule->rule, earlier);
  };
  return !was_spared(prefix, earlier.policy, present) &&
         (passes(peak, earlier.policy.rule_for(prefix), earlier) ||
          std::ranges::any_of(earlier.policy.targets.applying_to(prefix), passes_target));
}

bool flags_sum(const RulesFile& earlier, const RatePeak& peak, const Policy& present) {
  const auto group = std::ranges::find_if(earlier.policy.groups, [&](const Group& it) {
    return it.limits_sum() && subject_of_sum(it.name) == peak.subject;
  });
  if (group == earlier.policy.groups.end() ||
      !passes(peak, {.limit = group->sum_limit, .window = group->window}, earlier)) {
    return false;
  }
  const std::set<Prefix> members = with_wholes(group->prefixes);
  const Group* const same = present.groups.named(group->name);
  return same != nullptr && std::ranges::all_of(same->prefixes, [&](const Prefix& it) {
           return longest_around(members, it) != nullptr && !was_spared(it, earlier.policy, present);
         });
}

}  // namespace

void Transition::follow(std::shared_ptr<const Configuration> next, Time now) {
  // The detector must not wait for a table to be freed.
  std::shared_ptr<const Configuration> before;
  const std::scoped_lock lock(mutex_);
  before = std::exchange(present_, std::move(next));
  const RulesFile& rules = present_->rules;
  if (!before && rules.earlier && present_->awaits_prefixes()) {
    before = std::make_shared<const Configuration>(Configuration{present_->table, *rules.earlier});
  }
  // With the same rules, this may be a second try at the change that has begun already.
  if (before && (present_->awaits_prefixes() || rules.earlier) && rules.digest != before->rules.digest) {
    steps_.push_back({.earlier = std::move(before), .begun = now, .settled = now + kLongestWaitForPrefixes});
    recent_until_ = now + kLongestStep;
  }
  for (Step& step : steps_) {
    step.are_split.clear();
    step.settled = present_->awaits_prefixes() ? step.settled : std::min(step.settled, now + kLongestSpread);
  }
}

void Transition::settle(std::uint64_t changes, Time now) {
  const std::scoped_lock lock(mutex_);
  for (Step& step : steps_) {
    step.settled = changes < present_->rules.prefix_changes ? step.settled : std::min(step.settled, now);
  }
}

bool Transition::is_split(Step& step, const Prefix& prefix) const {
  const auto [known, is_new] = step.are_split.try_emplace(prefix);
  const PrefixTable& table = *present_->table;
  const auto is_added = [&](Key key) {
    const Prefix part = table.prefix_of(key).value_or(prefix);
    return part != prefix && !table.retired(key) && !is_tracked(part, *step.earlier->table);
  };
  known->second = is_new ? std::ranges::any_of(table.keys_within(prefix), is_added) : known->second;
  return known->second;
}

bool Transition::holds_back(const RatePeak& peak, Time now) {
  const std::scoped_lock lock(mutex_);
  return std::ranges::any_of(steps_, [&](Step& step) { return holds_back(step, peak, now); });
}

bool Transition::holds_back(Step& step, const RatePeak& peak, Time now) {
  const PrefixTable& table = *present_->table;
  const std::optional<Key> key = key_of(peak.subject);
  std::optional<Prefix> prefix = key ? table.prefix_of(*key) : std::nullopt;
  prefix = peak.target ? prefix_of(peak.target) : prefix;
  const bool has_gone = prefix && (key ? table.retired(*key) : !table.longest_match(prefix->address()));
  const Policy& policy = present_->rules.policy;
  if ((!has_gone && peak.at - peak.limit.window - peak.interval >= step.settled) ||
      (prefix ? flags(step.earlier->rules, peak, *prefix, policy) : flags_sum(step.earlier->rules, peak, policy))) {
    return false;
  }
  const bool is_in_doubt = !has_gone && (present_->awaits_prefixes() || !prefix || is_split(step, *prefix));
  if (is_in_doubt && now > step.begun + kUsual) {
    reported_until_ = now + kUsual;
  }
  return has_gone || is_in_doubt;
}

void Transition::add_weakness(NodeStatus& status, Time now) {
  std::list<Step> unneeded;
  const std::scoped_lock lock(mutex_);
  while (!steps_.empty() && now >= steps_.front().begun + kLongestStep) {
    unneeded.splice(unneeded.end(), steps_, steps_.begin());
  }
  if (now < reported_until_) {
    status.weaken("prefix_changes",
                  "Some traffic may have been counted by the prefixes from before the new rules, so it is flagged only "
                  "if it passes the earlier limits too. This ends within 30 s and one window.");
  }
}

}  // namespace tallycast::detector
