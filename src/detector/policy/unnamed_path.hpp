// An output that the applied rules turn on, and for which an actor's own host names no path.
#pragma once

#include <string_view>

#include "detector/policy/config.hpp"

namespace tallycast::detector {

/// Nothing can be opened, made or run there, so the output is on, and fails.
inline constexpr std::string_view kUnnamedPath = "/dev/null/missing-from-this-hosts-rules";

/// Such an actor leaves the lead to the others.
inline bool cannot_notify(const ActionConfig& config) {
  return config.json_lines.native() == kUnnamedPath || config.script.path.native() == kUnnamedPath;
}

}  // namespace tallycast::detector
