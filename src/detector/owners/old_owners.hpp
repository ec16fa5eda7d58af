// The owners of routers as earlier releases stored them.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "detector/owners/owner_table.hpp"

namespace tallycast::detector {

/// The table of releases 0.10.0 to 0.13.0, which is JSON. Throws Error for damage.
OwnerTable decode_json_owners(const Cell& cell);

/// The cell in which releases up to 0.9.2 recorded the owner of this sender.
std::string old_owners_cell(const Sender& sender);
/// The replica that last counted it by that cell's value, if any.
std::optional<std::uint16_t> old_owner_in(std::string_view value, const Sender& sender);

}  // namespace tallycast::detector
