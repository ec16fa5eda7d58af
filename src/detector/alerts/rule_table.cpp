#include "detector/alerts/rule_table.hpp"

#include <utility>

#include "protocol/fast/rates/target_table.hpp"

namespace tallycast::detector {

RuleTable::RuleTable(Rules rules, Duration window)
    : plan_(rules.query(window)), rules_(std::move(rules)), names_(std::exchange(rules_.names, {})), window_(window) {
  std::vector<const Rule*> all{&rules_.fallback};
  for (GroupRule& group : rules_.each) {
    all.push_back(&group.rule);
    group.keys = std::vector<Key>();
  }
  for (GroupRule& sum : rules_.sums) {
    all.push_back(&sum.rule);
    std::ranges::sort(sum.keys);
  }
  note_strictest(all, window_);
  for (std::size_t position = 0; const TargetRule& rule : rules_.targets) {
    target_rules_[rule.id] = target_rules_[rule.proof_id] = position++;
  }
  target_rules_.erase(0);
  if (!rules_.targets.empty()) {
    of_targets_ = std::make_shared<const RuleTable>(RuleTable(*this, TargetTable(target_limits()).digest()));
  }
}

RuleTable::RuleTable(const RuleTable& of_keys, std::uint64_t digest)
    : plan_(RateQuery{}),
      rules_{.fallback = {.limit = kUnitOfTargets.rate},
             .min_samples = of_keys.min_samples(),
             .within = of_keys.rules_.within},
      window_(kUnitOfTargets.window),
      digest_(digest),
      is_of_targets_(true) {
  std::vector<const Rule*> all;
  std::ranges::transform(of_keys.rules_.targets, std::back_inserter(all), [](auto& one) { return &one.rule; });
  note_strictest(all, of_keys.window_);
}

void RuleTable::note_strictest(const std::vector<const Rule*>& rules, Duration usual_window) {
  // By window, and whether it is the lowest in packets.
  std::map<std::pair<Duration, bool>, const Rule*> lowest;
  for (const Rule* const rule : rules) {
    for (const auto figure : {&Rate::bits_per_s, &Rate::packets_per_s}) {
      if (rule->limit.*figure > 0) {
        const Rule*& known = lowest[{rule->window.value_or(usual_window), figure == &Rate::packets_per_s}];
        known = known == nullptr || rule->limit.*figure < known->limit.*figure ? rule : known;
      }
    }
  }
  for (const auto& [kind, rule] : lowest) {
    strictest_.emplace_back(*rule).window = kind.first;
  }
}

std::vector<TargetLimit> RuleTable::target_limits() const { return limits_of(rules_.targets, window_, rules_.confirm); }

const TargetRule* RuleTable::target_rule(std::uint32_t id) const {
  const auto found = target_rules_.find(id);
  return found != target_rules_.end() ? &rules_.targets[found->second] : nullptr;
}

const Rule& RuleTable::rule(Subject subject, const RateTarget& target) const {
  if (const TargetRule* const own = target ? target_rule(target.limit) : nullptr) {
    return own->rule;
  }
  const std::optional<std::size_t> group = plan_.group_of(subject);
  if (key_of(subject)) {
    return group ? rules_.each[*group].rule : rules_.fallback;
  }
  return group ? rules_.sums[*group].rule : no_limit_;
}

}  // namespace tallycast::detector
