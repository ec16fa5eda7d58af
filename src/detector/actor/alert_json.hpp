// The JSON of alerts and bans, which the HTTP interface and the actions' lines share.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>

#include "detector/alerts/alert.hpp"
#include "detector/alerts/region_names.hpp"
#include "detector/bans/ban.hpp"
#include "detector/prefixes/prefix_table.hpp"
#include "detector/proof/findings.hpp"

namespace tallycast::detector {

/// What is attacked. Empty for a sum, and for a key that the table lacks.
std::optional<Prefix> prefix_of(const Alert& alert, const PrefixTable& table);
nlohmann::ordered_json alert_json(const Alert& alert, const PrefixTable& table, const Names& names = {});
/// The fields "victims", "kinds" and "sources", which alert_json() leaves empty.
nlohmann::ordered_json findings_json(const Findings& findings);
nlohmann::ordered_json kind_json(const TrafficKind& kind);
nlohmann::ordered_json bans_json(const BanList& list);
/// An object with "by" and "reason", where those are known.
nlohmann::ordered_json author_json(const Author& author);

/// In UTC, as "2027-01-05T00:07:05.123Z".
std::string wall_time(Time time);

}  // namespace tallycast::detector
