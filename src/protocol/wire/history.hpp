// Which line of saved totals a folder or a node belongs to.
#pragma once

#include <cstdint>
#include <vector>

#include "protocol/wire/frame.hpp"
#include "tallycast/node.hpp"

namespace tallycast {

/// One shard's totals from the command that began them. Within a history, what is saved only grows.
struct History {
  enum class Origin : std::uint8_t {
    /// A folder from before disk version 5 does not say.
    kUnknown,
    kFounded,
    kRestored,
    kLossAccepted,
  };
  static constexpr std::size_t kMaxBackupBytes = 64;

  /// Every frame carries it. It is drawn at random, and is never zero.
  ClusterId id{};
  /// Above that of every earlier history which a node reported, and at least `began_s`.
  std::uint64_t generation = 0;
  /// Unix time.
  std::uint64_t began_s = 0;
  Origin origin{};
  /// After an accepted loss: the history whose remains it took over.
  ClusterId parent{};
  /// After a restore: what `status` calls the backup.
  std::vector<char> backup;

  [[nodiscard]] HistoryStatus describe() const {
    constexpr std::array<std::string_view, 4> kNames{"unknown", "founded", "restored", "loss_accepted"};
    return {
        generation, kNames.at(raw(origin) < kNames.size() ? raw(origin) : 0), began_s, {backup.begin(), backup.end()}};
  }
  bool operator==(const History&) const = default;
  static void fields(auto& io, auto& m) { io(m.id, m.generation, m.began_s, m.origin, m.parent, m.backup); }
};

}  // namespace tallycast
