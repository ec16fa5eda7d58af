// What the sequence numbers of all exporters' protocols have in common.
#pragma once

#include <chrono>
#include <cstdint>

#include "tallycast/types.hpp"

namespace tallycast::detector {

/// A number that is further ahead belongs to another run, and shows no loss.
inline constexpr std::uint32_t kLargestGap = 1U << 20U;
/// A datagram that has been overtaken is lost after this.
inline constexpr Duration kReorderingLasts = std::chrono::milliseconds(500);
/// A sub-agent or domain that has been silent for longer must have been taken out.
inline constexpr Duration kPartRemembered = std::chrono::hours(24);

}  // namespace tallycast::detector
