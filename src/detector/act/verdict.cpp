#include "detector/act/verdict.hpp"

#include <fmt/format.h>

#include "detector/act/prefix_search.hpp"

namespace tallycast::act {

using ingest::Prefix;

std::optional<std::string> why_forbidden(const Prefix& prefix, const Policy& policy, const ExabgpConfig& exabgp) {
  const unsigned shortest = prefix.family() == ingest::Family::kIpv4 ? exabgp.shortest_v4 : exabgp.shortest_v6;
  if (prefix.length() < shortest) {
    return fmt::format("it is wider than /{}", shortest);
  }
  for (const Prefix* allowed : {longest_around(policy.allow, prefix), first_within(policy.allow, prefix)}) {
    if (allowed != nullptr) {
      return fmt::format("it overlaps {} on the allow list", allowed->to_string());
    }
  }
  const Groups& groups = policy.groups;
  for (const auto* member : {longest_around(groups.index(Group::Setting::kAlertOnly), prefix),
                             first_within(groups.index(Group::Setting::kAlertOnlyOn), prefix)}) {
    if (member != nullptr && *groups[member->second].alert_only) {
      return fmt::format("it overlaps {} of the group '{}', which has alert_only", member->first.to_string(),
                         groups[member->second].name);
    }
  }
  return std::nullopt;
}

std::optional<std::string> why_never_banned(const Prefix& prefix, const Policy& policy, const ExabgpConfig& exabgp,
                                            const ingest::PrefixTable& table) {
  if (!table.longest_match(prefix.address()) && table.keys_within(prefix).empty()) {
    return "it is in no tracked prefix";
  }
  if (std::optional<std::string> cause = why_forbidden(prefix, policy, exabgp)) {
    return cause;
  }
  if (const auto around = tracked_around(prefix, table);
      (!around || around->length() == 0) && !is_filled(prefix, table)) {
    return around ? "only the default route holds some of it" : "it has addresses that are in no tracked prefix";
  }
  return std::nullopt;
}

}  // namespace tallycast::act
