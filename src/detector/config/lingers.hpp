// How long a ban must outlast its flood, for the declared inputs to show that the flood has ended.
#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "detector/config/settings.hpp"

namespace tallycast::detector {

struct LeastLinger {
  Duration span{};
  /// The input that needs it, as in "the exporter edge1".
  std::string input;
};

/// By ingress. Within a shorter linger, a flood's next report might not be due yet, or a failed input not be noticed.
std::map<std::uint16_t, LeastLinger> least_lingers(const Settings& settings);

}  // namespace tallycast::detector
