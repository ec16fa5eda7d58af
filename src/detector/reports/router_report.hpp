// What a replica says of the routers that it hears, or should hear.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>

#include "detector/intake/input_snapshot.hpp"
#include "detector/reports/node_report.hpp"

namespace tallycast::detector {

/// A border port whose samples come to this replica, and not to the one that holds its router.
struct UncountedPort {
  std::uint16_t holder = 0;
  /// Its sub-agent or domain.
  std::uint32_t part = 0;
  std::uint32_t port = 0;
};

/// What it has from the witnesses.
struct KnownOwners {
  /// By each router's first sender.
  std::map<Sender, std::uint16_t> holders;
  /// By the router's name.
  std::map<std::string, UncountedPort> uncounted;
  /// Of undeclared routers, under an earlier release.
  std::map<Sender, std::optional<std::uint16_t>> old_owners;
  /// Why it cannot use the table of owners.
  std::string error;
};

void report_routers(std::uint16_t id, const InputSnapshot& inputs, const KnownOwners& known, NodeReport& report);

}  // namespace tallycast::detector
