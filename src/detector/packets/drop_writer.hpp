// Lays a DropTable out for the program in the kernel. It has no I/O and no clock.
#pragma once

#include <cstddef>

#include "detector/kernel/layout.hpp"
#include "detector/packets/drop_table.hpp"

namespace tallycast::detector {

/// Returns how many rules it has left out for lack of room.
std::size_t write_drop_table(const DropTable& table, kernel::Table& to);

}  // namespace tallycast::detector
