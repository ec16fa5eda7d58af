#include "detector/act/verdict.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace tallycast::act {

using ingest::Prefix;

std::optional<std::string> why_never_banned(const Prefix& prefix, const Policy& policy, const ExabgpConfig& exabgp,
                                            const ingest::PrefixTable& table) {
  if (!table.longest_match(prefix.address()) && table.keys_within(prefix).empty()) {
    return "it is in no tracked prefix";
  }
  const unsigned shortest = prefix.family() == ingest::Family::kIpv4 ? exabgp.shortest_v4 : exabgp.shortest_v6;
  if (prefix.length() < shortest) {
    return fmt::format("it is wider than /{}", shortest);
  }
  if (!tracked_around(prefix, table) && !is_filled(prefix, table)) {
    return "it has addresses that are in no tracked prefix";
  }
  const auto overlaps = [&](const Prefix& other) { return prefix.contains(other) || other.contains(prefix); };
  if (const auto allowed = std::ranges::find_if(policy.allow, overlaps); allowed != policy.allow.end()) {
    return fmt::format("it overlaps {} on the allow list", allowed->to_string());
  }
  const Group* deciding = policy.alert_only_for(prefix);
  for (const Group& group : policy.groups) {
    const auto member = std::ranges::find_if(group.prefixes, [&](const Prefix& other) {
      return group.alert_only == true && (&group == deciding ? overlaps(other) : prefix.contains(other));
    });
    if (member != group.prefixes.end()) {
      return fmt::format("it overlaps {} of the group '{}', which has alert_only", member->to_string(), group.name);
    }
  }
  return std::nullopt;
}

}  // namespace tallycast::act
