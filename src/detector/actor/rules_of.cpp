#include "detector/actor/rules_of.hpp"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "detector/actor/alert_json.hpp"
#include "protocol/machine/places.hpp"

namespace tallycast::detector {

Duration travel_of(const ActionSettings& settings) {
  const Cluster& cluster = settings.cluster;
  const std::vector<std::uint16_t> actors = settings.config.actors_in(cluster);
  const Places places(cluster);
  Duration longest{};
  for (const std::uint16_t actor : actors) {
    const auto reach = [&](Role role, std::size_t id) {
      longest = std::max(longest, places.round_trip(node_id(Role::kReplica, actor), node_id(role, id)));
    };
    std::ranges::for_each(actors, [&](std::uint16_t other) { reach(Role::kReplica, other); });
    for (std::size_t witness = 0; witness < kWitnesses; ++witness) {
      reach(Role::kWitness, witness);
    }
  }
  return kTripsInTravel * longest;
}

Coordinator::Rules rules_of(const std::shared_ptr<const ActionSettings>& settings) {
  const BanRules ban_rules{&settings->policy, &settings->config, settings->table.get(), settings->window};
  return {settings->config,
          settings->config.actors_in(settings->cluster),
          [settings](const Prefix& prefix, const Handling& handling) {
            return why_never_banned(prefix, settings->policy, settings->config.exabgp, *settings->table, handling);
          },
          [settings, names = Names::of(settings->cluster)](const Verdict& verdict) {
            nlohmann::ordered_json json = alert_json(verdict.alert, *settings->table, names);
            json.update(findings_json(*verdict.flood.findings));
            return json.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
          },
          [settings, ban_rules](const Prefix& victim, const std::string& group) {
            return victim == kWholeSum ? ban_rules.measures_for_sum(group) : ban_rules.measures_for(victim);
          },
          settings->digest + settings->table->changes_digest(),
          settings->table->is_confirmed(),
          [settings](const Prefix& prefix, const Handling& handling) {
            return !settings->table->is_confirmed() &&
                   !why_forbidden(prefix, settings->policy, settings->config.exabgp, handling);
          },
          [settings](const Prefix& prefix, const Handling& handling) {
            return why_forbidden(prefix, settings->policy, settings->config.exabgp, handling).has_value();
          },
          [settings, ban_rules](const Prefix& prefix) {
            const Handling handling = ban_rules.handling_of(prefix);
            return handling.diverts ? "" : handling.response;
          },
          travel_of(*settings),
          [settings](const Prefix& prefix) { return settings->policy.may_police(prefix); }};
}

}  // namespace tallycast::detector
