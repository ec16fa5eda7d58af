// `tallycast demo`.
#pragma once

#include <cstdint>
#include <optional>

namespace tallycast::cli {

/// With fewer, one replica's share of the flood would come near the limit.
inline constexpr std::uint16_t kMinDemoReplicas = 4;

/// Throws Error if the cluster does not do what the demo says. By default the size follows the machine's cores.
int demo(std::optional<std::uint16_t> replicas, std::optional<std::uint16_t> aggregators);

}  // namespace tallycast::cli
