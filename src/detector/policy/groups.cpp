#include "detector/policy/groups.hpp"

#include <utility>

#include "detector/policy/prefix_search.hpp"

namespace tallycast::act {

bool Group::sets(Setting setting) const {
  const bool limits_each = bits_per_s || packets_per_s;
  const bool limits_others = limits_sum() || limits_targets;
  switch (setting) {
    case Setting::kLimits:
      return limits_each;
    case Setting::kWindow:
      return limits_each || (window && !limits_others);
    case Setting::kHold:
      return hold && (limits_each || !limits_others);
    case Setting::kBanPrefixes:
      return ban_prefixes.has_value();
    case Setting::kResponse:
      return response.has_value();
    case Setting::kAlertOnly:
      return alert_only.has_value();
    case Setting::kAlertOnlyOn:
      return alert_only == true;
    case Setting::kAlertOnlyOff:
      return alert_only == false;
  }
  return false;
}

Groups::Groups(std::vector<Group> groups) : groups_(std::move(groups)) {
  for (std::uint32_t position = 0; position < groups_.size(); ++position) {
    const Group& group = groups_[position];
    positions_.emplace(group.name, position);
    for (const std::string& response : {group.response.value_or(""), group.on_sum}) {
      if (!response.empty()) {
        by_response_[response].insert(group.prefixes.begin(), group.prefixes.end());
      }
    }
    for (std::size_t setting = 0; setting < indexes_.size(); ++setting) {
      if (group.sets(static_cast<Group::Setting>(setting))) {
        for (const ingest::Prefix& prefix : group.prefixes) {
          indexes_.at(setting).emplace(prefix, position);
        }
      }
    }
  }
}

const Group* Groups::deciding(Group::Setting setting, const ingest::Prefix& prefix) const {
  const auto* const found = longest_around(index(setting), prefix);
  return found != nullptr ? &groups_[found->second] : nullptr;
}

bool Groups::choose(const std::string& response, const ingest::Prefix& prefix) const {
  const auto found = by_response_.find(response);
  return found != by_response_.end() &&
         (longest_around(found->second, prefix) != nullptr || first_within(found->second, prefix) != nullptr);
}

const Group* Groups::named(const std::string& name) const {
  const auto found = positions_.find(name);
  return found != positions_.end() ? &groups_[found->second] : nullptr;
}

}  // namespace tallycast::act
