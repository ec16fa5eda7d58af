#include "detector/policy/groups.hpp"

#include <utility>

#include "detector/policy/prefix_search.hpp"

namespace tallycast::detector {
namespace {

/// Both groups have the setting for the same prefix.
bool prevails(const Group& one, const Group& other, Group::Setting setting) {
  using enum Group::Setting;
  switch (setting) {
    case kAlertOnly:
      return one.alert_only > other.alert_only;
    case kBanUnit:
      return one.ban_unit < other.ban_unit;
    case kHold:
      return one.hold > other.hold;
    default:
      return false;
  }
}

}  // namespace

bool Group::sets(Setting setting) const {
  const bool limits_each = bits_per_s || packets_per_s;
  const bool limits_any = limits_each || limits_sum() || limits_targets;
  switch (setting) {
    case Setting::kLimits:
      return limits_each;
    case Setting::kWindow:
      return window && !limits_any;
    case Setting::kHold:
      return hold && !limits_any;
    case Setting::kBanUnit:
      return ban_unit.has_value();
    case Setting::kResponse:
      return response.has_value();
    case Setting::kAlertOnly:
      return alert_only.has_value();
  }
  return false;
}

Groups::Groups(std::vector<Group> groups) : groups_(std::move(groups)) {
  for (std::uint32_t position = 0; position < groups_.size(); ++position) {
    const Group& group = groups_[position];
    positions_.emplace(group.name, position);
    for (std::size_t setting = 0; setting < indexes_.size(); ++setting) {
      if (group.sets(static_cast<Group::Setting>(setting))) {
        for (const Prefix& prefix : group.prefixes) {
          std::uint32_t& holder = indexes_.at(setting).emplace(prefix, position).first->second;
          holder = prevails(group, groups_[holder], static_cast<Group::Setting>(setting)) ? position : holder;
        }
      }
    }
  }
}

const Group* Groups::deciding(Group::Setting setting, const Prefix& prefix) const {
  const auto* const found = longest_around(index(setting), prefix);
  return found != nullptr ? &groups_[found->second] : nullptr;
}

void Groups::give_times(Rule& rule, const Prefix& prefix, const Group* owner, unsigned length) const {
  const auto given = [&](Group::Setting setting, std::optional<Duration> Group::* time) {
    const auto* const giver = longest_around(index(setting), prefix);
    const bool is_kept = giver == nullptr || (owner != nullptr && owner->*time && length >= giver->first.length());
    return is_kept ? std::nullopt : groups_[giver->second].*time;
  };
  rule.hold = given(Group::Setting::kHold, &Group::hold).value_or(rule.hold);
  if (const std::optional<Duration> window = given(Group::Setting::kWindow, &Group::window)) {
    rule.window = window;
  }
}

const Group* Groups::named(const std::string& name) const {
  const auto found = positions_.find(name);
  return found != positions_.end() ? &groups_[found->second] : nullptr;
}

}  // namespace tallycast::detector
