#include "detector/detect/rule_table.hpp"

#include <utility>

namespace tallycast::detect {

RuleTable::RuleTable(Rules rules, Duration window)
    : plan_(rules.query(window)), rules_(std::move(rules)), names_(std::exchange(rules_.names, {})), window_(window) {
  for (std::vector<GroupRule>* const groups : {&rules_.each, &rules_.sums}) {
    for (GroupRule& group : *groups) {
      group.keys = std::vector<Key>();
    }
  }
}

const Rule& RuleTable::rule(Subject subject) const {
  const std::optional<std::size_t> group = plan_.group_of(subject);
  if (key_of(subject)) {
    return group ? rules_.each[*group].rule : rules_.fallback;
  }
  return group ? rules_.sums[*group].rule : no_limit_;
}

}  // namespace tallycast::detect
