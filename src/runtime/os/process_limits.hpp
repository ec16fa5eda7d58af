// What the kernel lets this process have.
#pragma once

#include <cstdint>
#include <string_view>

namespace tallycast {

/// The lowest that the control groups around this process have in the file `name`, or the greatest value.
std::uint64_t group_limit(std::string_view name);

/// In bytes: the host's memory, or any lower limit of the process or its control groups.
std::uint64_t memory_limit();

}  // namespace tallycast
