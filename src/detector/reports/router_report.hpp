// What a replica says of the routers that it hears, or should hear.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>

#include "detector/intake/input_snapshot.hpp"
#include "detector/reports/node_report.hpp"

namespace tallycast::detector {

/// What it has from the witnesses.
struct KnownOwners {
  std::map<Sender, std::uint16_t> holders;
  /// Of undeclared routers, under an earlier release.
  std::map<Sender, std::optional<std::uint16_t>> old_owners;
  /// Why it cannot use the table of owners.
  std::string error;
};

void report_routers(std::uint16_t id, const InputSnapshot& inputs, const KnownOwners& known, NodeReport& report);

}  // namespace tallycast::detector
