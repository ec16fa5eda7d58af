#include "detector/proof/verdict.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "detector/inputs/target_counter.hpp"
#include "detector/policy/prefix_search.hpp"

namespace tallycast::detector {
namespace {

/// A report may come this long after it was due.
constexpr Duration kLateReport = std::chrono::seconds(1);

std::optional<std::string> why_unusable(const Handling& handling, Family family, const ExabgpConfig& exabgp) {
  const Response* const response = exabgp.response(handling.response);
  if (response == nullptr) {
    return fmt::format("the rules have no [[response]] named '{}'", handling.response);
  }
  if (response->diverts != handling.diverts) {
    return fmt::format("the response '{}' now {} traffic", handling.response, response->diverts ? "diverts" : "drops");
  }
  if (response->next_hops.at(raw(family)).empty()) {
    return fmt::format("the response '{}' has no next hop in its family", handling.response);
  }
  return std::nullopt;
}

// An allowed address loses nothing when it is diverted with its neighbours.
std::optional<std::string> why_not_diverted(const Prefix& prefix, const Policy& policy) {
  if (const unsigned shortest = kShortestRoutes.at(raw(prefix.family())); prefix.length() < shortest) {
    return fmt::format("it is wider than /{}", shortest);
  }
  if (const Prefix* const allowed = longest_around(policy.allow, prefix)) {
    return fmt::format("it lies in {} on the allow list", allowed->to_string());
  }
  return policy.only_flags(prefix) ? std::optional("its group has alert_only") : std::nullopt;
}

std::optional<std::string> why_not_dropped(const Prefix& prefix, const Policy& policy, const ExabgpConfig& exabgp) {
  const unsigned shortest = prefix.family() == Family::kIpv4 ? exabgp.shortest_v4 : exabgp.shortest_v6;
  if (prefix.length() < shortest) {
    return fmt::format("it is wider than /{}", shortest);
  }
  for (const Prefix* allowed : {longest_around(policy.allow, prefix), first_within(policy.allow, prefix)}) {
    if (allowed != nullptr) {
      return fmt::format("it overlaps {} on the allow list", allowed->to_string());
    }
  }
  if (const std::vector<Prefix> flagged = policy.only_flagged_in(prefix); !flagged.empty()) {
    const Address& first = flagged.front().address();
    const auto& [member, group] =
        *longest_around(policy.groups.index(Group::Setting::kAlertOnly), {first, first.width()});
    return fmt::format("it overlaps {} of the group '{}', which has alert_only", member.to_string(),
                       policy.groups[group].name);
  }
  return std::nullopt;
}

}  // namespace

std::vector<Conviction> convictions_by(const Alert& alert, const MeteredSums& sums, Time now) {
  const std::optional<HostProof> proof = alert.proof();
  const Time last_over = alert.last_over.value_or(sums.last_over);
  const Duration lag = lag_of({Time(), Time(std::max(sums.interval, proof ? proof->interval : Duration()))});
  const Conviction common{.prefix = prefix_of(alert.target()),
                          .rate = alert.peak,
                          .passed = {alert.limit},
                          .ingresses = alert.ingresses,
                          .latest_ingresses = sums.latest_ingresses};
  std::vector<Conviction> convictions;
  if (proof) {
    Conviction& proved = convictions.emplace_back(common);
    proved.proved = proof->proved;
    proved.proved_from = proof->from;
    proved.last_over = proof->last_over;
    proved.report_due = proof->last_over + lag;
    // An alert also stays active for its hold, and while nothing is heard.
    const Time heard = sums.recent.empty() ? proof->last_over : std::max(proof->last_over, sums.recent.back().to);
    proved.lasting =
        alert.active() && now < std::min(proof->renewed_by, heard + std::max(kLastsUnrenewed, lag + kLateReport));
  }
  if (!proof || last_over > proof->last_over) {
    Conviction& reading = convictions.emplace_back(common);
    reading.is_proof = false;
    reading.last_over = last_over;
    reading.report_due = last_over + lag;
  }
  return convictions;
}

std::optional<std::string> why_forbidden(const Prefix& prefix, const Policy& policy, const ExabgpConfig& exabgp,
                                         const Handling& handling) {
  if (policy.bannable && longest_around(*policy.bannable, prefix) == nullptr) {
    return "no prefix in bannable holds it";
  }
  if (std::optional<std::string> cause = why_unusable(handling, prefix.family(), exabgp)) {
    return cause;
  }
  return handling.diverts ? why_not_diverted(prefix, policy) : why_not_dropped(prefix, policy, exabgp);
}

std::optional<std::string> why_never_banned(const Prefix& prefix, const Policy& policy, const ExabgpConfig& exabgp,
                                            const PrefixTable& table, const Handling& handling) {
  if (!table.longest_match(prefix.address()) && table.keys_within(prefix).empty()) {
    return "it is in no tracked prefix";
  }
  if (std::optional<std::string> cause = why_forbidden(prefix, policy, exabgp, handling)) {
    return cause;
  }
  if (const auto around = tracked_around(prefix, table);
      (!around || around->length() == 0) && !is_filled(prefix, table)) {
    return around ? "only the default route holds some of it" : "it has addresses that are in no tracked prefix";
  }
  return std::nullopt;
}

}  // namespace tallycast::detector
