#include "detector/proof/past_rules.hpp"

#include <algorithm>

namespace tallycast::detector {
namespace {

bool proves(const Conviction& flood, const Allowance& allowance) {
  return flood.passed.covers(allowance) ||
         (flood.passed.counts_for(allowance) && flood.passed.period >= allowance.period &&
          exceeds(flood.proved, allowance.limit));
}

}  // namespace

void PastRules::note_replaced(const BanRules& rules, Time now) {
  constexpr std::size_t kMostKept = 4;
  past_.push_back({*rules.policy, *rules.config, rules.window, now});
  if (past_.size() > kMostKept) {
    known_from_ = past_.front().until;
    past_.pop_front();
  }
}

// A flow record may be dated a whole timeout after its flood's end, so only the start of a proof shows its time.
bool PastRules::allow(const Conviction& flood, const std::string& group, const BanRules& present) const {
  const auto forbade = [&](const Past& past) {
    if (flood.proved_from >= past.until) {
      return false;
    }
    const BanRules rules{&past.policy, &past.config, present.table, past.window};
    const std::vector<Allowance> allowances = rules.allowances_for(flood.prefix, group);
    return rules.spare(flood.prefix, group) ||
           (std::ranges::none_of(allowances, [&](const Allowance& it) { return proves(flood, it); }) &&
            allowances != present.allowances_for(flood.prefix, group));
  };
  return flood.proved_from >= known_from_ && std::ranges::none_of(past_, forbade);
}

}  // namespace tallycast::detector
