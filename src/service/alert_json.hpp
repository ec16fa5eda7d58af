#pragma once

#include "detect/alert.hpp"
#include "ingest/prefix_table.hpp"
#include "service/json.hpp"

namespace tallycast::service {

Json to_json(const detect::Rate& rate);
Json to_json(const detect::Alert& alert, const ingest::PrefixTable& table);

}  // namespace tallycast::service
