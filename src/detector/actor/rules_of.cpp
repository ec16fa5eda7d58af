#include "detector/actor/rules_of.hpp"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "detector/actor/alert_json.hpp"
#include "detector/alerts/region_names.hpp"

namespace tallycast::act {

Coordinator::Rules rules_of(const std::shared_ptr<const ActionSettings>& settings) {
  std::vector<std::string> names;
  std::ranges::transform(settings->cluster.replicas, std::back_inserter(names), &NodeSpec::name);
  const BanRules ban_rules{&settings->policy, &settings->config, settings->table.get(), settings->window};
  return {settings->config,
          settings->config.actors_in(settings->cluster),
          [settings](const ingest::Prefix& prefix, const Handling& handling) {
            return why_never_banned(prefix, settings->policy, settings->config.exabgp, *settings->table, handling);
          },
          [settings, names, regions = detect::names_of_regions(settings->cluster)](const Verdict& verdict) {
            nlohmann::ordered_json json = alert_json(verdict.alert, *settings->table, names, regions);
            json.update(findings_json(*verdict.flood.findings));
            return json.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
          },
          [settings, ban_rules](const ingest::Prefix& victim, const std::string& group) {
            return victim == kWholeSum ? ban_rules.measures_for_sum(group) : ban_rules.measures_for(victim);
          },
          settings->digest + settings->table->changes_digest(),
          settings->table->is_confirmed(),
          [settings](const ingest::Prefix& prefix, const Handling& handling) {
            return !settings->table->is_confirmed() &&
                   !why_forbidden(prefix, settings->policy, settings->config.exabgp, handling);
          },
          [settings](const ingest::Prefix& prefix, const Handling& handling) {
            return why_forbidden(prefix, settings->policy, settings->config.exabgp, handling).has_value();
          },
          [settings, ban_rules](const ingest::Prefix& prefix) {
            const Handling handling = ban_rules.handling_of(prefix);
            return handling.diverts ? "" : handling.response;
          }};
}

}  // namespace tallycast::act
