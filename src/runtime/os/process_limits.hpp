// What the kernel lets this process have.
#pragma once

#include <cstdint>
#include <string_view>

namespace tallycast {

/// The lowest that the control groups around this process have in the file `name`, or the greatest value.
std::uint64_t group_limit(std::string_view name);

/// In bytes: the host's memory, or any lower limit of the process or its control groups.
std::uint64_t memory_limit();

/// The lower of its limits on data and on addresses, which also count what it maps and never touches.
std::uint64_t mapping_limit();
/// The real-time heap maps at most this part of that, and memory_limit() leaves it out.
inline constexpr std::uint64_t kPartForRealTime = 32;

}  // namespace tallycast
