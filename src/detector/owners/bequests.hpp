// Passing flow records that a replica could not read to their router's next holder, through the table of owners.
#pragma once

#include <cstdint>

#include "detector/inputs/exporter_gate.hpp"
#include "detector/owners/owner_table.hpp"

namespace tallycast::detector {

/// Enters the bequests that this replica leaves, and removes those that it has inherited.
void plan_bequests(std::uint16_t id, OwnerTable& table, const OwnerTable::Places& places, ExporterGates& gates);

/// Once the witnesses have that table, and the gates follow it. Makes the next bequest, and says whether there is one.
bool make_bequest(Estate& estate, Time unix_now);
/// The same, at a replica that still reads its inputs.
void inherit_bequests(std::uint16_t id, const OwnerTable& table, const OwnerTable::Places& places, ExporterGates& gates,
                      Time now);

}  // namespace tallycast::detector
