// From what each replica has found to one declaration for each router. It has no I/O.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "detector/inputs/router.hpp"
#include "detector/inputs/survey/habits.hpp"

namespace tallycast::cli {

/// One sender, as one replica has heard it.
struct HeardSender {
  /// As an [[exporter]] would name it as the owner, in TOML.
  std::string replica;
  /// It has an agent if it sends sFlow.
  detector::Sender sender;
  /// When its uptime was zero, in milliseconds that wrap. Only sFlow shows it.
  std::optional<std::uint32_t> started_ms;
  std::uint64_t measurements = 0;
  /// This replica has counted it so far.
  bool has_owned = false;
  /// The name of its router, if that is declared and needs no draft. The others are still compared with it.
  std::string declared;
  detector::RouterProposal proposal;
};

/// TOML to add to a cluster file, in which routers that are alike say so in one line.
std::string draft_of(const std::vector<HeardSender>& hearings);

}  // namespace tallycast::cli
