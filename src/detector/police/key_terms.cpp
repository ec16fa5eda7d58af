#include "detector/police/key_terms.hpp"

#include <algorithm>
#include <tuple>

namespace tallycast::detector {
namespace {

auto breadth_of(const GroupRule* sum) { return std::make_tuple(sum->keys.size(), std::cref(sum->rule.name)); }

/// Those of the policed sums that hold all of the keys, and are broader than `than`.
std::vector<WholeSubject> sums_with(std::span<const Key> keys, const GroupRule* than, const RuleTable& rules) {
  std::vector<const GroupRule*> sums;
  for (const GroupRule& sum : rules.rules().sums) {
    if (sum.rule.polices && (than == nullptr || breadth_of(&sum) > breadth_of(than)) &&
        std::ranges::all_of(keys, [&](Key key) { return std::ranges::binary_search(sum.keys, key); })) {
      sums.push_back(&sum);
    }
  }
  std::ranges::sort(sums, {}, breadth_of);
  std::vector<WholeSubject> wider(sums.size());
  std::ranges::transform(sums, wider.begin(), [](const GroupRule* sum) { return subject_of_sum(sum->rule.name); });
  return wider;
}

}  // namespace

std::vector<WholeSubject> sums_around(Key key, const RuleTable& rules) { return sums_with({&key, 1}, nullptr, rules); }

std::optional<Shares::Terms> terms_of(const PresentRate& present, const RuleTable& rules) {
  const Rule& rule = rules.rule(present.subject);
  if (present.target || !rule.polices || rules.name_of(present.subject) != present.name) {
    return std::nullopt;
  }
  if (const std::optional<Key> key = key_of(present.subject)) {
    return Shares::Terms{rule.limit, sums_around(*key, rules)};
  }
  const GroupRule& sum = rules.rules().sums.at(rules.plan().group_of(present.subject).value_or(0));
  return Shares::Terms{.limit = rule.limit,
                       .wider = sums_with(sum.keys, &sum, rules),
                       .may_be_wider = true,
                       .family = raw(present.subject)};
}

}  // namespace tallycast::detector
