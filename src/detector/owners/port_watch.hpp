// Finds the border ports whose samples reach another replica, but not the one that holds their router.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "detector/owners/ownership.hpp"
#include "detector/reports/router_report.hpp"

namespace tallycast::detector {

/// A replica that hears another's router cannot tell a copy from traffic that only it gets. So it asks the holder, by
/// making that one's cell in the first shard, and from then on the holder lists its ports there whenever they change.
/// This has no clock, and no I/O but the register. For one thread.
class PortWatch {
 public:
  /// The register and the host must outlive it.
  PortWatch(std::uint16_t id, ControlRegister& shard, Ownership::Host& host) : id_(id), shard_(&shard), host_(&host) {}

  /// Once a second. `holders` is as in KnownOwners. Gives a port for each router that has any, by its name. Throws
  /// Error if the register has no room.
  std::map<std::string, UncountedPort> step(const std::map<Sender, std::uint16_t>& holders);

 private:
  /// Digests, in their order.
  using Ports = std::vector<std::uint32_t>;

  void tell(Ports own);
  /// Empty until that holder has answered, and while the witnesses do not.
  std::optional<Ports> ask(std::uint16_t holder);

  std::uint16_t id_;
  ControlRegister* shard_;
  Ownership::Host* host_;
  std::map<std::uint16_t, Cell> cells_;
};

}  // namespace tallycast::detector
