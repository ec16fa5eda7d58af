// How long a switch or a leaf lets frames gather.
#pragma once

#include <algorithm>

#include "protocol/base/timers.hpp"
#include "protocol/fabric/link/switch_link.hpp"

namespace tallycast {

/// How much of one kind it gathers at most.
inline constexpr std::size_t kMostBatchBytes = std::size_t{8} << 20U;

struct Batches {
  /// Signals wait no longer than this.
  static constexpr Duration kLongest = std::chrono::milliseconds(1);

  explicit Batches(const Context& context)
      : round(role_of(context.self) == Role::kLeaf && context.has_takers_of_updates()
                  ? timers::kLeafBatch
                  : batch_interval(context.cluster)),
        in_round(static_cast<unsigned>((round + kLongest - Duration(1)) / kLongest)),
        rounds_gathered(
            role_of(context.self) == Role::kSwitch ? static_cast<unsigned>(stamping_interval(context) / round) : 1) {}

  [[nodiscard]] Duration length() const { return round / in_round; }
  /// How long a frame that wakes nobody may wait for others. With a round in the socket before that, and another for
  /// the next poll, it is held for no more than timers::kLongestBatch.
  [[nodiscard]] Duration patience() const { return std::max(timers::kLongestBatch - (2 * round), Duration{}); }

  /// Stamped frames leave once in each round. It has more than one batch only where many replicas take updates.
  Duration round;
  unsigned in_round;
  /// Or in every so many rounds, where they go to many ports and then travel far.
  unsigned rounds_gathered;
};

}  // namespace tallycast
