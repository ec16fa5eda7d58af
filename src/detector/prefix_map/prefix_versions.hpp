// What one shard's register says of the other shards' logs of prefixes. A node that can reach only that shard learns
// from it whether its copy of another's log is old, and may lack a prefix inside one of this shard's.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "protocol/control/register.hpp"

namespace tallycast::detector {

struct LogVersion {
  ClusterId history{};
  std::uint64_t version = 0;

  static LogVersion of(const Cell& head) { return {head.history, head.version}; }
  [[nodiscard]] bool covers(const LogVersion& other) const {
    return other.version == 0 || (history == other.history && version >= other.version);
  }
  static void fields(auto& io, auto& m) { io(m.history, m.version); }
};

/// By shard, for so many. Nothing if the witnesses do not answer. Both throw Error for a cell of a later format.
std::optional<std::vector<LogVersion>> read_log_versions(ControlRegister& from, std::size_t shards, Duration limit);

enum class Announce : std::uint8_t {
  /// Before a log gains a prefix, so that no death leaves the prefix without its notice.
  kComing,
  /// Only where the register may have missed a notice, as after an upgrade, a resharding or a restore.
  kIfUnknown,
};
/// Makes the register's versions cover these. False if the witnesses do not answer.
bool announce_log_versions(ControlRegister& to, const std::vector<LogVersion>& versions, Announce how, Duration limit);

}  // namespace tallycast::detector
