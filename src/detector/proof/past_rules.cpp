#include "detector/proof/past_rules.hpp"

#include <algorithm>
#include <utility>

namespace tallycast::detector {

void PastRules::note_replaced(Policy policy, ActionConfig config, Time now) {
  constexpr std::size_t kMostKept = 4;
  past_.push_back({std::move(policy), std::move(config), now});
  if (past_.size() > kMostKept) {
    known_from_ = past_.front().until;
    past_.pop_front();
  }
}

// A flow record may be dated a whole timeout after its flood's end, so only the start of a proof shows its time.
bool PastRules::allow(const Conviction& flood, const std::string& group, const PrefixTable& table) const {
  const auto forbade = [&](const Past& past) {
    return flood.proved_from < past.until && BanRules{&past.policy, &past.config, &table}.spare(flood.prefix, group);
  };
  return flood.last_over >= known_from_ && std::ranges::none_of(past_, forbade);
}

}  // namespace tallycast::detector
