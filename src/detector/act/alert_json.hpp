// An alert as people and other programs see it.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>

#include "detector/detect/alert.hpp"
#include "detector/ingest/prefix_table.hpp"

namespace tallycast::act {

/// docs/detection.md lists the fields.
nlohmann::ordered_json alert_json(const detect::Alert& alert, const ingest::PrefixTable& table);

/// As "2027-01-05T00:07:05.123Z", by the wall clock as it is set now.
std::string wall_time(Time time);

}  // namespace tallycast::act
