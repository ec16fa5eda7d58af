#include "detector/alerts/rules.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "protocol/fast/rates/target_table.hpp"

namespace tallycast::detector {
namespace {

constexpr Duration kMaxHold = std::chrono::hours(24 * 7);

RateLimit limit_of(const Rule& rule, Duration window) {
  if (rule.hold < Duration::zero() || rule.hold > kMaxHold) {
    throw Error(fmt::format("rule '{}': the hold time must be from 0 to 7 days", rule.name));
  }
  return {rule.limit, rule.window.value_or(window), rule.polices};
}

std::vector<RateGroup> groups_of(const std::vector<GroupRule>& rules, Duration window) {
  std::vector<RateGroup> groups;
  groups.reserve(rules.size());
  for (const GroupRule& group : rules) {
    groups.push_back({group.rule.name, limit_of(group.rule, window), group.keys});
  }
  return groups;
}

}  // namespace

std::string full_name(const std::string& group, bool is_for_hosts, const std::string& match) {
  return fmt::format("{}{}{}{}", group, is_for_hosts ? ", host" : "", match.empty() ? "" : ", ", match);
}

std::vector<TargetLimit> limits_of(const std::vector<TargetRule>& rules, Duration window, Duration confirm) {
  std::vector<TargetLimit> limits;
  for (const TargetRule& one : rules) {
    const RateLimit limit = limit_of(one.rule, window);
    limits.push_back({.id = one.id, .limit = limit, .scope = one.scope});
    if (one.proof_id != 0) {
      limits.push_back({one.proof_id, {limit.rate, std::max(limit.window, confirm)}, one.id});
    }
  }
  return limits;
}

void Rule::validate() const {
  Rules alone;
  alone.each.emplace_back().rule = *this;
  alone.validate();
}

RateQuery Rules::query(Duration window) const {
  if (within < kDefaultWithin || within > std::chrono::hours(1)) {
    throw Error("detect_within_ms must be from 50 ms to an hour");
  }
  return {limit_of(fallback, window), groups_of(each, window), groups_of(sums, window), min_samples, names};
}

bool Rules::polices() const {
  const auto does = [](const auto& one) { return one.rule.polices; };
  return fallback.polices || std::ranges::any_of(each, does) || std::ranges::any_of(sums, does) ||
         std::ranges::any_of(targets, does);
}

Limits Rules::limits() const { return query(RateLimit{}.window).limits(); }

void Rules::validate() const { query(RateLimit{}.window).validate(); }

}  // namespace tallycast::detector
